#!/usr/bin/env python3
"""Usage: upgraded-task-list-shows-partial-step.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER.

A user task of release 0.2.0 is completed after the upgrade. Its step runs a multi-instance activity, and then begins
a second user task and a receive task. Each search must list exactly one task, and a message without TTL that is sent
once the first task is unlisted must correlate. With --control, LAUNCHER also writes the state before the restart.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from operator_cluster import Cluster, build_definitions, get_old_launcher, run_script

ITEM_COUNT = 500
INSTANCE_COUNT = 3
MODEL = build_definitions(
    """<message id="scan" name="scan"><extensionElements><zeebe:subscription correlationKey="=key"/>
</extensionElements></message>
<process id="approval" isExecutable="true"><extensionElements><zeebe:properties>
<zeebe:property name="tierflow:mainCorrelationKey" value="=mainKey"/></zeebe:properties></extensionElements>
<startEvent id="start"/>
<userTask id="approve"><extensionElements><zeebe:userTask/></extensionElements></userTask>
<task id="price"><multiInstanceLoopCharacteristics isSequential="true"><extensionElements>
<zeebe:loopCharacteristics inputCollection="=items" outputCollection="prices"
outputElement="=sum(for i in 1..400 return i * loopCounter)"/></extensionElements></multiInstanceLoopCharacteristics></task>
<userTask id="release"><extensionElements><zeebe:userTask/></extensionElements></userTask>
<receiveTask id="wait" messageRef="scan"/>
<serviceTask id="book"><extensionElements><zeebe:taskDefinition type="book"/></extensionElements></serviceTask>
<sequenceFlow id="flow1" sourceRef="start" targetRef="approve"/>
<sequenceFlow id="flow2" sourceRef="approve" targetRef="price"/>
<sequenceFlow id="flow3" sourceRef="price" targetRef="release"/>
<sequenceFlow id="flow4" sourceRef="price" targetRef="wait"/>
<sequenceFlow id="flow5" sourceRef="wait" targetRef="book"/></process>"""
)


def check_step(cluster: Cluster, instance_key: str, correlation_key: str) -> bool:
    """Completes the first task of `instance_key`, and returns whether a search showed a part of that step."""

    def list_tasks() -> dict[str, str]:
        items = cluster.call_api(0, "POST", "/v2/user-tasks/search", {})["items"]
        return {item["elementId"]: item["userTaskKey"] for item in items if item["processInstanceKey"] == instance_key}

    with ThreadPoolExecutor(1) as pool:
        path = f"/v2/user-tasks/{list_tasks()['approve']}/completion"
        completion = pool.submit(cluster.call_api, 0, "POST", path, {})
        while "approve" in (tasks := list_tasks()):
            time.sleep(0.005)
        message = {"name": "scan", "correlationKey": correlation_key, "timeToLive": 0}
        cluster.call_api(0, "POST", "/v2/messages/publication", message)
        completion.result()
    activation = {"type": "book", "timeout": 600_000, "maxJobsToActivate": 10, "requestTimeout": 1_000}
    job_count = len(cluster.call_api(0, "POST", "/v2/jobs/activation", activation)["jobs"])
    print(f"Expected the tasks ['release'] and 1 correlation, got {list(tasks)} and {job_count}")
    return list(tasks) != ["release"] or job_count != 1


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher if is_control else get_old_launcher(), base_port, 1, {}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        correlation_key_by_instance: dict[str, str] = {}
        for index in range(INSTANCE_COUNT):
            variables = {"key": f"parcel-{index}", "mainKey": f"order-{index}", "items": [0] * ITEM_COUNT}
            creation = {"processDefinitionId": "approval", "variables": variables}
            instance_key = cluster.call_api(0, "POST", "/v2/process-instances", creation)["processInstanceKey"]
            correlation_key_by_instance[instance_key] = f"parcel-{index}"

        cluster.stop_node(0)
        cluster.launcher = launcher
        cluster.start_node(0)
        cluster.require_health()
        return sum(check_step(cluster, *keys) for keys in correlation_key_by_instance.items()) > 0


if __name__ == "__main__":
    run_script(run_scenario)
