#!/usr/bin/env python3
"""Follows the procedures "Add a node" and "To move one node", and then kills and restarts a third node.

The addition ends with "add it to members on every node, for their next start", and the move does not mention members.
The restarted node exits with code 70, because its members has changed and names the moved node's former address.
With --control, members keeps its initial value, which names the same former address.
"""

import signal

from operator_cluster import Cluster, log_step, require_within, run_script, wait_until

MOVED_PORT_INDEX = 4
START_COUNT = 2


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3, {"partitions": 2}) as cluster:
        cluster.require_health()
        cluster.start_node(3)
        cluster.require_command(
            "node", "add", "--id", 3, "--cluster-address", cluster.get_cluster_address(3), "--wait", node_ids=[0]
        )
        cluster.require_health()
        members = cluster.format_members(range(3 if is_control else 4))

        cluster.stop_node(1)
        require_within("the state DOWN of node 1", lambda: "DOWN" in str(cluster.get_status(0)), 60)
        cluster.require_command("node", "move", "--id", 1, "--cluster-address",
                                cluster.get_cluster_address(MOVED_PORT_INDEX))
        cluster.start_node(1, {"members": members, "cluster-port": cluster.get_grpc_port(MOVED_PORT_INDEX) + 2})
        cluster.require_health()

        cluster.stop_node(2, signal.SIGKILL)
        for _ in range(START_COUNT):
            cluster.start_node(2, {"members": members})
            process = cluster.processes[2]
            wait_until(lambda: process.poll() is not None or cluster.is_ready(2), 60)
            if cluster.is_ready(2):
                log_step("Node 2 is ready")
                return False
            log_step(f"Node 2 is not ready; exit code {process.poll()}")
            cluster.stop_node(2, signal.SIGKILL)
        log_step([line for line in cluster.read_log(2).splitlines() if "'members'" in line][-1])
        return True


if __name__ == "__main__":
    run_script(run_scenario)
