#!/usr/bin/env python3
"""Usage: disk-stall-blocks-partition-creation.py LAUNCHER BASE_PORT [--control]. Needs root, loop devices and fsfreeze.

The disk of one of four nodes stalls during a growth, while the node creates a replica of a new partition.
The resize must finish on the other three. With --control, the stalled node's process is paused as well.
"""

import importlib
import signal
import time

from core_cluster import CoreCluster, SetupError, log_step, run_script, wait_until

disk_faults = importlib.import_module("stalled-disk-blocks-restarted-peer")

STALLED_NODE_ID = 3
RESIZE_TIMEOUT_SECONDS = 90


def wait_for_creation(cluster: CoreCluster) -> None:
    previous_count = cluster.read_log(STALLED_NODE_ID).count("creates an initial voter")
    deadline = time.monotonic() + 30
    while cluster.read_log(STALLED_NODE_ID).count("creates an initial voter") == previous_count:
        if time.monotonic() > deadline:
            raise SetupError(f"Node {STALLED_NODE_ID} has created no replica within 30 s")
        time.sleep(0.001)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = CoreCluster(launcher, base_port, 0, {"partitions": 4, "replace-after": "10s"})
    mount_point = cluster.get_data_directory(STALLED_NODE_ID)
    with cluster, disk_faults.mount_disk(mount_point):
        cluster.initial_ids = list(range(4))
        cluster.start_nodes(cluster.initial_ids)
        cluster.require_health()
        cluster.require_command("resize", "--partitions", 24, node_ids=[0])
        wait_for_creation(cluster)
        with disk_faults.freeze_disk(mount_point):
            if is_control:
                cluster.processes[STALLED_NODE_ID].send_signal(signal.SIGSTOP)
            has_ended = wait_until(
                lambda: all(operation["kind"] != "RESIZE" for operation in cluster.get_status(0)["operations"]),
                RESIZE_TIMEOUT_SECONDS,
            )
            document = cluster.get_status(0)
            log_step(f"Operations: {[operation['description'] for operation in document['operations']]}")
            log_step(f"Problems: {document['problems']}")
    print(f"Expected the resize to end within {RESIZE_TIMEOUT_SECONDS} s, got {has_ended}")
    return not has_ended


if __name__ == "__main__":
    run_script(run_scenario)
