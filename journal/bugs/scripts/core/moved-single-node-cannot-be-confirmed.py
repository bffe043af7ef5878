#!/usr/bin/env python3
"""Usage: moved-single-node-cannot-be-confirmed.py LAUNCHER BASE_PORT [--control].

The data directory of a stopped one-node cluster is copied, and started at another address, as on a new machine.
It must serve its instance after `confirm-disk`. With --control, the copy starts at the original address.
"""

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script, wait_until


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 1, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        instance_key = cluster.create_instance(0, "order", {})
        cluster.stop_node(0)
        cluster.back_up_node(0, "backup")
        cluster.restore_node(0, "backup")
        if not is_control:
            cluster.base_port += 10
        cluster.start_node(0)
        require_within("the status of the copy", lambda: (cluster.get_status(0) or {}).get("partitions"), 60)
        for options in ([], ["--accept-data-loss"]):
            cluster.run_command("node", "confirm-disk", "--id", 0, *options)
            if wait_until(lambda: cluster.get_instance(0, instance_key)[0] == 200, 15):
                print("The copy serves its instance")
                return False
        log_step(f"Problems: {cluster.get_status(0)['problems']}")
        print(f"Expected status 200 for the instance, got {cluster.get_instance(0, instance_key)}")
        return True


if __name__ == "__main__":
    run_script(run_scenario)
