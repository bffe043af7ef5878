"""An inclusive join waits forever for a parallel branch if a later check can return to each of the join's tasks.

Usage: python3 inclusive-join-with-rework-awaits-parallel-branch.py LAUNCHER BASE_PORT [--control]

One parallel branch runs `label` and/or `papers`, joins them and runs `book`. The other waits for the carrier's
`confirmation` of that booking. Behind the parallel join, a check can return to `label` or to `papers`.
Only `label` is chosen, and after its completion `book` must follow: the token at `confirmation` cannot pass the
parallel join before the inclusive join has fired. With --control, the check returns to a gateway before
the split instead. No loop is taken in either case.
"""

from bpmn_harness import Node, build_element, build_flows, build_message_event, build_model, build_task, run_script


def build_conditional_flow(source: str, target: str, condition: str) -> str:
    body = f"<conditionExpression>={condition}</conditionExpression>"
    return build_element("sequenceFlow", f"{source}-{target}", body, sourceRef=source, targetRef=target)


def complete_job(node: Node, job_type: str) -> bool:
    """Return False if no job of job_type appears within 5 s."""
    request = {"type": job_type, "timeout": 60_000, "maxJobsToActivate": 1, "requestTimeout": 5_000}
    jobs = node.call_api("POST", "/jobs/activation", request)["jobs"]
    for job in jobs:
        node.call_api("POST", f"/jobs/{job['jobKey']}/completion", {})
    return bool(jobs)


def check_bug(node: Node, is_control: bool) -> bool:
    loop_targets = ["merge"] if is_control else ["label", "papers"]
    elements = [
        build_element("startEvent", "start"),
        build_element("parallelGateway", "fork"),
        build_element("exclusiveGateway", "merge"),
        build_element("inclusiveGateway", "split"),
        *(build_task(name) for name in ("label", "papers", "book")),
        build_element("inclusiveGateway", "inclusiveJoin"),
        build_message_event("intermediateCatchEvent", "confirmation", "confirmed"),
        build_element("parallelGateway", "parallelJoin"),
        build_element("exclusiveGateway", "check", default="check-end"),
        build_element("endEvent", "end"),
        build_flows("label inclusiveJoin book parallelJoin check end", "papers inclusiveJoin"),
        build_flows("start fork merge split", "fork confirmation parallelJoin"),
        build_conditional_flow("split", "label", "true"),
        build_conditional_flow("split", "papers", "false"),
        *(build_conditional_flow("check", target, "false") for target in loop_targets),
    ]
    node.deploy_model(build_model("shipment", elements, ["confirmed"]))
    instance_key = node.create_instance("shipment", {"key": "s-1", "mainKey": "s-1", "received": []})
    for job_type in ("label", "book"):
        if not complete_job(node, job_type):
            print(f"no job of type {job_type} appeared: {node.get_instance(instance_key)}")
            return True
    print("the job of type book appeared")
    return False


if __name__ == "__main__":
    run_script(check_bug)
