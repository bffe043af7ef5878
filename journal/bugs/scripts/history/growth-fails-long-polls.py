"""Shows that a growth without any fault fails idle long polls with 503.

WORKER_COUNT workers poll for a type without jobs while three nodes grow from 16 to 64 partitions. Every poll must get
an empty answer. With --control, the cluster shrinks from 64 to 16 partitions, which moves as many slots.
"""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, run_script

NODE_COUNT = 3
WORKER_COUNT = 200
POLL_S = 2


def run_worker(cluster: Cluster, index: int, is_finished: threading.Event) -> list[int]:
    """Returns the statuses of the worker's polls."""
    time.sleep(POLL_S * index / WORKER_COUNT)
    poll = {"type": "label", "timeout": 60_000, "maxJobsToActivate": 32, "requestTimeout": POLL_S * 1000}
    statuses = []
    while not is_finished.is_set():
        statuses.append(cluster.send_request("POST", "/v2/jobs/activation", poll, index % NODE_COUNT)[0])
    return statuses


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    initial_count, final_count = (64, 16) if is_control else (16, 64)
    is_finished = threading.Event()
    with (Cluster(launcher, base_port, NODE_COUNT, [f"--partitions={initial_count}"]) as cluster,
          ThreadPoolExecutor(WORKER_COUNT) as pool):
        time.sleep(5)
        workers = [pool.submit(run_worker, cluster, index, is_finished) for index in range(WORKER_COUNT)]
        try:
            time.sleep(3 * POLL_S)
            cluster.run_command("resize", "--partitions", str(final_count), "--wait")
        finally:
            is_finished.set()
        status_counts = collections.Counter(status for worker in workers for status in worker.result())
    print(f"Polls by status: {dict(status_counts)}")
    return set(status_counts) != {200}


if __name__ == "__main__":
    run_script(check_bug)
