"""An inclusive join does not wait for a task on its own branch, if that branch has an exit and a rework loop enters it.

Usage: python3 inclusive-join-ignores-task-with-exit.py LAUNCHER BASE_PORT [--control]

A split starts `papers` and `inspect`. Behind `inspect`, an exclusive gateway can end the branch. Behind the join,
a loop can return to `inspect`. Neither is taken. In `shared`, both tasks have one error handler, and `papers` fails.
In `amended`, the handler follows a non-interrupting message event of `inspect`. The task `release` must run once,
after `inspect`. With --control, the models have no loop.
"""

from bpmn_harness import Node, build_element, build_flows, build_model, build_task, run_script


def build_conditional_flow(source: str, target: str, condition: str) -> str:
    body = f"<conditionExpression>={condition}</conditionExpression>"
    return build_element("sequenceFlow", f"{source}-{target}", body, sourceRef=source, targetRef=target)


def finish_jobs(node: Node, job_type: str, throws_error: bool = False) -> int:
    """Return the number of jobs of job_type that appeared within 2 s."""
    request = {"type": job_type, "timeout": 60_000, "maxJobsToActivate": 10, "requestTimeout": 2_000}
    jobs = node.call_api("POST", "/jobs/activation", request)["jobs"]
    for job in jobs:
        if throws_error:
            node.call_api("POST", f"/jobs/{job['jobKey']}/error", {"errorCode": "failed"})
        else:
            node.call_api("POST", f"/jobs/{job['jobKey']}/completion", {})
    return len(jobs)


def build_boundary_events(process_id: str) -> list[str]:
    if process_id == "amended":
        message = '<messageEventDefinition messageRef="message_amendment"/>'
        event = build_element("boundaryEvent", "amendment", message, attachedToRef="inspect", cancelActivity="false")
        return [event, build_flows("amendment handle")]
    return [
        build_element("boundaryEvent", f"{task}Error", "<errorEventDefinition/>", attachedToRef=task)
        + build_flows(f"{task}Error handle")
        for task in ("papers", "inspect")
    ]


def check_process(node: Node, process_id: str, is_control: bool) -> bool:
    elements = [
        build_element("startEvent", "start"),
        *(build_element("inclusiveGateway", name) for name in ("split", "join")),
        *(build_task(name) for name in ("papers", "inspect", "handle", "release")),
        *build_boundary_events(process_id),
        build_element("exclusiveGateway", "isSeized", default="isSeized-join"),
        build_element("exclusiveGateway", "isRejected", default="isRejected-end"),
        *(build_element("endEvent", name) for name in ("seized", "end")),
        *(build_conditional_flow("split", name, "true") for name in ("papers", "inspect")),
        build_conditional_flow("isSeized", "seized", "false"),
        "" if is_control else build_conditional_flow("isRejected", "inspect", "false"),
        build_flows("start split", "inspect isSeized join release isRejected end", "papers join", "handle join"),
    ]
    node.deploy_model(build_model(process_id, elements, ["amendment"]))
    node.create_instance(process_id, {"key": process_id, "mainKey": process_id})
    node.publish_message("amendment", process_id, "first")
    if finish_jobs(node, "papers", throws_error=process_id == "shared") != 1 or finish_jobs(node, "handle") != 1:
        raise RuntimeError("expected one job each of the types papers and handle")
    early_count = finish_jobs(node, "release")
    if finish_jobs(node, "inspect") != 1:
        raise RuntimeError("expected one job of type inspect")
    late_count = finish_jobs(node, "release")
    print(f"{process_id}: release jobs during inspect: {early_count} (expected 0); after it: {late_count} (expected 1)")
    return (early_count, late_count) != (0, 1)


def check_bug(node: Node, is_control: bool) -> bool:
    results = [check_process(node, process_id, is_control) for process_id in ("shared", "amended")]
    return any(results)


if __name__ == "__main__":
    run_script(check_bug)
