"""Shows that the expired jobs of a stopped partition keep a stream from getting the jobs of all other partitions.

A stream gets as many jobs of one partition as its first window holds. Two replicas of that partition are then
killed. The stream must get a job of another partition, at the latest when those jobs have timed out. With --control,
only the leader is killed.
"""

import itertools
import signal
import threading
import time
from collections.abc import Iterator
from typing import Any

from feed_client import DATA, END_HEADERS, END_STREAM, HEADERS, FeedStream, encode_field, encode_varint
from history_harness import Cluster, SetupError, build_model, require_success, run_script

NODE_COUNT = 6
WINDOW_SIZE = 4
LEASE_MS = 5000
DELIVERY_TIMEOUT_S = 40
JOB_STREAM_ID = 3
MESSAGE = ('<message id="message" name="scan"><extensionElements><zeebe:subscription correlationKey="=key"/>'
           "</extensionElements></message>")
ELEMENTS = ('<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="label"/></extensionElements>'
            '</serviceTask><intermediateCatchEvent id="wait"><messageEventDefinition messageRef="message"/>'
            "</intermediateCatchEvent>")


class JobStream(FeedStream):
    """Calls StreamActivatedJobs on the connection of an idle feed. job_keys lists the delivered jobs."""

    def __init__(self, port: int) -> None:
        super().__init__(port)
        self.job_keys: list[int] = []
        headers = {":method": "POST", ":scheme": "http", ":path": "/gateway_protocol.Gateway/StreamActivatedJobs",
                   ":authority": f"127.0.0.1:{port}", "content-type": "application/grpc", "te": "trailers"}
        self.send_frame(HEADERS, END_HEADERS, JOB_STREAM_ID, b"".join(
            b"\0" + bytes([len(name)]) + name.encode() + bytes([len(value)]) + value.encode()
            for name, value in headers.items()))
        request = encode_field(1, b"label") + encode_field(2, b"worker") + b"\x18" + encode_varint(LEASE_MS)
        self.send_frame(DATA, END_STREAM, JOB_STREAM_ID, b"\0" + len(request).to_bytes(4) + request)
        threading.Thread(target=self.wait_for_results, args=(1000,), daemon=True).start()

    def count_results(self, payload: bytes) -> None:
        self.received += payload
        while len(self.received) >= (end := 5 + int.from_bytes(self.received[1:5])):
            # The job's key is the varint of the first field.
            key_end = next(index for index in range(6, end) if self.received[index] < 128) + 1
            self.job_keys.append(sum((byte & 127) << 7 * index for index, byte in enumerate(self.received[6:key_end])))
            self.received = self.received[end:]

    def wait_for_jobs(self, job_count: int) -> bool:
        """Returns whether job_count distinct jobs have arrived within DELIVERY_TIMEOUT_S."""
        deadline = time.monotonic() + DELIVERY_TIMEOUT_S
        while len(set(self.job_keys)) < job_count and time.monotonic() < deadline:
            time.sleep(0.05)
        return len(set(self.job_keys)) >= job_count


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


def select_partitions(document: Any) -> tuple[int, int, list[int]]:
    """Returns the id of the partition to stop, that of one that keeps its majority, and the nodes to kill."""
    for stopped, serving in itertools.permutations(document["partitions"], 2):
        for follower_id in set(stopped["replicas"]) - {stopped["recordedLeader"]}:
            killed_ids = [stopped["recordedLeader"], follower_id]
            if 0 not in killed_ids and not set(killed_ids) <= set(serving["replicas"]):
                return stopped["id"], serving["id"], killed_ids
    raise SetupError(f"no two partitions have suitable replicas: {document['partitions']}")


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, NODE_COUNT, [f"--partitions={NODE_COUNT}"]) as cluster:
        cluster.deploy_model(build_model("shipment", ELEMENTS, "task wait", MESSAGE))
        stream = JobStream(base_port)
        time.sleep(5)
        document = require_success(cluster.send_request("GET", "/status"))
        stopped_id, serving_id, killed_ids = select_partitions(document)
        for key in itertools.islice(generate_keys(document, stopped_id), WINDOW_SIZE):
            cluster.create_instance("shipment", {"key": key})
        if not stream.wait_for_jobs(WINDOW_SIZE):
            raise SetupError(f"the stream got {len(stream.job_keys)} of {WINDOW_SIZE} jobs")
        for node_id in killed_ids[:1] if is_control else killed_ids:
            cluster.stop_node(node_id, signal.SIGKILL)
        for job_key in set(stream.job_keys):
            threading.Thread(target=cluster.send_command, args=(f"/jobs/{job_key}/completion", {}), daemon=True).start()
        cluster.create_instance("shipment", {"key": next(generate_keys(document, serving_id))})
        start_time = time.monotonic()
        has_job = stream.wait_for_jobs(WINDOW_SIZE + 1)
        print(f"After {time.monotonic() - start_time:.1f} s: has_job={has_job}, end_cause={stream.end_cause}")
        poll = {"type": "label", "worker": "other", "timeout": LEASE_MS, "maxJobsToActivate": 1, "requestTimeout": -1}
        status, body = cluster.send_command("/jobs/activation", poll)
        print(f"A poll through the same node gets status {status} with {len(body.get('jobs', []))} jobs")
        return not has_job and stream.end_cause is None


if __name__ == "__main__":
    run_script(check_bug)
