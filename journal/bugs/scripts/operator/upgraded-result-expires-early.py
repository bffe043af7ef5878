#!/usr/bin/env python3
"""Usage: upgraded-result-expires-early.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER.

Release 0.1.0 or 0.2.0 accepts two creations with `awaitCompletion` and an idempotency key. One instance ends before the
upgrade, and one after it. A repeat of the second, over 2 minutes after its end, must return the result. The first one's
status is only printed. With --control, LAUNCHER also writes the state before the restart.
"""

import http.client
import json
import time

from operator_cluster import HOST, Cluster, build_definitions, get_old_launcher, run_script

MODEL = build_definitions(
    """<process id="quote" isExecutable="true"><startEvent id="start"/><serviceTask id="work">
<extensionElements><zeebe:taskDefinition type="work"/></extensionElements></serviceTask>
<sequenceFlow id="flow" sourceRef="start" targetRef="work"/></process>"""
)


def send_creation(cluster: Cluster, idempotency_key: str) -> int:
    body = {"processDefinitionId": "quote", "awaitCompletion": True, "requestTimeout": 2_000}
    connection = http.client.HTTPConnection(HOST, cluster.get_grpc_port(0) + 1, timeout=20)
    headers = {"Content-Type": "application/json", "idempotency-key": idempotency_key}
    connection.request("POST", "/v2/process-instances", json.dumps(body), headers)
    status = connection.getresponse().status
    connection.close()
    return status


def complete_job(cluster: Cluster) -> None:
    activation = {"type": "work", "timeout": 600_000, "maxJobsToActivate": 10, "requestTimeout": 5_000}
    (job,) = cluster.call_api(0, "POST", "/v2/jobs/activation", activation)["jobs"]
    cluster.call_api(0, "POST", f"/v2/jobs/{job['jobKey']}/completion", {"variables": {"price": 3}})


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher if is_control else get_old_launcher(), base_port, 1, {}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        send_creation(cluster, "ended")
        complete_job(cluster)
        send_creation(cluster, "running")

        cluster.stop_node(0)
        cluster.launcher = launcher
        cluster.start_node(0)
        cluster.require_health()
        complete_job(cluster)
        for delay_seconds in (0, 135):
            time.sleep(delay_seconds)
            status_by_key = {key: send_creation(cluster, key) for key in ("ended", "running")}
            print(f"Statuses of the repeats after {delay_seconds} s: {status_by_key}")
        return status_by_key["running"] != 200


if __name__ == "__main__":
    run_script(run_scenario)
