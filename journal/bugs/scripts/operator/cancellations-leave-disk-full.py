#!/usr/bin/env python3
"""Usage: cancellations-leave-disk-full.py LAUNCHER BASE_PORT [--control]. Needs root.

One node on a tmpfs stores instances until it refuses them. A client cancels a tenth of them, fills the disk again and
cancels half. Within 60 s, a quarter of the disk must be free and a creation be accepted.
With --control, the creations stop while twice min-free-disk is free.
"""

import base64
import os
import random
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from operator_cluster import Cluster, build_definitions, log_step, run_script, wait_until

DISK_MIB = int(os.environ.get("DISK_MIB", "1200"))
MIN_FREE_MIB = int(os.environ.get("MIN_FREE_MIB", "96"))
MODEL = build_definitions(
    """<process id="shipment" isExecutable="true"><startEvent id="start"/>
<serviceTask id="book"><extensionElements><zeebe:taskDefinition type="book"/></extensionElements></serviceTask>
<sequenceFlow id="flow" sourceRef="start" targetRef="book"/></process>"""
)


def get_free_mib(cluster: Cluster) -> int:
    return shutil.disk_usage(cluster.directory).free >> 20


def create_instance(cluster: Cluster) -> str | None:
    body = {"processDefinitionId": "shipment", "variables": {"label": base64.b64encode(os.urandom(100_000)).decode()}}
    status, response = cluster.send_request(0, "POST", "/v2/process-instances", body)
    return response["processInstanceKey"] if status == 200 else None


def fill_disk(cluster: Cluster, keys: list[str], is_control: bool) -> None:
    refusal_count = 0
    with ThreadPoolExecutor(8) as pool:
        while refusal_count < 5 and not (is_control and get_free_mib(cluster) < 2 * MIN_FREE_MIB):
            results = list(pool.map(create_instance, [cluster] * 32))
            keys.extend(key for key in results if key)
            if None in results:
                refusal_count += 1
                time.sleep(1)
    log_step(f"{len(keys)} instances leave {get_free_mib(cluster)} MiB free")


def cancel_instances(cluster: Cluster, keys: list[str], fraction: float) -> None:
    random.shuffle(keys)
    paths = [f"/v2/process-instances/{keys.pop()}/cancellation" for _ in range(int(fraction * len(keys)))]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda path: cluster.call_api(0, "POST", path, {}), paths))
    log_step(f"Cancelled {len(paths)} instances; {len(keys)} remain")


def check_reclamation(launcher: str, base_port: int, is_control: bool) -> bool:
    settings = {"partitions": 1, "min-free-disk": f"{MIN_FREE_MIB}MiB", "log-retention": "64MiB"}
    with Cluster(launcher, base_port, 1, settings) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        keys: list[str] = []
        fill_disk(cluster, keys, is_control)
        cancel_instances(cluster, keys, 0.1)
        time.sleep(15)
        fill_disk(cluster, keys, is_control)
        cancel_instances(cluster, keys, 0.5)
        is_freed = wait_until(lambda: get_free_mib(cluster) > DISK_MIB / 4, 60)
        is_accepted = create_instance(cluster) is not None
        print(f"Expected over {DISK_MIB // 4} MiB free, got {get_free_mib(cluster)}; creation accepted: {is_accepted}")
        if not is_freed:
            cancel_instances(cluster, keys, 0.8)
            wait_until(lambda: get_free_mib(cluster) > DISK_MIB / 4, 40)
            log_step(f"{get_free_mib(cluster)} MiB are free; problems: {cluster.get_status(0)['problems']}")
        return not (is_freed and is_accepted)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with tempfile.TemporaryDirectory(prefix="tierflow-disk-") as mount_point:
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", mount_point], check=True)
        tempfile.tempdir = mount_point
        try:
            return check_reclamation(launcher, base_port, is_control)
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=True)


if __name__ == "__main__":
    run_script(run_scenario)
