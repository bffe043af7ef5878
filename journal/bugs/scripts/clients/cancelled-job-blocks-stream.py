"""Shows that a cancelled job blocks its stream after its worker's result, if its slot has moved in between.

Each of several workers streams from node 0, and polls and sends its result through node 1, as behind a load balancer.
Its instance is cancelled while it has the job, and the cluster is resized. After the result, the worker pauses between
its polls, so the next job must arrive on its stream. With --control, there is no resize.
"""

import subprocess
import time

from client_harness import HOST, Cluster, SetupError, build_job_model, require_success, run_script, wait_until

JOB_TYPES = [f"label-{index}" for index in range(8)]
DEFAULT_JOB_TIMEOUT_MS = 300_000
DELIVERY_TIMEOUT_S = 30


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3, ["--partitions=1"]) as cluster:
        log_path = cluster.directory / "jobs.log"

        def list_job_keys(job_type: str) -> list[str]:
            return [line.split()[1] for line in log_path.read_text().splitlines() if line.startswith(job_type + " ")]

        for job_type in JOB_TYPES:
            cluster.deploy_model(build_job_model(job_type))
        with open(log_path, "w") as log:
            cluster.start_process(
                cluster.build_java_command("StreamJobs.java", f"http://{HOST}:{base_port}", *JOB_TYPES),
                stdout=log, stderr=subprocess.DEVNULL)
        for job_type in JOB_TYPES:
            poll = {"type": job_type, "maxJobsToActivate": 32, "timeout": DEFAULT_JOB_TIMEOUT_MS, "requestTimeout": 1000}
            require_success(cluster.send_request("POST", "/v2/jobs/activation", poll, cluster.get_http_port(1)))
            instance_key = cluster.create_instance(job_type)
            wait_until(lambda: list_job_keys(job_type), f"the first job of {job_type}")
            require_success(cluster.send_request("POST", f"/v2/process-instances/{instance_key}/cancellation"))
        if not is_control:
            subprocess.run([launcher, "resize", "--partitions=4", "--wait", f"--address={HOST}:{base_port}"],
                           check=True, capture_output=True, timeout=120)
        for job_type in JOB_TYPES:
            status, body = cluster.send_request(
                "POST", f"/v2/jobs/{list_job_keys(job_type)[0]}/completion", {}, cluster.get_http_port(1))
            if status != 404:
                raise SetupError(f"expected status 404 for the cancelled job, got {status}: {body}")
            cluster.create_instance(job_type)
        deadline = time.monotonic() + DELIVERY_TIMEOUT_S
        while (blocked_types := [job_type for job_type in JOB_TYPES if len(list_job_keys(job_type)) < 2]) \
                and time.monotonic() < deadline:
            time.sleep(0.2)
    print(f"{len(blocked_types)} of {len(JOB_TYPES)} idle streams got no job within {DELIVERY_TIMEOUT_S} s")
    return bool(blocked_types)


if __name__ == "__main__":
    run_script(check_bug)
