"""Runs each node in its own network namespace, so that a cut link drops packets. Needs root and iproute2."""

import http.client
import json
import os
import ssl
import subprocess
import sys
from collections.abc import Iterable, Mapping
from typing import Any, Self

from core_cluster import CoreCluster, SetupError, log_step, require_within
from operator_cluster import JAVA_OPTIONS

HOST_COUNT = 7


def enter_private_network() -> None:
    """Restarts the script in a new network namespace, which routes between those of the nodes."""
    if not os.environ.get("HAS_PRIVATE_NETWORK"):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "HAS_PRIVATE_NETWORK": "1"})


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def get_host_address(host_index: int) -> str:
    return f"10.77.{host_index}.2"


class RoutedCluster(CoreCluster):
    """A node runs on the host with its id as index, unless `host_index_by_node_id` names another."""

    def __init__(
        self, launcher: str, base_port: int, node_count: int, settings: Mapping[str, object], uses_tls: bool = False
    ) -> None:
        super().__init__(launcher, base_port, node_count, settings)
        self.uses_tls = uses_tls
        self.host_index_by_node_id: dict[int, int] = {}
        self.namespace_holders: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Self:
        if not os.environ.get("HAS_PRIVATE_NETWORK"):
            raise SetupError("enter_private_network must be called first")
        run_shell("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        for host_index in range(HOST_COUNT):
            self.create_host(host_index)
        if self.uses_tls:
            self.generate_certificates()
        return super().__enter__()

    def __exit__(self, *arguments: object) -> None:
        super().__exit__(*arguments)
        for holder in self.namespace_holders:
            holder.communicate()

    def create_host(self, index: int) -> None:
        holder = subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE)
        self.namespace_holders.append(holder)
        own_namespace = os.readlink("/proc/self/ns/net")
        require_within("a namespace", lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own_namespace, 10)
        run_shell(
            f"ip link add host{index} type veth peer name eth0 netns {holder.pid} && "
            f"ip address add 10.77.{index}.1/24 dev host{index} && ip link set host{index} up && "
            f"nsenter -n -t {holder.pid} sh -c 'ip link set lo up && ip link set eth0 up && "
            f"ip address add {get_host_address(index)}/24 dev eth0 && ip route add default via 10.77.{index}.1'"
        )

    def generate_certificates(self) -> None:
        hosts = ",".join(map(get_host_address, range(HOST_COUNT)))
        command = [self.launcher, "certificates", "--dir", f"{self.directory}/pki", "--hosts", hosts]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def get_host(self, node_id: int) -> str:
        return get_host_address(self.host_index_by_node_id.get(node_id, node_id))

    def get_cluster_address(self, node_id: int) -> str:
        return f"{self.get_host(node_id)}:{self.base_port + 2}"

    def set_link_state(self, first_id: int, second_id: int, is_cut: bool, is_one_way: bool = False) -> None:
        log_step(f"Link from {first_id} to {second_id}: is_cut={is_cut}, is_one_way={is_one_way}")
        for source_id, target_id in [(first_id, second_id), (second_id, first_id)][: 1 if is_one_way else 2]:
            action = "add" if is_cut else "del"
            run_shell(f"ip rule {action} from {self.get_host(source_id)} to {self.get_host(target_id)} blackhole")

    def start_node(self, node_id: int, extra_settings: Mapping[str, object] | None = None) -> None:
        host = self.get_host(node_id)
        settings = {
            "id": node_id,
            "data-dir": self.get_data_directory(node_id),
            "host": host,
            "grpc-port": self.base_port,
            "http-port": self.base_port + 1,
            "cluster-port": self.base_port + 2,
            "members": self.format_members(self.initial_ids),
            **({"security-dir": self.directory / "pki/nodes" / host} if self.uses_tls else {"insecure": "true"}),
            **self.settings,
            **(extra_settings or {}),
        }
        holder = self.namespace_holders[self.host_index_by_node_id.get(node_id, node_id)]
        command = ["nsenter", "-n", "-t", str(holder.pid), self.launcher, "node", "start"]
        command += [f"--{name}={value}" for name, value in settings.items()]
        environment = {"TIERFLOW_JAVA_OPTIONS": JAVA_OPTIONS, **os.environ}
        with open(self.directory / f"node-{node_id}.log", "a") as log:
            self.processes[node_id] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def run_command(
        self, *arguments: object, node_ids: Iterable[int] | None = None, timeout_seconds: float = 90
    ) -> tuple[int | None, str]:
        addresses = ",".join(f"{self.get_host(node_id)}:{self.base_port}" for node_id in node_ids or self.processes)
        command = [self.launcher, *map(str, arguments), "--address", addresses]
        if self.uses_tls:
            command += ["--token-file", f"{self.directory}/pki/operator.token"]
        environment = {**os.environ, **({"TIERFLOW_CA_FILE": f"{self.directory}/pki/ca.crt"} if self.uses_tls else {})}
        try:
            result = subprocess.run(command, text=True, capture_output=True, timeout=timeout_seconds, env=environment)
        except subprocess.TimeoutExpired:
            log_step(f"tierflow {arguments}: timeout")
            return None, ""
        output = result.stdout + result.stderr
        log_step(f"tierflow {arguments}: exit code {result.returncode}: {output.strip()[-300:]}")
        return result.returncode, output

    def send_request(
        self, node_id: int, method: str, path: str, body: object = None, content_type: str = "application/json"
    ) -> tuple[int, Any]:
        headers = {"Content-Type": content_type}
        host, port = self.get_host(node_id), self.base_port + 1
        connection = http.client.HTTPConnection(host, port, timeout=20)
        if self.uses_tls:
            context = ssl.create_default_context(cafile=self.directory / "pki/ca.crt")
            connection = http.client.HTTPSConnection(host, port, timeout=20, context=context)
            headers["Authorization"] = "Bearer " + (self.directory / "pki/operator.token").read_text().strip()
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            connection.request(method, path, payload, headers)
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException):
            return 0, None
        finally:
            connection.close()
