#!/usr/bin/env python3
"""Usage: changed-election-timeout-degrades-node.py LAUNCHER BASE_PORT [--control]

The first step of a rolling restart raises `election-timeout` from 450ms to 2s on node 0, which has the default
`warm-up`. The node must become ready and stay so. With --control, the setting is unchanged.
"""

import time

from core_cluster import CoreCluster, log_step, run_script

START_SECONDS = 45
SAMPLE_COUNT = 30


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 3}) as cluster:
        cluster.require_health()
        cluster.stop_node(0)
        cluster.start_node(0, {"warm-up": "20s", "election-timeout": "450ms" if is_control else "2s"})
        time.sleep(START_SECONDS)
        ready_count = 0
        for _ in range(SAMPLE_COUNT):
            ready_count += cluster.is_ready(0)
            time.sleep(1)
        log_step(f"Problems: {cluster.get_status(1)['problems']}")
    print(f"Expected node 0 to be ready, got {ready_count} of {SAMPLE_COUNT} samples")
    return ready_count == 0


if __name__ == "__main__":
    run_script(run_scenario)
