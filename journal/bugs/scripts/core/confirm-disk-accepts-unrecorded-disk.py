#!/usr/bin/env python3
"""Usage: confirm-disk-accepts-unrecorded-disk.py LAUNCHER BASE_PORT [--control]

Node 2 is down and demoted. Node 1 is wiped, and node 0 is killed before node 1 returns. Node 2 returns too.
`status` says that node 1 has lost its disk, so `confirm-disk` for it must be refused.
With --control, node 1 is not wiped, and the command must succeed.
"""

import importlib
import shutil
import signal

from core_cluster import CoreCluster, log_step, require_within, run_script

checks = importlib.import_module("confirm-disk-accepts-wiped-replica")


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.stop_node(2, signal.SIGKILL)
        require_within("the demotion of node 2", lambda: checks.is_node_demoted(cluster, 2), 60)
        cluster.stop_node(1)
        if not is_control:
            shutil.rmtree(cluster.get_data_directory(1))
        cluster.stop_node(0, signal.SIGKILL)
        cluster.start_nodes([1, 2])
        expected_problem = "on node 1 awaits" if is_control else "Node 1 has lost its disk"
        require_within(expected_problem, lambda: expected_problem in checks.get_problems(cluster, 2), 60)
        require_within("the replicas of node 1", lambda: "replica on node 1" in checks.get_problems(cluster, 2), 60)
        log_step(f"Problems:\n{checks.get_problems(cluster, 2)}")
        exit_code, _ = cluster.run_command("node", "confirm-disk", "--id", 1, node_ids=[2])
    expected_code = 0 if is_control else 1
    print(f"Expected exit code {expected_code}, got {exit_code}")
    return exit_code != expected_code


if __name__ == "__main__":
    run_script(run_scenario)
