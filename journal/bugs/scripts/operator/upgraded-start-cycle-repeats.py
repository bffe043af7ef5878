#!/usr/bin/env python3
"""Usage: upgraded-start-cycle-repeats.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER.

Under release 0.1.0 or 0.2.0, the start timer R3/PT1S of version 1 fires three times, and version 2 replaces it.
After the upgrade, version 2 is deleted. The finished cycle must not start further instances.
With --control, LAUNCHER also writes the state before the restart.
"""

import time

from operator_cluster import Cluster, build_definitions, get_old_launcher, require_within, run_script

REPETITION_COUNT = 3
TIMER_MODEL = build_definitions(
    f"""<process id="invoicing" isExecutable="true"><startEvent id="start"><timerEventDefinition>
<timeCycle>R{REPETITION_COUNT}/PT1S</timeCycle></timerEventDefinition></startEvent>
<userTask id="approve"><extensionElements><zeebe:userTask/></extensionElements></userTask>
<sequenceFlow id="flow" sourceRef="start" targetRef="approve"/></process>"""
)
PLAIN_MODEL = build_definitions('<process id="invoicing" isExecutable="true"><startEvent id="start"/></process>')


def count_instances(cluster: Cluster) -> int:
    return len(cluster.call_api(0, "POST", "/v2/user-tasks/search", {})["items"])


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher if is_control else get_old_launcher(), base_port, 1, {}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, TIMER_MODEL)
        require_within("the end of the cycle", lambda: count_instances(cluster) == REPETITION_COUNT, 30)
        cluster.deploy_model(0, PLAIN_MODEL)
        creation = cluster.call_api(0, "POST", "/v2/process-instances", {"processDefinitionId": "invoicing"})
        time.sleep(2)

        cluster.stop_node(0)
        cluster.launcher = launcher
        cluster.start_node(0)
        cluster.require_health()
        cluster.call_api(0, "POST", f"/v2/resources/{creation['processDefinitionKey']}/deletion", {})
        time.sleep(REPETITION_COUNT + 4)
        instance_count = count_instances(cluster)
        print(f"Expected {REPETITION_COUNT} instances of version 1, got {instance_count}")
        return instance_count != REPETITION_COUNT


if __name__ == "__main__":
    run_script(run_scenario)
