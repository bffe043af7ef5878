#!/usr/bin/env python3
"""Usage: demoted-replica-repairs-no-voter.py LAUNCHER BASE_PORT [--control].

One of three nodes is down and demoted when the tables of both others are damaged. It then returns with an intact
store, and the partition must answer reads within 40 s. With --control, it returns and is promoted before the damage.
"""

import base64
import os
import signal
import time

from operator_cluster import Cluster, build_definitions, log_step, run_script, wait_until

MODEL = build_definitions(
    """<process id="shipment" isExecutable="true"><startEvent id="start"/>
<serviceTask id="book"><extensionElements><zeebe:taskDefinition type="book"/></extensionElements></serviceTask>
<sequenceFlow id="flow" sourceRef="start" targetRef="book"/></process>"""
)


def create_instance(cluster: Cluster) -> str:
    body = {"processDefinitionId": "shipment", "variables": {"label": base64.b64encode(os.urandom(150_000)).decode()}}
    return str(cluster.call_api(0, "POST", "/v2/process-instances", body)["processInstanceKey"])


def damage_tables(cluster: Cluster, node_id: int) -> None:
    for path in (cluster.get_data_directory(node_id) / "disk" / "state").glob("*.sst"):
        if path.stat().st_size > 1 << 20:
            with open(path, "r+b") as file:
                for offset in range(10, path.stat().st_size // 2, 1 << 16):
                    file.seek(offset)
                    file.write(os.urandom(32))
            log_step(f"Damaged {path.name} of node {node_id}")


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3, {"partitions": 1, "log-retention": "32MiB"}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        keys = [create_instance(cluster) for _ in range(400)]

        def can_read_instances() -> bool:
            return all(cluster.send_request(0, "GET", f"/v2/process-instances/{key}")[0] == 200 for key in keys)

        cluster.stop_node(2, signal.SIGKILL)
        time.sleep(12)
        if is_control:
            cluster.start_node(2)
            cluster.require_health()
        damage_tables(cluster, 0)
        damage_tables(cluster, 1)
        log_step(f"Reads that meet the damage succeed: {can_read_instances()}")
        time.sleep(3)
        if not is_control:
            cluster.start_node(2)
        time.sleep(10)
        is_serving = wait_until(can_read_instances, 30)
        status = cluster.get_status(0)
        log_step(f"{status['partitions']} {[problem[:110] for problem in status['problems']]}")
        print(f"Expected that all instances are readable, got {is_serving}")
        return not is_serving


if __name__ == "__main__":
    run_script(run_scenario)
