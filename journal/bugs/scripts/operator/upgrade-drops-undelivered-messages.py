#!/usr/bin/env python3
"""Usage: upgrade-drops-undelivered-messages.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER.

Instances on node 1 wait for the messages `first` and then `second`, whose key is on node 0. During the full stop
for the upgrade, node 1 stops first, and node 0 of release 0.1.0 acknowledges both messages with the default TTL of 0.
Each instance must apply both after the start. With --control, the nodes start again with release 0.1.0.
"""

import time
from typing import Any

from operator_cluster import Cluster, SetupError, build_definitions, get_old_launcher, log_step, run_script, wait_until

CANDIDATE_COUNT = 80
MODEL = build_definitions(
    "".join(
        f'<message id="{name}" name="{name}"><extensionElements>'
        '<zeebe:subscription correlationKey="=key"/></extensionElements></message>'
        for name in ("first", "second")
    )
    + """<process id="shipment" isExecutable="true"><extensionElements><zeebe:properties>
<zeebe:property name="tierflow:mainCorrelationKey" value="=mainKey"/></zeebe:properties></extensionElements>
<startEvent id="start"/><receiveTask id="receive_first" messageRef="first"/>
<receiveTask id="receive_second" messageRef="second"/>
<sequenceFlow id="flow1" sourceRef="start" targetRef="receive_first"/>
<sequenceFlow id="flow2" sourceRef="receive_first" targetRef="receive_second"/></process>"""
)


def create_instance(cluster: Cluster, main_key: str, correlation_key: str) -> str:
    body = {"processDefinitionId": "shipment", "variables": {"mainKey": main_key, "key": correlation_key}}
    return str(cluster.call_api(0, "POST", "/v2/process-instances", body)["processInstanceKey"])


def find_node(status: Any, instance_key: str) -> int:
    """Returns the only replica of the partition that owns the slot in `instance_key`."""
    slot = int(instance_key) >> 49
    partition_id = next(item["partition"] for item in status["slotMap"] if item["start"] <= slot < item["end"])
    return int(next(item["replicas"][0] for item in status["partitions"] if item["id"] == partition_id))


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(get_old_launcher(), base_port, 2, {"partitions": 2, "replicas": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        status = cluster.get_status(0)
        # An instance is created in the slot of its main key, so its own key shows the node of that main key.
        keys_by_node: dict[int, list[str]] = {0: [], 1: []}
        for index in range(CANDIDATE_COUNT):
            key = f"key-{index}"
            keys_by_node[find_node(status, create_instance(cluster, key, "unused"))].append(key)
        instances = {key: create_instance(cluster, keys_by_node[1][0], key) for key in keys_by_node[0]}
        if not instances:
            raise SetupError("Expected a correlation key on node 0, got none")
        time.sleep(2)

        cluster.stop_node(1)
        for key in instances:
            for name in ("first", "second"):
                cluster.call_api(0, "POST", "/v2/messages/publication", {"name": name, "correlationKey": key})
        log_step(f"Node 0 has acknowledged both messages for {len(instances)} instances")
        cluster.stop_node(0)
        if not is_control:
            cluster.launcher = launcher
        for node_id in cluster.initial_ids:
            cluster.start_node(node_id)
        cluster.require_health()

        def list_waits() -> list[str]:
            responses = [cluster.send_request(0, "GET", f"/v2/process-instances/{key}") for key in instances.values()]
            if any(code not in (200, 404) for code, _ in responses):
                raise SetupError(f"Expected status 200 or 404 for each instance, got {responses}")
            return [body["activeElements"][0]["elementId"] for code, body in responses if code == 200]

        wait_until(lambda: not list_waits(), 20)
        waits = list_waits()
        print(f"Expected all {len(instances)} instances to complete; {len(waits)} still wait at {sorted(set(waits))}")
        return bool(waits)


if __name__ == "__main__":
    run_script(run_scenario)
