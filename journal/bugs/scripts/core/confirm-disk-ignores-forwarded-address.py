#!/usr/bin/env python3
"""Usage: confirm-disk-ignores-forwarded-address.py LAUNCHER BASE_PORT [--control]

The only member advertises a host that the operator cannot reach, as behind a published port or a tunnel. It starts
from a copy of its data directory. `confirm-disk` with the reachable `--address` must restore the service.
With --control, the node advertises the reachable host.
"""

from core_cluster import CoreCluster, build_process, require_within, run_script, wait_until

LISTENING_HOST = "127.0.0.1"
UNREACHABLE_HOST = "127.0.0.2"


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    advertised_host = LISTENING_HOST if is_control else UNREACHABLE_HOST
    settings = {"partitions": 1, "advertised-host": advertised_host, "members": f"0={advertised_host}:{base_port + 2}"}
    with CoreCluster(launcher, base_port, 1, settings) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        instance_key = cluster.create_instance(0, "order", {})
        cluster.stop_node(0)
        cluster.back_up_node(0, "backup")
        cluster.start_node(0, {"data-dir": cluster.directory / "backup-0"})
        require_within("a proposed confirm-disk", lambda: "confirm-disk" in cluster.read_log(0), 60)
        cluster.run_command("status")
        exit_code, _ = cluster.run_command("node", "confirm-disk", "--id", 0)
        is_serving = wait_until(lambda: cluster.get_instance(0, instance_key)[0] == 200, 10)
    print(f"Expected exit code 0 and a serving node, got exit code {exit_code} and is_serving={is_serving}")
    return exit_code != 0 or not is_serving


if __name__ == "__main__":
    run_script(run_scenario)
