"""An outer inclusive join fires before an inner one, and then again, if a later check can return to the inner tasks.

Usage: python3 outer-inclusive-join-fires-twice.py LAUNCHER BASE_PORT [--control]

One parallel branch runs `pay`. The other has an optional inclusive block with `label` and `papers`, then `book`,
and can end early. Behind the outer join `allDone`, `ship` runs, and a check can return to `label` or to `papers`.
Only `label` is chosen, and no loop, bypass or early end is taken, so `ship` must run once, after `book`.
With --control, the only difference is the outer join's id, which sorts after that of the inner join.
"""

from bpmn_harness import Node, build_element, build_flows, build_model, build_task, run_script

EXPECTED_JOB_TYPES = ["pay", "label", "book", "ship"]


def build_conditional_flow(source: str, target: str, condition: str) -> str:
    body = f"<conditionExpression>={condition}</conditionExpression>"
    return build_element("sequenceFlow", f"{source}-{target}", body, sourceRef=source, targetRef=target)


def complete_job(node: Node, job_type: str) -> bool:
    """Return False if no job of job_type appears within 2 s."""
    request = {"type": job_type, "timeout": 60_000, "maxJobsToActivate": 1, "requestTimeout": 2_000}
    jobs = node.call_api("POST", "/jobs/activation", request)["jobs"]
    for job in jobs:
        node.call_api("POST", f"/jobs/{job['jobKey']}/completion", {})
    return bool(jobs)


def check_bug(node: Node, is_control: bool) -> bool:
    outer_join = "shipmentDone" if is_control else "allDone"
    elements = [
        build_element("startEvent", "start"),
        build_element("parallelGateway", "fork"),
        *(build_task(name) for name in ("pay", "label", "papers", "book", "ship")),
        build_element("exclusiveGateway", "needsDocuments", default="needsDocuments-book"),
        *(build_element("inclusiveGateway", name) for name in ("split", "documentsDone", outer_join)),
        build_element("exclusiveGateway", "isRefused", default=f"isRefused-{outer_join}"),
        build_element("exclusiveGateway", "check", default="check-end"),
        *(build_element("endEvent", name) for name in ("refused", "end")),
        build_flows(f"start fork pay {outer_join} ship check end", "fork needsDocuments book"),
        build_flows(f"label documentsDone book isRefused {outer_join}", "papers documentsDone"),
        build_conditional_flow("needsDocuments", "split", "true"),
        build_conditional_flow("split", "label", "true"),
        build_conditional_flow("split", "papers", "false"),
        build_conditional_flow("isRefused", "refused", "false"),
        *(build_conditional_flow("check", target, "false") for target in ("label", "papers")),
    ]
    node.deploy_model(build_model("shipment", elements))
    node.create_instance("shipment", {"mainKey": "s-1"})
    completed_types = [name for name in ("pay", "label", "ship", "book", "ship") if complete_job(node, name)]
    print(f"completed jobs: {completed_types}; expected: {EXPECTED_JOB_TYPES}")
    return completed_types != EXPECTED_JOB_TYPES


if __name__ == "__main__":
    run_script(check_bug)
