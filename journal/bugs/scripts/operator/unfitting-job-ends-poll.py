#!/usr/bin/env python3
"""A poll that does not wait omits the small jobs behind a large one that does not fit into its response.

Usage: unfitting-job-ends-poll.py LAUNCHER BASE_PORT [--control]
The backlog has two jobs of 2 MB and then 100 small ones. The control has only one job of 2 MB.
Exits with 1 for the bug and 0 for a pass.
"""

from operator_cluster import Cluster, build_definitions, log_step, run_script

LARGE_JOB_BYTES = 2_000_000
SMALL_JOB_COUNT = 100
ROUND_COUNT = 3
MODEL = build_definitions(
    '<process id="process" isExecutable="true"><startEvent id="start"/>'
    '<sequenceFlow id="flow" sourceRef="start" targetRef="task"/><serviceTask id="task"><extensionElements>'
    '<zeebe:taskDefinition type="=jobType"/></extensionElements></serviceTask></process>'
)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    has_omission = False
    with Cluster(launcher, base_port, 1, {"partitions": 3}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        for index in range(ROUND_COUNT):
            job_type = f"type-{index}"
            for size_bytes in [LARGE_JOB_BYTES] * (1 if is_control else 2) + [0] * SMALL_JOB_COUNT:
                variables = {"jobType": job_type, "text": "x" * size_bytes}
                cluster.call_api(
                    0, "POST", "/v2/process-instances", {"processDefinitionId": "process", "variables": variables}
                )
            poll = {"type": job_type, "maxJobsToActivate": 200, "timeout": 600_000, "requestTimeout": -1}
            jobs = cluster.call_api(0, "POST", "/v2/jobs/activation", poll)["jobs"]
            small_count = sum(not job["variables"]["text"] for job in jobs)
            log_step(f"{small_count} of {SMALL_JOB_COUNT} small jobs, and {len(jobs) - small_count} large ones")
            has_omission |= small_count < SMALL_JOB_COUNT
    return has_omission


if __name__ == "__main__":
    run_script(run_scenario)
