#!/usr/bin/env python3
"""Instances of deleted versions survive resizes and kills, and their resources then leave the disks.

Usage: deleted-definitions-under-faults.py LAUNCHER BASE_PORT
Exits with 1 for the bug and 0 for a pass.
"""

import os
import signal
import time

from operator_cluster import Cluster, build_definitions, log_step, run_script, wait_until

VERSION_COUNT = 20
INSTANCES_PER_VERSION = 100
MAX_REMAINING_MIB = 40


def build_model() -> str:
    return build_definitions(
        f'<process id="hold" isExecutable="true"><documentation>{os.urandom(1 << 20).hex()}</documentation>'
        '<startEvent id="start"/><receiveTask id="wait" messageRef="finish"/>'
        '<sequenceFlow id="flow" sourceRef="start" targetRef="wait"/></process><message id="finish" name="finish">'
        '<extensionElements><zeebe:subscription correlationKey="=key"/></extensionElements></message>'
    )


def measure_mib(cluster: Cluster, name: str) -> int:
    try:
        return sum(path.stat().st_size for path in (cluster.get_data_directory(0) / "disk" / name).iterdir()) >> 20
    except FileNotFoundError:
        return measure_mib(cluster, name)


def log_sizes(cluster: Cluster) -> None:
    log_step(f"{measure_mib(cluster, 'metadata')} MiB of metadata, {measure_mib(cluster, 'state')} MiB of state")


def deploy_and_delete(cluster: Cluster, keys: list[str]) -> None:
    cluster.deploy_model(0, build_model())
    for key in keys:
        creation = {"processDefinitionId": "hold", "variables": {"key": key, "padding": os.urandom(1000).hex()}}
        instance = cluster.call_api(0, "POST", "/v2/process-instances", creation)
    cluster.call_api(0, "POST", f"/v2/resources/{instance['processDefinitionKey']}/deletion", {})


def finish_instances(cluster: Cluster, keys: list[str]) -> bool:
    return all(
        cluster.send_request(0, "POST", "/v2/messages/correlation", {"name": "finish", "correlationKey": key})[0] == 200
        for key in keys
    )


def run_scenario(launcher: str, base_port: int, _: bool) -> bool:
    with Cluster(launcher, base_port, 3, {"partitions": 2}) as cluster:
        cluster.require_health()
        running_keys: list[str] = []
        for version in range(VERSION_COUNT):
            keys = [f"{version}-{index}" for index in range(INSTANCES_PER_VERSION)]
            deploy_and_delete(cluster, keys)
            running_count = (0, 1, INSTANCES_PER_VERSION)[version % 3]
            running_keys += keys[:running_count]
            if not finish_instances(cluster, keys[running_count:]):
                return True
        for partition_count in (4, 3):
            time.sleep(15)
            log_sizes(cluster)
            cluster.require_command("resize", "--partitions", partition_count, "--wait")
            for node_id in cluster.initial_ids:
                cluster.stop_node(node_id, signal.SIGKILL)
                cluster.start_node(node_id)
            cluster.require_health()
        if not finish_instances(cluster, running_keys):
            return True
        is_reclaimed = wait_until(
            lambda: measure_mib(cluster, "metadata") + measure_mib(cluster, "state") < MAX_REMAINING_MIB, 180
        )
        time.sleep(15)
        log_sizes(cluster)
        return not is_reclaimed


if __name__ == "__main__":
    run_script(run_scenario)
