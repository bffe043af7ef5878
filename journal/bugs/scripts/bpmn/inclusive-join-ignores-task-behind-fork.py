"""An inclusive join does not wait for a task on its own branch, behind a parallel block that has an exit.

Usage: python3 inclusive-join-ignores-task-behind-fork.py LAUNCHER BASE_PORT [--control]

A split starts `papers` and `inspect`. A parallel block of `weigh` and `scan` follows `inspect`, and then `seal`.
`scan` can terminate the instance, and a loop behind the join can return to `inspect`. Neither happens. `papers` and
`seal` have one error handler, and `papers` fails. The task `release` must run once, after `seal`.
With --control, the model has no loop.
"""

import importlib

from bpmn_harness import Node, build_element, build_flows, build_model, build_task, run_script

helpers = importlib.import_module("inclusive-join-ignores-task-with-exit")


def check_bug(node: Node, is_control: bool) -> bool:
    elements = [
        build_element("startEvent", "start"),
        *(build_element("inclusiveGateway", name) for name in ("split", "join")),
        *(build_element("parallelGateway", name) for name in ("fork", "merge")),
        *(build_task(name) for name in ("papers", "inspect", "weigh", "scan", "seal", "handle", "release")),
        *(
            build_element("boundaryEvent", f"{task}Error", "<errorEventDefinition/>", attachedToRef=task)
            + build_flows(f"{task}Error handle")
            for task in ("papers", "seal")
        ),
        build_element("exclusiveGateway", "isSeized", default="isSeized-merge"),
        build_element("exclusiveGateway", "isRejected", default="isRejected-end"),
        build_element("endEvent", "seized", "<terminateEventDefinition/>"),
        build_element("endEvent", "end"),
        *(helpers.build_conditional_flow("split", name, "true") for name in ("papers", "inspect")),
        helpers.build_conditional_flow("isSeized", "seized", "false"),
        "" if is_control else helpers.build_conditional_flow("isRejected", "inspect", "false"),
        build_flows("start split", "inspect fork weigh merge seal join release isRejected end"),
        build_flows("fork scan isSeized merge", "papers join", "handle join"),
    ]
    node.deploy_model(build_model("shipment", elements))
    node.create_instance("shipment", {"mainKey": "shipment"})
    for job_type in ("inspect", "weigh", "scan", "papers", "handle"):
        if (job_count := helpers.finish_jobs(node, job_type, throws_error=job_type == "papers")) != 1:
            raise RuntimeError(f"expected 1 job of type {job_type}, got {job_count}")
    early_count = helpers.finish_jobs(node, "release")
    if (job_count := helpers.finish_jobs(node, "seal")) != 1:
        raise RuntimeError(f"expected 1 job of type seal, got {job_count}")
    late_count = helpers.finish_jobs(node, "release")
    print(f"release jobs during seal: {early_count} (expected 0); after it: {late_count} (expected 1)")
    return (early_count, late_count) != (0, 1)


if __name__ == "__main__":
    run_script(check_bug)
