"""Machines made of Linux namespaces, and the router between them.

A machine has its own network stack, boot id and /dev/shm. So it can lose power without a TCP reset, and a new one has
neither the freshness token nor the uptime of its predecessor. The page cache survives, so no unsynced write is lost.
"""

import subprocess
import uuid
from collections.abc import Iterable
from pathlib import Path

ROUTER_ADDRESS = "127.1.0.1"
LOOPBACK_SETUP = ("ip link set lo up; ip addr del 127.0.0.1/8 dev lo; ip addr add 127.0.0.1/24 dev lo;"
                  "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet")


class SetupError(Exception):
    """The scenario could not run, which says nothing about the product."""


def run_shell(script: str, prefix: Iterable[str] = (), stdin_text: str | None = None) -> None:
    result = subprocess.run([*prefix, "sh", "-ec", script], input=stdin_text, text=True, capture_output=True)
    if result.returncode:
        raise SetupError(f"'{script}' exited with {result.returncode}: {result.stderr.strip()}")


def start_router() -> None:
    """Configures the network namespace of this process, which must be a new one."""
    if len(subprocess.check_output(["ip", "-oneline", "link", "show", "up"])):
        raise SetupError("The network namespace is in use; start the tool with bin/zone-failures")
    run_shell(f"{LOOPBACK_SETUP}; ip addr add {ROUTER_ADDRESS}/32 dev lo; ip route add blackhole 127.1.0.0/16;"
              "echo 1 > /proc/sys/net/ipv4/ip_forward")


def drop_packets(source_addresses: Iterable[str], target_addresses: Iterable[str], loss_percent: int) -> None:
    """Lasts until `forward_all_packets`. The router itself, and so each client, still reaches every machine."""
    condition = f"numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
    rule = f"ip saddr {{ {', '.join(source_addresses)} }} ip daddr {{ {', '.join(target_addresses)} }} {condition} drop"
    run_shell("nft -f -", stdin_text=f"table ip cuts {{\nchain forward {{\ntype filter hook forward priority 0\n{rule}\n}}\n}}\n")


def forward_all_packets() -> None:
    run_shell("nft flush ruleset")


class Machine:
    """One boot of a machine. An idle process holds its namespaces."""

    def __init__(self, link_name: str, address: str, directory: Path) -> None:
        self.link_name = link_name
        self.holder = subprocess.Popen(["unshare", "--net", "--mount", "sh", "-c", "echo; exec cat"],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout
        self.holder.stdout.readline()
        self.command_prefix = ["nsenter", "--net", "--mount", f"--wd={directory}", "--target", str(self.holder.pid)]
        boot_id_file = directory / f"{link_name}.boot-id"
        boot_id_file.write_text(f"{uuid.uuid4()}\n")
        run_shell(f"ip link add name {link_name} type veth peer name eth0 netns {self.holder.pid};"
                  f"ip link set {link_name} up; ip route add {address}/32 dev {link_name} src {ROUTER_ADDRESS}")
        run_shell(f"{LOOPBACK_SETUP}; ip addr add {address}/32 dev eth0; ip link set eth0 up;"
                  f"ip route add 127.1.0.0/16 via {ROUTER_ADDRESS} dev eth0 onlink src {address};"
                  f"mount -t tmpfs tmpfs /dev/shm; mount --bind {boot_id_file} /proc/sys/kernel/random/boot_id",
                  self.command_prefix)


def shut_down_machines(machines: list[Machine]) -> None:
    """Takes all links down at once. The caller then kills the machines' processes."""
    run_shell("ip -batch -", stdin_text="".join(f"link {verb} {machine.link_name} {state}\n"
                                                for verb, state in (("set", "down"), ("del", "")) for machine in machines))
    for machine in machines:
        machine.holder.kill()
        machine.holder.wait()
