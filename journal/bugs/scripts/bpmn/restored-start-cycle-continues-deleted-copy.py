"""A finished start cycle fires again if deletions restore its version from a later one with the same file.

Usage: python3 restored-start-cycle-continues-deleted-copy.py LAUNCHER BASE_PORT [--control]

Version 1 has the start cycle R2/PT2S, which finishes. Version 2 has no timer, and version 3 has the file of
version 1 again. Versions 2 and 3 are deleted before version 3 fires, so version 1 must start no instance.
With --control, version 3 is deleted before version 2.
"""

import time
import uuid

from bpmn_harness import Node, build_element, build_flows, build_model, build_task, run_script

CYCLE = "<timerEventDefinition><timeCycle>R2/PT2S</timeCycle></timerEventDefinition>"
CYCLE_WAIT_S = 6


def deploy_version(node: Node, start_definition: str) -> str:
    """Return the definition key."""
    elements = [build_element("startEvent", "start", start_definition), build_task("work"), build_flows("start work")]
    boundary = uuid.uuid4().hex
    body = (
        f'--{boundary}\r\nContent-Disposition: form-data; name="resources"; filename="billing.bpmn"\r\n\r\n'
        f"{build_model('billing', elements)}\r\n--{boundary}--\r\n"
    )
    response = node.call_api("POST", "/deployments", body.encode(), f"multipart/form-data; boundary={boundary}")
    return str(response["deployments"][0]["processDefinition"]["processDefinitionKey"])


def list_started_versions(node: Node) -> list[int]:
    time.sleep(CYCLE_WAIT_S)
    request = {"type": "work", "timeout": 600_000, "maxJobsToActivate": 100, "requestTimeout": 500}
    versions: list[int] = []
    while jobs := node.call_api("POST", "/jobs/activation", request)["jobs"]:
        versions += [job["processDefinitionVersion"] for job in jobs]
    return versions


def check_bug(node: Node, is_control: bool) -> bool:
    deploy_version(node, CYCLE)
    if (versions := list_started_versions(node)) != [1, 1]:
        raise RuntimeError(f"expected instances of the versions [1, 1], got {versions}")
    later_keys = [deploy_version(node, ""), deploy_version(node, CYCLE)]
    for key in reversed(later_keys) if is_control else later_keys:
        node.call_api("POST", f"/resources/{key}/deletion", {})
    repeated_count = list_started_versions(node).count(1)
    print(f"the finished cycle of version 1 started {repeated_count} more instances")
    return repeated_count > 0


if __name__ == "__main__":
    run_script(check_bug)
