#!/usr/bin/env python3
"""Usage: short-pause-at-planned-stop-stops-cluster.py LAUNCHER BASE_PORT [--control].

Node 1 of three gets SIGTERM and stays down. Node 2 is paused from 1 s before until 2 s after that. Nodes 0 and 2
then run and are connected, and must serve. With --control, node 1 gets SIGKILL instead.
"""

import signal
import time

from core_cluster import CoreCluster, build_process, log_step, run_script, wait_until

PAUSE_BEFORE_SECONDS = 1
PAUSE_AFTER_SECONDS = 2
SERVICE_TIMEOUT_SECONDS = 45


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        instance_key = cluster.create_instance(0, "order", {})

        cluster.processes[2].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_BEFORE_SECONDS)
        cluster.processes[1].send_signal(signal.SIGKILL if is_control else signal.SIGTERM)
        time.sleep(PAUSE_AFTER_SECONDS)
        cluster.processes[2].send_signal(signal.SIGCONT)
        cluster.processes.pop(1).wait(60)
        log_step("Node 1 has exited, and nodes 0 and 2 run")

        if wait_until(lambda: cluster.get_instance(0, instance_key)[0] == 200, SERVICE_TIMEOUT_SECONDS):
            print("Nodes 0 and 2 serve")
            return False
        log_step(f"Problems: {cluster.get_status(0)['problems']}")
        print(f"Expected status 200 within {SERVICE_TIMEOUT_SECONDS} s, got {cluster.get_instance(0, instance_key)}")
        return True


if __name__ == "__main__":
    run_script(run_scenario)
