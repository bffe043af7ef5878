#!/usr/bin/env python3
"""Usage: long-election-timeout-cancels-outage.py LAUNCHER BASE_PORT [--control]

Two nodes have right clocks and an `election-timeout` of 19 s. One fails, and `continue-without` ends the outage. The
survivor is neither paused nor restarted, so its time must include the outage. With --control, the timeout is 17 s.
Needs core_cluster.py on the module path.
"""

import signal
import time
from datetime import datetime

from core_cluster import CoreCluster, build_process, require_within, run_script

OUTAGE_SECONDS = 25
MAX_LAG_SECONDS = 8


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    settings = {"partitions": 1, "election-timeout": "17s" if is_control else "19s"}
    with CoreCluster(launcher, base_port, 2, settings) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        cluster.create_instance(0, "order", {})
        failed_id = cluster.get_status(0)["partitions"][0]["recordedLeader"]
        survivor_id = 1 - failed_id
        cluster.stop_node(failed_id, signal.SIGKILL)
        time.sleep(OUTAGE_SECONDS)
        cluster.require_command("node", "continue-without", "--id", failed_id)
        creation = ("POST", "/v2/process-instances", {"processDefinitionId": "order"})
        require_within("a leader", lambda: cluster.send_request(survivor_id, *creation)[0] == 200, 120)
        start_date = cluster.get_instance(survivor_id, cluster.create_instance(survivor_id, "order", {}))[1]["startDate"]
        lag_seconds = time.time() - datetime.fromisoformat(start_date).timestamp()
    print(f"Expected a new instance's startDate to be at most {MAX_LAG_SECONDS} s old, got {lag_seconds:.0f} s")
    return lag_seconds > MAX_LAG_SECONDS


if __name__ == "__main__":
    run_script(run_scenario)
