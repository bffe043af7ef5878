#!/usr/bin/env python3
"""Usage: upgraded-idempotent-creation-lacks-main-key.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER.

Version 1 of a process has no message, and version 2 has one. Under release 0.1.0 or 0.2.0, a creation with an
idempotency key starts version 2. After the upgrade, a search by the main key must find that instance.
With --control, LAUNCHER also writes the state before the restart.
"""

import json
import urllib.request

from operator_cluster import HOST, Cluster, build_definitions, get_old_launcher, run_script

MESSAGE = """<message id="paid" name="paid"><extensionElements>
<zeebe:subscription correlationKey="=orderId"/></extensionElements></message>"""
WAIT = '<receiveTask id="wait" messageRef="paid"/><sequenceFlow id="second" sourceRef="approve" targetRef="wait"/>'


def build_model(messages: str, later_elements: str) -> str:
    return build_definitions(
        f"""{messages}<process id="order" isExecutable="true"><startEvent id="start"/>
<userTask id="approve"><extensionElements><zeebe:userTask/></extensionElements></userTask>
<sequenceFlow id="first" sourceRef="start" targetRef="approve"/>{later_elements}</process>"""
    )


def create_instance(cluster: Cluster) -> str:
    request = urllib.request.Request(
        f"http://{HOST}:{cluster.get_grpc_port(0) + 1}/v2/process-instances",
        json.dumps({"processDefinitionId": "order", "variables": {"orderId": "order-1"}}).encode(),
        {"Content-Type": "application/json", "idempotency-key": "creation-1"},
    )
    with urllib.request.urlopen(request, timeout=20) as response:
        return str(json.load(response)["processInstanceKey"])


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher if is_control else get_old_launcher(), base_port, 1, {}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_model("", ""))
        cluster.deploy_model(0, build_model(MESSAGE, WAIT))
        instance_key = create_instance(cluster)

        cluster.stop_node(0)
        cluster.launcher = launcher
        cluster.start_node(0)
        cluster.require_health()
        page = cluster.call_api(0, "POST", "/v2/process-instances/search", {"filter": {"correlationKey": "order-1"}})
        found_keys = [item["processInstanceKey"] for item in page["items"]]
        print(f"Expected the instances {[instance_key]}, got {found_keys}")
        return found_keys != [instance_key]


if __name__ == "__main__":
    run_script(run_scenario)
