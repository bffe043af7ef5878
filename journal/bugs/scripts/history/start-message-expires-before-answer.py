"""Shows that the TTL of a start message runs while its publication waits for the instance that it has started.

The started instance waits for a key whose partition is paused for longer than the TTL, so the answer comes after the
pause. The message must then be buffered for its TTL. With --control, an instance that was waiting takes the message
and then waits for the same key, which delays the answer equally.
"""

import signal
import threading
import time

from history_harness import Cluster, SetupError, build_model, require_success, run_script

TTL_MS = 4000
PAUSE_S = 6
START = '<startEvent id="start"/>'
MESSAGES = "".join(f'<message id="{name}" name="{name}"><extensionElements>'
                   f'<zeebe:subscription correlationKey="={key}"/></extensionElements></message>'
                   for name, key in (("ordered", "orderId"), ("scanned", "containerId")))
ORDERED = '<receiveTask id="order" messageRef="ordered"/>'
SCANNED = '<receiveTask id="scan" messageRef="scanned"/>'


def compute_slot(correlation_key: str) -> int:
    checksum = 0xFFFFFFFF
    for byte in correlation_key.encode():
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return ((checksum ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 % 2**64) >> 50


def find_key(cluster: Cluster, node_id: int) -> str:
    """Returns a correlation key whose partition node_id leads."""
    status = require_success(cluster.send_request("GET", "/status"))
    partition_ids = {partition["id"] for partition in status["partitions"] if partition["recordedLeader"] == node_id}
    for key in (f"key-{index}" for index in range(100)):
        if any(entry["start"] <= compute_slot(key) < entry["end"] and entry["partition"] in partition_ids
               for entry in status["slotMap"]):
            return key
    raise SetupError(f"node {node_id} leads no partition")


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 2, ["--replicas=1", "--partitions=2"]) as cluster:
        cluster.deploy_model(build_model("invoice", ORDERED, "order", MESSAGES))
        variables = {"orderId": find_key(cluster, 0), "containerId": find_key(cluster, 1)}
        if is_control:
            cluster.deploy_model(build_model("shipment", ORDERED + SCANNED, "order scan", MESSAGES))
            cluster.create_instance("shipment", variables)
        else:
            cluster.deploy_model(build_model("shipment", SCANNED, "scan", MESSAGES).replace(
                START, '<startEvent id="start"><messageEventDefinition messageRef="ordered"/></startEvent>'))
        message = {"name": "ordered", "correlationKey": variables["orderId"], "timeToLive": TTL_MS,
                   "messageId": "order-1", "variables": variables}
        cluster.processes[1].send_signal(signal.SIGSTOP)
        threading.Timer(PAUSE_S, cluster.processes[1].send_signal, [signal.SIGCONT]).start()
        start_time = time.monotonic()
        require_success(cluster.send_command("/messages/publication", message))
        answer_time = time.monotonic()
        invoice_key = cluster.create_instance("invoice", variables)["processInstanceKey"]
        is_waiting = cluster.send_request("GET", f"/v2/process-instances/{invoice_key}")[0] == 200
        repeat_status = cluster.send_command("/messages/publication", message)[0]
        elapsed_s = time.monotonic() - answer_time
    if answer_time - start_time < PAUSE_S - 1 or elapsed_s > TTL_MS / 2000:
        raise SetupError(f"the answer took {answer_time - start_time:.1f} s, and the checks {elapsed_s:.1f} s")
    print(f"Within {elapsed_s:.2f} s of the answer, a new instance {'missed' if is_waiting else 'took'} the message, "
          f"and a repeat of its messageId got {repeat_status}")
    return is_waiting or repeat_status != 409


if __name__ == "__main__":
    run_script(check_bug)
