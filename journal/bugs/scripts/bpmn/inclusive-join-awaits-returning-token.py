"""In a rework loop, an inclusive join waits for a token behind it that must return into one of its two branches.

Usage: python3 inclusive-join-awaits-returning-token.py LAUNCHER BASE_PORT [--control]

Behind the join, a fork starts `check` and a wait for an optional amendment, which returns to `book` or `papers`.
The first `check` returns to `book`. BPMN 2.0 then fires the join again. With --control, the amendment can also end.
"""

from bpmn_harness import Node, build_element, build_flows, build_message_event, build_model, build_task, run_script


def build_conditional_flow(source: str, target: str, condition: str) -> str:
    body = f"<conditionExpression>={condition}</conditionExpression>"
    return build_element("sequenceFlow", f"{source}-{target}", body, sourceRef=source, targetRef=target)


def complete_jobs(node: Node, job_type: str) -> int:
    """Return the number of jobs of job_type that appeared within 3 s."""
    request = {"type": job_type, "timeout": 60_000, "maxJobsToActivate": 10, "requestTimeout": 3_000}
    jobs = node.call_api("POST", "/jobs/activation", request)["jobs"]
    for job in jobs:
        node.call_api("POST", f"/jobs/{job['jobKey']}/completion", {})
    return len(jobs)


def check_bug(node: Node, is_control: bool) -> bool:
    branches = ["book", "papers"]
    elements = [
        build_element("startEvent", "start"),
        *(build_element("inclusiveGateway", name) for name in ("split", "join")),
        *(build_task(name) for name in (*branches, "check")),
        build_element("parallelGateway", "fork"),
        build_message_event("intermediateCatchEvent", "amendment", "amendment"),
        build_element("exclusiveGateway", "route", default="route-papers"),
        build_element("exclusiveGateway", "isRejected", default="isRejected-end"),
        build_element("endEvent", "skip") + build_conditional_flow("route", "skip", "false") if is_control else "",
        build_element("endEvent", "end", "<terminateEventDefinition/>"),
        *(build_conditional_flow("split", name, "true") for name in branches),
        build_conditional_flow("route", "book", 'amended = "book"'),
        build_conditional_flow("isRejected", "book", "isRejected"),
        build_flows("start split", "book join fork check isRejected end", "papers join"),
        build_flows("fork amendment route papers"),
    ]
    node.deploy_model(build_model("shipment", elements, ["amendment"]))
    node.create_instance("shipment", {"mainKey": "s", "key": "s", "isRejected": True})
    for job_type in ("book", "papers", "check", "book"):
        if (job_count := complete_jobs(node, job_type)) != 1:
            raise RuntimeError(f"expected 1 job of type {job_type}, got {job_count}")
    check_count = complete_jobs(node, "check")
    print(f"check jobs after the rework: {check_count} (expected 1)")
    return check_count != 1


if __name__ == "__main__":
    run_script(check_bug)
