#!/usr/bin/env python3
"""Usage: stalled-node-is-ready.py LAUNCHER BASE_PORT [--control]. Needs root, loop devices and fsfreeze.

The disk of node 2 stalls until `status` shows it as DOWN. It must not be ready then, and must be once the disk resumes.
With --control, the script only checks that the node is ready without a stall.
"""

import importlib

from core_cluster import CoreCluster, build_process, require_within, run_script, wait_until

disk_faults = importlib.import_module("stalled-disk-blocks-restarted-peer")


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = CoreCluster(launcher, base_port, 0, {"partitions": 1})
    mount_point = cluster.get_data_directory(2)
    was_ready = False
    with cluster, disk_faults.mount_disk(mount_point):
        cluster.initial_ids = list(range(3))
        cluster.start_nodes(cluster.initial_ids)
        cluster.require_health()
        if not is_control:
            with disk_faults.freeze_disk(mount_point):
                cluster.deploy_model(0, build_process("order"))
                require_within("the state DOWN", lambda: cluster.get_status(0)["nodes"][2]["state"] == "DOWN", 60)
                was_ready = wait_until(lambda: cluster.is_ready(2), 3)
        require_within("the readiness of node 2", lambda: cluster.is_ready(2), 30)
    print(f"Expected a node that is DOWN not to be ready, got {was_ready}")
    return was_ready


if __name__ == "__main__":
    run_script(run_scenario)
