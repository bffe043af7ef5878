#!/usr/bin/env python3
"""Sends concurrent incident searches to a node with the default heap. Each incident has a stack trace as its message.

The node exits with an OutOfMemoryError. With --control, the incidents have short messages.
"""

import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from client_harness import Cluster, build_job_model, require_success, run_script

INCIDENT_COUNT = 1_000
SEARCH_COUNT = int(os.environ.get("SEARCH_COUNT", 150))
ROUND_COUNT = 5
STACK_TRACE = "\tat com.example.freight.CarrierClient.book(CarrierClient.java:170)\n" * 150


def fail_job(cluster: Cluster, job_key: str, error_message: str) -> None:
    failure = {"retries": 0, "errorMessage": error_message}
    require_success(cluster.send_request("POST", f"/v2/jobs/{job_key}/failure", failure))


def search_incidents(cluster: Cluster) -> int:
    """Returns the status of one search."""
    return cluster.send_request("POST", "/v2/incidents/search", {"page": {"limit": INCIDENT_COUNT}})[0]


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    os.environ["TIERFLOW_JAVA_OPTIONS"] = ""  # The harness would otherwise lower the heap.
    error_message = "The carrier refused" if is_control else STACK_TRACE
    with Cluster(launcher, base_port, 3, ["--partitions=16"]) as cluster, ThreadPoolExecutor(SEARCH_COUNT) as pool:
        cluster.deploy_model(build_job_model("book"))
        poll = {"type": "book", "timeout": 600_000, "maxJobsToActivate": 20, "requestTimeout": 5_000}
        failed_count = 0
        while failed_count < INCIDENT_COUNT:
            list(pool.map(lambda _: cluster.create_instance("book"), range(20)))
            jobs = require_success(cluster.send_request("POST", "/v2/jobs/activation", poll))["jobs"]
            list(pool.map(lambda job: fail_job(cluster, job["jobKey"], error_message), jobs))
            failed_count += len(jobs)
        print(f"One search alone: status {search_incidents(cluster)}")
        for _ in range(ROUND_COUNT):
            statuses = collections.Counter(pool.map(lambda _: search_incidents(cluster), range(SEARCH_COUNT)))
            time.sleep(2)
            print(f"{SEARCH_COUNT} searches by status: {dict(statuses)}", flush=True)
            if cluster.nodes[0].poll() is not None:
                last_line = (cluster.directory / "node-0.log").read_text().splitlines()[-1]
                print(f"Node 0 has exited with code {cluster.nodes[0].poll()}: {last_line}")
                return True
        return False


if __name__ == "__main__":
    run_script(check_bug)
