"""Shows that one large job makes a poll with a negative requestTimeout omit small jobs that fit into its response.

The backlog has one job with 1 MB of variables and 59 without any, and the poll asks for 100. A refusal, or an
answer that took 700 ms or longer, is excused. With --control, the first job is small too.
"""

import time

from client_harness import Cluster, build_job_model, require_success, run_script

ROUND_COUNT = 25
JOB_COUNT = 60
LARGE_JOB_BYTES = 1_000_000
SLOW_PARTITION_S = 0.7


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    has_bug = False
    with Cluster(launcher, base_port, 3, ["--partitions=3"]) as cluster:
        for round_index in range(ROUND_COUNT):
            job_type = f"label-{round_index}"
            cluster.deploy_model(build_job_model(job_type))
            cluster.create_instance(job_type, {"document": "x" * (1 if is_control else LARGE_JOB_BYTES)})
            for _ in range(JOB_COUNT - 1):
                cluster.create_instance(job_type)
            request = {"type": job_type, "maxJobsToActivate": 100, "timeout": 3_600_000, "requestTimeout": -1}
            start_time = time.monotonic()
            response = cluster.send_request("POST", "/v2/jobs/activation", request)
            duration_s = time.monotonic() - start_time
            if response[0] == 503:
                continue
            jobs = require_success(response)["jobs"]
            print(f"the poll got {len(jobs)} of {JOB_COUNT} jobs in {duration_s:.3f} s")
            has_bug |= len(jobs) < JOB_COUNT and duration_s < SLOW_PARTITION_S
    return has_bug


if __name__ == "__main__":
    run_script(check_bug)
