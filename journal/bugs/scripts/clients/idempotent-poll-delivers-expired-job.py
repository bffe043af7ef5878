"""Shows that the first answer of a poll with an idempotency key can deliver a job that another worker has completed.

Long polls wait at node 0, and node 1 is paused for 6 s. Each partition has one replica. A poll whose key belongs to
node 1's partition leases a job of another partition, and keeps it beyond its timeout of 2 s while it waits to store
its result. No poll is repeated. With --control, the polls have no key.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from client_harness import Cluster, build_job_model, run_script

POLL_COUNT = 24
JOB_TIMEOUT_MS = 2000
PAUSE_S = 6

Job = dict[str, Any]


def poll_job(cluster: Cluster, job_type: str, node_id: int, wait_ms: int, has_key: bool) -> tuple[list[Job], float]:
    """Returns the jobs of the answer, and the time of its arrival in milliseconds since the epoch."""
    request = {"type": job_type, "maxJobsToActivate": 1, "timeout": JOB_TIMEOUT_MS, "requestTimeout": wait_ms}
    status, body = cluster.send_request("POST", "/v2/jobs/activation", request, cluster.get_http_port(node_id),
                                        {"idempotency-key": f"poll-{job_type}"} if has_key else {})
    return body["jobs"] if status == 200 else [], time.time() * 1000


def run_worker(cluster: Cluster, job_type: str, node_id: int, wait_ms: int, has_key: bool) -> bool:
    """Polls once and completes the job. Returns whether its deadline had passed on arrival."""
    jobs, arrival_ms = poll_job(cluster, job_type, node_id, wait_ms, has_key)
    for job in jobs:
        status, _ = cluster.send_request("POST", f"/v2/jobs/{job['jobKey']}/completion", {})
        if arrival_ms > job["deadline"]:
            print(f"job {job['jobKey']} arrived {arrival_ms - job['deadline']:.0f} ms after its deadline, "
                  f"and its completion got {status}")
            return True
    return False


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    job_types = [f"label-{index}" for index in range(POLL_COUNT)]
    with (Cluster(launcher, base_port, 3, ["--partitions=3", "--replicas=1"]) as cluster,
          ThreadPoolExecutor(3 * POLL_COUNT) as executor):
        for job_type in job_types:
            cluster.deploy_model(build_job_model(job_type))
        workers = [executor.submit(run_worker, cluster, job_type, 0, 15_000, not is_control) for job_type in job_types]
        time.sleep(2)
        cluster.nodes[1].send_signal(signal.SIGSTOP)
        for job_type in job_types:
            executor.submit(cluster.create_instance, job_type)
        time.sleep(PAUSE_S / 2)
        for job_type in job_types:
            executor.submit(run_worker, cluster, job_type, 2, 1000, False)
        time.sleep(PAUSE_S / 2)
        cluster.nodes[1].send_signal(signal.SIGCONT)
        expired_count = sum(worker.result() for worker in workers)
    print(f"{expired_count} of {POLL_COUNT} polls delivered an expired job")
    return expired_count > 0


if __name__ == "__main__":
    run_script(check_bug)
