#!/usr/bin/env python3
"""`node confirm-disk` calls a member "not a member" if the first node of --address has not joined.

Usage: confirm-disk-asks-unjoined-node.py LAUNCHER BASE_PORT [--control]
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
        _, output = cluster.run_command("node", "confirm-disk", "--id", MEMBER_ID, node_ids=node_ids)
        return "is not a member" in output


if __name__ == "__main__":
    run_script(run_scenario)
