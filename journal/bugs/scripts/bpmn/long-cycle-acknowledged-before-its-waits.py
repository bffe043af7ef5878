"""A call is acknowledged while its finite cycle of 40,500 repetitions runs, so the next message is lost.

Usage: python3 long-cycle-acknowledged-before-its-waits.py LAUNCHER BASE_PORT [--control]

The message `begin` starts the cycle, behind which the instance waits for `scan`. Both have a TTL of 0.
With --control, the cycle has 1,000 repetitions.
"""

import time

from bpmn_harness import Node, build_element, build_flows, build_message_event, build_model, build_task, run_script

EXPECTED_MESSAGE_IDS = ["begin", "scan"]


def check_bug(node: Node, is_control: bool) -> bool:
    limit = 1_000 if is_control else 40_500
    condition = f"<conditionExpression>=count != {limit}</conditionExpression>"
    elements = [
        build_element("startEvent", "start"),
        *(build_message_event("intermediateCatchEvent", name, name) for name in EXPECTED_MESSAGE_IDS),
        build_element("scriptTask", "add", extensions='<zeebe:script expression="=count + 1" resultVariable="count"/>'),
        build_element("exclusiveGateway", "again", default="again-scan"),
        build_element("sequenceFlow", "repeat", condition, sourceRef="again", targetRef="add"),
        build_task("last"),
        build_flows("start begin add again scan last"),
    ]
    node.deploy_model(build_model("counter", elements, EXPECTED_MESSAGE_IDS))
    has_bug = False
    for main_key, key in (("same", "same"), ("main", "other")):
        instance_key = node.create_instance("counter", {"mainKey": main_key, "key": key, "count": 0, "received": []})
        for name in EXPECTED_MESSAGE_IDS:
            node.publish_message(name, key, name, ttl_ms=0)
        while (variables := node.get_instance(instance_key)["variables"])["count"] < limit:
            time.sleep(0.2)
        print(f"key {key}: received {variables['received']}; expected {EXPECTED_MESSAGE_IDS}")
        has_bug |= variables["received"] != EXPECTED_MESSAGE_IDS
    return has_bug


if __name__ == "__main__":
    run_script(check_bug)
