#!/usr/bin/env python3
"""Usage: planned-stop-misses-silent-failure.py LAUNCHER BASE_PORT [--control].

Node 2 of three is paused, so its connections are not reset. Node 1 gets SIGTERM 30 ms later, and is started again.
Nodes 0 and 1 must then serve. With --control, the SIGTERM follows the pause by 1 s.
"""

import signal
import time

from core_cluster import CoreCluster, build_process, log_step, run_script, wait_until

STOP_DELAY_SECONDS = 0.03
CONTROL_STOP_DELAY_SECONDS = 1
IDLE_SECONDS = 8
SERVICE_TIMEOUT_SECONDS = 45


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        instance_key = cluster.create_instance(0, "order", {})
        time.sleep(IDLE_SECONDS)

        cluster.processes[2].send_signal(signal.SIGSTOP)
        time.sleep(CONTROL_STOP_DELAY_SECONDS if is_control else STOP_DELAY_SECONDS)
        stop_time = time.monotonic()
        cluster.stop_node(1)
        log_step(f"The stop of node 1 took {time.monotonic() - stop_time:.1f} s")
        cluster.start_node(1)

        if wait_until(lambda: cluster.get_instance(0, instance_key)[0] == 200, SERVICE_TIMEOUT_SECONDS):
            print("Nodes 0 and 1 serve")
            return False
        log_step(f"Problems: {cluster.get_status(0)['problems']}")
        print(f"Expected status 200 within {SERVICE_TIMEOUT_SECONDS} s, got {cluster.get_instance(0, instance_key)[0]}")
        return True


if __name__ == "__main__":
    run_script(run_scenario)
