#!/usr/bin/env python3
"""Usage: damaged-stores-exhaust-heap.py LAUNCHER BASE_PORT [--control]

One bit flips in the tables of each partition on node 2, while clients create instances through the other nodes.
Node 2 must keep running while its stores are replaced. With --control, no bit flips.
"""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from core_cluster import CoreCluster, SetupError, build_process, log_step, run_script

PARTITION_COUNT = 64
# The low rate makes the snapshots last as long as those of large partitions.
SETTINGS = {"partitions": PARTITION_COUNT, "snapshot-rate": "1MiB", "verify-rate": "128MiB"}
DAMAGED_NODE_ID = 2
VARIABLE_BYTES = 400_000
INITIAL_INSTANCE_COUNT = 15 * PARTITION_COUNT
INSTANCE_COUNT = 60 * PARTITION_COUNT
DAMAGE_OFFSET = 150_000


def create_instances(cluster: CoreCluster, instance_count: int) -> None:
    def try_create_instance(index: int) -> bool:
        if cluster.get_exit_codes():
            return False
        padding = base64.b64encode(os.urandom(VARIABLE_BYTES)).decode()
        body = {"processDefinitionId": "order", "variables": {"padding": padding}}
        return cluster.send_request(index % 2, "POST", "/v2/process-instances", body)[0] == 200

    with ThreadPoolExecutor(6) as executor:
        log_step(f"Created {sum(executor.map(try_create_instance, range(instance_count)))} instances")


def damage_tables(cluster: CoreCluster) -> None:
    for path in (cluster.get_data_directory(DAMAGED_NODE_ID) / "disk/state").glob("*.sst"):
        with suppress(FileNotFoundError), open(path, "r+b") as table:
            if content := os.pread(table.fileno(), 1, DAMAGE_OFFSET):
                os.pwrite(table.fileno(), bytes([content[0] ^ 1]), DAMAGE_OFFSET)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    # This replaces the harness's small heap by the default one.
    os.environ.setdefault("TIERFLOW_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1")
    with CoreCluster(launcher, base_port, 3, SETTINGS) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        create_instances(cluster, INITIAL_INSTANCE_COUNT)
        cluster.stop_node(DAMAGED_NODE_ID)
        if not is_control:
            damage_tables(cluster)
        cluster.start_node(DAMAGED_NODE_ID)
        time.sleep(8)
        create_instances(cluster, INSTANCE_COUNT)
        time.sleep(2)
        exit_codes = cluster.get_exit_codes()
        node_log = cluster.read_log(DAMAGED_NODE_ID)
    damaged_count = node_log.count("needs a snapshot from another replica")
    if not is_control and damaged_count == 0:
        raise SetupError("No damage was detected")
    log_step(f"Damaged stores: {damaged_count}, OutOfMemoryError: {'OutOfMemoryError' in node_log}")
    print(f"Expected no node to exit, got the exit codes {exit_codes}")
    return bool(exit_codes)


if __name__ == "__main__":
    run_script(run_scenario)
