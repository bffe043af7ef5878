#!/usr/bin/env python3
"""Usage: damaged-table-stops-commits.py LAUNCHER BASE_PORT [--control]

Node 2 is down and demoted. One bit flips in a table of the partition's follower, whose log stays intact. Both voters
are running, connected and admitted, so the partition must serve during the repair. With --control, node 2 stays up.
"""

import os
import signal
import time

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script

# The low rate makes the snapshot last as long as that of a large partition.
SETTINGS = {"partitions": 1, "snapshot-rate": "1MiB", "verify-rate": "256MiB"}
INSTANCE_COUNT = 100
VARIABLE_BYTES = 500_000
OBSERVATION_SECONDS = 45
MAX_OUTAGE_SECONDS = 15


def get_partition(cluster: CoreCluster) -> dict[str, object]:
    return dict(cluster.get_status(0)["partitions"][0])


def damage_largest_table(cluster: CoreCluster, node_id: int) -> None:
    tables = (cluster.get_data_directory(node_id) / "disk/state").glob("*.sst")
    with open(max(tables, key=lambda path: path.stat().st_size), "r+b") as table:
        os.pwrite(table.fileno(), bytes([os.pread(table.fileno(), 1, 100_000)[0] ^ 1]), 100_000)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, SETTINGS) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        for _ in range(INSTANCE_COUNT):
            cluster.create_instance(0, "order", {"padding": os.urandom(VARIABLE_BYTES).hex()})
        if not is_control:
            cluster.stop_node(2, signal.SIGKILL)
            require_within("the demotion of node 2", lambda: get_partition(cluster)["voters"] == [0, 1], 60)
        damage_largest_table(cluster, 1 if get_partition(cluster)["recordedLeader"] == 0 else 0)
        require_within("the repair", lambda: "of a snapshot" in str(cluster.get_status(0)["problems"]), 60)
        start_time = last_success_time = time.monotonic()
        outage_seconds = 0.0
        while time.monotonic() - start_time < OBSERVATION_SECONDS:
            status, _ = cluster.send_request(0, "POST", "/v2/process-instances", {"processDefinitionId": "order"})
            outage_seconds = max(outage_seconds, time.monotonic() - last_success_time)
            if status == 200:
                last_success_time = time.monotonic()
            time.sleep(0.5)
        log_step(f"Last status: {status}, problems: {cluster.get_status(0)['problems']}")
    print(f"Expected at most {MAX_OUTAGE_SECONDS} s without a successful creation, got {outage_seconds:.1f} s")
    return outage_seconds > MAX_OUTAGE_SECONDS


if __name__ == "__main__":
    run_script(run_scenario)
