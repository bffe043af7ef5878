#!/usr/bin/env python3
"""Usage: slow-clock-cancels-outage-of-some-partitions.py LAUNCHER BASE_PORT [--control].

As one-slow-clock-cancels-outage.py, with several partitions. All three nodes are stopped for longer than the TTL of some
messages, and start together. The clock of node 2 alone is behind by the outage. No message may correlate afterwards.
With --control, all clocks are right.
"""

import time

from core_cluster import CoreCluster, build_process, log_step, run_script, wait_until

PARTITION_COUNT = 48
MESSAGE_COUNT = 150
TTL_SECONDS = 60
OUTAGE_SECONDS = 65
RECEIVE_TASK = '<receiveTask id="wait" messageRef="message"/>'
MESSAGE = (
    '<message id="message" name="arrived"><extensionElements>'
    '<zeebe:subscription correlationKey="=key"/></extensionElements></message>'
)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": PARTITION_COUNT}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("receiver", RECEIVE_TASK, MESSAGE))
        keys = [f"key-{index}" for index in range(MESSAGE_COUNT)]
        for key in keys:
            publication = {"name": "arrived", "correlationKey": key, "timeToLive": TTL_SECONDS * 1000}
            cluster.call_api(0, "POST", "/v2/messages/publication", publication)
        publication_seconds = time.monotonic()
        cluster.stop_nodes()
        time.sleep(OUTAGE_SECONDS)
        cluster.clock_offset_seconds[2] = 0 if is_control else -OUTAGE_SECONDS
        cluster.start_nodes(range(3))
        wait_until(lambda: cluster.is_ready(0), 90)

        age_seconds = time.monotonic() - publication_seconds
        instance_keys = [cluster.create_instance(0, "receiver", {"key": key}) for key in keys]
        ended_count = sum(cluster.get_instance(0, instance_key)[0] == 404 for instance_key in instance_keys)
        for node_id in cluster.initial_ids:
            for line in cluster.read_log(node_id).splitlines():
                if "PartitionClock" in line:
                    log_step(f"Node {node_id}: {line}")
        print(
            f"Expected 0 of {MESSAGE_COUNT} messages with a TTL of {TTL_SECONDS} s to correlate "
            f"after {age_seconds:.0f} s, got {ended_count}"
        )
        return ended_count > 0


if __name__ == "__main__":
    run_script(run_scenario)
