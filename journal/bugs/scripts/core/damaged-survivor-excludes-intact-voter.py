#!/usr/bin/env python3
"""Usage: damaged-survivor-excludes-intact-voter.py LAUNCHER BASE_PORT [--control]

Node 2 is down and demoted. Nodes 0 and 1 stop, and one bit flips in a table on node 0. Nodes 0 and 2 start, and the
script runs the recovery commands that `status` proposes for node 0. Node 1 then returns with its intact disk, and the
partition must serve. With --control, no bit flips.
"""

import importlib
import os
import signal
import time

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script, wait_until

table_faults = importlib.import_module("damaged-voter-blocks-election")

SETTINGS = {"partitions": 1, "log-retention": "32MiB"}
INSTANCE_COUNT = 200
VARIABLE_BYTES = 500_000
SERVICE_TIMEOUT_SECONDS = 25


def get_problems(cluster: CoreCluster) -> str:
    return "\n".join((cluster.get_status(2) or {}).get("problems", []))


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, SETTINGS) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        cluster.stop_node(2, signal.SIGKILL)
        require_within("the demotion of node 2", lambda: table_faults.is_node_demoted(cluster, 2), 60)
        for _ in range(INSTANCE_COUNT):
            cluster.create_instance(0, "order", {"padding": os.urandom(VARIABLE_BYTES).hex()})
        instance_key = cluster.create_instance(0, "order", {})
        time.sleep(3)
        cluster.stop_node(1)
        cluster.stop_node(0)
        if not is_control:
            table_faults.damage_newest_table(cluster, 0)
        cluster.start_nodes([0, 2])
        require_within("a proposed command", lambda: "confirm-disk --id 0'" in get_problems(cluster), 60)
        for command in ("confirm-disk --id 0", "continue-without --id 1"):
            is_proposed = wait_until(lambda: f"{command}'" in get_problems(cluster), 10)  # noqa: B023
            log_step(f"Problems:\n{get_problems(cluster)}")
            if is_proposed:
                cluster.run_command("node", *command.split())

        def wait_for_service() -> bool:
            is_serving = wait_until(lambda: cluster.get_instance(1, instance_key)[0] == 200, SERVICE_TIMEOUT_SECONDS)
            log_step(f"Exit codes: {cluster.get_exit_codes()}, problems:\n{get_problems(cluster)}")
            return is_serving

        cluster.start_node(1)
        cluster.start_nodes(cluster.get_exit_codes())
        is_serving = wait_for_service()
        if not is_serving and 0 in cluster.get_exit_codes():
            cluster.stop_node(0)
            cluster.run_command("node", "confirm-disk", "--id", 1)
            cluster.run_command("node", "continue-without", "--id", 0)
            log_step(f"The partition serves after the commands for node 1: {wait_for_service()}")
    print(f"Expected the partition to serve after the return of node 1, got {is_serving}")
    return not is_serving


if __name__ == "__main__":
    run_script(run_scenario)
