"""A cluster in which SIGSTOP for a TCP proxy cuts one node off from its peers. Needs haproxy."""

import os
import shutil
import subprocess
from pathlib import Path

from client_harness import HOST, JAVA_OPTIONS, Cluster

ISOLATED_NODE_ID = 0
PROXY_HOST = "127.0.0.2"


class ProxiedCluster(Cluster):
    """Each node's hosts file sends the connections from and to ISOLATED_NODE_ID through link_proxy.

    degraded-delay is off, so that all nodes are ready when the clients connect on a busy machine.
    """

    link_proxy: subprocess.Popen[str] | None = None

    def start_haproxy(self, config_path: Path, environment: dict[str, str]) -> subprocess.Popen[str]:
        return self.start_process([shutil.which("haproxy") or "/usr/sbin/haproxy", "-db", "-f", config_path],
                                  env={**os.environ, **environment}, stdout=subprocess.DEVNULL,
                                  stderr=subprocess.DEVNULL)

    def start_node(self, node_id: int) -> None:
        cluster_ports = [self.get_grpc_port(member) + 2 for member in range(self.node_count)]
        if self.link_proxy is None:
            config_path = self.directory / "links.cfg"
            config_path.write_text("global\n  maxconn 1000\n" + "".join(
                f"listen link-{port}\n  bind {PROXY_HOST}:{port}\n  server node {HOST}:{port}\n"
                for port in cluster_ports))
            self.link_proxy = self.start_haproxy(config_path, {})
        hosts_path = self.directory / f"hosts-{node_id}"
        hosts_path.write_text("".join(f"{PROXY_HOST if ISOLATED_NODE_ID in (node_id, member) else HOST} node-{member}\n"
                                      for member in range(self.node_count)))
        members = ",".join(f"{member}=node-{member}:{port}" for member, port in enumerate(cluster_ports))
        with open(self.directory / f"node-{node_id}.log", "ab") as log:
            self.nodes[node_id] = self.start_process(
                [self.launcher, "node", "start", f"--id={node_id}", f"--grpc-port={self.get_grpc_port(node_id)}",
                 f"--http-port={self.get_http_port(node_id)}", f"--cluster-port={cluster_ports[node_id]}",
                 f"--members={members}", "--warm-up=0s", "--state-memory=128MiB", "--degraded-delay=1h",
                 f"--data-dir={self.directory}/data-{node_id}", f"--advertised-host=node-{node_id}"],
                stdout=log, stderr=log,
                env={**os.environ, "TIERFLOW_JAVA_OPTIONS": f"{JAVA_OPTIONS} -Djdk.net.hosts.file={hosts_path}"})
