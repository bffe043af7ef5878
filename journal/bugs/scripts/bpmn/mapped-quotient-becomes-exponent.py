"""`string()` of an earlier mapping's whole quotient is in exponent form, where release 0.2.0 gave its digits.

Usage: python3 mapped-quotient-becomes-exponent.py LAUNCHER BASE_PORT [--control]

The mappings `pallets = weight / 0.5` and `key = "load-" + string(pallets)` compute a correlation key.
With weight 10, `pallets` is stored as 20, but the key is "load-2E+1", so the message for "load-20" is missed.
With --control, the second mapping belongs to the next element.
"""

from xml.sax.saxutils import quoteattr

from bpmn_harness import Node, build_element, build_flows, build_message_event, build_model, build_task, run_script

MAPPINGS = [("=weight / 0.5", "pallets"), ('="load-" + string(pallets)', "key")]


def build_mapping_event(element_id: str, mappings: list[tuple[str, str]]) -> str:
    outputs = "".join(f'<zeebe:output source={quoteattr(source)} target="{target}"/>' for source, target in mappings)
    extensions = f"<zeebe:ioMapping>{outputs}</zeebe:ioMapping>" if mappings else ""
    return build_element("intermediateThrowEvent", element_id, extensions=extensions)


def check_bug(node: Node, is_control: bool) -> bool:
    first_count = 1 if is_control else 2
    elements = [
        build_element("startEvent", "start"),
        build_mapping_event("first", MAPPINGS[:first_count]),
        build_mapping_event("second", MAPPINGS[first_count:]),
        build_message_event("intermediateCatchEvent", "loaded", "loaded"),
        build_task("transport"),
        build_flows("start first second loaded transport"),
    ]
    node.deploy_model(build_model("shipment", elements, ["loaded"]))
    instance_key = node.create_instance("shipment", {"weight": 10, "mainKey": "shipment-1", "received": []})
    node.publish_message("loaded", "load-20", "message-1")
    variables = node.get_instance(instance_key)["variables"]
    print(variables)
    return bool(variables["received"] != ["message-1"])


if __name__ == "__main__":
    run_script(check_bug)
