#!/usr/bin/env python3
"""Usage: delayed-heartbeat-cancels-outage.py LAUNCHER BASE_PORT [--control] [--no-cut].

All clocks are right. The link between nodes 0 and 1 is cut, and node 2, their relay, is paused for longer than the
TTL of some messages. Instances that start after the outage must not receive them. With --no-cut, nodes 0 and 2 are
paused instead, and node 1 is killed 0.3 s later. With --control, the cut begins 1 s after the pause, or node 1 is
killed 0.3 s before it, so that no heartbeat waits in the socket of a paused node.
"""

import signal
import sys
import time

from core_cluster import build_process, log_step, run_script, wait_until
from routed_cluster import RoutedCluster, enter_private_network

MESSAGE_COUNT = 30
TTL_SECONDS = 6
OUTAGE_SECONDS = 12
CATCH_EVENT = '<intermediateCatchEvent id="wait"><messageEventDefinition messageRef="m"/></intermediateCatchEvent>'
MESSAGE = (
    '<message id="m" name="m"><extensionElements><zeebe:subscription correlationKey="=key"/></extensionElements>'
    "</message>"
)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    has_cut = "--no-cut" not in sys.argv
    with RoutedCluster(launcher, base_port, 3, {"partitions": 6}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order", CATCH_EVENT, MESSAGE))
        if has_cut and not is_control:
            cluster.set_link_state(0, 1, is_cut=True)
            time.sleep(5)
        keys = [f"key-{index}" for index in range(MESSAGE_COUNT)]
        for key in keys:
            message = {"name": "m", "correlationKey": key, "timeToLive": TTL_SECONDS * 1000}
            cluster.call_api(2, "POST", "/v2/messages/publication", message)
        publication_seconds = time.monotonic()

        paused_ids = [2] if has_cut else [0, 2]
        if not has_cut and is_control:
            cluster.stop_node(1, signal.SIGKILL)
            time.sleep(0.3)
        for node_id in paused_ids:
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
        if has_cut and is_control:
            time.sleep(1)
            cluster.set_link_state(0, 1, is_cut=True)
        if not has_cut and not is_control:
            time.sleep(0.3)
            cluster.stop_node(1, signal.SIGKILL)
        time.sleep(OUTAGE_SECONDS)
        for node_id in paused_ids:
            cluster.processes[node_id].send_signal(signal.SIGCONT)
        time.sleep(3)

        age_seconds = time.monotonic() - publication_seconds
        instance_keys = [cluster.create_instance(2, "order", {"key": key}) for key in keys]
        wait_until(lambda: cluster.get_instance(2, instance_keys[0])[0] in (200, 404), 10)
        answers = [cluster.get_instance(2, instance_key) for instance_key in instance_keys]
        ended_count = sum(status == 404 or (status == 200 and body["state"] != "ACTIVE") for status, body in answers)
        for node_id in cluster.initial_ids:
            for line in cluster.read_log(node_id).splitlines():
                if "PartitionClock" in line:
                    log_step(line)
        print(
            f"Expected 0 of {MESSAGE_COUNT} messages with a TTL of {TTL_SECONDS} s to correlate "
            f"after {age_seconds:.0f} s, got {ended_count}"
        )
        return ended_count > 0


if __name__ == "__main__":
    enter_private_network()
    run_script(run_scenario)
