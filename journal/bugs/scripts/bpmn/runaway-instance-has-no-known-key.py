"""A runaway instance cannot be cancelled, because no call returns its key while its steps run.

Usage: python3 runaway-instance-has-no-known-key.py LAUNCHER BASE_PORT [--control]

A loop without an exit runs a multi-instance of ITEM_COUNT script tasks and increments a counter. It counts
as endless only after 1,000 iterations. Until then, the creation, its repeats with the same idempotency key,
and the search by its main key time out. The bug is that none returns the key within TIMEOUT_S.
With --control, the counter does not change, so that the loop counts as endless at once.
"""

import json
import re
import time
import urllib.error
import urllib.request

from bpmn_harness import Node, build_element, build_flows, build_model, run_script

ITEM_COUNT = 60_000
TIMEOUT_S = 60
LOOP = (
    '<multiInstanceLoopCharacteristics isSequential="true"><extensionElements>'
    '<zeebe:loopCharacteristics inputCollection="=items" inputElement="item"/>'
    "</extensionElements></multiInstanceLoopCharacteristics>"
)


def build_script(element_id: str, expression: str, body: str = "") -> str:
    extension = f'<zeebe:script expression="={expression}" resultVariable="{element_id}"/>'
    return build_element("scriptTask", element_id, body, extension)


def find_instance_key(node: Node, path: str, body: object) -> str | None:
    """Return the first instance key in the response, also in the message of an error."""
    headers = {"Content-Type": "application/json", "idempotency-key": "creation-1"}
    request = urllib.request.Request(f"{node.base_url}/v2{path}", json.dumps(body).encode(), headers)
    try:
        with node.opener.open(request, timeout=40) as response:
            text = response.read().decode()
    except urllib.error.HTTPError as error:
        text = error.read().decode()
        print(f"{path} answered {error.code}: {json.loads(text)['detail']}")
    match = re.search(r"\d{15,}", text)
    return match.group() if match else None


def check_bug(node: Node, is_control: bool) -> bool:
    elements = [
        build_element("startEvent", "start"),
        build_element("exclusiveGateway", "merge"),
        build_script("price", "item * 2", LOOP),
        build_script("attempt", "attempt" if is_control else "attempt + 1"),
        build_flows("start merge price attempt merge"),
    ]
    node.deploy_model(build_model("shipment", elements))
    variables = {"mainKey": "shipment-1", "attempt": 0, "items": list(range(ITEM_COUNT))}
    creation = {"processDefinitionId": "shipment", "variables": variables}
    search = {"filter": {"correlationKey": "shipment-1"}}
    calls = [("/process-instances", creation), ("/process-instances/search", search)]
    start_s = time.monotonic()
    while time.monotonic() - start_s < TIMEOUT_S:
        for path, body in calls:
            if instance_key := find_instance_key(node, path, body):
                node.call_api("POST", f"/process-instances/{instance_key}/cancellation", {})
                print(f"cancelled after {time.monotonic() - start_s:.1f} s")
                return False
    print(f"no call returned the key within {TIMEOUT_S} s")
    return True


if __name__ == "__main__":
    run_script(check_bug)
