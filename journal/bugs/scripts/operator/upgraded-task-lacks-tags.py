#!/usr/bin/env python3
"""Usage: upgraded-task-lacks-tags.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER.

Under release 0.1.0 or 0.2.0, an instance with a tag reaches a user task and raises an incident.
After the upgrade, the searches must return the task's tags, and the root instance of both.
With --control, LAUNCHER also writes the state before the restart.
"""

from operator_cluster import Cluster, build_definitions, get_old_launcher, run_script

TAGS = ["urgent"]
MODEL = build_definitions(
    """<process id="approval" isExecutable="true"><startEvent id="start"/>
<userTask id="approve"><extensionElements><zeebe:userTask/></extensionElements></userTask>
<callActivity id="call"><extensionElements><zeebe:calledElement processId="missing"/></extensionElements></callActivity>
<sequenceFlow id="first" sourceRef="start" targetRef="approve"/>
<sequenceFlow id="second" sourceRef="start" targetRef="call"/></process>"""
)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher if is_control else get_old_launcher(), base_port, 1, {}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        creation = {"processDefinitionId": "approval", "tags": TAGS}
        instance_key = cluster.call_api(0, "POST", "/v2/process-instances", creation)["processInstanceKey"]

        cluster.stop_node(0)
        cluster.launcher = launcher
        cluster.start_node(0)
        cluster.require_health()
        instance = cluster.call_api(0, "GET", f"/v2/process-instances/{instance_key}")
        (task,) = cluster.call_api(0, "POST", "/v2/user-tasks/search", {})["items"]
        (incident,) = cluster.call_api(0, "POST", "/v2/incidents/search", {})["items"]
        expected = [TAGS, TAGS, instance_key, instance_key]
        actual = [instance["tags"], task["tags"], task["rootProcessInstanceKey"], incident["rootProcessInstanceKey"]]
        print(f"Tags of the instance and task, roots of the task and incident: expected {expected}, got {actual}")
        return actual != expected


if __name__ == "__main__":
    run_script(run_scenario)
