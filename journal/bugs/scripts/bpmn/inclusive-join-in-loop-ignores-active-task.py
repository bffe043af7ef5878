"""Inside a loop, an inclusive join does not wait for the task whose boundary event supplied its other token.

Usage: python3 inclusive-join-in-loop-ignores-active-task.py LAUNCHER BASE_PORT [--control]

The task `inspect` and the handler `amend` of its non-interrupting message event lead to one inclusive join.
Behind the join, a loop that is never taken returns to `inspect`. The task `release` must run once, after both.
With --control, the model has no loop.
"""

from bpmn_harness import Node, build_element, build_flows, build_model, build_task, run_script


def complete_jobs(node: Node, job_type: str) -> int:
    """Return the number of jobs of job_type that appeared within 2 s."""
    request = {"type": job_type, "timeout": 60_000, "maxJobsToActivate": 10, "requestTimeout": 2_000}
    jobs = node.call_api("POST", "/jobs/activation", request)["jobs"]
    for job in jobs:
        node.call_api("POST", f"/jobs/{job['jobKey']}/completion", {})
    return len(jobs)


def check_bug(node: Node, is_control: bool) -> bool:
    message = '<messageEventDefinition messageRef="message_amended"/>'
    condition = "<conditionExpression>=false</conditionExpression>"
    loop = build_element("sequenceFlow", "repeat", condition, sourceRef="isRejected", targetRef="inspect")
    elements = [
        build_element("startEvent", "start"),
        *(build_task(name) for name in ("inspect", "amend", "release")),
        build_element("boundaryEvent", "amended", message, attachedToRef="inspect", cancelActivity="false"),
        build_element("inclusiveGateway", "join"),
        build_element("exclusiveGateway", "isRejected", default="isRejected-end"),
        build_element("endEvent", "end"),
        build_flows("start inspect join release isRejected end", "amended amend join"),
        "" if is_control else loop,
    ]
    node.deploy_model(build_model("shipment", elements, ["amended"]))
    node.create_instance("shipment", {"key": "parcel", "mainKey": "parcel"})
    node.publish_message("amended", "parcel", "first")
    if complete_jobs(node, "amend") != 1:
        raise RuntimeError("expected one job of type amend")
    early_count = complete_jobs(node, "release")
    if complete_jobs(node, "inspect") != 1:
        raise RuntimeError("expected one job of type inspect")
    late_count = complete_jobs(node, "release")
    print(f"release jobs while inspect was active: {early_count} (expected 0); after it: {late_count} (expected 1)")
    return (early_count, late_count) != (0, 1)


if __name__ == "__main__":
    run_script(check_bug)
