#!/usr/bin/env python3
"""Usage: damaged-sole-voter-exits.py LAUNCHER BASE_PORT [--control]

Node 0 is the only voter after `continue-without`, and a read meets a flipped bit in one of its tables. The node must
keep running, and serve every instance once the demoted node 2 has returned. With --control, no bit flips.
"""

import importlib
import os
import signal
import time

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script, wait_until

table_faults = importlib.import_module("damaged-table-stops-commits")
checks = importlib.import_module("damaged-voter-blocks-election")

INSTANCE_COUNT = 200
VARIABLE_BYTES = 500_000


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        instance_keys = [
            cluster.create_instance(0, "order", {"padding": os.urandom(VARIABLE_BYTES).hex()})
            for _ in range(INSTANCE_COUNT)
        ]
        cluster.stop_node(2, signal.SIGKILL)
        require_within("the demotion of node 2", lambda: checks.is_node_demoted(cluster, 2), 60)
        cluster.stop_node(1, signal.SIGKILL)
        time.sleep(3)
        cluster.require_command("node", "continue-without", "--id", 1)
        instance_keys.append(cluster.create_instance(0, "order", {}))
        if not is_control:
            table_faults.damage_largest_table(cluster, 0)

        def has_all_instances() -> bool:
            return all(cluster.get_instance(0, key)[0] == 200 for key in instance_keys)

        log_step(f"All reads succeed: {has_all_instances()}. Problems: {(cluster.get_status(0) or {}).get('problems')}")
        cluster.start_node(2)
        is_serving = wait_until(has_all_instances, 45)
        exit_codes = cluster.get_exit_codes()
    print(f"Expected all instances and no exit, got {is_serving} and the exit codes {exit_codes}")
    return not is_serving


if __name__ == "__main__":
    run_script(run_scenario)
