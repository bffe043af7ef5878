"""A poll and its concurrent repeat with the same idempotency key both answer "no jobs", although a job exists.

Each round creates one job of a new type, and sends one poll that does not wait to two nodes. There is no other worker
and no fault. With --control, the repeat is sent after the first call's answer.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, build_model, run_script

ROUND_COUNT = 100
NODE_COUNT = 3
MODEL = build_model("work", '<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="=type"/>'
                    "</extensionElements></serviceTask>", "task")


def count_polled_jobs(cluster: Cluster, node_id: int, job_type: str, idempotency_key: str) -> int | None:
    """Returns None if the poll failed."""
    status, body = cluster.send_request(
        "POST", "/v2/jobs/activation",
        {"type": job_type, "maxJobsToActivate": 100, "timeout": 600_000, "requestTimeout": -1},
        node_id % NODE_COUNT, {"idempotency-key": idempotency_key})
    return len(body["jobs"]) if status == 200 else None


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with (Cluster(launcher, base_port, NODE_COUNT) as cluster, ThreadPoolExecutor(1 if is_control else 2) as pool):
        cluster.deploy_model(MODEL)
        empty_count = 0
        for index in range(ROUND_COUNT):
            job_type = f"type-{index}"
            cluster.create_instance("work", {"type": job_type})
            calls = [pool.submit(count_polled_jobs, cluster, node_id, job_type, f"poll-{index}")
                     for node_id in (index, index + 1)]
            if [call.result() for call in calls] == [0, 0]:
                empty_count += 1
    print(f"Expected 0 of {ROUND_COUNT} rounds in which both calls got 200 without the job, got {empty_count}")
    return empty_count > 0


if __name__ == "__main__":
    run_script(check_bug)
