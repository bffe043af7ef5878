#!/usr/bin/env python3
"""The drain of one of five control voters waits without a reason while the sixth node is down.

Usage: drain-waits-without-reason.py LAUNCHER BASE_PORT
Exits with 1 for the bug and 0 for a pass.
"""

import signal

from operator_cluster import Cluster, log_step, require_within, run_script, wait_until


def run_scenario(launcher: str, base_port: int, _: bool) -> bool:
    with Cluster(launcher, base_port, 6, {"partitions": 2}) as cluster:
        cluster.require_health()
        voter_ids = cluster.get_status(0)["control"]["replicas"]
        (spare_id,) = set(cluster.initial_ids) - set(voter_ids)
        observer_id, drained_id = voter_ids[:2]

        def get_state(node_id: int) -> object:
            return cluster.get_status(observer_id)["nodes"][node_id]["state"]

        cluster.stop_node(spare_id, signal.SIGKILL)
        require_within("the state DOWN", lambda: get_state(spare_id) == "DOWN", 60)
        cluster.require_command("node", "drain", "--id", drained_id)
        has_reason = wait_until(lambda: "waiting for" in str(cluster.get_status(observer_id)["operations"]), 20)
        log_step(f"Operations: {cluster.get_status(observer_id)['operations']}")
        cluster.start_node(spare_id)
        require_within("the drain", lambda: get_state(drained_id) == "DRAINED", 120)
        return not has_reason


if __name__ == "__main__":
    run_script(run_scenario)
