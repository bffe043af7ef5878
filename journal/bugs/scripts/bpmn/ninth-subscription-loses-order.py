"""A younger buffered message overtakes older ones of its key once the instance has over 8 subscriptions.

Usage: python3 ninth-subscription-loses-order.py LAUNCHER BASE_PORT [--control]

A task has the non-interrupting boundary event `update`, whose handler waits for `confirm`, and the
interrupting boundary event `cancel`. UPDATE_COUNT updates and then one cancellation are buffered
before the instance is created. The cancellation overtakes some updates, which are never received.
With --control, the messages have the main correlation key of the instance.
"""

from bpmn_harness import Node, build_element, build_flows, build_message_event, build_model, build_task, run_script

KEY_COUNT = 10
UPDATE_COUNT = 12


def check_bug(node: Node, is_control: bool) -> bool:
    elements = [
        build_element("startEvent", "start"),
        build_task("transport"),
        build_message_event("boundaryEvent", "updated", "update", attachedToRef="transport", cancelActivity="false"),
        build_message_event("boundaryEvent", "cancelled", "cancel", attachedToRef="transport"),
        build_message_event("intermediateCatchEvent", "confirmed", "confirm"),
        build_task("refund"),
        build_flows("start transport", "updated confirmed", "cancelled refund"),
    ]
    node.deploy_model(build_model("shipment", elements, ["update", "cancel", "confirm"]))
    messages = [("update", f"u{index}") for index in range(UPDATE_COUNT)] + [("cancel", "cancel")]
    expected = [message_id for _, message_id in messages]
    wrong_count = 0
    for index in range(KEY_COUNT):
        key = f"order-{index}"
        for name, message_id in messages:
            node.publish_message(name, key, message_id)
        main_key = key if is_control else f"shipment-{index}"
        instance_key = node.create_instance("shipment", {"key": key, "mainKey": main_key, "received": []})
        received = node.get_instance(instance_key)["variables"]["received"]
        if received != expected:
            wrong_count += 1
            print(f"{key}: received {' '.join(received)}")
    print(f"{wrong_count} of {KEY_COUNT} instances did not receive {' '.join(expected)}")
    return wrong_count > 0


if __name__ == "__main__":
    run_script(check_bug)
