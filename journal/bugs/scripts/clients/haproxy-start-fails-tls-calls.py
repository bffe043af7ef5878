"""Shows that each start or reload of examples/haproxy.cfg aborts calls in flight if the nodes have TLS.

HAProxy assumes that the plain backends are up, routes to them, and closes their connections when their first check
fails. The script reloads it while clients wait for the results of creations, and no node fails. With --control, the
nodes have no TLS. The script needs haproxy.
"""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from client_harness import HOST, Cluster, run_script, wait_until

RELOAD_COUNT = 3
CALLS_PER_RELOAD = 60
CALL_INTERVAL_S = 0.05
MODEL = ('<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" id="definitions" targetNamespace="urn:test">'
         '<process id="delay" isExecutable="true"><startEvent id="start"/><intermediateCatchEvent id="timer">'
         "<timerEventDefinition><timeDuration>PT1S</timeDuration></timerEventDefinition></intermediateCatchEvent>"
         '<sequenceFlow id="flow" sourceRef="start" targetRef="timer"/></process></definitions>')


def start_haproxy(cluster: Cluster, bind_port: int, *options: str) -> subprocess.Popen[str]:
    ports = {"GRPC_BIND": bind_port, "HTTP_BIND": bind_port + 1, "STATS_BIND": bind_port + 2}
    for node_id in cluster.nodes:
        ports[f"GRPC_{node_id}"] = cluster.get_grpc_port(node_id)
        ports[f"HTTP_{node_id}"] = cluster.get_http_port(node_id)
    return cluster.start_process(
        [shutil.which("haproxy") or "/usr/sbin/haproxy", "-db", "-f", cluster.home / "examples/haproxy.cfg", *options],
        env={**os.environ, **{name: f"{HOST}:{port}" for name, port in ports.items()}},
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    bind_port = base_port + 90
    with Cluster(launcher, base_port, 3, is_secured=not is_control) as cluster, ThreadPoolExecutor(64) as executor:
        cluster.deploy_model(MODEL)
        haproxy = start_haproxy(cluster, bind_port)
        time.sleep(3)
        wait_until(lambda: cluster.send_request("GET", "/health/ready", port=bind_port + 1)[0] == 200, "HAProxy")
        calls = []
        for _ in range(RELOAD_COUNT):
            for index in range(CALLS_PER_RELOAD):
                if index == CALLS_PER_RELOAD // 4:
                    # -sf lets the previous process finish its connections.
                    haproxy = start_haproxy(cluster, bind_port, "-sf", str(haproxy.pid))
                calls.append(executor.submit(cluster.send_request, "POST", "/v2/process-instances",
                                             {"processDefinitionId": "delay", "awaitCompletion": True}, bind_port + 1))
                time.sleep(CALL_INTERVAL_S)
        failures = [body for status, body in (call.result() for call in calls) if status != 200]
    print(f"{len(failures)} of {len(calls)} calls failed in {RELOAD_COUNT} reloads: {sorted(set(map(str, failures)))}")
    # A reload can reset a connection that waits in the accept queue of the previous process.
    return len(failures) > RELOAD_COUNT


if __name__ == "__main__":
    run_script(check_bug)
