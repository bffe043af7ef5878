"""Shows that the kill of a streaming worker's node stalls a polling worker on another node for a whole job timeout.

Both are stock Java workers with the default name. They have different job timeouts, so they count as different
workers. The polling one has maxJobsActive 2 and has never streamed. With --control, the worker on the killed node does
not stream either.
"""

import signal
import subprocess
import time
from pathlib import Path

from client_harness import HOST, Cluster, build_job_model, run_script, wait_until

JOB_TYPE = "label"
JOB_COUNT = 20
OBSERVATION_S = 45


def start_worker(cluster: Cluster, output_path: Path, *, node_id: int, is_streaming: bool, max_jobs: int,
                 job_timeout_s: int, handler_ms: int) -> None:
    command = cluster.build_java_command("RunWorker.java", f"http://{HOST}:{cluster.get_grpc_port(node_id)}", JOB_TYPE,
                                         *map(str, (is_streaming, max_jobs, job_timeout_s, handler_ms)))
    with open(output_path, "wb") as output:
        cluster.start_process(command, stdout=output, stderr=subprocess.DEVNULL)


def count_jobs(output_path: Path) -> int:
    return sum(line.isdigit() for line in output_path.read_text().splitlines())


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3, ["--partitions=3"]) as cluster:
        streaming_path, polling_path = cluster.directory / "streaming.txt", cluster.directory / "polling.txt"
        cluster.deploy_model(build_job_model(JOB_TYPE))
        start_worker(cluster, streaming_path, node_id=0, is_streaming=not is_control, max_jobs=32,
                     job_timeout_s=300, handler_ms=3000)
        # The worker does not poll while it runs the first job, so its stream gets the second.
        cluster.create_instance(JOB_TYPE)
        wait_until(lambda: count_jobs(streaming_path) == 1, "the first job")
        cluster.create_instance(JOB_TYPE)
        wait_until(lambda: count_jobs(streaming_path) == 2, "the second job")
        cluster.stop_node(0, signal.SIGKILL)

        start_worker(cluster, polling_path, node_id=1, is_streaming=False, max_jobs=2, job_timeout_s=10, handler_ms=0)
        time.sleep(10)
        for _ in range(JOB_COUNT):
            cluster.create_instance(JOB_TYPE, node_id=1)
        start_time = time.monotonic()
        while count_jobs(polling_path) < JOB_COUNT and time.monotonic() - start_time < OBSERVATION_S:
            time.sleep(0.1)
        job_count = count_jobs(polling_path)
        print(f"the polling worker got {job_count} of {JOB_COUNT} new jobs in {time.monotonic() - start_time:.1f} s")
        return job_count < JOB_COUNT


if __name__ == "__main__":
    run_script(check_bug)
