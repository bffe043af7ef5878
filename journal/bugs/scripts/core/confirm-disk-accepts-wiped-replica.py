#!/usr/bin/env python3
"""Usage: confirm-disk-accepts-wiped-replica.py LAUNCHER BASE_PORT [--control]

Node 2 is down and demoted. Node 1 returns with an empty disk, and node 0 is killed while it sends the snapshot.
Node 2 returns, and the script runs each `confirm-disk` that `status` proposes without `--accept-data-loss`.
The command for node 1 must be refused, or no acknowledged instance may be lost.
With --control, node 0 is started again instead of the commands.
"""

import os
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script, wait_until

# The small retention forces a snapshot, and the low rate makes it last as long as that of a large partition.
SETTINGS = {"partitions": 1, "log-retention": "32MiB", "snapshot-rate": "1MiB"}
INSTANCE_COUNT = 150
VARIABLE_BYTES = 500_000


def get_problems(cluster: CoreCluster, node_id: int) -> str:
    return "\n".join((cluster.get_status(node_id) or {}).get("problems", []))


def is_node_demoted(cluster: CoreCluster, node_id: int) -> bool:
    document = cluster.get_status(0)
    return all(node_id not in group["voters"] for group in [document["control"], *document["partitions"]])


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, SETTINGS) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        cluster.stop_node(2, signal.SIGKILL)
        require_within("the demotion of node 2", lambda: is_node_demoted(cluster, 2), 60)
        instance_keys = [
            cluster.create_instance(0, "order", {"padding": os.urandom(VARIABLE_BYTES).hex()})
            for _ in range(INSTANCE_COUNT)
        ]
        cluster.stop_node(1)
        shutil.rmtree(cluster.get_data_directory(1))
        cluster.start_node(1)
        require_within("a snapshot", lambda: re.search("has received [1-9]", get_problems(cluster, 0)), 90)
        cluster.stop_node(0, signal.SIGKILL)
        cluster.start_node(2)
        require_within("the start of node 2", lambda: "on node 2 awaits" in get_problems(cluster, 1), 60)
        problems = get_problems(cluster, 1)
        log_step(f"Problems:\n{problems}")
        has_confirmed_empty_disk = False
        if not is_control:
            for node_id in sorted(set(re.findall(r"confirm-disk --id (\d+)'", problems))):
                exit_code, _ = cluster.run_command("node", "confirm-disk", "--id", node_id)
                has_confirmed_empty_disk |= node_id == "1" and exit_code == 0
        if not has_confirmed_empty_disk:
            cluster.start_node(0, {"snapshot-rate": "256MiB"})
        wait_until(lambda: cluster.get_instance(1, instance_keys[0])[0] in (200, 404), 60)
        with ThreadPoolExecutor(10) as executor:
            statuses = list(executor.map(lambda key: cluster.get_instance(1, key)[0], instance_keys[:20]))
    print(f"Expected no 404 for {len(statuses)} acknowledged instances, got the statuses {statuses}")
    return 404 in statuses


if __name__ == "__main__":
    run_script(run_scenario)
