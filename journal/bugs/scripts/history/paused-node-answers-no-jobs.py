"""Shows that a node answers "no jobs" after a short pause, although the poll's job exists and no worker has it.

Each worker has its own job type with one job. It polls node 0 without waiting, fails the job with retries left, and
polls again, so no poll may be empty. Node 0 is paused for PAUSE_S, up to PAUSE_COUNT times. With --control, node 1 is
paused instead.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, build_model, require_success, run_script

WORKER_COUNT = 40
PAUSE_COUNT = 15
PAUSE_S = 1.3
TASK = '<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="=type"/></extensionElements></serviceTask>'


def run_worker(cluster: Cluster, job_type: str, is_finished: threading.Event) -> tuple[int, int]:
    """Returns the numbers of polls and of empty answers. Sets is_finished after an empty answer."""
    poll = {"type": job_type, "timeout": 300_000, "maxJobsToActivate": 10, "requestTimeout": -1}
    poll_count = 0
    while not is_finished.is_set():
        poll_count += 1
        start_time = time.monotonic()
        response = cluster.send_command("/jobs/activation", poll)
        duration_s = time.monotonic() - start_time
        if response[0] == 503:
            continue
        if jobs := require_success(response)["jobs"]:
            require_success(cluster.send_command(f"/jobs/{jobs[0]['jobKey']}/failure", {"retries": 3}))
            continue
        is_finished.set()
        time.sleep(1)
        status, body = cluster.send_command("/jobs/activation", poll)
        print(f"{job_type}: 200 without jobs after {duration_s:.2f} s. "
              f"The next poll got {status} with {len(body.get('jobs', []))} jobs\n", end="")
        return poll_count, 1
    return poll_count, 0


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    is_finished = threading.Event()
    with Cluster(launcher, base_port, 3, ["--partitions=3"]) as cluster, ThreadPoolExecutor(WORKER_COUNT) as pool:
        cluster.deploy_model(build_model("job", TASK, "task"))
        job_types = [f"label-{index}" for index in range(WORKER_COUNT)]
        for job_type in job_types:
            cluster.create_instance("job", {"type": job_type})
        workers = [pool.submit(run_worker, cluster, job_type, is_finished) for job_type in job_types]
        process = cluster.processes[1 if is_control else 0]
        pause_count = 0
        try:
            while not is_finished.wait(2) and pause_count < PAUSE_COUNT:
                pause_count += 1
                process.send_signal(signal.SIGSTOP)
                time.sleep(PAUSE_S)
                process.send_signal(signal.SIGCONT)
        finally:
            is_finished.set()
        poll_count, empty_count = map(sum, zip(*(worker.result() for worker in workers)))
    print(f"{empty_count} of {poll_count} polls were empty, in {pause_count} pauses")
    return bool(empty_count)


if __name__ == "__main__":
    run_script(check_bug)
