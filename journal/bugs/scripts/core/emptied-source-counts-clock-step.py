#!/usr/bin/env python3
"""Usage: emptied-source-counts-clock-step.py LAUNCHER BASE_PORT [--control].

Six nodes shrink from two partitions to one. A proxy drops the last chunk of the last move, so the source has released
all its slots. A rolling restart then corrects its clocks by two hours, and the proxy stops dropping. No message with a
TTL of one hour may expire. With --control, the proxy drops the last chunk of the preceding move, so the source still
serves slots. The script needs libfaketime.
"""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from core_cluster import CoreCluster, SetupError, log_step, require_within, run_script

PROXY_HOST = "127.0.0.2"
NODE_COUNT = 6
KEY_COUNT = 1500
# The source has 8,192 slots, and a move takes 128.
MOVE_COUNT = 64
CLOCK_ERROR_SECONDS = -7200
ENVELOPE_FRAME_TYPE = 2
# Field numbers from Envelope, through HandoffMessage and HandoffChunk.
SLOTS_PATH = (8, 2, 2)
SOURCE_HEADER_PATH = (8, 2, 5)
RELAYED_ENVELOPE_PATH = (31, 5)


def read_varint(data: bytes, index: int) -> tuple[int, int]:
    """Returns the value at `index`, and the index after it."""
    value = shift = 0
    while True:
        value |= (data[index] & 0x7F) << shift
        index, shift = index + 1, shift + 7
        if data[index - 1] < 0x80:
            return value, index


def find_field(message: bytes, path: tuple[int, ...]) -> bytes | None:
    """Returns the nested Protobuf message that the field numbers in `path` lead to."""
    if not path:
        return message
    index = 0
    while index < len(message):
        tag, index = read_varint(message, index)
        if tag & 7 in (1, 5):
            index += 8 if tag & 7 == 1 else 4
            continue
        value, index = read_varint(message, index)
        if tag & 7 == 2:
            if tag >> 3 == path[0]:
                return find_field(message[index : index + value], path[1:])
            index += value
    return None


class LastChunkProxy:
    def __init__(self, ports: list[int], move_index: int) -> None:
        self.move_index = move_index
        self.is_dropping = True
        self.released_ranges: list[bytes | None] = []
        loop = asyncio.new_event_loop()
        for port in ports:
            loop.run_until_complete(asyncio.start_server(self.serve_connection, PROXY_HOST, port))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    def should_drop(self, envelope: bytes) -> bool:
        envelope = find_field(envelope, RELAYED_ENVELOPE_PATH) or envelope
        if not self.is_dropping or find_field(envelope, SOURCE_HEADER_PATH) is None:
            return False
        slots = find_field(envelope, SLOTS_PATH)
        if slots not in self.released_ranges:
            self.released_ranges.append(slots)
        return self.released_ranges.index(slots) == self.move_index

    async def forward_frames(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                header = await reader.readexactly(4)
                payload = await reader.readexactly(int.from_bytes(header[1:]))
                if header[0] != ENVELOPE_FRAME_TYPE or not self.should_drop(payload):
                    writer.write(header + payload)
        writer.close()

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1])
        except OSError:
            writer.close()
            return
        await asyncio.gather(self.forward_frames(reader, node_writer), self.forward_frames(node_reader, writer))


class ProxiedCluster(CoreCluster):
    def get_cluster_address(self, node_id: int) -> str:
        return f"{PROXY_HOST}:{self.get_grpc_port(node_id) + 2}"

    def get_source_leader_id(self) -> int:
        return int(self.get_status(0)["partitions"][1]["recordedLeader"])

    def restart_node(self, node_id: int) -> None:
        log_step(f"Restarting node {node_id}")
        self.stop_node(node_id)
        self.start_node(node_id)
        require_within("the restart", lambda: all(map(self.is_ready, self.processes)), 90)
        time.sleep(1)

    def publish_message(self, index: int) -> None:
        publication = {"name": "scan", "correlationKey": f"shipment-{index}", "timeToLive": 3_600_000}
        self.call_api(0, "POST", "/v2/messages/publication", publication)

    def has_expired(self, index: int) -> bool:
        query = {"filter": {"correlationKey": f"shipment-{index}"}}
        return not self.call_api(0, "POST", "/v2/messages/search", query)["items"]


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = ProxiedCluster(launcher, base_port, NODE_COUNT, {"partitions": 2, "advertised-host": PROXY_HOST})
    cluster.clock_offset_seconds = dict.fromkeys(range(NODE_COUNT), CLOCK_ERROR_SECONDS)
    move_index = MOVE_COUNT - (2 if is_control else 1)
    proxy = LastChunkProxy([cluster.get_grpc_port(node_id) + 2 for node_id in range(NODE_COUNT)], move_index)
    with cluster, ThreadPoolExecutor(16) as pool:
        cluster.require_health()
        target_ids, source_ids = (set(partition["voters"]) for partition in cluster.get_status(0)["partitions"])
        if source_ids & target_ids:
            raise SetupError(f"A chunk can bypass the proxy on nodes {source_ids & target_ids}")
        list(pool.map(cluster.publish_message, range(KEY_COUNT)))
        cluster.require_command("resize", "--partitions", 1)
        require_within(f"move {move_index}", lambda: len(proxy.released_ranges) > move_index, 60)
        log_step(f"Operations: {cluster.get_status(0)['operations']}")

        cluster.clock_offset_seconds.clear()
        # The source changes its leader before and after the second restart, at which its calendar steps.
        first_id = cluster.get_source_leader_id()
        cluster.restart_node(first_id)
        last_id = cluster.get_source_leader_id()
        (second_id,) = source_ids - {first_id, last_id}
        cluster.restart_node(second_id)
        cluster.restart_node(last_id)
        # A last chunk from before the step is harmless, so a later term must create it anew.
        cluster.restart_node(cluster.get_source_leader_id())
        proxy.is_dropping = False
        require_within("the end of the resize", lambda: not cluster.get_status(0)["operations"], 60)

        expired_count = sum(pool.map(cluster.has_expired, range(KEY_COUNT)))
        print(f"Expected none of {KEY_COUNT} messages with a TTL of one hour to expire, got {expired_count}")
        return expired_count > 0


if __name__ == "__main__":
    run_script(run_scenario)
