#!/usr/bin/env python3
"""Usage: paused-survivor-cancels-outage.py LAUNCHER BASE_PORT [--control]

All clocks are right. The follower of two replicas is paused, the leader sends it an entry and fails, and
`continue-without` ends the outage after the pause. An instance then waits until `now()` plus 40 s, and the other node
returns. That timer must not fire early. With --control, the follower is not paused.
"""

import importlib
import signal
import threading
import time
from datetime import datetime

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script, wait_until

scenario = importlib.import_module("continue-without-fires-date-early")

OUTAGE_SECONDS = 25


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 2, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        cluster.deploy_model(0, scenario.DEADLINE)
        cluster.create_instance(0, "order", {})
        time.sleep(3)
        leader_id = cluster.get_status(0)["partitions"][0]["recordedLeader"]
        survivor_id = 1 - leader_id
        if not is_control:
            cluster.processes[survivor_id].send_signal(signal.SIGSTOP)
        creation = ("POST", "/v2/process-instances", {"processDefinitionId": "order"})
        threading.Thread(target=cluster.send_request, args=(leader_id, *creation)).start()
        time.sleep(0.3)
        cluster.stop_node(leader_id, signal.SIGKILL)
        time.sleep(OUTAGE_SECONDS)
        cluster.processes[survivor_id].send_signal(signal.SIGCONT)
        cluster.require_command("node", "continue-without", "--id", leader_id)
        require_within("a leader", lambda: cluster.send_request(survivor_id, *creation)[0] == 200, 60)
        start_time = time.monotonic()
        instance_key = cluster.create_instance(survivor_id, "deadline", {})
        start_date = cluster.get_instance(survivor_id, instance_key)[1]["startDate"]
        log_step(f"A new instance's startDate is {time.time() - datetime.fromisoformat(start_date).timestamp():.0f} s old")
        cluster.start_node(leader_id)
        wait_until(lambda: cluster.get_instance(survivor_id, instance_key)[0] == 404, scenario.TIMER_SECONDS)
        wait_seconds = time.monotonic() - start_time
    print(f"Expected a wait of {scenario.TIMER_SECONDS} s, got {wait_seconds:.0f} s")
    return bool(wait_seconds < scenario.TIMER_SECONDS - scenario.TOLERANCE_SECONDS)


if __name__ == "__main__":
    run_script(run_scenario)
