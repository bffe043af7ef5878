#!/usr/bin/env python3
"""Usage: pause-at-survivor-start-counts-twice.py LAUNCHER BASE_PORT [--control] [--right-clock]

Node 0's system clock is one hour ahead, and the other two are right. Node 2 is demoted, and node 1 fails. Node 0 is
paused just after `continue-without`, while its partition waits for clock samples. No TTL, timer or lease may end early.
With --control, the pause begins after the engine's start. With --right-clock, node 0's clock is right too.
"""

import importlib
import signal
import sys
import threading
import time
from datetime import UTC, datetime

from core_cluster import CoreCluster, SetupError, build_process, log_step, require_within, run_script

is_node_demoted = importlib.import_module("damaged-voter-blocks-election").is_node_demoted

DURATION_SECONDS = 80
PAUSE_SECONDS = 20
TOLERANCE_SECONDS = 3


class Durations:
    """A message, a duration timer, a date timer and a lease that all end `duration_seconds` after their creation."""

    def __init__(self, cluster: CoreCluster, duration_seconds: int) -> None:
        self.cluster = cluster
        self.duration_millis = duration_seconds * 1000
        cluster.deploy_model(0, build_process("order"))
        for kind, value in (("Duration", f"PT{duration_seconds}S"), ("Date", "=date and time(due)")):
            timer = f"<timerEventDefinition><time{kind}>{value}</time{kind}></timerEventDefinition>"
            cluster.deploy_model(0, build_process(kind, f'<intermediateCatchEvent id="wait">{timer}</intermediateCatchEvent>'))
        cluster.create_instance(0, "order", {})
        self.due_time = time.time() + duration_seconds
        variables = {"due": datetime.fromtimestamp(self.due_time, UTC).isoformat(timespec="milliseconds")}
        self.keys_by_kind = {kind: cluster.create_instance(0, kind, variables) for kind in ("Duration", "Date")}
        message = {"name": "scan", "correlationKey": "shipment", "timeToLive": self.duration_millis}
        cluster.call_api(0, "POST", "/v2/messages/publication", message)
        if not self.activate_jobs(8000):
            raise SetupError("Expected one job for the first poll, got none")

    def activate_jobs(self, timeout_millis: int) -> list[object]:
        poll = {"type": "work", "timeout": self.duration_millis, "maxJobsToActivate": 1, "requestTimeout": timeout_millis}
        status, response = self.cluster.send_request(0, "POST", "/v2/jobs/activation", poll)
        return list(response["jobs"]) if status == 200 else []

    def find_ended_kinds(self) -> list[str]:
        kinds = [kind for kind, key in self.keys_by_kind.items() if self.cluster.get_instance(0, key)[0] == 404]
        query = {"filter": {"correlationKey": "shipment"}}
        status, response = self.cluster.send_request(0, "POST", "/v2/messages/search", query)
        if status == 200 and not response["items"]:
            kinds.append("TTL")
        if self.activate_jobs(-1):
            kinds.append("Lease")
        return kinds

    def measure_early_seconds(self, timeout_seconds: float) -> dict[str, float]:
        """Returns, for each kind that ends within `timeout_seconds`, by how much it was early."""
        early_seconds: dict[str, float] = {}
        deadline = time.monotonic() + timeout_seconds
        while len(early_seconds) < 4 and time.monotonic() < deadline:
            for kind in self.find_ended_kinds():
                early_seconds.setdefault(kind, round(self.due_time - time.time(), 1))
            time.sleep(0.25)
        return early_seconds


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = CoreCluster(launcher, base_port, 3, {"partitions": 1})
    cluster.clock_offset_seconds[0] = 0 if "--right-clock" in sys.argv else 3600
    with cluster:
        require_within("readiness", lambda: all(map(cluster.is_ready, cluster.processes)), 120)
        durations = Durations(cluster, DURATION_SECONDS)
        cluster.stop_node(2, signal.SIGKILL)
        require_within("the demotion of node 2", lambda: is_node_demoted(cluster, 2), 60)
        cluster.stop_node(1, signal.SIGKILL)
        time.sleep(3)
        log_offset = len(cluster.read_log(0))
        command = threading.Thread(target=cluster.run_command, args=("node", "continue-without", "--id", 1))
        command.start()
        require_within("an election", lambda: "Group 1 on node 0 leads term" in cluster.read_log(0)[log_offset:], 30)
        time.sleep(5 if is_control else 0.5)
        cluster.processes[0].send_signal(signal.SIGSTOP)
        log_step(f"Paused node 0. Engine started: {'Partition 1: engine started' in cluster.read_log(0)[log_offset:]}")
        time.sleep(PAUSE_SECONDS)
        cluster.processes[0].send_signal(signal.SIGCONT)
        command.join()
        early_seconds = durations.measure_early_seconds(durations.due_time + 8 - time.time())
    print(f"Expected nothing to end over {TOLERANCE_SECONDS} s early, got these seconds: {early_seconds}")
    return any(seconds > TOLERANCE_SECONDS for seconds in early_seconds.values())


if __name__ == "__main__":
    run_script(run_scenario)
