#!/usr/bin/env python3
"""Usage: abandoned-backup-stops-cluster.py LAUNCHER BASE_PORT [--control].

A cluster of three nodes has an earlier and a later backup. All nodes are restored from the earlier one, and acknowledge
new instances. At the next restart of all nodes, node 2 alone is restored from the later backup. Nodes 0 and 1 must
serve the new instances. With --control, node 2 is restored from the earlier backup.
"""

import time

from core_cluster import CoreCluster, build_process, log_step, run_script, wait_until

NODE_IDS = [0, 1, 2]
INSTANCE_COUNT = 30
RESTART_COUNT = 2


def restart_cluster(cluster: CoreCluster, backup_name: str | None = None) -> None:
    cluster.stop_nodes()
    if backup_name:
        for node_id in NODE_IDS:
            cluster.back_up_node(node_id, backup_name)
    cluster.start_nodes(NODE_IDS)
    cluster.require_health()


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 3}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        restart_cluster(cluster, "earlier")
        for _ in range(RESTART_COUNT):
            restart_cluster(cluster)
        for index in range(3 * INSTANCE_COUNT):
            cluster.create_instance(0, "order", {"name": f"abandoned-{index}"})
        cluster.stop_nodes()
        cluster.back_up_node(2, "later")

        log_step("Restoring all nodes from the earlier backup")
        for node_id in NODE_IDS:
            cluster.restore_node(node_id, "earlier")
        cluster.start_nodes(NODE_IDS)
        cluster.require_health()
        names = [f"current-{index}" for index in range(INSTANCE_COUNT)]
        names_by_key = {cluster.create_instance(0, "order", {"name": name}): name for name in names}

        log_step("Restoring node 2 alone")
        cluster.stop_nodes()
        cluster.restore_node(2, "earlier" if is_control else "later")
        cluster.start_nodes(NODE_IDS)
        wait_until(lambda: cluster.get_exit_codes() or cluster.is_ready(2), 30)
        time.sleep(5)
        exit_codes = cluster.get_exit_codes()
        for node_id, exit_code in exit_codes.items():
            log_step(f"Node {node_id} exited with {exit_code}: {cluster.read_log(node_id)[-600:]}")
        running_id = min(set(NODE_IDS) - set(exit_codes), default=0)
        log_step(f"Problems: {cluster.get_status(running_id)['problems']}")
        wrong_count = 0
        for key, name in names_by_key.items():
            status, body = cluster.get_instance(running_id, key)
            if status != 200 or body["variables"]["name"] != name:
                wrong_count += 1
                log_step(f"Expected instance {key} with the name {name}, got {status}: {str(body)[:300]}")
                if status not in (200, 404):
                    break
        print(f"{wrong_count} wrong answers for {INSTANCE_COUNT} acknowledged instances; exit codes: {exit_codes}")
        return wrong_count > 0 or bool(set(exit_codes) - {2})


if __name__ == "__main__":
    run_script(run_scenario)
