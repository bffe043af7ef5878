"""A start message stays buffered after a rollback of its start event, and then displaces the key's next message.

Message 1 starts an instance, and message 2 is buffered. The instance ends while version 2, which has another start
message, is the latest. Version 2 is then deleted. No instance runs for the key, but a correlation gets 404 and starts
an instance with message 2. A publication without a TTL gets 200 and is dropped in the same way.
The control run deletes version 2 before the instance ends.
"""

from typing import Any

from history_harness import Cluster, build_model, require_success, run_script

HOUR_MS = 3_600_000


def build_process(message_name: str) -> str:
    task = ('<serviceTask id="book"><extensionElements><zeebe:taskDefinition type="book"/></extensionElements>'
            "</serviceTask>")
    return build_model("shipment", task, "book", f'<message id="message" name="{message_name}"/>').replace(
        '<startEvent id="start"/>',
        '<startEvent id="start"><messageEventDefinition messageRef="message"/></startEvent>')


def find_instances(cluster: Cluster, correlation_key: str) -> list[Any]:
    page = require_success(
        cluster.send_command("/process-instances/search", {"filter": {"correlationKey": correlation_key}}))
    return [require_success(cluster.send_request("GET", f"/v2/process-instances/{item['processInstanceKey']}"))
            for item in page["items"]]


def list_numbers(cluster: Cluster, correlation_key: str) -> list[int]:
    return [instance["variables"]["number"] for instance in find_instances(cluster, correlation_key)]


def check_operation(cluster: Cluster, operation: str, is_control: bool) -> bool:
    """Sends message 3 through operation, which is also the correlation key. Returns whether the bug occurs."""
    message = {"name": "ordered", "correlationKey": operation}
    for number in (1, 2):
        require_success(cluster.send_command(
            "/messages/publication", {**message, "timeToLive": HOUR_MS, "variables": {"number": number}}))
    definition_key = cluster.deploy_model(build_process("renamed"))["processDefinitionKey"]
    paths = [f"/process-instances/{find_instances(cluster, operation)[0]['processInstanceKey']}/cancellation",
             f"/resources/{definition_key}/deletion"]
    for path in reversed(paths) if is_control else paths:
        require_success(cluster.send_command(path, {}))

    numbers_before = list_numbers(cluster, operation)
    status, _ = cluster.send_command(f"/messages/{operation}", {**message, "variables": {"number": 3}})
    numbers_after = list_numbers(cluster, operation)
    expected = numbers_before or [3]
    print(f"The {operation} of message 3 got {status}. The running instances had the messages {numbers_before} "
          f"before it. Expected {expected} after it, got {numbers_after}")
    return numbers_after != expected


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port) as cluster:
        cluster.deploy_model(build_process("ordered"))
        return any([check_operation(cluster, operation, is_control) for operation in ("correlation", "publication")])


if __name__ == "__main__":
    run_script(check_bug)
