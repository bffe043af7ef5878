"""The answer of a poll and its repeat with the same idempotency key lacks a job that the paused first call holds.

Each round creates one job of each of several new types, and polls for them through one node, which is then paused.
A second job of each type is created, and the polls are repeated through another node, during the pause and after it.
No answer may have only the second job. With --control, there is no pause.
"""

import signal
import time
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from history_harness import Cluster, build_model, require_success, run_script

ROUND_COUNT = 4
TYPE_COUNT = 100
NODE_COUNT = 3
REPEAT_DELAY_S = 6
MODEL = build_model("work", '<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="=type"/>'
                    "</extensionElements></serviceTask>", "task")


def poll_jobs(cluster: Cluster, node_id: int, job_type: str, delay_s: float = 0) -> str:
    time.sleep(delay_s)
    status, body = cluster.send_request(
        "POST", "/v2/jobs/activation",
        {"type": job_type, "maxJobsToActivate": 100, "timeout": 600_000, "requestTimeout": -1},
        node_id % NODE_COUNT, {"idempotency-key": job_type})
    return f"jobs {sorted(job['variables']['number'] for job in body['jobs'])}" if status == 200 else f"status {status}"


def create_jobs(cluster: Cluster, node_id: int, job_types: list[str], number: int) -> None:
    for job_type in job_types:
        creation = {"processDefinitionId": "work", "variables": {"type": job_type, "number": number}}
        require_success(cluster.send_request("POST", "/v2/process-instances", creation, node_id % NODE_COUNT))


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    answers: Counter[tuple[str, ...]] = Counter()
    # With one partition, no answer can omit the job of a slow one.
    with (Cluster(launcher, base_port, NODE_COUNT, ["--partitions=1"]) as cluster,
          ThreadPoolExecutor(2 * TYPE_COUNT) as pool):
        cluster.deploy_model(MODEL)
        for index in range(ROUND_COUNT):
            job_types = [f"type-{index}-{type_index}" for type_index in range(TYPE_COUNT)]
            create_jobs(cluster, index, job_types, 1)
            first_calls = [pool.submit(poll_jobs, cluster, index, job_type, type_index / 500)
                           for type_index, job_type in enumerate(job_types)]
            wait(first_calls[TYPE_COUNT // 4:], return_when=FIRST_COMPLETED)
            process = cluster.processes[index % NODE_COUNT]
            if not is_control:
                process.send_signal(signal.SIGSTOP)
            time.sleep(REPEAT_DELAY_S)
            create_jobs(cluster, index + 1, job_types, 2)
            repeats = [pool.submit(poll_jobs, cluster, index + 1, job_type) for job_type in job_types]
            wait(repeats)
            process.send_signal(signal.SIGCONT)
            wait(first_calls)
            cluster.wait_until_ready()
            answers.update((first.result(), repeat.result(), poll_jobs(cluster, index + 2, job_type))
                           for first, repeat, job_type in zip(first_calls, repeats, job_types))
    print(f"Expected job 1 in every answer. First call, repeat during the pause, and later repeat: {dict(answers)}")
    return any("jobs [2]" in answer or "jobs []" in answer for answer in answers)


if __name__ == "__main__":
    run_script(check_bug)
