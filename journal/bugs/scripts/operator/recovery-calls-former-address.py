#!/usr/bin/env python3
"""`continue-without` and `confirm-disk` call a moved node at its former gRPC address, so the outage continues.

Node 0 of three is stopped and moved as docs/operations.md describes. Node 2 is killed before node 0 starts at its
new address. The script then runs the command that `status` names, and publishes a message.

Usage: recovery-calls-former-address.py LAUNCHER BASE_PORT [--control]
With --control, node 0 is not moved, and restarts at its address.
Exits with 1 if the command fails or the cluster does not serve afterwards.
"""

import signal
import time

from operator_cluster import Cluster, log_step, require_within, run_script

MOVED_NODE_ID = 0
SURVIVING_NODE_ID = 1
KILLED_NODE_ID = 2
UNUSED_NODE_ID = 3
DEMOTION_SECONDS = 12


def has_problem(cluster: Cluster, text: str) -> bool:
    document = cluster.get_status(SURVIVING_NODE_ID)
    return bool(document) and any(text in problem for problem in document["problems"])


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3, {"partitions": 3}) as cluster:
        cluster.require_health()
        cluster.stop_node(MOVED_NODE_ID)
        time.sleep(DEMOTION_SECONDS)
        port_settings: dict[str, int] = {}
        if not is_control:
            port = cluster.get_grpc_port(UNUSED_NODE_ID)
            port_settings = {"grpc-port": port, "http-port": port + 1, "cluster-port": port + 2}
            new_address = cluster.get_cluster_address(UNUSED_NODE_ID)
            cluster.require_command("node", "move", "--id", MOVED_NODE_ID, "--cluster-address", new_address)
        cluster.stop_node(KILLED_NODE_ID, signal.SIGKILL)
        cluster.start_node(MOVED_NODE_ID, port_settings)
        require_within(
            "a status that lists the started node and names continue-without",
            lambda: has_problem(cluster, f"node {MOVED_NODE_ID} awaits admission")
            and has_problem(cluster, f"continue-without --id {KILLED_NODE_ID}"),
            60,
        )
        exit_code, _ = cluster.run_command("node", "continue-without", "--id", KILLED_NODE_ID)
        status, response = cluster.send_request(
            SURVIVING_NODE_ID, "POST", "/v2/messages/publication", {"name": "probe", "correlationKey": "key"}
        )
        log_step(f"Publication: status {status}: {response}")
        if exit_code != 0:
            cluster.run_command("node", "confirm-disk", "--id", MOVED_NODE_ID)
        return exit_code != 0 or status != 200


if __name__ == "__main__":
    run_script(run_scenario)
