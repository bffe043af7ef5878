"""With two overlapping loops, the order of flows decides whether an inclusive join waits for an active branch.

Usage: python3 inclusive-join-in-two-loops-fires-early.py LAUNCHER BASE_PORT [--control]

An inclusive split starts `book` and `papers`. One loop returns from `papers` to `order`, before the split, and one
from behind the join to `papers`. Neither is taken. The task `check` must run once, after both branches.
With --control, the two flows that leave the split swap their order in the file.
"""

from bpmn_harness import Node, build_element, build_flows, build_model, build_task, run_script


def build_conditional_flow(source: str, target: str, condition: str) -> str:
    body = f"<conditionExpression>={condition}</conditionExpression>"
    return build_element("sequenceFlow", f"{source}-{target}", body, sourceRef=source, targetRef=target)


def complete_jobs(node: Node, job_type: str) -> int:
    """Return the number of jobs of job_type that appeared within 2 s."""
    request = {"type": job_type, "timeout": 60_000, "maxJobsToActivate": 10, "requestTimeout": 2_000}
    jobs = node.call_api("POST", "/jobs/activation", request)["jobs"]
    for job in jobs:
        node.call_api("POST", f"/jobs/{job['jobKey']}/completion", {})
    return len(jobs)


def require_job(node: Node, job_type: str) -> None:
    if (job_count := complete_jobs(node, job_type)) != 1:
        raise RuntimeError(f"expected 1 job of type {job_type}, got {job_count}")


def check_bug(node: Node, is_control: bool) -> bool:
    branches = ["papers", "book"] if is_control else ["book", "papers"]
    elements = [
        build_element("startEvent", "start"),
        *(build_element("inclusiveGateway", name) for name in ("split", "join")),
        *(build_task(name) for name in ("order", "book", "papers", "check")),
        build_element("exclusiveGateway", "isIncomplete", default="isIncomplete-join"),
        build_element("exclusiveGateway", "isRejected", default="isRejected-end"),
        build_element("endEvent", "end"),
        *(build_conditional_flow("split", name, "true") for name in branches),
        build_conditional_flow("isIncomplete", "order", "false"),
        build_conditional_flow("isRejected", "papers", "false"),
        build_flows("start order split", "papers isIncomplete join", "book join check isRejected end"),
    ]
    node.deploy_model(build_model("shipment", elements))
    node.create_instance("shipment", {})
    require_job(node, "order")
    require_job(node, "book")
    early_count = complete_jobs(node, "check")
    require_job(node, "papers")
    late_count = complete_jobs(node, "check")
    print(f"check jobs while papers was active: {early_count} (expected 0); after it: {late_count} (expected 1)")
    return (early_count, late_count) != (0, 1)


if __name__ == "__main__":
    run_script(check_bug)
