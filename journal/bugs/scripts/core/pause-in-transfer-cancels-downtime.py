#!/usr/bin/env python3
"""Usage: pause-in-transfer-cancels-downtime.py LAUNCHER BASE_PORT [--control].

All clocks are right. Node 0 has restarted, and all three nodes are paused while its leaderships return to it. Timers and
TTLs that end during the pause must have ended soon after it. The pause must begin between an election and its engine's
start, so the script runs up to ROUND_COUNT rounds. With --control, each pause begins 3 s after the first election.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from core_cluster import CoreCluster, SetupError, build_process, log_step, run_script

ROUND_COUNT = 4
KEY_COUNT = 300
DURATION_SECONDS = 35
OBSERVATION_DELAY_SECONDS = 8
PEER_PAUSE_DELAY_SECONDS = 0.1
PEER_RESUME_DELAY_SECONDS = 0.3
TIMER = (
    '<intermediateCatchEvent id="wait"><timerEventDefinition>'
    f"<timeDuration>PT{DURATION_SECONDS}S</timeDuration></timerEventDefinition></intermediateCatchEvent>"
)


def wait_for_election(cluster: CoreCluster, node_id: int) -> None:
    def count_elections() -> int:
        return sum("leads term" in line and "Group 0 " not in line for line in cluster.read_log(node_id).splitlines())

    election_count = count_elections()
    deadline_seconds = time.monotonic() + 25
    while count_elections() == election_count:
        if time.monotonic() > deadline_seconds:
            raise SetupError(f"No leadership has returned to node {node_id}")
        time.sleep(0.0005)


def pause_nodes(cluster: CoreCluster, end_seconds: float) -> None:
    cluster.processes[0].send_signal(signal.SIGSTOP)
    time.sleep(PEER_PAUSE_DELAY_SECONDS)
    for node_id in (1, 2):
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    log_step(f"Pausing all nodes for {end_seconds - time.monotonic():.1f} s")
    time.sleep(end_seconds - time.monotonic())
    cluster.processes[0].send_signal(signal.SIGCONT)
    time.sleep(PEER_RESUME_DELAY_SECONDS)
    for node_id in (1, 2):
        cluster.processes[node_id].send_signal(signal.SIGCONT)


def run_round(cluster: CoreCluster, pool: ThreadPoolExecutor, is_control: bool) -> bool:
    def start_durations(index: int) -> str:
        publication = {"name": "scan", "correlationKey": f"key-{index}", "timeToLive": DURATION_SECONDS * 1000}
        cluster.call_api(1, "POST", "/v2/messages/publication", publication)
        return cluster.create_instance(1, "timer", {})

    def count_messages(index: int) -> int:
        query = {"filter": {"correlationKey": f"key-{index}"}}
        return len(cluster.call_api(1, "POST", "/v2/messages/search", query)["items"])

    cluster.require_health()
    instance_keys = list(pool.map(start_durations, range(KEY_COUNT)))
    due_seconds = time.monotonic() + DURATION_SECONDS
    cluster.stop_node(0)
    cluster.start_node(0)
    wait_for_election(cluster, 0)
    if is_control:
        time.sleep(3)
    pause_nodes(cluster, due_seconds)
    time.sleep(OBSERVATION_DELAY_SECONDS)

    timer_count = sum(pool.map(lambda key: cluster.get_instance(1, key)[0] == 200, instance_keys))
    message_count = sum(pool.map(count_messages, range(KEY_COUNT)))
    offsets = [partition["timeOffsetMillis"] for partition in cluster.get_status(1)["partitions"]]
    log_step(
        f"Expected no timer and no message {OBSERVATION_DELAY_SECONDS} s after their end, got {timer_count} timers and "
        f"{message_count} messages of {KEY_COUNT} each. timeOffsetMillis: {list(filter(None, offsets))}"
    )
    return timer_count + message_count > 0


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 48}) as cluster, ThreadPoolExecutor(16) as pool:
        cluster.require_health()
        cluster.deploy_model(1, build_process("timer", TIMER))
        return any(run_round(cluster, pool, is_control) for _ in range(ROUND_COUNT))


if __name__ == "__main__":
    run_script(run_scenario)
