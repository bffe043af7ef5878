#!/usr/bin/env python3
"""Usage: cancelled-resize-reports-success.py LAUNCHER BASE_PORT [--control].

`resize --partitions 2 --wait` runs, and a second command cancels the resize after its first slot move. The waiting
command must exit with 1, as it does for a cancelled resize to fewer partitions. With --control, the resize is a
shrink from 2 partitions to 1.
"""

import secrets
from concurrent.futures import ThreadPoolExecutor

from operator_cluster import Cluster, SetupError, build_definitions, require_within, run_script

INSTANCE_COUNT = 300
MODEL = build_definitions(
    """<process id="shipment" isExecutable="true"><startEvent id="start"/><serviceTask id="work">
<extensionElements><zeebe:taskDefinition type="work"/></extensionElements></serviceTask>
<sequenceFlow id="flow" sourceRef="start" targetRef="work"/></process>"""
)


def count_moved_slots(cluster: Cluster) -> int:
    status = cluster.get_status(0) or {"operations": []}
    return sum(operation.get("movedSlots", 0) for operation in status["operations"])


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    count_before, count_after = (2, 1) if is_control else (1, 2)
    # The low rate makes the resize last long enough for the second command.
    settings = {"partitions": count_before, "move-rate": "256KiB"}
    with ThreadPoolExecutor(1) as pool, Cluster(launcher, base_port, 1, settings) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        for _ in range(INSTANCE_COUNT):
            body = {"processDefinitionId": "shipment", "variables": {"document": secrets.token_hex(50_000)}}
            cluster.call_api(0, "POST", "/v2/process-instances", body)
        waiting_command = pool.submit(cluster.run_command, "resize", "--partitions", count_after, "--wait")
        require_within("the first slot move", lambda: count_moved_slots(cluster) > 0, 60)
        cluster.require_command("resize", "--cancel")
        exit_code, _ = waiting_command.result()
        slot_counts = [partition["slotCount"] for partition in cluster.get_status(0)["partitions"]]
        if exit_code is None or len(set(slot_counts)) == 1:
            raise SetupError(f"Expected a cancelled resize, got exit code {exit_code} and slot counts {slot_counts}")
        print(f"Expected exit code 1 for the cancelled resize, got {exit_code}; the slot counts are {slot_counts}")
        return exit_code == 0


if __name__ == "__main__":
    run_script(run_scenario)
