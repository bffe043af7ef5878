#!/usr/bin/env python3
"""Usage: continue-without-fires-date-early.py LAUNCHER BASE_PORT [--control]

All clocks are right. Node 1 of two fails, and `continue-without` ends the outage. A message that has expired meanwhile
must not correlate. An instance then waits until `now()` plus 40 s, and node 1 returns. That timer must not fire early.
With --control, node 1's return ends the outage.
"""

import signal
import time

from core_cluster import CoreCluster, build_process, log_step, require_within, run_script, wait_until

OUTAGE_SECONDS = 38
TIME_TO_LIVE_SECONDS = 15
TIMER_SECONDS = 40
TOLERANCE_SECONDS = 3

RECEIVER = build_process(
    "receiver",
    '<intermediateCatchEvent id="wait"><messageEventDefinition messageRef="message"/></intermediateCatchEvent>',
    '<message id="message" name="arrival"><extensionElements><zeebe:subscription correlationKey="=key"/>'
    "</extensionElements></message>",
)
DEADLINE = build_process(
    "deadline",
    '<intermediateCatchEvent id="wait"><timerEventDefinition>'
    f'<timeDate>=now() + duration("PT{TIMER_SECONDS}S")</timeDate></timerEventDefinition></intermediateCatchEvent>',
)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 2, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, RECEIVER)
        cluster.deploy_model(0, DEADLINE)
        message = {"name": "arrival", "correlationKey": "expired", "timeToLive": 1000 * TIME_TO_LIVE_SECONDS}
        cluster.call_api(0, "POST", "/v2/messages/publication", message)
        cluster.stop_node(1, signal.SIGKILL)
        time.sleep(OUTAGE_SECONDS)
        if is_control:
            cluster.start_node(1)
        else:
            cluster.require_command("node", "continue-without", "--id", 1)
        body = {"processDefinitionId": "receiver", "variables": {"key": "other"}}
        require_within("a leader", lambda: cluster.send_request(0, "POST", "/v2/process-instances", body)[0] == 200, 60)
        is_correlated = cluster.get_instance(0, cluster.create_instance(0, "receiver", {"key": "expired"}))[0] == 404
        log_step(f"The expired message correlated: {is_correlated}")
        start_time = time.monotonic()
        instance_key = cluster.create_instance(0, "deadline", {})
        cluster.start_nodes({1} - cluster.processes.keys())
        wait_until(lambda: cluster.get_instance(0, instance_key)[0] == 404, TIMER_SECONDS)
        wait_seconds = time.monotonic() - start_time
    print(f"Expected no correlation and a wait of {TIMER_SECONDS} s, got {is_correlated} and {wait_seconds:.0f} s")
    return is_correlated or wait_seconds < TIMER_SECONDS - TOLERANCE_SECONDS


if __name__ == "__main__":
    run_script(run_scenario)
