#!/usr/bin/env python3
"""Usage: continue-without-cancels-outage.py LAUNCHER BASE_PORT [--control]

All clocks are right. Node 2 is down and demoted. One instance waits for a duration, and one for the date at which that
ends. Node 1 fails, and both timers become due during the outage. `continue-without` ends the outage, and later both
nodes return. Both timers must fire once the partition has a leader. With --control, node 1's return ends the outage.
"""

import importlib
import signal
import time
from datetime import UTC, datetime

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script, wait_until

is_node_demoted = importlib.import_module("damaged-voter-blocks-election").is_node_demoted

TIMER_SECONDS = 45
FIRING_TIMEOUT_SECONDS = 8


def start_timer(cluster: CoreCluster, kind: str, value: str) -> str:
    definition = f"<timerEventDefinition><time{kind}>{value}</time{kind}></timerEventDefinition>"
    cluster.deploy_model(0, build_process(kind, f'<intermediateCatchEvent id="wait">{definition}</intermediateCatchEvent>'))
    return cluster.create_instance(0, kind, {})


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        cluster.stop_node(2, signal.SIGKILL)
        require_within("the demotion of node 2", lambda: is_node_demoted(cluster, 2), 60)
        due_time = time.time() + TIMER_SECONDS
        keys_by_kind = {
            "Duration": start_timer(cluster, "Duration", f"PT{TIMER_SECONDS}S"),
            "Date": start_timer(cluster, "Date", datetime.fromtimestamp(due_time, UTC).isoformat(timespec="seconds")),
        }

        def find_waiting_kinds() -> list[str]:
            return [kind for kind, key in keys_by_kind.items() if cluster.get_instance(0, key)[0] != 404]

        def check_timers(description: str, timeout_seconds: float) -> list[str]:
            wait_until(lambda: not find_waiting_kinds(), timeout_seconds)
            kinds = find_waiting_kinds()
            log_step(f"{description}, {time.time() - due_time:.0f} s after the due time: waiting timers {kinds}")
            return kinds

        cluster.stop_node(1, signal.SIGKILL)
        time.sleep(due_time + 2 - time.time())
        if is_control:
            cluster.start_node(1)
        else:
            cluster.require_command("node", "continue-without", "--id", 1)
        body = {"processDefinitionId": "order"}
        require_within("a leader", lambda: cluster.send_request(0, "POST", "/v2/process-instances", body)[0] == 200, 60)
        start_date = cluster.get_instance(0, cluster.create_instance(0, "order", {}))[1]["startDate"]
        log_step(f"A new instance's startDate is {time.time() - datetime.fromisoformat(start_date).timestamp():.0f} s old")
        late_kinds = check_timers("With a leader", FIRING_TIMEOUT_SECONDS)
        cluster.start_nodes({1, 2} - cluster.processes.keys())
        cluster.require_health()
        check_timers("With all nodes", FIRING_TIMEOUT_SECONDS)
        check_timers("At the end", TIMER_SECONDS)
        log_step(str([line for line in cluster.read_log(0).splitlines() if "PartitionClock" in line]))
    print(f"Expected no overdue timer {FIRING_TIMEOUT_SECONDS} s after the outage, got {late_kinds}")
    return bool(late_kinds)


if __name__ == "__main__":
    run_script(run_scenario)
