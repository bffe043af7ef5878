#!/usr/bin/env python3
"""`status` lists no problem while two of five nodes are down, and partitions run on one voter.

Usage: status-omits-down-nodes.py LAUNCHER BASE_PORT
Exits with 1 for the bug and 0 for a pass.
"""

import signal
import time

from operator_cluster import Cluster, log_step, run_script

DEMOTION_SECONDS = 15


def run_scenario(launcher: str, base_port: int, _: bool) -> bool:
    with Cluster(launcher, base_port, 5, {"partitions": 5}) as cluster:
        cluster.require_health()
        survivor_id, *stopped_ids = cluster.get_status(0)["partitions"][0]["replicas"]
        for node_id in stopped_ids:
            cluster.stop_node(node_id, signal.SIGTERM)
            time.sleep(DEMOTION_SECONDS)
        cluster.require_command("node", "continue-without", "--id", stopped_ids[-1])
        time.sleep(DEMOTION_SECONDS)
        status = cluster.get_status(survivor_id)
        log_step(f"Voters: {[partition['voters'] for partition in status['partitions']]}")
        log_step(f"Problems: {status['problems']}")
        return not status["problems"]


if __name__ == "__main__":
    run_script(run_scenario)
