#!/usr/bin/env python3
"""Usage: upgraded-joins-stay-deadlocked.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER.

Two parallel reviews can each send the work back to the other, through an inclusive join. Under release 0.1.0 or 0.2.0,
the joins wait for each other. After the upgrade, the instance must continue and end, as a new one does.
With --control, LAUNCHER also writes the state before the restart.
"""

from operator_cluster import Cluster, build_definitions, get_old_launcher, require_within, run_script, wait_until


def build_review(name: str, other_name: str) -> str:
    return f"""<sequenceFlow id="{name}-entry" sourceRef="fork" targetRef="{name}-join"/>
<inclusiveGateway id="{name}-join"/>
<sequenceFlow id="{name}-begin" sourceRef="{name}-join" targetRef="{name}"/>
<userTask id="{name}"><extensionElements><zeebe:userTask/></extensionElements></userTask>
<sequenceFlow id="{name}-result" sourceRef="{name}" targetRef="{name}-decision"/>
<exclusiveGateway id="{name}-decision" default="{name}-exit"/>
<sequenceFlow id="{name}-rework" sourceRef="{name}-decision" targetRef="{other_name}-join">
<conditionExpression>=needsRework</conditionExpression></sequenceFlow>
<sequenceFlow id="{name}-exit" sourceRef="{name}-decision" targetRef="{name}-end"/><endEvent id="{name}-end"/>"""


MODEL = build_definitions(
    f"""<process id="contract" isExecutable="true"><startEvent id="start"/><parallelGateway id="fork"/>
<sequenceFlow id="first" sourceRef="start" targetRef="fork"/>
{build_review("legal", "pricing")}{build_review("pricing", "legal")}</process>"""
)
VARIABLES = {"needsRework": False}


def create_instance(cluster: Cluster) -> str:
    creation = {"processDefinitionId": "contract", "variables": VARIABLES}
    return str(cluster.call_api(0, "POST", "/v2/process-instances", creation)["processInstanceKey"])


def try_finish_instance(cluster: Cluster, instance_key: str) -> bool:
    """Completes all open user tasks, and returns whether the instance has ended."""
    for task in cluster.call_api(0, "POST", "/v2/user-tasks/search", {})["items"]:
        cluster.call_api(0, "POST", f"/v2/user-tasks/{task['userTaskKey']}/completion", {})
    return cluster.send_request(0, "GET", f"/v2/process-instances/{instance_key}")[0] == 404


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher if is_control else get_old_launcher(), base_port, 1, {}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        old_key = create_instance(cluster)

        cluster.stop_node(0)
        cluster.launcher = launcher
        cluster.start_node(0)
        cluster.require_health()
        cluster.call_api(0, "PUT", f"/v2/element-instances/{old_key}/variables", {"variables": VARIABLES})
        new_key = create_instance(cluster)
        require_within("the end of a new instance", lambda: try_finish_instance(cluster, new_key), 20)
        if wait_until(lambda: try_finish_instance(cluster, old_key), 20):
            print("The old instance has ended")
            return False
        instance = cluster.call_api(0, "GET", f"/v2/process-instances/{old_key}")
        print(
            f"Expected the end of the old instance, got the state {instance['state']}, "
            f"the active elements {instance['activeElements']} and the incidents {instance['incidents']}"
        )
        return True


if __name__ == "__main__":
    run_script(run_scenario)
