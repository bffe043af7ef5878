"""A poll and its repeat with the same idempotency key answer "no jobs" after a pause, although a job exists.

Each round creates one job of each of several new types, and polls for them through one node, which is then paused.
The polls are repeated through another node, during the pause and after it. With --control, there is no pause.
"""

import signal
import time
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from history_harness import Cluster, build_model, run_script

ROUND_COUNT = 4
TYPE_COUNT = 100
NODE_COUNT = 3
PAUSE_S = 6
MODEL = build_model("work", '<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="=type"/>'
                    "</extensionElements></serviceTask>", "task")


def poll_job(cluster: Cluster, node_id: int, job_type: str, delay_s: float = 0) -> str:
    time.sleep(delay_s)
    status, body = cluster.send_request(
        "POST", "/v2/jobs/activation",
        {"type": job_type, "maxJobsToActivate": 100, "timeout": 600_000, "requestTimeout": -1},
        node_id % NODE_COUNT, {"idempotency-key": job_type})
    return f"{len(body['jobs'])} jobs" if status == 200 else f"status {status}"


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    answers: Counter[tuple[str, ...]] = Counter()
    with Cluster(launcher, base_port, NODE_COUNT) as cluster, ThreadPoolExecutor(2 * TYPE_COUNT) as pool:
        cluster.deploy_model(MODEL)
        for index in range(ROUND_COUNT):
            job_types = [f"type-{index}-{type_index}" for type_index in range(TYPE_COUNT)]
            for job_type in job_types:
                cluster.create_instance("work", {"type": job_type})
            first_calls = [pool.submit(poll_job, cluster, index, job_type, type_index / 500)
                           for type_index, job_type in enumerate(job_types)]
            wait(first_calls[TYPE_COUNT // 4:], return_when=FIRST_COMPLETED)
            process = cluster.processes[index % NODE_COUNT]
            if not is_control:
                process.send_signal(signal.SIGSTOP)
            deadline = time.monotonic() + PAUSE_S
            repeats = first_calls
            while time.monotonic() < deadline:
                repeats = [pool.submit(poll_job, cluster, index + 1, job_type, 0.5) for job_type in job_types]
                wait(repeats)
            process.send_signal(signal.SIGCONT)
            wait(first_calls)
            cluster.wait_until_ready()
            answers.update((first.result(), repeat.result(), poll_job(cluster, index + 2, job_type))
                           for first, repeat, job_type in zip(first_calls, repeats, job_types))
    print(f"Expected no answer with 0 jobs. First call, repeat during the pause, and later repeat: {dict(answers)}")
    return any("0 jobs" in answer for answer in answers)


if __name__ == "__main__":
    run_script(check_bug)
