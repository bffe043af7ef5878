#!/usr/bin/env python3
"""Usage: full-start-ends-lease.py LAUNCHER BASE_PORT [--control].

A job is leased, and all three nodes restart with clocks that are an hour ahead. The job must be offered again after its
timeout, and not before. With --control, all clocks are right.
"""

import signal
import time

from core_cluster import CoreCluster, build_process, require_within, run_script

TIMEOUT_SECONDS = 45
ERROR_SECONDS = 3600


def try_lease_job(cluster: CoreCluster) -> bool:
    request = {"type": "work", "timeout": TIMEOUT_SECONDS * 1000, "maxJobsToActivate": 1, "requestTimeout": 2000}
    return bool(cluster.call_api(0, "POST", "/v2/jobs/activation", request)["jobs"])


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        cluster.create_instance(0, "order", {})
        start_seconds = time.monotonic()
        require_within("the first lease", lambda: try_lease_job(cluster), 10)
        for node_id in range(3):
            cluster.stop_node(node_id, signal.SIGKILL)
            cluster.clock_offset_seconds[node_id] = 0 if is_control else ERROR_SECONDS
        cluster.start_nodes(range(3))
        cluster.require_health()

        require_within("the second lease", lambda: try_lease_job(cluster), 2 * TIMEOUT_SECONDS)
        elapsed_seconds = time.monotonic() - start_seconds
        print(f"Expected the second lease after at least {TIMEOUT_SECONDS} s, got it after {elapsed_seconds:.1f} s")
        return elapsed_seconds < TIMEOUT_SECONDS


if __name__ == "__main__":
    run_script(run_scenario)
