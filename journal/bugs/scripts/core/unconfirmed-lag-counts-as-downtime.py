#!/usr/bin/env python3
"""Usage: unconfirmed-lag-counts-as-downtime.py LAUNCHER BASE_PORT [--control].

Node 1 is down. After an outage, nodes 0 and 2 serve, and the clock of node 2 is an hour behind. A message is published.
Node 2 then restarts with a clock that is 5 s ahead. Only one clock was ever wrong, so the message must outlive that
restart. With --control, node 2 restarts with the right time.
"""

import time

from core_cluster import CoreCluster, SetupError, build_process, require_within, run_script

OUTAGE_SECONDS = 60
TTL_SECONDS = 60
RECEIVE_TASK = '<receiveTask id="wait" messageRef="message"/>'
MESSAGE = (
    '<message id="message" name="arrived"><extensionElements>'
    '<zeebe:subscription correlationKey="=key"/></extensionElements></message>'
)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("receiver", RECEIVE_TASK, MESSAGE))
        probe_key = cluster.create_instance(0, "receiver", {"key": "probe"})

        def require_service() -> None:
            require_within("a leader", lambda: cluster.get_instance(0, probe_key)[0] == 200, 90)

        cluster.stop_node(1)
        require_within("the demotion", lambda: len(cluster.get_status(0)["partitions"][0]["voters"]) == 2, 30)
        time.sleep(2)
        cluster.stop_nodes()
        time.sleep(OUTAGE_SECONDS)
        cluster.clock_offset_seconds[2] = -3600
        cluster.start_nodes([0, 2])
        require_service()

        start_seconds = time.monotonic()
        publication = {"name": "arrived", "correlationKey": "key", "timeToLive": TTL_SECONDS * 1000}
        cluster.call_api(0, "POST", "/v2/messages/publication", publication)
        cluster.stop_node(2)
        cluster.clock_offset_seconds[2] = 0 if is_control else 5
        cluster.start_node(2)
        require_service()
        has_correlated = cluster.get_instance(0, cluster.create_instance(0, "receiver", {"key": "key"}))[0] == 404
        elapsed_seconds = time.monotonic() - start_seconds
        if elapsed_seconds > TTL_SECONDS - 5:
            raise SetupError(f"The restart took {elapsed_seconds:.0f} s")
        print(f"Expected a TTL of {TTL_SECONDS} s to last after {elapsed_seconds:.0f} s, got correlated: {has_correlated}")
        return not has_correlated


if __name__ == "__main__":
    run_script(run_scenario)
