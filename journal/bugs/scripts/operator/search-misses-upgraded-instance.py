#!/usr/bin/env python3
"""Usage: search-misses-upgraded-instance.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER.

Under release 0.1.0 or 0.2.0, a signal and a message with another correlation key each start an instance.
After the upgrade, a search by the main key must find each of them.
With --control, LAUNCHER also writes the state before the restart.
"""

from operator_cluster import Cluster, build_definitions, get_old_launcher, require_within, run_script, wait_until

MAIN_KEYS = ("by-signal", "by-message")
MODEL = build_definitions(
    """<signal id="signal" name="order"/><message id="message" name="order"/>
<process id="shipment" isExecutable="true"><extensionElements><zeebe:properties>
<zeebe:property name="tierflow:mainCorrelationKey" value="=shipmentId"/></zeebe:properties></extensionElements>
<startEvent id="signal_start"><signalEventDefinition signalRef="signal"/></startEvent>
<startEvent id="message_start"><messageEventDefinition messageRef="message"/></startEvent>
<userTask id="approve"><extensionElements><zeebe:userTask/></extensionElements></userTask>
<sequenceFlow id="flow1" sourceRef="signal_start" targetRef="approve"/>
<sequenceFlow id="flow2" sourceRef="message_start" targetRef="approve"/></process>"""
)


def require_running_instances(cluster: Cluster) -> None:
    require_within(
        "a user task of each instance",
        lambda: len(cluster.call_api(0, "POST", "/v2/user-tasks/search", {})["items"]) == len(MAIN_KEYS),
        30,
    )


def list_missed_keys(cluster: Cluster) -> list[str]:
    return [
        key
        for key in MAIN_KEYS
        if not cluster.call_api(0, "POST", "/v2/process-instances/search", {"filter": {"correlationKey": key}})["items"]
    ]


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher if is_control else get_old_launcher(), base_port, 1, {}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        broadcast = {"signalName": "order", "variables": {"shipmentId": MAIN_KEYS[0]}}
        cluster.call_api(0, "POST", "/v2/signals/broadcast", broadcast)
        publication = {"name": "order", "correlationKey": "order-1", "variables": {"shipmentId": MAIN_KEYS[1]}}
        cluster.call_api(0, "POST", "/v2/messages/publication", publication)
        require_running_instances(cluster)

        cluster.stop_node(0)
        cluster.launcher = launcher
        cluster.start_node(0)
        cluster.require_health()
        require_running_instances(cluster)
        wait_until(lambda: not list_missed_keys(cluster), 10)
        missed_keys = list_missed_keys(cluster)
        print(f"Expected one instance for each of {MAIN_KEYS}; the search finds none for {missed_keys}")
        return bool(missed_keys)


if __name__ == "__main__":
    run_script(run_scenario)
