#!/usr/bin/env python3
"""Usage: later-disk-stalls-node-addition.py LAUNCHER BASE_PORT [--control].

After a backup of three nodes, node 3 replaces node 0. The cluster is restored, and node 3 is added with its later
disk while node 0 leads the control group. Node 3 must exit with code 70.
With --control, node 0 is not removed before the restore.
"""

import shutil
import signal

from operator_cluster import Cluster, SetupError, run_script, wait_until

REMOVED_ID = 0
ADDED_ID = 3
CONFLICT_EXIT_CODE = 70
MAX_RESTORE_COUNT = 6


def stop_all_nodes(cluster: Cluster) -> None:
    for process in cluster.processes.values():
        process.send_signal(signal.SIGTERM)
    for node_id in list(cluster.processes):
        cluster.stop_node(node_id)


def start_initial_nodes(cluster: Cluster) -> None:
    for node_id in cluster.initial_ids:
        cluster.start_node(node_id)
    cluster.require_health()


def restore_cluster(cluster: Cluster) -> None:
    """Repeats the restore until the control group elects REMOVED_ID."""
    for _ in range(MAX_RESTORE_COUNT):
        stop_all_nodes(cluster)
        for node_id in cluster.initial_ids:
            shutil.rmtree(cluster.get_data_directory(node_id))
            shutil.copytree(cluster.directory / f"backup-{node_id}", cluster.get_data_directory(node_id))
        start_initial_nodes(cluster)
        if cluster.get_status(1)["control"]["leader"] == REMOVED_ID:
            return
    raise SetupError(f"Expected node {REMOVED_ID} as control leader within {MAX_RESTORE_COUNT} restores")


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3, {"partitions": 3}) as cluster:
        addition = ("node", "add", "--id", ADDED_ID, "--cluster-address", cluster.get_cluster_address(ADDED_ID))
        cluster.require_health()
        stop_all_nodes(cluster)
        for node_id in cluster.initial_ids:
            shutil.copytree(cluster.get_data_directory(node_id), cluster.directory / f"backup-{node_id}")
        start_initial_nodes(cluster)
        cluster.start_node(ADDED_ID)
        cluster.require_command(*addition, "--wait", node_ids=[1])
        if not is_control:
            cluster.require_command("node", "remove", "--id", REMOVED_ID, "--wait", node_ids=[1])

        restore_cluster(cluster)
        cluster.start_node(ADDED_ID)
        cluster.require_command(*addition, node_ids=[1])
        process = cluster.processes[ADDED_ID]
        wait_until(lambda: process.poll() is not None, 60)
        status = cluster.get_status(1)
        print(f"Status of node 1: operations {status['operations']}, problems {status['problems']}")
        print(f"Expected exit code {CONFLICT_EXIT_CODE} of node {ADDED_ID} within 60 s, got {process.poll()}")
        return process.poll() != CONFLICT_EXIT_CODE


if __name__ == "__main__":
    run_script(run_scenario)
