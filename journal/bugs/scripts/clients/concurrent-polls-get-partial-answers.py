"""Shows that a poll with a negative requestTimeout gets only a part of the jobs that fit if another one is open.

docs/api.md promises such a poll all existing jobs that fit, unless other workers take them or a partition is slow.
Each round sends two polls at once to one node, while the backlog has more jobs than both ask for. An answer that took
700 ms or longer is excused. With --control, the two polls go to different nodes.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from client_harness import Cluster, SetupError, build_job_model, require_success, run_script

ROUND_COUNT = 15
MAX_JOBS = 32
SPARE_JOB_COUNT = 200
SLOW_PARTITION_S = 0.7


def poll_jobs(cluster: Cluster, node_id: int, max_jobs: int) -> tuple[int, float]:
    """Returns the number of activated jobs, and the call's duration in seconds."""
    start_time = time.monotonic()
    request = {"type": "label", "maxJobsToActivate": max_jobs, "timeout": 3_600_000, "requestTimeout": -1}
    body = require_success(cluster.send_request("POST", "/v2/jobs/activation", request, cluster.get_http_port(node_id)))
    return len(body["jobs"]), time.monotonic() - start_time


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3, ["--partitions=3"]) as cluster, ThreadPoolExecutor(4) as executor:
        cluster.deploy_model(build_job_model("label"))
        job_count = 2 * ROUND_COUNT * MAX_JOBS + SPARE_JOB_COUNT
        list(executor.map(lambda _: cluster.create_instance("label"), range(job_count)))
        answers: list[tuple[int, float]] = []
        for _ in range(ROUND_COUNT):
            answers += executor.map(lambda node_id: poll_jobs(cluster, node_id, MAX_JOBS), [0, 1 if is_control else 0])
            time.sleep(0.3)
        remaining_count = poll_jobs(cluster, 0, SPARE_JOB_COUNT)[0]
    if remaining_count < MAX_JOBS:
        raise SetupError(f"only {remaining_count} jobs were left after the last round")
    partial_answers = [(count, round(duration_s, 3)) for count, duration_s in answers
                       if count < MAX_JOBS and duration_s < SLOW_PARTITION_S]
    print(f"{len(partial_answers)} of {len(answers)} polls for {MAX_JOBS} jobs got fewer, although at least "
          f"{SPARE_JOB_COUNT} were left. (jobs, seconds): {partial_answers}")
    return bool(partial_answers)


if __name__ == "__main__":
    run_script(check_bug)
