"""An inclusive join in a rework loop waits forever for a token that only an outer loop can bring to it.

Usage: python3 inclusive-join-waits-for-outer-loop.py LAUNCHER BASE_PORT [--control]

`review` and `book` run in parallel. A rejected review leads through an inclusive split to `fixLabel`
and/or `fixPapers`, and through their inclusive join back to `review`. Behind the parallel join, an outer
loop can repeat everything. Only `fixLabel` is chosen, and after its completion `review` must follow.
With --control, the model has no outer loop. That loop is never taken in either case.
"""

from bpmn_harness import Node, build_element, build_flows, build_model, build_task, run_script


def build_conditional_flow(source: str, target: str, condition: str) -> str:
    body = f"<conditionExpression>={condition}</conditionExpression>"
    return build_element("sequenceFlow", f"{source}-{target}", body, sourceRef=source, targetRef=target)


def complete_job(node: Node, job_type: str, variables: dict[str, object]) -> bool:
    """Return False if no job of job_type appears within 5 s."""
    request = {"type": job_type, "timeout": 60_000, "maxJobsToActivate": 1, "requestTimeout": 5_000}
    jobs = node.call_api("POST", "/jobs/activation", request)["jobs"]
    for job in jobs:
        node.call_api("POST", f"/jobs/{job['jobKey']}/completion", {"variables": variables})
    return bool(jobs)


def check_bug(node: Node, is_control: bool) -> bool:
    elements = [
        build_element("startEvent", "start"),
        build_element("exclusiveGateway", "merge"),
        build_element("parallelGateway", "fork"),
        *(build_task(name) for name in ("review", "book", "fixLabel", "fixPapers")),
        build_element("exclusiveGateway", "isRejected", default="isRejected-parallelJoin"),
        build_element("inclusiveGateway", "split"),
        build_element("inclusiveGateway", "inclusiveJoin"),
        build_element("parallelGateway", "parallelJoin"),
        build_element("exclusiveGateway", "hasNextLeg", default="hasNextLeg-end"),
        build_element("endEvent", "end"),
        build_flows("start merge fork review isRejected parallelJoin hasNextLeg end", "fork book parallelJoin"),
        build_flows("fixLabel inclusiveJoin review", "fixPapers inclusiveJoin"),
        build_conditional_flow("isRejected", "split", "rejected"),
        build_conditional_flow("split", "fixLabel", "true"),
        build_conditional_flow("split", "fixPapers", "false"),
        "" if is_control else build_conditional_flow("hasNextLeg", "merge", "false"),
    ]
    node.deploy_model(build_model("shipment", elements))
    instance_key = node.create_instance("shipment", {})
    steps = [("book", False), ("review", True), ("fixLabel", False), ("review", False)]
    for job_type, is_rejected in steps:
        if not complete_job(node, job_type, {"rejected": is_rejected}):
            print(f"no job of type {job_type} appeared: {node.get_instance(instance_key)}")
            return True
    print("the second review ran")
    return False


if __name__ == "__main__":
    run_script(check_bug)
