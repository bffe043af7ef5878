#!/usr/bin/env python3
"""Usage: restored-node-lacks-received-partition.py LAUNCHER BASE_PORT [--control].

With one replica, node 2 is backed up, receives a partition when node 1 is removed, and is then restored. The partition
may lose its records, but it must serve again, at the latest after `confirm-disk --accept-data-loss`, and deployments
must succeed. With --control, the backup follows the removal.
"""

from core_cluster import CoreCluster, SetupError, build_process, log_step, run_script, wait_until

RECOVERY_TIMEOUT_SECONDS = 30


def back_up_running_node(cluster: CoreCluster, node_id: int) -> None:
    cluster.stop_node(node_id)
    cluster.back_up_node(node_id, "backup")
    cluster.start_node(node_id)
    cluster.require_health()


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 4, {"partitions": 12, "replicas": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        if not is_control:
            back_up_running_node(cluster, 2)
        cluster.require_command("node", "remove", "--id", 1, "--wait")
        cluster.stop_node(1)
        cluster.require_health()
        if is_control:
            back_up_running_node(cluster, 2)

        cluster.stop_node(2)
        cluster.restore_node(2, "backup")
        cluster.start_node(2)
        if not wait_until(cluster.is_healthy, RECOVERY_TIMEOUT_SECONDS):
            log_step(f"Problems: {cluster.get_status(0)['problems']}")
            cluster.run_command("node", "confirm-disk", "--id", 2, "--accept-data-loss")
        is_healthy = wait_until(cluster.is_healthy, RECOVERY_TIMEOUT_SECONDS)
        log_step(f"Problems: {cluster.get_status(0)['problems']}")
        try:
            cluster.deploy_model(0, build_process("invoice"))
        except SetupError as error:
            print(error)
            return True
        print(f"The deployment succeeded; healthy: {is_healthy}")
        return not is_healthy


if __name__ == "__main__":
    run_script(run_scenario)
