"""Two inclusive joins wait for each other if a loop returns into one branch, depending on the order of flows.

Usage: python3 inclusive-join-depends-on-flow-order.py LAUNCHER BASE_PORT [--control]

An inclusive split starts `book` and the branch `papers`, which has an inclusive split and join of its own.
Behind the outer join, a loop that is never taken returns to `papers`. After `book` and `customs`, the
task `check` must follow. With --control, the two flows that leave the outer split swap their order in the file.
"""

from bpmn_harness import Node, build_element, build_flows, build_model, build_task, run_script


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
    branches = ["papers", "book"] if is_control else ["book", "papers"]
    elements = [
        build_element("startEvent", "start"),
        *(build_element("inclusiveGateway", name) for name in ("outerSplit", "innerSplit", "innerJoin", "outerJoin")),
        *(build_task(name) for name in ("book", "papers", "customs", "permit", "check")),
        build_element("exclusiveGateway", "isRejected", default="isRejected-end"),
        build_element("endEvent", "end"),
        *(build_conditional_flow("outerSplit", name, "true") for name in branches),
        build_conditional_flow("innerSplit", "customs", "true"),
        build_conditional_flow("innerSplit", "permit", "false"),
        build_conditional_flow("isRejected", "papers", "false"),
        build_flows("start outerSplit", "papers innerSplit", "customs innerJoin outerJoin", "permit innerJoin"),
        build_flows("book outerJoin check isRejected end"),
    ]
    node.deploy_model(build_model("shipment", elements))
    instance_key = node.create_instance("shipment", {})
    for job_type in ("book", "papers", "customs", "check"):
        if not complete_job(node, job_type):
            print(f"no job of type {job_type} appeared; active: {node.get_instance(instance_key)['activeElements']}")
            return True
    print("the check ran")
    return False


if __name__ == "__main__":
    run_script(check_bug)
