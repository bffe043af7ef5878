"""Three nodes with unreplicated partitions, of which one can be cut off from its peers."""

import contextlib
import socket
import threading
import time
from typing import Any, Self

from history_harness import Cluster, Response, require_success

PROXY_HOST = "127.0.0.2"
CUT_NODE_ID = 2
HANDSHAKE_NODE_ID_END = 20
MAIN_KEY = ('<extensionElements><zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" value="=key"/>'
            "</zeebe:properties></extensionElements>")


def compute_slot(correlation_key: str) -> int:
    checksum = 0xFFFFFFFF
    for byte in correlation_key.encode():
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return ((checksum ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 % 2**64) >> 50


class CutCluster(Cluster):
    """While is_cut is set, a proxy closes each connection between CUT_NODE_ID and a peer at its next bytes."""

    def __init__(self, launcher: str, base_port: int) -> None:
        super().__init__(launcher, base_port, 3, ["--partitions=3", "--replicas=1"], PROXY_HOST)
        self.is_cut = False
        self.status: Any = None
        for node_id in range(self.node_count):
            listener = socket.create_server((PROXY_HOST, self.get_grpc_port(node_id) + 2))
            threading.Thread(target=self.accept_connections, args=(listener, node_id), daemon=True).start()

    def __enter__(self) -> Self:
        super().__enter__()
        for _ in range(100):
            self.status = self.send_request("GET", "/status")[1]
            if all(item.get("recordedLeader") is not None for item in self.status["partitions"]):
                break
            time.sleep(0.2)
        return self

    def find_leader(self, correlation_key: str) -> int:
        slot = compute_slot(correlation_key)
        partition_id = next(item["partition"] for item in self.status["slotMap"] if item["start"] <= slot < item["end"])
        return int(next(item["recordedLeader"] for item in self.status["partitions"] if item["id"] == partition_id))

    def list_split_keys(self, prefix: str, message_prefix: str, key_count: int) -> list[str]:
        """Returns keys of CUT_NODE_ID for which message_prefix + key belongs to another node."""
        keys = (f"{prefix}-{index}" for index in range(50 * key_count))
        return [key for key in keys
                if self.find_leader(key) == CUT_NODE_ID != self.find_leader(message_prefix + key)][:key_count]

    def publish_message(self, name: str, correlation_key: str, ttl_s: float) -> Response:
        """Publishes through the key's own node. The message sets the variable `received` to name."""
        body = {"name": name, "correlationKey": correlation_key, "timeToLive": int(1000 * ttl_s),
                "variables": {"received": name}}
        return self.send_request("POST", "/v2/messages/publication", body, self.find_leader(correlation_key))

    def activate_jobs(self, job_type: str) -> list[Any]:
        """Polls until a poll of 5 s returns no job."""
        jobs: list[Any] = []
        poll = {"type": job_type, "timeout": 600_000, "maxJobsToActivate": 1_000, "requestTimeout": 5_000}
        while batch := require_success(self.send_request("POST", "/v2/jobs/activation", poll, CUT_NODE_ID))["jobs"]:
            jobs += batch
        return jobs

    def accept_connections(self, listener: socket.socket, node_id: int) -> None:
        while True:
            threading.Thread(target=self.serve_connection, args=(listener.accept()[0], node_id), daemon=True).start()

    def serve_connection(self, client: socket.socket, node_id: int) -> None:
        with (contextlib.suppress(OSError), client,
              socket.create_connection(("127.0.0.1", client.getsockname()[1])) as server):
            handshake = client.recv(HANDSHAKE_NODE_ID_END, socket.MSG_PEEK | socket.MSG_WAITALL)
            has_cut_node = CUT_NODE_ID in (node_id, int.from_bytes(handshake[-4:]))
            threading.Thread(target=self.forward_bytes, args=(server, client, has_cut_node), daemon=True).start()
            self.forward_bytes(client, server, has_cut_node)

    def forward_bytes(self, source: socket.socket, target: socket.socket, has_cut_node: bool) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 16)) and not (self.is_cut and has_cut_node):
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)
