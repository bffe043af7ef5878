"""A multi-instance whose items each wait for two names of one key misses the deadline of its creation.

Usage: python3 sibling-waits-register-slowly.py LAUNCHER BASE_PORT [--control]

Each of ITEM_COUNT items waits at an event-based gateway for `delivered` or `lost`, with one key in another
slot. The bug is that this takes over MAX_RATIO times as long as twice as many items that wait for one name,
which open the same number of subscriptions. With --control, both runs use one name.
"""

import time

from bpmn_harness import Node, build_element, build_flows, build_model, run_script

ITEM_COUNT = 8_000
MAX_RATIO = 3
LOOP = (
    "<multiInstanceLoopCharacteristics><extensionElements>"
    '<zeebe:loopCharacteristics inputCollection="=items"/>'
    "</extensionElements></multiInstanceLoopCharacteristics>"
)


def deploy_process(node: Node, process_id: str, names: list[str]) -> None:
    events = "".join(
        build_element("intermediateCatchEvent", name, f'<messageEventDefinition messageRef="message_{name}"/>')
        for name in names
    )
    gateway_tag = "eventBasedGateway" if len(names) > 1 else "exclusiveGateway"
    flows = build_flows("itemStart gateway", *(f"gateway {name}" for name in names))
    body = LOOP + build_element("startEvent", "itemStart") + build_element(gateway_tag, "gateway") + events + flows
    elements = [build_element("startEvent", "start"), build_element("subProcess", "parcel", body)]
    node.deploy_model(build_model(process_id, [*elements, build_flows("start parcel")], names))


def measure_creation(node: Node, process_id: str, key: str, item_count: int) -> float:
    """Return the seconds until the instance has settled."""
    start_s = time.monotonic()
    try:
        node.create_instance(process_id, {"key": key, "mainKey": f"main-{key}", "items": list(range(item_count))})
    except RuntimeError as error:
        print(str(error)[:50])
        for _ in range(20):
            try:
                node.call_api("POST", "/process-instances/search", {"filter": {"correlationKey": f"main-{key}"}})
                break
            except RuntimeError:
                continue
    duration_s = time.monotonic() - start_s
    print(f"{process_id} with {item_count} items: {duration_s:.1f} s")
    return duration_s


def check_bug(node: Node, is_control: bool) -> bool:
    deploy_process(node, "oneName", ["delivered"])
    deploy_process(node, "twoNames", ["delivered", "lost"])
    measure_creation(node, "oneName", "warm-up", 2 * ITEM_COUNT)
    baseline_s = measure_creation(node, "oneName", "baseline", 2 * ITEM_COUNT)
    process_id, item_count = ("oneName", 2 * ITEM_COUNT) if is_control else ("twoNames", ITEM_COUNT)
    return measure_creation(node, process_id, "measured", item_count) > MAX_RATIO * baseline_s


if __name__ == "__main__":
    run_script(check_bug)
