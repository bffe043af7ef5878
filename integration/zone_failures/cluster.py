"""A cluster in three zones, with one machine per node, and what an operator can see of it."""

import asyncio
import collections
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping
from pathlib import Path
from typing import Any

from . import machines
from .http_client import HttpClient, Response

ZONES = "abc"
MAX_NODE_COUNT = 20
GRPC_PORT, HTTP_PORT, CLUSTER_PORT = 26500, 26501, 26502
# Small enough for nine nodes on four cores. All timeouts keep their defaults.
NODE_SETTINGS = {"warm-up": "0s", "state-memory": "128MiB", "partition-loops": 0, "partitions": 9, "auto-init": "true"}
JAVA_OPTIONS = "-Xmx320m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"

StatusDocument = dict[str, Any]


class Cluster:
    """Node N is in the zone ZONES[N % 3], and has the host name node-N."""

    def __init__(self, launcher: str, directory: Path, node_count: int, settings: Mapping[str, object]) -> None:
        self.launcher = launcher
        self.directory = directory
        self.settings = {**NODE_SETTINGS, **settings}
        self.addresses = {node_id: f"127.1.1.{node_id + 1}" for node_id in range(MAX_NODE_COUNT)}
        self.initial_ids = list(range(node_count))
        self.machines: dict[int, machines.Machine] = {}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.isolated_ids: set[int] = set()
        self.http = HttpClient(HTTP_PORT)
        self.write_hosts_file()

    def close(self) -> None:
        self.cut_power(list(self.machines))
        self.heal_network()

    def write_hosts_file(self, node_ids: Iterable[int] = range(MAX_NODE_COUNT)) -> None:
        """Makes only the names of `node_ids` resolve, to their current addresses."""
        lines = [f"{self.addresses[node_id]} node-{node_id}\n" for node_id in node_ids]
        (self.directory / "hosts.new").write_text("".join(lines) + "127.0.0.1 localhost\n")
        (self.directory / "hosts.new").rename(self.directory / "hosts")

    def get_zone_nodes(self, zone: str) -> list[int]:
        return [node_id for node_id in sorted(self.machines) if ZONES[node_id % 3] == zone]

    def get_running_nodes(self) -> list[int]:
        return [node_id for node_id, process in sorted(self.processes.items()) if process.poll() is None]

    def get_connected_nodes(self) -> list[int]:
        return [node_id for node_id in self.get_running_nodes() if node_id not in self.isolated_ids]

    def get_data_directory(self, node_id: int) -> Path:
        return self.directory / f"data-{node_id}"

    def create_environment(self, java_options: str) -> dict[str, str]:
        return {**os.environ, "TIERFLOW_JAVA_OPTIONS":
                f"{java_options} -Djdk.net.hosts.file={self.directory}/hosts -Djava.io.tmpdir={self.directory}"}

    def start_nodes(self, node_ids: Iterable[int]) -> None:
        """Boots each machine that is off."""
        for node_id in node_ids:
            if node_id not in self.machines:
                self.machines[node_id] = machines.Machine(f"node{node_id}", self.addresses[node_id], self.directory)
            settings = {
                "id": node_id, "zone": ZONES[node_id % 3], "data-dir": self.get_data_directory(node_id),
                "host": self.addresses[node_id], "advertised-host": f"node-{node_id}",
                "members": ",".join(f"{member_id}={get_cluster_address(member_id)}" for member_id in self.initial_ids),
                **self.settings}
            command = [*self.machines[node_id].command_prefix, self.launcher, "node", "start",
                       *(f"--{name}={value}" for name, value in settings.items())]
            with open(self.directory / f"node-{node_id}.log", "a") as log:
                self.processes[node_id] = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
                    env=self.create_environment(os.environ.get("TIERFLOW_JAVA_OPTIONS", JAVA_OPTIONS)))

    async def stop_node(self, node_id: int, stop_signal: signal.Signals = signal.SIGKILL) -> None:
        """Ends only the process, so its peers get a TCP reset. SIGKILL follows after 30 s."""
        process = self.processes.pop(node_id)
        process.send_signal(stop_signal)
        await wait_for_exit(process, 30)

    async def restart_node(self, node_id: int, stop_signal: signal.Signals) -> None:
        await self.stop_node(node_id, stop_signal)
        self.start_nodes([node_id])

    def cut_power(self, node_ids: list[int]) -> None:
        machines.shut_down_machines([self.machines.pop(node_id) for node_id in node_ids])
        processes = [self.processes.pop(node_id) for node_id in node_ids if node_id in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        self.abort_connections(node_ids)

    def drop_packets(self, source_ids: Iterable[int], target_ids: Iterable[int], loss_percent: int = 100,
                     is_one_way: bool = False) -> None:
        sources, targets = ([self.addresses[node_id] for node_id in ids] for ids in (source_ids, target_ids))
        machines.drop_packets(sources, targets, loss_percent)
        if not is_one_way:
            machines.drop_packets(targets, sources, loss_percent)

    def isolate_nodes(self, node_ids: list[int]) -> None:
        self.drop_packets(node_ids, set(self.addresses) - set(node_ids))
        self.isolated_ids = set(node_ids)
        self.abort_connections(node_ids)

    def heal_network(self) -> None:
        machines.forward_all_packets()
        self.isolated_ids = set()

    def abort_connections(self, node_ids: list[int]) -> None:
        for node_id in node_ids:
            self.http.abort_connections(self.addresses[node_id])

    async def fetch_page(self, node_id: int, path: str, timeout_seconds: float = 12) -> Response:
        return await self.http.send_request(self.addresses[node_id], "GET", path, timeout_seconds=timeout_seconds)

    async def is_ready(self, node_id: int) -> bool:
        return (await self.fetch_page(node_id, "/health/ready", 2))[0] == 200

    async def are_ready(self, node_ids: list[int]) -> bool:
        return all(await asyncio.gather(*map(self.is_ready, node_ids)))

    async def fetch_status(self, node_ids: list[int] | None = None) -> StatusDocument | None:
        """Returns the status of the first of `node_ids`, or of the connected nodes, that has joined and answers."""
        for node_id in self.get_connected_nodes() if node_ids is None else node_ids:
            status, document = await self.fetch_page(node_id, "/status", 5)
            if status == 200 and document["nodes"]:
                return dict(document)
        return None

    async def is_healthy(self) -> bool:
        document = await self.fetch_status()
        return bool(document and not document["operations"] and not document["problems"]
                    and await self.are_ready(self.get_running_nodes()))

    async def run_command(self, arguments: list[str], timeout_seconds: float) -> tuple[int, str]:
        """Returns the exit code and the output of an operator's command, which is killed after `timeout_seconds`."""
        addresses = ",".join(f"{self.addresses[node_id]}:{GRPC_PORT}" for node_id in self.get_connected_nodes())
        with tempfile.TemporaryFile("w+") as output:
            process = subprocess.Popen([self.launcher, *arguments, "--address", addresses], stdout=output, stderr=output,
                                       env=self.create_environment("-Xmx128m -XX:TieredStopAtLevel=1"))
            await wait_for_exit(process, timeout_seconds)
            output.seek(0)
            return process.returncode, output.read().strip()


async def wait_for_exit(process: subprocess.Popen[bytes], timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    try:
        while process.poll() is None and time.monotonic() < deadline:
            await asyncio.sleep(0.02)
    finally:
        process.kill()
        process.wait()


async def wait_until(predicate: Callable[[], Awaitable[bool]], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not await predicate():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.25)
    return True


def get_cluster_address(node_id: int) -> str:
    return f"node-{node_id}:{CLUSTER_PORT}"


def get_groups(document: StatusDocument) -> dict[int, Any]:
    """The control group has the id 0."""
    return {0: document["control"], **{partition["id"]: partition for partition in document["partitions"]}}


def find_zone_dependent_groups(document: StatusDocument) -> list[int]:
    """Returns the groups that the loss of one zone would leave without a majority of their replicas."""
    return [group_id for group_id, group in get_groups(document).items()
            if 2 * max(collections.Counter(node_id % 3 for node_id in group["replicas"]).values()) >= len(group["replicas"])]
