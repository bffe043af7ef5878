#!/usr/bin/env python3
"""Usage: stalled-disk-routes-to-retired-partition.py LAUNCHER BASE_PORT [--control] [--drain].

Needs root, loop devices and fsfreeze. The disk of one of five nodes stalls, and the cluster shrinks from 4 to 2
partitions. That node must still answer reads. With --drain, it has no replicas. With --control, the cluster grows.
"""

import importlib
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from core_cluster import CoreCluster, SetupError, build_process, log_step, run_script

stalled_disk = importlib.import_module("stalled-disk-blocks-restarted-peer")

STALLED_NODE_ID = 4
DEMOTION_SECONDS = 15
INSTANCE_COUNT = 40


def count_read_statuses(cluster: CoreCluster, node_id: int, instance_keys: list[str]) -> Counter[int]:
    with ThreadPoolExecutor(len(instance_keys)) as executor:
        return Counter(executor.map(lambda key: cluster.get_instance(node_id, key)[0], instance_keys))


def require_reads(cluster: CoreCluster, node_id: int, instance_keys: list[str]) -> None:
    statuses = count_read_statuses(cluster, node_id, instance_keys)
    if set(statuses) != {200}:
        raise SetupError(f"Expected status 200 from node {node_id}, got {statuses}")


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = CoreCluster(launcher, base_port, 0, {})
    mount_point = cluster.get_data_directory(STALLED_NODE_ID)
    with cluster, stalled_disk.mount_disk(mount_point):
        cluster.initial_ids = list(range(5))
        cluster.start_nodes(cluster.initial_ids)
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        instance_keys = [cluster.create_instance(0, "order", {}) for _ in range(INSTANCE_COUNT)]
        if "--drain" in sys.argv:
            cluster.require_command("node", "drain", "--id", STALLED_NODE_ID, "--wait")
        with stalled_disk.freeze_disk(mount_point):
            time.sleep(DEMOTION_SECONDS)
            require_reads(cluster, STALLED_NODE_ID, instance_keys)
            cluster.require_command("resize", "--partitions", 6 if is_control else 2, "--wait", node_ids=[0])
            require_reads(cluster, 0, instance_keys)
            for _ in range(3):
                statuses = count_read_statuses(cluster, STALLED_NODE_ID, instance_keys)
                log_step(f"Statuses: {dict(statuses)}; is_ready={cluster.is_ready(STALLED_NODE_ID)}")
            log_step(f"Problems: {cluster.get_status(0)['problems']}")
    print(f"Expected status 200 for all reads through node {STALLED_NODE_ID}, got {dict(statuses)}")
    return set(statuses) != {200}


if __name__ == "__main__":
    run_script(run_scenario)
