#!/usr/bin/env python3
"""Usage: restored-move-target-stalls-resize.py LAUNCHER BASE_PORT [--control].

With one replica, the node of a resize's target partition is killed during a slot move, and restored from a backup.
The resize must continue. With --control, the node restarts with its own disk.
"""

import random
import signal
import time
from typing import Any

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script, wait_until

INSTANCE_COUNT = 400
VARIABLE_BYTES = 15_000
STALL_TIMEOUT_SECONDS = 40


def count_slots(document: Any, partition_id: int) -> int:
    return sum(entry["end"] - entry["start"] for entry in document["slotMap"] if entry["partition"] == partition_id)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 2, "replicas": 1, "move-rate": "1MiB"}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        for _ in range(INSTANCE_COUNT):
            cluster.create_instance(0, "order", {"padding": random.randbytes(VARIABLE_BYTES).hex()})
        cluster.stop_nodes()
        for node_id in range(3):
            cluster.back_up_node(node_id, "backup")
        cluster.start_nodes(range(3))
        cluster.require_health()

        def count_moved_slots() -> int:
            return abs(count_slots(cluster.get_status(0), 1) - 8192)

        cluster.require_command("resize", "--partitions", 1)
        require_within("the first move", count_moved_slots, 60)
        document = cluster.get_status(0)
        target = max(document["partitions"], key=lambda partition: count_slots(document, partition["id"]))
        node_id = target["engines"][0]["node"]
        time.sleep(0.2)
        cluster.stop_node(node_id, signal.SIGKILL)
        if not is_control:
            cluster.restore_node(node_id, "backup")
        cluster.start_node(node_id)
        require_within("the readiness of the target's node", lambda: cluster.is_ready(node_id), 60)
        time.sleep(3)

        moved_count = count_moved_slots()
        has_progress = wait_until(lambda: count_moved_slots() > moved_count, STALL_TIMEOUT_SECONDS)
        document = cluster.get_status(0)
        log_step(f"Problems: {document['problems']}; operations: {document['operations']}")
        print(f"Expected a further slot move within {STALL_TIMEOUT_SECONDS} s, got {has_progress}")
        return not has_progress


if __name__ == "__main__":
    run_script(run_scenario)
