"""The steps that scenarios share, and the operator."""

import asyncio
import re
import time

from .cluster import ZONES, Cluster, StatusDocument, find_zone_dependent_groups, get_groups, wait_until
from .load import DEPLOYMENT_PROBE, KEY_COUNT, Load
from .machines import SetupError

OPERATOR_DELAY_SECONDS = 30
MAX_COMMAND_COUNT = 6
# The operator accepts no loss of data.
RECOVERY_COMMAND_PATTERN = re.compile(
    r"'tierflow ((?:cluster confirm|node confirm-disk|node continue-without)(?![^']*--accept-data-loss)[^']*)'")


class Run:
    """One scenario's cluster, load and results."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.load = Load(cluster)
        self.start_time = self.measurement_start_time = time.monotonic()
        self.recovery_commands: list[str] = []
        self.failures: list[str] = []

    def log_event(self, text: str) -> None:
        print(f"  {time.monotonic() - self.start_time:6.1f} s  {text}", flush=True)

    async def log_status(self, title: str) -> StatusDocument | None:
        document = await self.cluster.fetch_status()
        if not document:
            self.log_event(f"{title}: no status")
            return None
        control = document["control"]
        self.log_event(f"{title}: ready {self.load.ready_ids} of {self.cluster.get_running_nodes()}, control replicas "
                       f"{control['replicas']}, voters {control['voters']}, {len(document['problems'])} problems")
        for line in document["problems"][:5] + document["warnings"] + [item["description"] for item in document["operations"]]:
            print(f"              {line[:230]}", flush=True)
        return document

    async def run_command(self, command: str, timeout_seconds: float = 120) -> bool:
        exit_code, output = await self.cluster.run_command(command.split(), timeout_seconds)
        self.log_event(f"{command}: exit {exit_code}: {output[-200:].splitlines()[-1:]}")
        return exit_code == 0

    async def require_command(self, command: str, timeout_seconds: float = 120) -> None:
        if not await self.run_command(command, timeout_seconds):
            self.failures.append(f"'{command}' failed")

    async def fetch_control_replicas(self) -> set[int]:
        document = await self.cluster.fetch_status()
        if not document:
            raise SetupError("No node returned a status")
        return set(document["control"]["replicas"])

    async def select_zone(self, control_replica_count: int = 2) -> list[int]:
        """Returns the nodes of the first zone with `control_replica_count` control replicas."""
        replica_ids = await self.fetch_control_replicas()
        zones = [self.cluster.get_zone_nodes(zone) for zone in ZONES]
        return next((ids for ids in zones if len(replica_ids & set(ids)) == control_replica_count), zones[0])

    async def select_survivor(self) -> int:
        """Returns a connected node that has a control replica."""
        return max(await self.fetch_control_replicas() & set(self.cluster.get_connected_nodes()))

    def cut_power(self, node_ids: list[int]) -> None:
        self.cluster.cut_power(node_ids)
        self.log_event(f"nodes {node_ids} lost power")

    def start_nodes(self, node_ids: list[int]) -> None:
        self.cluster.start_nodes(node_ids)
        self.log_event(f"nodes {node_ids} started")

    async def start_measurement(self) -> None:
        """Counts waits from the time when all nodes listen, which excludes the start of their JVMs."""
        async def is_listening() -> bool:
            responses = await asyncio.gather(*(self.cluster.fetch_page(node_id, "/health/live")
                                               for node_id in self.cluster.get_running_nodes()))
            return all(status == 200 for status, _ in responses)

        await wait_until(is_listening, 60)
        self.measurement_start_time = time.monotonic()
        self.log_event("all running nodes listen; waits count from here")

    async def wait_for_service(self, timeout_seconds: float) -> bool:
        since = time.monotonic()
        return await wait_until(lambda: self.load.is_serving(since), timeout_seconds)

    async def restore_service(self) -> None:
        """While the cluster does not serve, runs the first new command that the status names. Waits count from the last."""
        if await self.wait_for_service(OPERATOR_DELAY_SECONDS):
            return
        stopped = {probe for probe, since in self.load.pending_since.items() if since < time.monotonic() - 10}
        self.log_event(f"unusable: {len(stopped - {DEPLOYMENT_PROBE})} of {KEY_COUNT} keys"
                       f"{', and deployments' if DEPLOYMENT_PROBE in stopped else ''}")
        for _ in range(MAX_COMMAND_COUNT):
            document = await self.log_status("before the operator acts")
            commands = RECOVERY_COMMAND_PATTERN.findall("\n".join(document["problems"] if document else []))
            if command := next((command for command in commands if command not in self.recovery_commands), None):
                self.recovery_commands.append(command)
                await self.run_command(command)
                self.measurement_start_time = time.monotonic()
            if await self.wait_for_service(15):
                return
        self.failures.append("the commands that status names did not restore the service")

    async def wait_for_health(self, title: str) -> None:
        async def is_spread() -> bool:
            document = await self.cluster.fetch_status() if await self.cluster.is_healthy() else None
            return bool(document and not find_zone_dependent_groups(document))

        if await wait_until(is_spread, 120):
            self.log_event(f"healthy and spread over the zones after {title}")
        else:
            self.failures.append(f"not healthy and spread over the zones 120 s after {title}")
            await self.log_status("not healthy")

    async def wait_for_replacement(self, dead_ids: list[int], timeout_seconds: float) -> None:
        async def is_replaced() -> bool:
            document = await self.cluster.fetch_status()
            return bool(document and all(group["voters"] == group["replicas"] and not set(group["replicas"]) & set(dead_ids)
                                         for group in get_groups(document).values()))

        if not await wait_until(is_replaced, timeout_seconds):
            self.failures.append(f"the replicas of nodes {dead_ids} were not replaced in {timeout_seconds} s")
        await self.log_status("after the replacement")

    async def verify_recovery(self, title: str) -> None:
        await self.restore_service()
        await self.wait_for_health(title)

    async def recover_nodes(self, node_ids: list[int]) -> None:
        """Requires service without `node_ids`, and then health with them."""
        await self.restore_service()
        self.start_nodes(node_ids)
        await self.wait_for_health("their start")
