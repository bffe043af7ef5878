"""The scenarios. Each function's docstring is its description in --list."""

import asyncio
import dataclasses
import shutil
import time
from collections.abc import Coroutine, Mapping
from functools import partial
from signal import SIGKILL, SIGTERM, Signals
from typing import Any

from .cluster import ZONES, get_cluster_address, wait_until
from .run import Run


@dataclasses.dataclass(frozen=True)
class Scenario:
    """`permitted_command` is a pattern for the one command that an operator may need after a surviving machine has rebooted."""
    function: partial[Coroutine[Any, Any, None]]
    node_count: int = 6
    settings: Mapping[str, object] = dataclasses.field(default_factory=dict)
    permitted_command: str | None = None


async def fail_zone(run: Run) -> None:
    """A zone loses power for 40 s."""
    node_ids = await run.select_zone()
    run.cut_power(node_ids)
    await asyncio.sleep(40)
    await run.log_status("during the outage")
    await run.recover_nodes(node_ids)


async def fail_zone_until_replaced(run: Run, timeout_seconds: float) -> None:
    """A zone stays away for longer than replace-after, and then returns with its disks."""
    node_ids = await run.select_zone()
    run.cut_power(node_ids)
    await run.wait_for_replacement(node_ids, timeout_seconds)
    await run.recover_nodes(node_ids)


async def isolate_zone(run: Run, durations_seconds: list[int]) -> None:
    """A zone is cut off from the others and returns. Clients can still read through it."""
    for zone, seconds in zip(ZONES, durations_seconds):
        node_ids = run.cluster.get_zone_nodes(zone)
        run.cluster.isolate_nodes(node_ids)
        run.log_event(f"nodes {node_ids} are cut off for {seconds} s")
        await asyncio.sleep(seconds)
        await run.log_status("during the cut")
        run.cluster.heal_network()
        await run.verify_recovery("the cut")


async def impair_links(run: Run, target_zones: str, loss_percent: int = 100, is_one_way: bool = False) -> None:
    """Packets between zone a and other zones are dropped for 40 s."""
    target_ids = [node_id for zone in target_zones for node_id in run.cluster.get_zone_nodes(zone)]
    run.cluster.drop_packets(run.cluster.get_zone_nodes("a"), target_ids, loss_percent, is_one_way)
    await asyncio.sleep(40)
    await run.log_status("during the fault")
    run.cluster.heal_network()
    await run.verify_recovery("the fault")


async def restart_after_zone_loss(run: Run, delay_seconds: int, stop_signal: Signals = SIGKILL,
                                  control_replica_count: int = 2) -> None:
    """A zone loses power, and later the process of a control voter in another zone restarts."""
    node_ids = await run.select_zone(control_replica_count)
    survivor_id = max(await run.fetch_control_replicas() - set(node_ids))
    run.cut_power(node_ids)
    await asyncio.sleep(delay_seconds)
    await run.cluster.restart_node(survivor_id, stop_signal)
    run.log_event(f"node {survivor_id} started again after {stop_signal.name}")
    await run.recover_nodes(node_ids)


async def reboot_after_zone_loss(run: Run) -> None:
    """A zone loses power. After 15 s, the machine of a control voter in another zone reboots."""
    node_ids = await run.select_zone()
    run.cut_power(node_ids)
    await asyncio.sleep(15)
    survivor_id = await run.select_survivor()
    run.cut_power([survivor_id])
    run.start_nodes([survivor_id])
    await run.recover_nodes(node_ids)


async def fail_all_nodes(run: Run, lost_count: int) -> None:
    """All nodes lose power, and none, one or both of one zone stay away."""
    lost_ids = (await run.select_zone())[:lost_count]
    node_ids = run.cluster.get_running_nodes()
    run.cut_power(node_ids)
    await asyncio.sleep(3)
    run.start_nodes([node_id for node_id in node_ids if node_id not in lost_ids])
    await run.start_measurement()
    await run.recover_nodes(lost_ids)


async def restart_in_sequence(run: Run, stop_signal: Signals = SIGTERM, is_by_zone: bool = False) -> None:
    """Each node, or zone, restarts as soon as the previous one answers /health/ready with 200."""
    cluster = run.cluster
    batches = ([cluster.get_zone_nodes(zone) for zone in ZONES] if is_by_zone
               else [[node_id] for node_id in reversed(cluster.get_running_nodes())])
    for node_ids in batches:
        await asyncio.gather(*(cluster.restart_node(node_id, stop_signal) for node_id in node_ids))
        if not await wait_until(partial(cluster.are_ready, node_ids), 90):
            run.failures.append(f"nodes {node_ids} were not ready after 90 s")
            break
        run.log_event(f"nodes {node_ids} have restarted, and are ready")
    await run.verify_recovery("the last restart")


async def change_addresses(run: Run, reuses_addresses: bool) -> None:
    """All machines reboot with other IP addresses. Their names resolve to the old ones for 12 s more."""
    cluster, node_ids = run.cluster, run.cluster.get_running_nodes()
    run.cut_power(node_ids)
    cluster.addresses |= {node_id: f"127.1.1.{(node_id + 1) % len(node_ids) + 1}" if reuses_addresses
                          else f"127.1.2.{node_id + 1}" for node_id in node_ids}
    run.start_nodes(node_ids)
    await run.start_measurement()
    await asyncio.sleep(12)
    cluster.write_hosts_file()
    run.measurement_start_time = time.monotonic()
    run.log_event(f"the names resolve to the new addresses; running nodes: {cluster.get_running_nodes()}")
    await run.verify_recovery("the change")


async def remove_names(run: Run) -> None:
    """A zone loses power and its names stop resolving. Another node restarts, and the zone returns at new addresses."""
    cluster, node_ids = run.cluster, await run.select_zone(control_replica_count=1)
    run.cut_power(node_ids)
    cluster.write_hosts_file(cluster.get_running_nodes())
    await asyncio.sleep(15)
    await cluster.restart_node(await run.select_survivor(), SIGTERM)
    await run.start_measurement()
    await run.restore_service()
    cluster.addresses |= {node_id: f"127.1.2.{node_id + 1}" for node_id in node_ids}
    run.start_nodes(node_ids)
    await asyncio.sleep(15)
    await run.log_status("before their names resolve")
    cluster.write_hosts_file()
    await run.wait_for_health("their names resolved")


async def lose_disk(run: Run, is_restarted: bool) -> None:
    """A node's disk is lost. The node starts again empty, or never."""
    node_id = await run.select_survivor()
    run.cut_power([node_id])
    shutil.rmtree(run.cluster.get_data_directory(node_id))
    if is_restarted:
        await asyncio.sleep(15)
        await run.recover_nodes([node_id])
    else:
        await run.wait_for_replacement([node_id], 90)
        await run.verify_recovery("the replacement")


async def flap_node(run: Run, is_network_fault: bool) -> None:
    """A node fails and returns eight times, after different times."""
    node_id = await run.select_survivor()
    for down_seconds, up_seconds in [(1, 5), (4, 1), (10, 4), (2, 2), (11, 0.5), (0.6, 6), (9, 3), (5, 5)]:
        if is_network_fault:
            run.cluster.isolate_nodes([node_id])
            await asyncio.sleep(down_seconds)
            run.cluster.heal_network()
        else:
            await run.cluster.stop_node(node_id)
            await asyncio.sleep(down_seconds)
            run.cluster.start_nodes([node_id])
        await asyncio.sleep(up_seconds)
    await run.verify_recovery("the last return")


async def resize_during_outage(run: Run, is_resize_first: bool) -> None:
    """The partition count doubles while a zone is down. The zone fails before the resize, or during it."""
    node_ids = await run.select_zone()
    if not is_resize_first:
        run.cut_power(node_ids)
        await asyncio.sleep(15)
    await run.run_command("resize --partitions 18")
    if is_resize_first:
        run.cut_power(node_ids)

    async def is_resized() -> bool:
        document = await run.cluster.fetch_status()
        return bool(document and len(document["partitions"]) == 18
                    and all(operation["kind"] != "RESIZE" for operation in document["operations"]))

    if not await wait_until(is_resized, 120):
        run.failures.append("the resize did not end in 120 s")
    await run.log_status("after the resize")
    await run.recover_nodes(node_ids)


async def add_nodes(run: Run, node_ids: list[int]) -> None:
    run.start_nodes(node_ids)
    for node_id in node_ids:
        await run.require_command(f"node add --id {node_id} --cluster-address {get_cluster_address(node_id)}")


async def replace_nodes(run: Run, fails_zone: bool = False) -> None:
    """Three nodes are added and three are drained, one per zone. Optionally, a zone fails during the drain."""
    await add_nodes(run, [6, 7, 8])
    await asyncio.gather(*(run.require_command(f"node drain --id {node_id}") for node_id in (0, 1, 2)))
    if fails_zone:
        node_ids = run.cluster.get_zone_nodes("a")
        run.cut_power(node_ids)
        await asyncio.sleep(30)
        await run.log_status("during the outage")
        await run.recover_nodes(node_ids)
    await run.wait_for_replacement([0, 1, 2], 120)
    for node_id in (0, 1, 2):
        await run.require_command(f"node remove --id {node_id} --wait")
        await run.cluster.stop_node(node_id, SIGTERM)
    await run.verify_recovery("the removal")


async def replace_zone_disks(run: Run, is_restored: bool = False, fails_all_nodes: bool = False) -> None:
    """A zone returns after 15 s with empty disks, or with older copies. Optionally, all nodes lose power first."""
    cluster, node_ids = run.cluster, await run.select_zone()
    directories = list(map(cluster.get_data_directory, node_ids))
    if is_restored:
        run.cut_power(node_ids)
        for directory in directories:
            shutil.copytree(directory, f"{directory}-copy")
        await run.recover_nodes(node_ids)
    other_ids = sorted(set(cluster.get_running_nodes()) - set(node_ids)) if fails_all_nodes else []
    run.cut_power(node_ids + other_ids)
    for directory in directories:
        shutil.rmtree(directory)
        if is_restored:
            shutil.move(f"{directory}-copy", directory)
    await asyncio.sleep(15)
    run.start_nodes(node_ids + other_ids)
    if fails_all_nodes:
        await run.start_measurement()
    await run.verify_recovery("their start")


async def replace_zone(run: Run) -> None:
    """A zone is lost for good. The operator adds two nodes in its place, and removes the dead ones."""
    node_ids = run.cluster.get_zone_nodes("a")
    run.cut_power(node_ids)
    await asyncio.sleep(12)
    await add_nodes(run, [6, 9])
    for node_id in node_ids:
        await run.require_command(f"node remove --id {node_id} --wait", 60)
    await run.verify_recovery("the removal")


async def fail_zone_during_reboot(run: Run) -> None:
    """A node is stopped with SIGTERM for a reboot of 20 s. After 15 s, another zone loses power."""
    node_ids = await run.select_zone()
    node_id = min(set(run.cluster.get_running_nodes()) - set(node_ids))
    await run.cluster.stop_node(node_id, SIGTERM)
    run.cut_power([node_id])
    await asyncio.sleep(15)
    run.cut_power(node_ids)
    await asyncio.sleep(5)
    run.start_nodes([node_id])
    await run.start_measurement()
    await run.recover_nodes(node_ids)


async def move_cut(run: Run) -> None:
    """Zone a is cut off for 15 s. When it returns, zone b loses power."""
    run.cluster.isolate_nodes(run.cluster.get_zone_nodes("a"))
    await asyncio.sleep(15)
    node_ids = run.cluster.get_zone_nodes("b")
    run.cut_power(node_ids)
    run.cluster.heal_network()
    await run.recover_nodes(node_ids)


SHORT_REPLACEMENT = {"replace-after": "20s"}
CONFIRM_TIME = "cluster confirm --time"
CONFIRM_BOTH = "cluster confirm --disks --time"
FIVE_REPLICAS = {"replicas": 5}
SCENARIOS = {
    "zone-loss": Scenario(partial(fail_zone)),
    "zone-loss-9-nodes": Scenario(partial(fail_zone), 9),
    "zone-loss-replaced": Scenario(partial(fail_zone_until_replaced, timeout_seconds=90), settings=SHORT_REPLACEMENT),
    "zone-loss-6-minutes": Scenario(partial(fail_zone_until_replaced, timeout_seconds=400)),
    "zone-cut": Scenario(partial(isolate_zone, durations_seconds=[3, 10, 30])),
    "zone-cut-replaced": Scenario(partial(isolate_zone, durations_seconds=[24, 45]), settings=SHORT_REPLACEMENT),
    "zone-pair-cut": Scenario(partial(impair_links, target_zones="b")),
    "zone-one-way-cut": Scenario(partial(impair_links, target_zones="bc", is_one_way=True)),
    "zone-packet-loss": Scenario(partial(impair_links, target_zones="bc", loss_percent=20)),
    **{f"restart-after-{seconds}s": Scenario(partial(restart_after_zone_loss, delay_seconds=seconds)) for seconds in (2, 5, 15)},
    "restart-after-15s-small-zone": Scenario(partial(restart_after_zone_loss, delay_seconds=15, control_replica_count=1)),
    "planned-restart-after-30s": Scenario(partial(restart_after_zone_loss, delay_seconds=30, stop_signal=SIGTERM)),
    "planned-restart-5-replicas":
        Scenario(partial(restart_after_zone_loss, delay_seconds=30, stop_signal=SIGTERM), settings=FIVE_REPLICAS),
    # The demotions make this reboot harmless, so no command is permitted.
    "reboot-after-15s-5-replicas": Scenario(partial(reboot_after_zone_loss), settings=FIVE_REPLICAS),
    "power-loss": Scenario(partial(fail_all_nodes, lost_count=0), permitted_command=CONFIRM_TIME),
    "power-loss-without-node": Scenario(partial(fail_all_nodes, lost_count=1), permitted_command=CONFIRM_BOTH),
    "power-loss-without-zone": Scenario(partial(fail_all_nodes, lost_count=2), permitted_command=CONFIRM_BOTH),
    "power-loss-plain-restarts":
        Scenario(partial(fail_all_nodes, lost_count=2), settings={"plain-restarts": "true"}, permitted_command=CONFIRM_TIME),
    "power-loss-erases-zone": Scenario(partial(replace_zone_disks, fails_all_nodes=True), permitted_command=CONFIRM_TIME),
    "zone-returns-empty": Scenario(partial(replace_zone_disks)),
    "zone-returns-restored": Scenario(partial(replace_zone_disks, is_restored=True)),
    "zone-replaced-by-operator": Scenario(partial(replace_zone)),
    "zone-loss-during-reboot": Scenario(partial(fail_zone_during_reboot), permitted_command=r"node continue-without --id \d,\d"),
    "zone-loss-after-cut": Scenario(partial(move_cut)),
    "rolling-restart": Scenario(partial(restart_in_sequence)),
    "rolling-kill": Scenario(partial(restart_in_sequence, stop_signal=SIGKILL)),
    "rolling-restart-by-zone": Scenario(partial(restart_in_sequence, is_by_zone=True)),
    "new-addresses": Scenario(partial(change_addresses, reuses_addresses=False), permitted_command=CONFIRM_TIME),
    "swapped-addresses": Scenario(partial(change_addresses, reuses_addresses=True), permitted_command=CONFIRM_TIME),
    "unresolvable-zone": Scenario(partial(remove_names)),
    "disk-loss-empty-restart": Scenario(partial(lose_disk, is_restarted=True)),
    "disk-loss-for-good": Scenario(partial(lose_disk, is_restarted=False), settings=SHORT_REPLACEMENT),
    "flapping-process": Scenario(partial(flap_node, is_network_fault=False)),
    "flapping-link": Scenario(partial(flap_node, is_network_fault=True)),
    "resize-during-outage": Scenario(partial(resize_during_outage, is_resize_first=False)),
    "outage-during-resize": Scenario(partial(resize_during_outage, is_resize_first=True)),
    "add-and-drain": Scenario(partial(replace_nodes)),
    "outage-during-drain": Scenario(partial(replace_nodes, fails_zone=True)),
}
