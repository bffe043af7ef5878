#!/usr/bin/env python3
"""Usage: returning-leader-restarts-demotion-timeout.py LAUNCHER BASE_PORT [--control] [--warm-up].

A rolling restart of five nodes has restarted a partition's preferred leader. Once that node is ready, a second
replica's node is killed, and the third is restarted with SIGTERM. The partition must serve afterwards. With --control,
the leadership returns before the kill. With --warm-up, the first node restarts with the default warm-up.
"""

import os
import signal
import sys
import time
from typing import Any
from unittest import mock

from core_cluster import CoreCluster, SetupError, build_process, log_step, require_within, run_script, wait_until

SERVING_TIMEOUT_SECONDS = 30
# On four cores, the default warm-up ends about 10 s after the node is ready.
WARM_UP_KILL_DELAY_SECONDS = 2


def get_partition(cluster: CoreCluster, node_id: int) -> Any:
    return cluster.get_status(node_id)["partitions"][0]


def is_leader(cluster: CoreCluster, node_id: int) -> bool:
    return bool(get_partition(cluster, node_id)["recordedLeader"] == node_id)


def restart_first_node(cluster: CoreCluster, node_id: int) -> None:
    log_step(f"Restarting node {node_id}")
    cluster.stop_node(node_id)
    if "--warm-up" in sys.argv:
        with mock.patch.dict(os.environ, {"TIERFLOW_JAVA_OPTIONS": ""}):
            cluster.start_node(node_id, {"warm-up": "20s"})
        cluster.require_health()
        time.sleep(WARM_UP_KILL_DELAY_SECONDS)
    else:
        cluster.start_node(node_id)
        cluster.require_health()


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 5, {"partitions": 1, "shutdown-grace": "20s"}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        instance_key = cluster.create_instance(0, "order", {})
        partition = get_partition(cluster, 0)
        preferred_id = partition["preferredLeader"]
        restart_first_node(cluster, preferred_id)
        restarted_id = get_partition(cluster, preferred_id)["recordedLeader"]
        if restarted_id == preferred_id:
            raise SetupError(f"The leadership returned to node {preferred_id} before the kill")
        (failed_id,) = set(partition["replicas"]) - {preferred_id, restarted_id}
        if is_control:
            require_within("the preferred leader", lambda: is_leader(cluster, preferred_id), 60)

        log_step(f"Killing node {failed_id}")
        cluster.stop_node(failed_id, signal.SIGKILL)
        start_seconds = time.monotonic()
        cluster.stop_node(restarted_id)
        log_step(f"Node {restarted_id} exited {time.monotonic() - start_seconds:.1f} s after SIGTERM")
        cluster.start_node(restarted_id)

        is_serving = wait_until(
            lambda: cluster.get_instance(preferred_id, instance_key)[0] == 200, SERVING_TIMEOUT_SECONDS
        )
        print(f"Problems: {cluster.get_status(preferred_id)['problems']}")
        print(f"Expected the partition to serve within {SERVING_TIMEOUT_SECONDS} s, got is_serving={is_serving}")
        return not is_serving


if __name__ == "__main__":
    run_script(run_scenario)
