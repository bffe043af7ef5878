#!/usr/bin/env python3
"""Usage: one-slow-clock-cancels-outage.py LAUNCHER BASE_PORT [--control].

All three nodes are stopped for longer than a timer and a message's TTL last. They start again together, and the clock
of node 2 alone is behind by the outage, as on a machine that resumes from its last saved time. The timer must fire, and
the message must have expired. With --control, all clocks are right.
"""

import time

from core_cluster import CoreCluster, build_process, log_step, run_script, wait_until

DURATION_SECONDS = 40
OUTAGE_SECONDS = 60
FIRING_TIMEOUT_SECONDS = 10
TIMER = (
    '<intermediateCatchEvent id="wait"><timerEventDefinition>'
    f"<timeDuration>PT{DURATION_SECONDS}S</timeDuration></timerEventDefinition></intermediateCatchEvent>"
)
RECEIVE_TASK = '<receiveTask id="wait" messageRef="message"/>'
MESSAGE = (
    '<message id="message" name="arrived"><extensionElements>'
    '<zeebe:subscription correlationKey="=key"/></extensionElements></message>'
)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("timer", TIMER))
        cluster.deploy_model(0, build_process("receiver", RECEIVE_TASK, MESSAGE))
        start_seconds = time.monotonic()
        timer_key = cluster.create_instance(0, "timer", {})
        publication = {"name": "arrived", "correlationKey": "key", "timeToLive": DURATION_SECONDS * 1000}
        cluster.call_api(0, "POST", "/v2/messages/publication", publication)
        cluster.stop_nodes()
        time.sleep(OUTAGE_SECONDS)
        cluster.clock_offset_seconds[2] = 0 if is_control else -OUTAGE_SECONDS
        cluster.start_nodes(range(3))
        wait_until(lambda: cluster.get_instance(0, timer_key)[0] in (200, 404), 90)

        has_fired = wait_until(lambda: cluster.get_instance(0, timer_key)[0] == 404, FIRING_TIMEOUT_SECONDS)
        receiver_key = cluster.create_instance(0, "receiver", {"key": "key"})
        has_correlated = cluster.get_instance(0, receiver_key)[0] == 404
        log_step(f"Partition: {cluster.get_status(0)['partitions'][0]['engines']}")
        print(
            f"Expected that a timer and a TTL of {DURATION_SECONDS} s have ended after "
            f"{time.monotonic() - start_seconds:.0f} s, got timer fired: {has_fired}, message correlated: {has_correlated}"
        )
        return has_correlated or not has_fired


if __name__ == "__main__":
    run_script(run_scenario)
