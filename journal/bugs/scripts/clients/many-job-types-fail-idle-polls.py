#!/usr/bin/env python3
"""Opens idle long polls for 500 job types on each of three nodes with 64 partitions. Run it on 4 cores.

Most polls fail with 503, although no node fails. With --control, as many polls share 5 job types.
"""

import collections
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client_harness import Cluster, build_job_model, run_script

NODE_COUNT = 3
POLLS_PER_NODE = 500
START_DURATION_S = 10
INTERVAL_S = 15
INTERVAL_COUNT = 4


def get_cpu_seconds(cluster: Cluster) -> float:
    stats = [Path(f"/proc/{node.pid}/stat").read_text().rsplit(")")[1].split() for node in cluster.nodes.values()]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def run_worker(cluster: Cluster, index: int, type_count: int, statuses: list[int], stop_event: threading.Event) -> None:
    poll = {"type": f"type-{index // NODE_COUNT % type_count}", "timeout": 300_000, "maxJobsToActivate": 32,
            "requestTimeout": 10_000}
    delay_s = START_DURATION_S * index / (NODE_COUNT * POLLS_PER_NODE)
    while not stop_event.wait(delay_s):
        statuses.append(
            cluster.send_request("POST", "/v2/jobs/activation", poll, cluster.get_http_port(index % NODE_COUNT))[0])
        delay_s = 0.1


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    os.environ["TIERFLOW_JAVA_OPTIONS"] = ""  # The harness would otherwise lower the heap.
    statuses: list[int] = []
    counts: collections.Counter[int] = collections.Counter()
    stop_event = threading.Event()
    with (ThreadPoolExecutor(NODE_COUNT * POLLS_PER_NODE) as pool,
          Cluster(launcher, base_port, NODE_COUNT, ["--partitions=64"]) as cluster):
        try:
            cluster.deploy_model(build_job_model("other"))
            for index in range(NODE_COUNT * POLLS_PER_NODE):
                pool.submit(run_worker, cluster, index, 5 if is_control else POLLS_PER_NODE, statuses, stop_event)
            for _ in range(INTERVAL_COUNT):
                first_index, start_s, start_cpu_s = len(statuses), time.monotonic(), get_cpu_seconds(cluster)
                time.sleep(INTERVAL_S)
                core_count = (get_cpu_seconds(cluster) - start_cpu_s) / (time.monotonic() - start_s)
                counts = collections.Counter(statuses[first_index:])
                creation_start_s = time.monotonic()
                status = cluster.send_request("POST", "/v2/process-instances", {"processDefinitionId": "other"})[0]
                print(f"Polls by status: {dict(counts)}; {core_count:.1f} cores; a creation got {status} after "
                      f"{time.monotonic() - creation_start_s:.2f} s", flush=True)
        finally:
            stop_event.set()
    return counts[503] > counts[200]


if __name__ == "__main__":
    run_script(check_bug)
