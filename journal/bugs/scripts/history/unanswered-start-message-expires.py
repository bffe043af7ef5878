"""A start message counts as expired while its publication waits for the started instance, and is then buffered again.

The started instance waits for a key whose partition is paused for longer than the TTL. One second before the answer:

- An `invoice` instance begins to wait for the message. It never gets it, although a `customs` instance that begins to
  wait after the answer does. A second `invoice` instance that begins after the answer misses it too.
- A start message without a correlation key is repeated with its messageId, and starts a second instance.

With --control, an instance that was waiting takes each message and then waits for the same key, which delays the
answer equally.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from history_harness import Cluster, SetupError, build_model, require_success, run_script

TTL_MS = 4000
PAUSE_S = 6
MESSAGES = "".join(f'<message id="{name}" name="{name}"><extensionElements>'
                   f'<zeebe:subscription correlationKey="={key}"/></extensionElements></message>'
                   for name, key in (("ordered", "orderId"), ("scanned", "containerId")))
ORDERED = '<receiveTask id="order" messageRef="ordered"/>'
SCANNED = '<receiveTask id="scan" messageRef="scanned"/>'
MESSAGE_START = '<startEvent id="start"><messageEventDefinition messageRef="ordered"/></startEvent>'


def compute_slot(correlation_key: str) -> int:
    checksum = 0xFFFFFFFF
    for byte in correlation_key.encode():
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return ((checksum ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 % 2**64) >> 50


def find_leader(status: Any, correlation_key: str) -> int:
    slot = compute_slot(correlation_key)
    partition_id = next(entry["partition"] for entry in status["slotMap"] if entry["start"] <= slot < entry["end"])
    return int(next(item["recordedLeader"] for item in status["partitions"] if item["id"] == partition_id))


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 2, ["--replicas=1", "--partitions=2"]) as cluster, ThreadPoolExecutor() as pool:
        for process_id in ("invoice", "customs"):
            cluster.deploy_model(build_model(process_id, ORDERED, "order", MESSAGES))
        status = require_success(cluster.send_request("GET", "/status"))
        node_id = find_leader(status, "")
        keys = [f"key-{index}" for index in range(100)]
        order_id = next(key for key in keys if find_leader(status, key) == node_id)
        container_ids = [key for key in keys if find_leader(status, key) != node_id]
        variables = [{"orderId": key, "containerId": container_id}
                     for key, container_id in zip((order_id, ""), container_ids)]
        if is_control:
            cluster.deploy_model(build_model("shipment", ORDERED + SCANNED, "order scan", MESSAGES))
            for item in variables:
                cluster.create_instance("shipment", item)
        else:
            cluster.deploy_model(
                build_model("shipment", SCANNED, "scan", MESSAGES).replace('<startEvent id="start"/>', MESSAGE_START))

        def send_command(path: str, body: Any) -> tuple[int, Any]:
            return cluster.send_request("POST", "/v2" + path, body, node_id)

        def publish_message(item: dict[str, str]) -> int:
            return send_command("/messages/publication", {
                "name": "ordered", "correlationKey": item["orderId"], "timeToLive": TTL_MS, "messageId": "order-1",
                "variables": item})[0]

        def create_instance(process_id: str) -> str:
            body = {"processDefinitionId": process_id, "variables": variables[0]}
            return str(require_success(send_command("/process-instances", body))["processInstanceKey"])

        def is_waiting(instance_key: str) -> bool:
            return cluster.send_request("GET", f"/v2/process-instances/{instance_key}")[0] == 200

        cluster.processes[1 - node_id].send_signal(signal.SIGSTOP)
        publications = [pool.submit(publish_message, item) for item in variables]
        time.sleep(PAUSE_S - 1)
        early_invoice = create_instance("invoice")
        repeat = pool.submit(publish_message, variables[1])
        time.sleep(1)
        was_answered = any(publication.done() for publication in publications)
        cluster.processes[1 - node_id].send_signal(signal.SIGCONT)
        statuses = [publication.result() for publication in publications]
        answer_time = time.monotonic()
        late_invoice, customs = create_instance("invoice"), create_instance("customs")
        elapsed_s = time.monotonic() - answer_time
        if was_answered or statuses != [200, 200] or elapsed_s > TTL_MS / 2000:
            raise SetupError(f"{was_answered=}, {statuses=}, {elapsed_s=:.1f}")

        listed = require_success(send_command("/messages/search", {"filter": {"correlationKey": order_id}}))["items"]
        repeat_status = repeat.result()
        time.sleep(2)
        waiting = {"invoice before the answer": is_waiting(early_invoice),
                   "invoice after the answer": is_waiting(late_invoice),
                   "customs after the answer": is_waiting(customs)}
        shipment_count = len(require_success(send_command(
            "/process-instances/search", {"filter": {"correlationKey": variables[1]["containerId"]}}))["items"])

    print(f"Listed after the answer: {[(item['state'], item['consumedBy']) for item in listed]}")
    print(f"Expected only the second invoice instance to wait, got {waiting}")
    print(f"Expected 409 for the repeat and 1 shipment instance, got {repeat_status} and {shipment_count}")
    return list(waiting.values()) != [False, True, False] or (repeat_status, shipment_count) != (409, 1)


if __name__ == "__main__":
    run_script(check_bug)
