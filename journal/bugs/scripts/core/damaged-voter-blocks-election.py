#!/usr/bin/env python3
"""Usage: damaged-voter-blocks-election.py LAUNCHER BASE_PORT [--control]

Node 2 is down for longer than the log retention. Nodes 1 and 0 are stopped with SIGTERM, in that order, under load.
One bit flips in the newest table of the partition on node 0. All three nodes start, and the partition must serve.
With --control, no bit flips.
"""

import os
import signal
import threading
import time

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script, wait_until

SETTINGS = {"partitions": 1, "log-retention": "32MiB"}
INSTANCE_COUNT = 200
VARIABLE_BYTES = 500_000
MIN_PARTITION_TABLE_BYTES = 100_000
SERVICE_TIMEOUT_SECONDS = 60


def is_node_demoted(cluster: CoreCluster, node_id: int) -> bool:
    document = cluster.get_status(0)
    return all(node_id not in group["voters"] for group in [document["control"], *document["partitions"]])


def send_creations(cluster: CoreCluster, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.02):
        body = {"processDefinitionId": "order", "variables": {"padding": os.urandom(5_000).hex()}}
        cluster.send_request(0, "POST", "/v2/process-instances", body)


def damage_newest_table(cluster: CoreCluster, node_id: int) -> None:
    tables = (cluster.get_data_directory(node_id) / "disk/state").glob("*.sst")
    table = max(path for path in tables if path.stat().st_size > MIN_PARTITION_TABLE_BYTES)
    content = bytearray(table.read_bytes())
    content[-3] ^= 1
    table.write_bytes(content)
    log_step(f"Flipped one bit in the footer of {table.name}")


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, SETTINGS) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        instance_key = cluster.create_instance(0, "order", {})
        cluster.stop_node(2, signal.SIGKILL)
        require_within("the demotion of node 2", lambda: is_node_demoted(cluster, 2), 60)
        for _ in range(INSTANCE_COUNT):
            cluster.create_instance(0, "order", {"padding": os.urandom(VARIABLE_BYTES).hex()})
        stop_event = threading.Event()
        threading.Thread(target=send_creations, args=(cluster, stop_event), daemon=True).start()
        time.sleep(3)
        cluster.stop_node(1)
        cluster.stop_node(0)
        stop_event.set()
        if not is_control:
            damage_newest_table(cluster, 0)
        cluster.start_nodes(range(3))
        is_serving = wait_until(lambda: cluster.get_instance(1, instance_key)[0] == 200, SERVICE_TIMEOUT_SECONDS)
        log_step(f"Exit codes: {cluster.get_exit_codes()}, problems: {cluster.get_status(1)['problems']}")
    print(f"Expected the partition to serve within {SERVICE_TIMEOUT_SECONDS} s of the start, got {is_serving}")
    return not is_serving


if __name__ == "__main__":
    run_script(run_scenario)
