#!/usr/bin/env python3
"""Usage: repair-backlog-stops-commits.py LAUNCHER BASE_PORT [--control]

Node 2 is down and demoted. One bit flips in a table of the partition's follower, and clients write over 32 MiB during
the repair. Every write must succeed, and the repaired follower must have them all. With --control, node 2 stays up.
"""

import importlib
import os
import signal
import time

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script

table_faults = importlib.import_module("damaged-table-stops-commits")

SETTINGS = {"partitions": 1, "snapshot-rate": "3MiB", "verify-rate": "256MiB"}
INSTANCE_COUNT = 100
VARIABLE_BYTES = 500_000


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, SETTINGS) as cluster:
        instance_keys: list[str] = []
        latencies_seconds: list[float] = []

        def create_instance(variable_bytes: int) -> None:
            body = {"processDefinitionId": "order", "variables": {"padding": os.urandom(variable_bytes).hex()}}
            start_time = time.monotonic()
            status, response = cluster.send_request(0, "POST", "/v2/process-instances", body)
            latencies_seconds.append(time.monotonic() - start_time)
            if status == 200:
                instance_keys.append(str(response["processInstanceKey"]))

        def is_repairing() -> bool:
            create_instance(1_000)
            return "of a snapshot" in str(cluster.get_status(0)["problems"])

        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        for _ in range(INSTANCE_COUNT):
            create_instance(VARIABLE_BYTES)
        if not is_control:
            cluster.stop_node(2, signal.SIGKILL)
            require_within("the demotion", lambda: table_faults.get_partition(cluster)["voters"] == [0, 1], 60)
        follower_id = 1 if table_faults.get_partition(cluster)["recordedLeader"] == 0 else 0
        table_faults.damage_largest_table(cluster, follower_id)
        require_within("the repair", is_repairing, 60)
        for _ in range(INSTANCE_COUNT):
            create_instance(VARIABLE_BYTES)
        log_step(f"The writes have ended during the repair: {is_repairing()}")
        require_within("the end of the repair", lambda: not is_repairing(), 300)
        create_instance(1_000)
        if not is_control:
            cluster.stop_node(1 - follower_id, signal.SIGKILL)
            time.sleep(3)
            cluster.require_command("node", "continue-without", "--id", 1 - follower_id)
        missing_count = sum(cluster.get_instance(follower_id, key)[0] != 200 for key in instance_keys)
    failure_count = len(latencies_seconds) - len(instance_keys)
    print(f"Expected no failed and no missing instance, got {failure_count} and {missing_count}")
    print(f"The longest call took {max(latencies_seconds):.1f} s")
    return failure_count + missing_count > 0


if __name__ == "__main__":
    run_script(run_scenario)
