"""Shows that a node that is paused during a poll with a negative requestTimeout withholds jobs that it never got.

The backlog has jobs of 2 MB, of which one fits into a response, so the leaders skip the others for that poll. Long
polls through another node then answer "no jobs" for about 8 s. The pause must hit the poll, so the script tries
several rounds. With --control, the paused node's polls ask for one job, and no job is skipped.
"""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from client_harness import Cluster, build_job_model, run_script

ROUND_COUNT = 10
JOB_COUNT = 40
JOB_BYTES = 2_000_000
# The paused node may have leased the remaining jobs.
EXPECTED_JOB_COUNT = 22
LONG_POLL_MS = 3000


def poll_jobs(cluster: Cluster, job_type: str, node_id: int, wait_ms: int, max_jobs: int) -> int | None:
    """Returns the number of jobs in the answer, or None if the poll failed."""
    request = {"type": job_type, "maxJobsToActivate": max_jobs, "timeout": 3_600_000, "requestTimeout": wait_ms}
    status, body = cluster.send_request("POST", "/v2/jobs/activation", request, cluster.get_http_port(node_id))
    return len(body["jobs"]) if status == 200 else None


def run_round(cluster: Cluster, executor: ThreadPoolExecutor, job_type: str, max_jobs: int) -> bool:
    """Returns whether a poll through node 1 was empty, although later ones got jobs while node 0 was still paused."""
    cluster.deploy_model(build_job_model(job_type))
    for _ in range(JOB_COUNT):
        cluster.create_instance(job_type, {"document": "x" * JOB_BYTES})
    poll_jobs(cluster, job_type, 0, -1, max_jobs)
    start_time = time.monotonic()
    poll_jobs(cluster, job_type, 0, -1, max_jobs)
    poll_duration_s = time.monotonic() - start_time
    executor.submit(poll_jobs, cluster, job_type, 0, -1, max_jobs)
    time.sleep(poll_duration_s * random.uniform(0.3, 0.8))
    cluster.nodes[0].send_signal(signal.SIGSTOP)

    pause_time = time.monotonic()
    answers: list[int | None] = []
    while answers.count(1) < EXPECTED_JOB_COUNT and time.monotonic() - pause_time < 15:
        answers.append(poll_jobs(cluster, job_type, 1, LONG_POLL_MS, 1))
    print(f"jobs per long poll in {time.monotonic() - pause_time:.1f} s: {answers}")
    cluster.nodes[0].send_signal(signal.SIGCONT)
    time.sleep(1)
    cluster.wait_until_ready()
    return 0 in answers and answers[-1] == 1


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3, ["--partitions=3"]) as cluster, ThreadPoolExecutor(1) as executor:
        return any(run_round(cluster, executor, f"label-{index}", 1 if is_control else 100)
                   for index in range(ROUND_COUNT))


if __name__ == "__main__":
    run_script(check_bug)
