#!/usr/bin/env python3
"""A successful command exits with 1 if the reader of its output ends early, as `grep -q` and `head` do.

Usage: closed-pipe-fails-command.py LAUNCHER BASE_PORT [--control]
The control uses a reader that consumes all output. Exits with 1 for the bug and 0 for a pass.
"""

import shlex
import subprocess

from operator_cluster import HOST, Cluster, log_step, run_script

RUN_COUNT = 5


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    reader = "grep -c 'Control group'" if is_control else "grep -q 'Control group'"
    pipeline = f"{shlex.quote(launcher)} status --address {HOST}:{base_port} | {reader}"
    failure_count = 0
    with Cluster(launcher, base_port, 1, {"partitions": 4}) as cluster:
        cluster.require_health()
        for _ in range(RUN_COUNT):
            result = subprocess.run(["bash", "-o", "pipefail", "-c", pipeline], capture_output=True, text=True)
            log_step(f"Exit code {result.returncode}: {result.stderr.strip()}")
            failure_count += result.returncode != 0
    log_step(f"{failure_count} of {RUN_COUNT} pipelines failed")
    return failure_count > 0


if __name__ == "__main__":
    run_script(run_scenario)
