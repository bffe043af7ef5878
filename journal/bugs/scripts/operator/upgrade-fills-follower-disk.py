#!/usr/bin/env python3
"""Usage: upgrade-fills-follower-disk.py LAUNCHER BASE_PORT [--control]. Needs root, and TIERFLOW_OLD_LAUNCHER of 0.2.0.

Three nodes hold one partition, each on its own tmpfs. At the upgrade, the free space above min-free-disk on one
follower is 80% of the state and 24 MiB for the process. The idle cluster must still accept a creation
after the rewrite without dictionaries.
With --control, all three disks are that small, so the leader pauses the rewrite.
"""

import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Self

from operator_cluster import Cluster, build_definitions, get_old_launcher, log_step, run_script, wait_until

MIN_FREE_BYTES = 64 << 20
INSTANCE_COUNT = 30_000
FIELD_NAMES = [random.Random(index).randbytes(10).hex() for index in range(120)]
MODEL = build_definitions(
    """<process id="shipment" isExecutable="true"><startEvent id="start"/>
<serviceTask id="book"><extensionElements><zeebe:taskDefinition type="book"/></extensionElements></serviceTask>
<sequenceFlow id="flow" sourceRef="start" targetRef="book"/></process>"""
)


class MountedCluster(Cluster):
    def __enter__(self) -> Self:
        for directory in map(self.get_data_directory, self.initial_ids):
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", directory], check=True)
        return super().__enter__()

    def __exit__(self, *_: object) -> None:
        for directory in map(self.get_data_directory, self.initial_ids):
            subprocess.run(["umount", "--lazy", directory], check=False)
        super().__exit__()


def create_instance(cluster: Cluster) -> tuple[int, object]:
    variables = {"shipment": {name: random.randrange(100) for name in FIELD_NAMES}}
    body = {"processDefinitionId": "shipment", "variables": variables}
    return cluster.send_request(0, "POST", "/v2/process-instances", body)


def shrink_disk(cluster: Cluster, node_id: int) -> None:
    directory = cluster.get_data_directory(node_id)
    state_bytes = sum(path.stat().st_size for path in (directory / "disk" / "state").glob("*.sst"))
    size_bytes = shutil.disk_usage(directory).used + MIN_FREE_BYTES + int(0.8 * state_bytes) + (24 << 20)
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", directory], check=True)
    log_step(f"Node {node_id} has a state of {state_bytes} bytes, and {shutil.disk_usage(directory).free} bytes free")


def log_free_space(cluster: Cluster) -> None:
    free_mib = [shutil.disk_usage(cluster.get_data_directory(node_id)).free >> 20 for node_id in cluster.initial_ids]
    status = cluster.get_status(0)
    log_step(f"Free MiB: {free_mib}; leader: {status['partitions'][0]['recordedLeader']}; {status['problems']}")


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    settings = {"partitions": 1, "min-free-disk": f"{MIN_FREE_BYTES}B", "log-retention": "32MiB"}
    with MountedCluster(get_old_launcher(), base_port, 3, settings) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(create_instance, [cluster] * INSTANCE_COUNT))
        follower_id = (cluster.get_status(0)["partitions"][0]["recordedLeader"] + 2) % 3
        for node_id in cluster.initial_ids:
            cluster.processes[node_id].terminate()
        for node_id in cluster.initial_ids:
            cluster.stop_node(node_id)
        for node_id in cluster.initial_ids if is_control else [follower_id]:
            shrink_disk(cluster, node_id)

        cluster.launcher = launcher
        for node_id in cluster.initial_ids:
            cluster.start_node(node_id)
        cluster.require_health()
        log_free_space(cluster)
        wait_until(lambda: "are refused" in cluster.read_log(follower_id), 60)
        # Compactions get time to free the old copies.
        time.sleep(40)
        log_free_space(cluster)
        status, body = create_instance(cluster)
        print(f"Expected status 200 for a creation, got {status}: {body}")
        return status != 200


if __name__ == "__main__":
    run_script(run_scenario)
