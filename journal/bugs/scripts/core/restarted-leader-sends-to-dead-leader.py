#!/usr/bin/env python3
"""Usage: restarted-leader-sends-to-dead-leader.py LAUNCHER BASE_PORT [--control].

Three of five control voters of a seven-node cluster are killed. Two partitions keep their majorities, and one of them
elects a new leader. The leader of the other is then restarted with SIGTERM, and leads again. Its instances must still
receive messages whose keys belong to the first partition. With --control, no node is restarted.
"""

import itertools
import signal
import time
from collections.abc import Iterator
from typing import Any

from core_cluster import CoreCluster, SetupError, log_step, require_within, run_script
from operator_cluster import build_definitions

DEMOTION_SECONDS = 13
MODEL = build_definitions(
    '<message id="message" name="update"><extensionElements><zeebe:subscription correlationKey="=key"/>'
    '</extensionElements></message><process id="order" isExecutable="true"><extensionElements><zeebe:properties>'
    '<zeebe:property name="tierflow:mainCorrelationKey" value="=mainKey"/></zeebe:properties></extensionElements>'
    '<startEvent id="start"/><sequenceFlow id="flow" sourceRef="start" targetRef="wait"/>'
    '<intermediateCatchEvent id="wait"><messageEventDefinition messageRef="message"/></intermediateCatchEvent>'
    "</process>"
)


def compute_slot(correlation_key: str) -> int:
    checksum = 0xFFFFFFFF
    for byte in correlation_key.encode():
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return (checksum ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 % 2**64 >> 50


def generate_keys(document: Any, partition_id: int) -> Iterator[str]:
    ranges = [range(item["start"], item["end"]) for item in document["slotMap"] if item["partition"] == partition_id]
    keys = (f"key-{index}" for index in itertools.count())
    return (key for key in keys if any(compute_slot(key) in slots for slots in ranges))


def select_partitions(document: Any) -> tuple[set[int], Any, Any]:
    """Returns the nodes to kill, the partition of the instances, and that of the messages."""
    for killed_ids in map(set, itertools.combinations(document["control"]["replicas"], 3)):
        surviving = [item for item in document["partitions"] if len(killed_ids.intersection(item["replicas"])) < 2]
        for instance_partition, message_partition in itertools.permutations(surviving, 2):
            leader_id = instance_partition["preferredLeader"]
            if (
                message_partition["recordedLeader"] in killed_ids
                and leader_id not in killed_ids
                and leader_id not in message_partition["replicas"]
            ):
                return killed_ids, instance_partition, message_partition
    raise SetupError(f"No two partitions have suitable replicas: {document['partitions']}")


def is_leader(cluster: CoreCluster, node_id: int, partition_id: int) -> bool:
    partitions = (cluster.get_status(node_id) or {}).get("partitions", [])
    return any(
        item["id"] == partition_id and engine["node"] == node_id for item in partitions for engine in item["engines"]
    )


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 7, {"partitions": 7}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        time.sleep(5)
        document = cluster.get_status(0)
        killed_ids, instance_partition, message_partition = select_partitions(document)
        leader_id = instance_partition["preferredLeader"]
        local_keys = generate_keys(document, instance_partition["id"])
        remote_keys = generate_keys(document, message_partition["id"])
        awaited_key = next(remote_keys)
        instance_key = cluster.create_instance(0, "order", {"mainKey": next(local_keys), "key": awaited_key})

        log_step(f"Instances on nodes {instance_partition['replicas']}, messages on {message_partition['replicas']}")
        log_step(f"Killing nodes {killed_ids}")
        for node_id in killed_ids:
            cluster.processes[node_id].kill()
        for node_id in killed_ids:
            cluster.stop_node(node_id, signal.SIGKILL)
        time.sleep(DEMOTION_SECONDS)
        if not is_control:
            log_step(f"Restarting node {leader_id}")
            cluster.stop_node(leader_id)
            cluster.start_node(leader_id)
        require_within("the preferred leader", lambda: is_leader(cluster, leader_id, instance_partition["id"]), 90)

        for key in (next(local_keys), next(remote_keys)):
            cluster.create_instance(leader_id, "order", {"mainKey": key, "key": key})
        log_step("Both partitions serve calls within one slot")
        message = {"name": "update", "correlationKey": awaited_key, "timeToLive": 600_000}
        statuses = {"publication": cluster.send_request(leader_id, "POST", "/v2/messages/publication", message)[0]}
        for index in range(3):
            variables = {"mainKey": next(local_keys), "key": next(remote_keys)}
            body = {"processDefinitionId": "order", "variables": variables}
            statuses[f"creation {index}"] = cluster.send_request(leader_id, "POST", "/v2/process-instances", body)[0]
        log_step(f"A read of the first instance has status {cluster.get_instance(leader_id, instance_key)[0]}")
        print(f"Expected status 200 for all calls that need both partitions, got {statuses}")
        return set(statuses.values()) != {200}


if __name__ == "__main__":
    run_script(run_scenario)
