#!/usr/bin/env python3
"""Usage: stalled-node-receives-replicas.py LAUNCHER BASE_PORT [--control]. Needs root, loop devices and fsfreeze.

The disk of one of five nodes stalls while its process keeps running. Later, a node is killed that has a partition in
which the stalled node has no replica. That partition must get a third voter on the remaining healthy node.
With --control, the stalled node's process is paused as well.
"""

import importlib
import signal
import time

from core_cluster import CoreCluster, log_step, run_script, wait_until

disk_faults = importlib.import_module("stalled-disk-blocks-restarted-peer")

SETTINGS = {"partitions": 10, "replace-after": "10s"}
STALLED_NODE_ID = 4
STALL_SECONDS = 30
REPLACEMENT_TIMEOUT_SECONDS = 70


def get_voters_by_partition(cluster: CoreCluster, node_id: int) -> dict[int, set[int]]:
    return {partition["id"]: set(partition["voters"]) for partition in cluster.get_status(node_id)["partitions"]}


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = CoreCluster(launcher, base_port, 0, SETTINGS)
    mount_point = cluster.get_data_directory(STALLED_NODE_ID)
    with cluster, disk_faults.mount_disk(mount_point):
        cluster.initial_ids = list(range(5))
        cluster.start_nodes(cluster.initial_ids)
        cluster.require_health()
        unaffected = {
            partition_id: voters
            for partition_id, voters in get_voters_by_partition(cluster, 0).items()
            if STALLED_NODE_ID not in voters
        }
        killed_id = max((1, 2, 3), key=lambda node_id: sum(node_id in voters for voters in unaffected.values()))

        def find_unrepaired_ids() -> list[int]:
            voters_by_partition = get_voters_by_partition(cluster, 0)
            return [
                partition_id
                for partition_id in unaffected
                if len(voters_by_partition[partition_id] - {killed_id, STALLED_NODE_ID}) < 3
            ]

        with disk_faults.freeze_disk(mount_point):
            if is_control:
                cluster.processes[STALLED_NODE_ID].send_signal(signal.SIGSTOP)
            time.sleep(STALL_SECONDS)
            cluster.stop_node(killed_id, signal.SIGKILL)
            wait_until(lambda: not find_unrepaired_ids(), REPLACEMENT_TIMEOUT_SECONDS)
            unrepaired_ids = find_unrepaired_ids()
            document = cluster.get_status(0)
            log_step(f"Killed node {killed_id}. States: {[node['state'] for node in document['nodes']]}")
            log_step(f"Operations: {[operation['description'] for operation in document['operations']]}")
            stopped_ids = [partition["id"] for partition in document["partitions"] if not partition["engines"]]
            log_step(f"Partitions without an engine: {stopped_ids}")
    print(f"Expected three healthy voters in partitions {list(unaffected)}, got fewer in {unrepaired_ids}")
    return bool(unrepaired_ids)


if __name__ == "__main__":
    run_script(run_scenario)
