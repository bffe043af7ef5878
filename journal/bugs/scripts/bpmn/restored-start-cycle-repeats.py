"""A finished start cycle runs again when deletions restore a version whose file was redeployed unchanged.

Usage: python3 restored-start-cycle-repeats.py LAUNCHER BASE_PORT [--control]

Version 1 has the start cycle R2/PT1S, which finishes. Its unchanged file becomes version 2 beside another
file, and version 3 has no timer. Deleting versions 2 and 3 restores version 1, which must not fire.
With --control, the unchanged file is not redeployed.
"""

import time
import uuid

from bpmn_harness import Node, build_element, build_flows, build_model, build_task, run_script

CYCLE = "<timerEventDefinition><timeCycle>R2/PT1S</timeCycle></timerEventDefinition>"
CYCLE_WAIT_S = 4


def build_process(process_id: str, start_definition: str) -> str:
    elements = [build_element("startEvent", "start", start_definition), build_task("work"), build_flows("start work")]
    return build_model(process_id, elements)


def deploy_files(node: Node, models_by_name: dict[str, str]) -> str:
    """Return the definition key of the process `billing`."""
    boundary = uuid.uuid4().hex
    parts = "".join(
        f'--{boundary}\r\nContent-Disposition: form-data; name="resources"; filename="{name}"\r\n\r\n{model}\r\n'
        for name, model in models_by_name.items()
    )
    content_type = f"multipart/form-data; boundary={boundary}"
    response = node.call_api("POST", "/deployments", f"{parts}--{boundary}--\r\n".encode(), content_type)
    definitions = [entry["processDefinition"] for entry in response["deployments"]]
    keys_by_id = {entry["processDefinitionId"]: entry["processDefinitionKey"] for entry in definitions}
    return str(keys_by_id["billing"])


def count_new_instances(node: Node) -> int:
    time.sleep(CYCLE_WAIT_S)
    request = {"type": "work", "timeout": 600_000, "maxJobsToActivate": 100, "requestTimeout": 500}
    count = 0
    while jobs := node.call_api("POST", "/jobs/activation", request)["jobs"]:
        count += len(jobs)
    return count


def check_bug(node: Node, is_control: bool) -> bool:
    timed = {"billing.bpmn": build_process("billing", CYCLE)}
    deploy_files(node, timed)
    if (first_count := count_new_instances(node)) != 2:
        raise RuntimeError(f"version 1 started {first_count} instances instead of 2")
    later_keys = [] if is_control else [deploy_files(node, timed | {"other.bpmn": build_process("other", "")})]
    later_keys.append(deploy_files(node, {"billing.bpmn": build_process("billing", "")}))
    for key in later_keys:
        node.call_api("POST", f"/resources/{key}/deletion", {})
    repeated_count = count_new_instances(node)
    print(f"the finished cycle started {repeated_count} more instances")
    return repeated_count > 0


if __name__ == "__main__":
    run_script(check_bug)
