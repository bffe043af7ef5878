#!/usr/bin/env python3
"""Usage: upgraded-search-omits-hidden-messages.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER (0.2.0).

A correlation races a cancellation, after which release 0.2.0 hides later messages of the key. After the upgrade, the
pages of the first search must list each message once. With --control, no correlation races the cancellation.
"""

import itertools
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from operator_cluster import HOST, Cluster, SetupError, build_definitions, get_old_launcher, run_script

KEY_COUNT = 5
FILLER_COUNT = 24
MESSAGE_COUNT = 10
DELETION_PERIOD_SECONDS = 120
MODEL = build_definitions(
    """<message id="scan" name="scan"><extensionElements><zeebe:subscription correlationKey="=key"/>
</extensionElements></message>
<process id="tracking" isExecutable="true"><extensionElements><zeebe:properties>
<zeebe:property name="tierflow:mainCorrelationKey" value="=mainKey"/></zeebe:properties></extensionElements>
<startEvent id="start"/><exclusiveGateway id="loop"/><receiveTask id="wait" messageRef="scan"/>
<sequenceFlow id="flow1" sourceRef="start" targetRef="loop"/>
<sequenceFlow id="flow2" sourceRef="loop" targetRef="wait"/>
<sequenceFlow id="flow3" sourceRef="wait" targetRef="loop"/></process>"""
)


def get_deletion_time(key: str) -> float:
    """Returns the next time at which the slot of `key` runs its deletions."""
    crc = 0xFFFFFFFF
    for byte in key.encode():
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    slot = (((crc ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15) % 2**64) >> 50
    return time.time() + (slot * DELETION_PERIOD_SECONDS / 16384 - time.time()) % DELETION_PERIOD_SECONDS


def create_message(key: str, value: int) -> dict[str, object]:
    """Above 800 bytes, each message fills a page."""
    return {"name": "scan", "correlationKey": key, "variables": {"value": value, "text": "x" * 1000}}


def send_concurrently(cluster: Cluster, body_by_path: dict[str, object]) -> None:
    connections = [socket.create_connection((HOST, cluster.get_grpc_port(0) + 1), 20) for _ in body_by_path]
    time.sleep(0.1)
    requests = [
        f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
        f"Content-Length: {len(json.dumps(body))}\r\n\r\n{json.dumps(body)}".encode()
        for path, body in body_by_path.items()
    ]
    for connection, request in zip(connections, requests):
        connection.sendall(request)
    for connection in connections:
        connection.recv(4096)
        connection.close()


def hide_messages(cluster: Cluster, key: str, deletion_time: float, is_control: bool) -> None:
    def publish_message(value: int) -> None:
        cluster.call_api(0, "POST", "/v2/messages/publication", {**create_message(key, value), "timeToLive": 3_600_000})

    creation = {"processDefinitionId": "tracking", "variables": {"key": key, "mainKey": f"main-{key}"}}
    instance_key = cluster.call_api(0, "POST", "/v2/process-instances", creation)["processInstanceKey"]
    for _ in range(FILLER_COUNT):
        publish_message(-1)
    cluster.call_api(0, "POST", "/v2/messages/correlation", create_message(key, -1))
    time.sleep(deletion_time - 5 - time.time())
    body_by_path: dict[str, object] = {f"/v2/process-instances/{instance_key}/cancellation": {}}
    if not is_control:
        body_by_path["/v2/messages/correlation"] = create_message(key, -1)
    send_concurrently(cluster, body_by_path)
    time.sleep(deletion_time + 3 - time.time())
    cluster.call_api(0, "POST", "/v2/process-instances", creation)
    for value in range(MESSAGE_COUNT):
        publish_message(value)


def list_values(cluster: Cluster, key: str) -> list[int]:
    values: list[int] = []
    page: dict[str, str] = {}
    while True:
        result = cluster.call_api(0, "POST", "/v2/messages/search", {"filter": {"correlationKey": key}, "page": page})
        values += [item["variables"]["value"] for item in result["items"]]
        if not result["page"]["endCursor"]:
            return sorted(value for value in values if value >= 0)
        page = {"after": result["page"]["endCursor"]}


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    expected = list(range(MESSAGE_COUNT))
    with Cluster(get_old_launcher(), base_port, 1, {}) as cluster, ThreadPoolExecutor(KEY_COUNT) as pool:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        keys: list[str] = []
        for key in (f"container-{index}" for index in itertools.count()):
            if 0 < get_deletion_time(key) - time.time() - 22 - len(keys) < 0.5:
                keys.append(key)
            if len(keys) == KEY_COUNT:
                break
        list(pool.map(lambda key: hide_messages(cluster, key, get_deletion_time(key), is_control), keys))
        if not is_control and all(list_values(cluster, key) == expected for key in keys):
            raise SetupError("The earlier release hid no message")

        cluster.stop_node(0)
        cluster.launcher = launcher
        cluster.start_node(0)
        cluster.require_health()
        values_by_key = {key: list_values(cluster, key) for key in keys}
        print(f"Expected {expected} for each key, got {values_by_key}")
        return any(values != expected for values in values_by_key.values())


if __name__ == "__main__":
    run_script(run_scenario)
