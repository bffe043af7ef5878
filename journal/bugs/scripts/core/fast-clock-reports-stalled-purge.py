#!/usr/bin/env python3
"""Usage: fast-clock-reports-stalled-purge.py LAUNCHER BASE_PORT [--control]

One system clock of three is an hour ahead, and the cluster is idle. `status` must not report that the purge watermark
has stopped. With --control, all clocks are right.
"""

import time

from core_cluster import CoreCluster, log_step, require_within, run_script

UPTIME_SECONDS = 130


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = CoreCluster(launcher, base_port, 3, {"partitions": 1})
    cluster.clock_offset_seconds[2] = 0 if is_control else 3600
    with cluster:
        require_within("readiness", lambda: all(map(cluster.is_ready, cluster.processes)), 120)
        time.sleep(UPTIME_SECONDS)
        metrics = cluster.call_api(0, "GET", "/metrics")
        log_step(str([line for line in metrics.splitlines() if "purge" in line and not line.startswith("#")]))
        problems = [problem for problem in cluster.get_status(0)["problems"] if "purge" in problem]
    print(f"Expected no problem with the purge, got {problems}")
    return bool(problems)


if __name__ == "__main__":
    run_script(run_scenario)
