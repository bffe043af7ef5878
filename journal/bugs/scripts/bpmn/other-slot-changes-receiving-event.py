"""The main correlation key decides which of an instance's two events for one message name receives it.

Usage: python3 other-slot-changes-receiving-event.py LAUNCHER BASE_PORT [--control]

A task has the interrupting boundary event `cancel`, and the non-interrupting boundary event `update`,
whose handler later waits for `cancel` too. One update is buffered before the instance is created. The
cancellation is published afterwards, and must reach the older wait, which interrupts the task.
With --control, the messages have the main correlation key of the instance.
"""

from bpmn_harness import Node, build_element, build_flows, build_message_event, build_model, build_task, run_script

KEY_COUNT = 10


def check_bug(node: Node, is_control: bool) -> bool:
    elements = [
        build_element("startEvent", "start"),
        build_task("transport"),
        build_message_event("boundaryEvent", "updated", "update", attachedToRef="transport", cancelActivity="false"),
        build_message_event("boundaryEvent", "cancelled", "cancel", attachedToRef="transport"),
        build_element("eventBasedGateway", "reply"),
        build_message_event("intermediateCatchEvent", "updateConfirmed", "confirm"),
        build_message_event("intermediateCatchEvent", "updateCancelled", "cancel"),
        build_task("refund"),
        build_flows("start transport", "updated reply updateConfirmed", "reply updateCancelled", "cancelled refund"),
    ]
    node.deploy_model(build_model("shipment", elements, ["update", "cancel", "confirm"]))
    wrong_count = 0
    for index in range(KEY_COUNT):
        key = f"order-{index}"
        node.publish_message("update", key, "update")
        main_key = key if is_control else f"shipment-{index}"
        instance_key = node.create_instance("shipment", {"key": key, "mainKey": main_key, "received": []})
        node.publish_message("cancel", key, "cancel")
        active_ids = [element["elementId"] for element in node.get_instance(instance_key)["activeElements"]]
        if "refund" not in active_ids:
            wrong_count += 1
            print(f"{key}: the active elements are {active_ids}")
    print(f"{wrong_count} of {KEY_COUNT} instances did not reach `refund` after the cancellation")
    return wrong_count > 0


if __name__ == "__main__":
    run_script(check_bug)
