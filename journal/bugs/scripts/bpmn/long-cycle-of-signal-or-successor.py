"""A broadcast or a cancellation is acknowledged while the cycle that it began runs, so the next message is lost.

Usage: python3 long-cycle-of-signal-or-successor.py LAUNCHER BASE_PORT [--control]

A signal, or a message that was buffered behind a cancelled instance, starts an instance with a cycle of 40,500
repetitions. Behind it, the instance waits for `scan`, whose TTL is 0. With --control, the cycle has 1,000 repetitions.
"""

import time

from bpmn_harness import (
    MESSAGE_TTL_MS,
    Node,
    build_element,
    build_flows,
    build_message_event,
    build_model,
    build_task,
    run_script,
)


def build_counter() -> str:
    condition = "<conditionExpression>=count != limit</conditionExpression>"
    elements = [
        build_element("startEvent", "order", '<messageEventDefinition messageRef="message_order"/>'),
        build_element("startEvent", "alert", '<signalEventDefinition signalRef="signal"/>'),
        build_message_event("intermediateCatchEvent", "scan", "scan"),
        build_element("scriptTask", "add", extensions='<zeebe:script expression="=count + 1" resultVariable="count"/>'),
        build_element("exclusiveGateway", "again", default="again-scan"),
        build_element("sequenceFlow", "repeat", condition, sourceRef="again", targetRef="add"),
        build_task("last"),
        build_flows("order add again scan last", "alert add"),
    ]
    model = build_model("counter", elements, ["order", "scan"])
    return model.replace("<ns0:process", '<ns0:signal id="signal" name="alert"/><ns0:process')


def receives_next_message(node: Node, key: str, start_time: float) -> bool:
    duration_s = time.monotonic() - start_time
    node.publish_message("scan", key, "scan", ttl_ms=0)
    request = {"type": "last", "timeout": 60_000, "maxJobsToActivate": 1, "requestTimeout": 8_000}
    job_count = len(node.call_api("POST", "/jobs/activation", request)["jobs"])
    print(f"{key}: answered after {duration_s:.1f} s; jobs after the next message: {job_count} (expected 1)")
    return job_count == 1


def check_bug(node: Node, is_control: bool) -> bool:
    def build_variables(key: str, limit: int = 1_000 if is_control else 40_500) -> dict[str, object]:
        return {"mainKey": key, "key": key, "count": 0, "limit": limit, "received": []}

    node.deploy_model(build_counter())
    start_time = time.monotonic()
    node.call_api("POST", "/signals/broadcast", {"signalName": "alert", "variables": build_variables("broadcast")})
    follows_broadcast = receives_next_message(node, "broadcast", start_time)

    order = {"name": "order", "correlationKey": "successor", "variables": build_variables("predecessor", 1)}
    predecessor_key = node.call_api("POST", "/messages/correlation", order)["processInstanceKey"]
    buffered_order = {**order, "timeToLive": MESSAGE_TTL_MS, "variables": build_variables("successor")}
    node.call_api("POST", "/messages/publication", buffered_order)
    start_time = time.monotonic()
    node.call_api("POST", f"/process-instances/{predecessor_key}/cancellation", {})
    return not (receives_next_message(node, "successor", start_time) and follows_broadcast)


if __name__ == "__main__":
    run_script(check_bug)
