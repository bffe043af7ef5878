#!/usr/bin/env python3
"""Usage: moved-back-peers-stay-unreachable.py LAUNCHER BASE_PORT [--control] [--two-nodes | --unchanged-members]

All nodes but the last move to temporary addresses. While the last node is down, they move back. It then starts with
their current addresses in members, as docs/operations.md requires, and must rejoin.
With --control, the second move goes to unused addresses. The cluster has four nodes, or two with --two-nodes.
With --unchanged-members, the last node never starts with the temporary addresses in members.
"""

import sys
import time

from operator_cluster import HOST, Cluster, log_step, require_within, run_script, wait_until

DEMOTION_SECONDS = 12
REJOIN_TIMEOUT_SECONDS = 60


class MovableCluster(Cluster):
    def __init__(self, launcher: str, base_port: int, node_count: int) -> None:
        super().__init__(launcher, base_port, node_count, {"partitions": 1, "shutdown-grace": "1s"})
        self.cluster_ports = {node_id: self.get_grpc_port(node_id) + 2 for node_id in self.initial_ids}

    def get_cluster_address(self, node_id: int) -> str:
        return f"{HOST}:{self.cluster_ports[node_id]}"

    def start_at_current_address(self, node_id: int) -> None:
        self.start_node(node_id, {"cluster-port": self.cluster_ports[node_id]})

    def move_node(self, node_id: int, port_offset: int) -> None:
        self.cluster_ports[node_id] = self.get_grpc_port(node_id) + port_offset
        arguments = ["node", "move", "--id", node_id, "--cluster-address", self.get_cluster_address(node_id)]
        if len(self.initial_ids) == 2:
            self.require_command(*arguments, node_ids=[node_id])
            self.processes.pop(node_id).wait(60)
        else:
            self.stop_node(node_id)
            require_within("the move", lambda: self.run_command(*arguments)[0] == 0, 60)
        self.start_at_current_address(node_id)
        require_within(f"the status of node {node_id}", lambda: self.get_status(node_id), 60)
        if len(self.initial_ids) > 2:
            require_within(f"the readiness of node {node_id}", lambda: self.is_ready(node_id), 60)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with MovableCluster(launcher, base_port, 2 if "--two-nodes" in sys.argv else 4) as cluster:
        *moved_ids, last_id = cluster.initial_ids
        cluster.require_health()
        for node_id in moved_ids:
            cluster.move_node(node_id, 3)
        if "--unchanged-members" not in sys.argv:
            cluster.stop_node(last_id)
            cluster.start_at_current_address(last_id)
        cluster.require_health()

        cluster.stop_node(last_id)
        time.sleep(DEMOTION_SECONDS)
        for node_id in moved_ids:
            cluster.move_node(node_id, 4 if is_control else 2)
        log_offset = len(cluster.read_log(last_id))
        cluster.start_at_current_address(last_id)
        is_ready = wait_until(lambda: cluster.is_ready(last_id), REJOIN_TIMEOUT_SECONDS)
        for line in [line for line in cluster.read_log(last_id)[log_offset:].splitlines() if "WARN" in line][:6]:
            log_step(line)
        log_step(f"Problems: {(cluster.get_status(0) or {}).get('problems')}")
        print(f"Expected node {last_id} to be ready within {REJOIN_TIMEOUT_SECONDS} s, got {is_ready}")
        return not is_ready


if __name__ == "__main__":
    run_script(run_scenario)
