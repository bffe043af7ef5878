"""Shows that a poll answers "no jobs" while the repeat of a long poll holds a job that it must return.

Each round opens two long polls with one idempotency-key, and creates a job, which ends one of them. It then creates a
second job, and at once polls without a key and with a negative requestTimeout. The open long poll can only get the
stored answer, so no worker takes the second job. Exits with 1 if that poll answers "no jobs" and a later one gets the
job. With --control, the repeat is sent after the first call's answer.
"""

import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from client_harness import Cluster, SetupError, build_job_model, require_success, run_script

ROUND_COUNT = 30
LONG_TIMEOUT_MILLIS = 5_000


def poll_jobs(cluster: Cluster, node_id: int, timeout_millis: int, idempotency_key: str | None = None) -> list[str]:
    """Returns the instance keys of the activated jobs."""
    request = {"type": "label", "maxJobsToActivate": 32, "timeout": 3_600_000, "requestTimeout": timeout_millis}
    headers = {"idempotency-key": idempotency_key} if idempotency_key else None
    response = cluster.send_request("POST", "/v2/jobs/activation", request, cluster.get_http_port(node_id), headers)
    return [str(job["processInstanceKey"]) for job in require_success(response)["jobs"]]


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    wrong_answer_count = 0
    with Cluster(launcher, base_port, 3, ["--partitions=3"]) as cluster, ThreadPoolExecutor(2) as executor:
        cluster.deploy_model(build_job_model("label"))
        for round_index in range(ROUND_COUNT):
            idempotency_key = f"poll-{round_index}"
            long_polls = [executor.submit(poll_jobs, cluster, node_id, LONG_TIMEOUT_MILLIS, idempotency_key)
                          for node_id in ([1] if is_control else [1, 2])]
            time.sleep(0.3)
            first_key = cluster.create_instance("label")
            wait(long_polls, return_when=FIRST_COMPLETED)
            if is_control:
                long_polls.append(executor.submit(poll_jobs, cluster, 2, LONG_TIMEOUT_MILLIS, idempotency_key))
            time.sleep(0.3)
            second_key = cluster.create_instance("label")
            answer = poll_jobs(cluster, 0, -1)
            if any(poll.result() != [first_key] for poll in long_polls):
                raise SetupError(f"expected both long polls to get the job of instance {first_key}")
            if not answer and poll_jobs(cluster, 0, LONG_TIMEOUT_MILLIS) == [second_key]:
                wrong_answer_count += 1
    print(f'{wrong_answer_count} of {ROUND_COUNT} polls answered "no jobs" although no worker had the existing job')
    return wrong_answer_count > 0


if __name__ == "__main__":
    run_script(check_bug)
