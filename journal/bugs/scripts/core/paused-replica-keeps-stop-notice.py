#!/usr/bin/env python3
"""Usage: paused-replica-keeps-stop-notice.py LAUNCHER BASE_PORT [--control].

Node 2 is paused and demoted, and node 1 is restarted with SIGTERM meanwhile. Node 2 resumes, and the cluster becomes
healthy. Later node 0 is killed, and node 2 is restarted with SIGTERM. The partition must serve afterwards. With
--control, node 1 is restarted after the pause.
"""

import signal
import time

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script, wait_until

SERVING_TIMEOUT_SECONDS = 30


def restart_node(cluster: CoreCluster, node_id: int) -> None:
    start_seconds = time.monotonic()
    cluster.stop_node(node_id)
    log_step(f"Node {node_id} exited {time.monotonic() - start_seconds:.1f} s after SIGTERM")
    cluster.start_node(node_id)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 1, "shutdown-grace": "20s"}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        instance_key = cluster.create_instance(0, "order", {})

        log_step("Pausing node 2")
        cluster.processes[2].send_signal(signal.SIGSTOP)
        time.sleep(12)
        if not is_control:
            restart_node(cluster, 1)
            require_within("the restart", lambda: cluster.is_ready(1), 60)
        # After the handshake timeout of 5 s, node 1 discards its queued messages for node 2.
        time.sleep(8)
        cluster.processes[2].send_signal(signal.SIGCONT)
        cluster.require_health()
        if is_control:
            restart_node(cluster, 1)
        time.sleep(10)
        cluster.require_health()

        log_step("Killing node 0")
        cluster.stop_node(0, signal.SIGKILL)
        time.sleep(2)
        restart_node(cluster, 2)
        is_serving = wait_until(lambda: cluster.get_instance(1, instance_key)[0] == 200, SERVING_TIMEOUT_SECONDS)
        print(f"Problems: {cluster.get_status(1)['problems']}")
        print(f"Expected the partition to serve within {SERVING_TIMEOUT_SECONDS} s, got is_serving={is_serving}")
        return not is_serving


if __name__ == "__main__":
    run_script(run_scenario)
