#!/usr/bin/env python3
"""`node add` fails with an unknown outcome if the first node of --address is the one to add.

Usage: new-node-blocks-its-addition.py LAUNCHER BASE_PORT [--control]
The control lists the member first. Exits with 1 for the bug and 0 for a pass.
"""

from operator_cluster import Cluster, require_within, run_script

MEMBER_ID = 0
NEW_ID = 1


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 1, {"partitions": 2}) as cluster:
        cluster.require_health()
        cluster.start_node(NEW_ID)
        require_within("the new node's status", lambda: cluster.get_status(NEW_ID), 60)
        node_ids = [MEMBER_ID, NEW_ID] if is_control else [NEW_ID, MEMBER_ID]
        address = cluster.get_cluster_address(NEW_ID)
        exit_code, _ = cluster.run_command(
            "node", "add", "--id", NEW_ID, "--cluster-address", address, "--wait", node_ids=node_ids
        )
        return exit_code != 0


if __name__ == "__main__":
    run_script(run_scenario)
