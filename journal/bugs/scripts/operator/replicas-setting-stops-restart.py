#!/usr/bin/env python3
"""Usage: replicas-setting-stops-restart.py LAUNCHER BASE_PORT [--control].

A member of an existing cluster restarts with `replicas: 3` and a `members` that lists two nodes to contact. It must
start, because `replicas` applies only to a new cluster. With --control, the restart has `replicas: 2`.
"""

from operator_cluster import Cluster, require_within, run_script


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3, {"partitions": 1, "replicas": 3}) as cluster:
        cluster.require_health()
        cluster.stop_node(2)
        cluster.start_node(2, {"members": cluster.format_members([0, 1]), "replicas": 2 if is_control else 3})
        process = cluster.processes[2]
        require_within("the readiness or exit of node 2", lambda: cluster.is_ready(2) or process.poll() is not None, 90)
        if process.returncode is None:
            print("Node 2 is ready")
            return False
        print(f"Expected node 2 to start, got exit code {process.returncode}: {cluster.read_log(2).splitlines()[-1]}")
        return True


if __name__ == "__main__":
    run_script(run_scenario)
