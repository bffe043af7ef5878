#!/usr/bin/env python3
"""Usage: stale-stop-notice-skips-demotion.py LAUNCHER BASE_PORT [--control] [--remove].

One of five nodes is stopped with SIGTERM and returns with a new disk, or with --remove is removed. The cluster becomes
healthy. Later a replica's node is killed, and a second one is restarted with SIGTERM. The partition must serve
afterwards. With --control, the first stop uses SIGKILL.
"""

import shutil
import signal
import sys
import time

from core_cluster import CoreCluster, build_process, log_step, run_script, wait_until

SERVING_TIMEOUT_SECONDS = 40


def get_replica_ids(cluster: CoreCluster) -> list[int]:
    return list(cluster.get_status(min(cluster.processes))["partitions"][0]["replicas"])


def replace_replica(cluster: CoreCluster, node_id: int, signal_number: signal.Signals) -> None:
    log_step(f"Stopping node {node_id} with {signal_number.name}, to replace its replica")
    cluster.stop_node(node_id, signal_number)
    if "--remove" in sys.argv:
        cluster.require_command("node", "remove", "--id", node_id, "--wait")
    else:
        shutil.rmtree(cluster.get_data_directory(node_id))
        cluster.start_node(node_id)
    cluster.require_health()


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 5, {"partitions": 1, "shutdown-grace": "20s"}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        instance_key = cluster.create_instance(0, "order", {})
        survivor_id, restarted_id, replaced_id = get_replica_ids(cluster)
        replace_replica(cluster, replaced_id, signal.SIGKILL if is_control else signal.SIGTERM)
        time.sleep(10)
        cluster.require_health()

        (failed_id,) = set(get_replica_ids(cluster)) - {survivor_id, restarted_id}
        log_step(f"Killing node {failed_id}")
        cluster.stop_node(failed_id, signal.SIGKILL)
        time.sleep(2)
        start_seconds = time.monotonic()
        cluster.stop_node(restarted_id)
        log_step(f"Node {restarted_id} exited {time.monotonic() - start_seconds:.1f} s after SIGTERM")
        cluster.start_node(restarted_id)

        is_serving = wait_until(
            lambda: cluster.get_instance(survivor_id, instance_key)[0] == 200, SERVING_TIMEOUT_SECONDS
        )
        print(f"Problems: {cluster.get_status(survivor_id)['problems']}")
        print(f"Expected the partition to serve within {SERVING_TIMEOUT_SECONDS} s, got is_serving={is_serving}")
        return not is_serving


if __name__ == "__main__":
    run_script(run_scenario)
