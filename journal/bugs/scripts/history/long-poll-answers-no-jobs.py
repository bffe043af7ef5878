"""A poll with a requestTimeout of 600 ms answers "no jobs" during a resize, although a job exists.

Each worker has its own job type. It creates one job, and polls until it has that job, while three nodes with few
cores resize. With --control, there is no resize.
"""

import itertools
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, build_model, run_script

NODE_COUNT = 3
WORKER_COUNT = 60
PARTITION_COUNTS = (32, 4, 32, 4)
MODEL = build_model("work", '<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="=type"/>'
                    "</extensionElements></serviceTask>", "task")


def run_worker(cluster: Cluster, index: int, is_finished: threading.Event) -> Counter[str]:
    """Returns the answers of the worker's polls."""
    answers: Counter[str] = Counter()
    for attempt in itertools.count():
        job_type = f"type-{index}-{attempt}"
        poll = {"type": job_type, "timeout": 600_000, "maxJobsToActivate": 1, "requestTimeout": 600}
        creation = {"processDefinitionId": "work", "variables": {"type": job_type}}
        # After a failed creation, the number of this type's jobs is unknown.
        while not is_finished.is_set() and cluster.send_command("/process-instances", creation)[0] == 200:
            jobs = []
            while not jobs and not is_finished.is_set():
                status, body = cluster.send_request("POST", "/v2/jobs/activation", poll, index % NODE_COUNT)
                jobs = body["jobs"] if status == 200 else []
                answers[f"{len(jobs)} jobs" if status == 200 else f"status {status}"] += 1
            for job in jobs:
                cluster.send_command(f"/jobs/{job['jobKey']}/completion", {})
        if is_finished.wait(0.1):
            break
    return answers


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    is_finished = threading.Event()
    with (Cluster(launcher, base_port, NODE_COUNT, ["--partitions=4"]) as cluster,
          ThreadPoolExecutor(WORKER_COUNT) as pool):
        cluster.deploy_model(MODEL)
        workers = [pool.submit(run_worker, cluster, index, is_finished) for index in range(WORKER_COUNT)]
        try:
            for partition_count in PARTITION_COUNTS:
                if is_control:
                    time.sleep(10)
                else:
                    cluster.run_command("resize", "--partitions", str(partition_count), "--wait")
        finally:
            is_finished.set()
        answers = sum((worker.result() for worker in workers), Counter[str]())
    print(f"Expected no answer with 0 jobs. Answers: {dict(answers)}")
    return "0 jobs" in answers


if __name__ == "__main__":
    run_script(check_bug)
