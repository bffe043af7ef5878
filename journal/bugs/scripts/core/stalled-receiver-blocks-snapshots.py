#!/usr/bin/env python3
"""Usage: stalled-receiver-blocks-snapshots.py LAUNCHER BASE_PORT [--control]. Needs root, loop devices and fsfreeze.

Node 2 returns after a long absence, and its disk stalls while it receives snapshots. The operator adds node 3 and
removes node 2, which must finish. With --control, the process of node 2 is paused as well.
"""

import importlib
import os
import re
import signal

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script

disk_faults = importlib.import_module("stalled-disk-blocks-restarted-peer")

SETTINGS = {"partitions": 6, "log-retention": "32MiB", "snapshot-rate": "16MiB"}
INSTANCE_COUNT = 300
VARIABLE_BYTES = 500_000
REMOVAL_TIMEOUT_SECONDS = 120


def is_receiving_snapshot(cluster: CoreCluster) -> bool:
    return bool(re.search("has received [1-9]", str(cluster.get_status(0)["problems"])))


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = CoreCluster(launcher, base_port, 3, SETTINGS)
    mount_point = cluster.get_data_directory(2)
    cluster.initial_ids = []
    with cluster, disk_faults.mount_disk(mount_point):
        cluster.initial_ids = [0, 1, 2]
        cluster.start_nodes(cluster.initial_ids)
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        cluster.stop_node(2)
        for _ in range(INSTANCE_COUNT):
            cluster.create_instance(0, "order", {"padding": os.urandom(VARIABLE_BYTES).hex()})
        cluster.start_nodes([2, 3])
        require_within("a snapshot", lambda: is_receiving_snapshot(cluster), 60)
        with disk_faults.freeze_disk(mount_point):
            if is_control:
                cluster.processes[2].send_signal(signal.SIGSTOP)
            address = cluster.get_cluster_address(3)
            cluster.require_command("node", "add", "--id", 3, "--cluster-address", address, "--wait", node_ids=[0])
            exit_code, _ = cluster.run_command(
                "node", "remove", "--id", 2, "--wait", node_ids=[0], timeout_seconds=REMOVAL_TIMEOUT_SECONDS
            )
            log_step(f"Problems: {cluster.get_status(0)['problems']}")
    print(f"Expected the removal to exit with 0 within {REMOVAL_TIMEOUT_SECONDS} s, got {exit_code}")
    return exit_code is None


if __name__ == "__main__":
    run_script(run_scenario)
