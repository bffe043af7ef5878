#!/usr/bin/env python3
"""Usage: upgraded-start-timer-fires-again.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER.

Under release 0.1.0, the start timers of three files finish. After the upgrade, the same bytes are deployed again:
two files beside a changed one, and one alone whose name has punctuation. No timer must fire again.
With --control, LAUNCHER also writes the state before the restart.
"""

import time
from collections import Counter
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta

from operator_cluster import Cluster, SetupError, build_definitions, get_old_launcher, require_within, run_script

EXPECTED_COUNTS = {"date": 1, "cycle": 3, "punctuation": 1}


def build_model(process_id: str, timer: str) -> str:
    return build_definitions(
        f"""<process id="{process_id}" isExecutable="true">
<startEvent id="start"><timerEventDefinition>{timer}</timerEventDefinition></startEvent>
<userTask id="approve"><extensionElements><zeebe:userTask/></extensionElements></userTask>
<sequenceFlow id="flow" sourceRef="start" targetRef="approve"/></process>"""
    )


def deploy_files(cluster: Cluster, xml_by_name: Mapping[str, str]) -> None:
    parts = "".join(
        f'--part\r\nContent-Disposition: form-data; name="resources"; filename="{name}"\r\n\r\n{xml}\r\n'
        for name, xml in xml_by_name.items()
    )
    status, response = cluster.send_request(
        0, "POST", "/v2/deployments", f"{parts}--part--\r\n".encode(), "multipart/form-data; boundary=part"
    )
    if status != 200:
        raise SetupError(f"Expected status 200 for the deployment, got {status}: {response}")


def deploy_application(cluster: Cluster, due_time: datetime, revision: int) -> None:
    """Only other.bpmn depends on `revision`."""
    date = f"<timeDate>{due_time.isoformat(timespec='seconds')}</timeDate>"
    other = f'<process id="other" isExecutable="true"><startEvent id="start{revision}"/></process>'
    deploy_files(
        cluster,
        {
            "date.bpmn": build_model("date", date),
            "cycle.bpmn": build_model("cycle", "<timeCycle>R3/PT1S</timeCycle>"),
            "other.bpmn": build_definitions(other),
        },
    )
    deploy_files(cluster, {"invoices, yearly.bpmn": build_model("punctuation", date)})


def count_instances(cluster: Cluster) -> dict[str, int]:
    tasks = cluster.call_api(0, "POST", "/v2/user-tasks/search", {})["items"]
    return dict(Counter(task["processDefinitionId"] for task in tasks))


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher if is_control else get_old_launcher(), base_port, 1, {}) as cluster:
        cluster.require_health()
        due_time = datetime.now(UTC) + timedelta(seconds=8)
        deploy_application(cluster, due_time, 1)
        require_within("the end of all timers", lambda: count_instances(cluster) == EXPECTED_COUNTS, 30)

        cluster.stop_node(0)
        cluster.launcher = launcher
        cluster.start_node(0)
        cluster.require_health()
        deploy_application(cluster, due_time, 2)
        time.sleep(7)
        counts = count_instances(cluster)
        print(f"Expected the instance counts {EXPECTED_COUNTS}, got {counts}")
        return counts != EXPECTED_COUNTS


if __name__ == "__main__":
    run_script(run_scenario)
