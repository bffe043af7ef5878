#!/usr/bin/env python3
"""Usage: repaired-replica-receives-old-entries.py LAUNCHER BASE_PORT [--control]

One bit flips in a table of a follower, and clients write 150 MB during its snapshot. Once the follower has installed
the snapshot, it lacks only the later entries, and must catch up at once. With --control, the writes precede the damage.
"""

import importlib
import os
import time

from core_cluster import CoreCluster, SetupError, build_process, log_step, require_within, run_script, wait_until

table_faults = importlib.import_module("damaged-table-stops-commits")

# The low rate makes the snapshot last as long as that of a large partition.
SETTINGS = {"partitions": 1, "snapshot-rate": "1MiB", "verify-rate": "256MiB"}
INITIAL_INSTANCE_COUNT = 80
INSTANCE_COUNT = 150
VARIABLE_BYTES = 1_000_000
MAX_CATCH_UP_SECONDS = 10


def create_instances(cluster: CoreCluster, instance_count: int) -> None:
    for _ in range(instance_count):
        cluster.create_instance(0, "order", {"padding": os.urandom(VARIABLE_BYTES // 2).hex()})


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, SETTINGS) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        create_instances(cluster, INITIAL_INSTANCE_COUNT + (INSTANCE_COUNT if is_control else 0))
        follower_id = 1 if cluster.get_status(0)["partitions"][0]["recordedLeader"] == 2 else 2

        def is_snapshot_installed() -> bool:
            return "installed a snapshot" in cluster.read_log(follower_id)

        table_faults.damage_largest_table(cluster, follower_id)
        require_within("the repair", lambda: "of a snapshot" in str(cluster.get_status(0)["problems"]), 60)
        create_instances(cluster, 0 if is_control else INSTANCE_COUNT)
        if is_snapshot_installed():
            raise SetupError("The snapshot ended before the writes")
        require_within("the installation", is_snapshot_installed, 180)
        start_time = time.monotonic()
        cluster.create_instance(0, "order", {})
        time.sleep(4)
        log_step(f"Problems after the installation: {cluster.get_status(0)['problems']}")
        log_step(f"The follower is ready: {cluster.is_ready(follower_id)}")
        wait_until(cluster.is_healthy, 120)
        elapsed_seconds = time.monotonic() - start_time
    print(f"Expected a catch-up within {MAX_CATCH_UP_SECONDS} s of the installation, got {elapsed_seconds:.1f} s")
    return elapsed_seconds > MAX_CATCH_UP_SECONDS


if __name__ == "__main__":
    run_script(run_scenario)
