#!/usr/bin/env python3
"""Usage: status-omits-cut-link.py LAUNCHER BASE_PORT [--control].

The link between nodes 0 and 1 is cut. An operator follows the documented rolling restart: if status shows no problem,
node 2 is restarted. Either status must show a problem, or nodes 0 and 1 must serve meanwhile. With --control, no link
is cut.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from core_cluster import build_process, log_step, require_within, run_script
from routed_cluster import RoutedCluster, enter_private_network

CUT_SECONDS = 15
DOWNTIME_SECONDS = 15


def restart_node(cluster: RoutedCluster, node_id: int) -> None:
    cluster.stop_node(node_id)
    time.sleep(DOWNTIME_SECONDS)
    cluster.start_node(node_id)
    require_within("readiness", lambda: cluster.is_ready(node_id), 90)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with RoutedCluster(launcher, base_port, 3, {"partitions": 3}) as cluster, ThreadPoolExecutor() as executor:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        if not is_control:
            cluster.set_link_state(0, 1, is_cut=True)
        time.sleep(CUT_SECONDS)
        cluster.create_instance(2, "order", {})
        problems = [problem for node_id in range(3) for problem in cluster.get_status(node_id)["problems"]]
        if problems:
            print(f"The problems prevent the restart: {problems}")
            return False

        log_step("No node reports a problem; restarting node 2")
        restart = executor.submit(restart_node, cluster, 2)
        last_success_seconds, max_gap_seconds = time.monotonic(), 0.0
        while not restart.done():
            status, _ = cluster.send_request(0, "POST", "/v2/process-instances", {"processDefinitionId": "order"})
            max_gap_seconds = max(max_gap_seconds, time.monotonic() - last_success_seconds)
            if status == 200:
                last_success_seconds = time.monotonic()
            time.sleep(0.1)
        restart.result()
        print(f"Expected node 0 to serve throughout the restart, got a longest gap of {max_gap_seconds:.1f} s")
        return max_gap_seconds > DOWNTIME_SECONDS / 2


if __name__ == "__main__":
    enter_private_network()
    run_script(run_scenario)
