#!/usr/bin/env python3
"""Usage: resent-operation-reports-refusal.py LAUNCHER BASE_PORT [--control].

`tierflow resize` gets two addresses. The connection to the first breaks after the node has accepted the resize and
before its response arrives. The command must report success or an unknown outcome, because a refusal means that
nothing changed. With --control, the connection stays intact.
"""

import contextlib
import socket
import threading
import time

from operator_cluster import HOST, Cluster, SetupError, run_script, wait_until

# The proxy listens on the gRPC port of this unused node id.
PROXY_NODE_ID = 5


def has_resize(cluster: Cluster) -> bool:
    status = cluster.get_status(0)
    return bool(status) and any("resize" in operation["description"] for operation in status["operations"])


def forward_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)


def serve_connection(server: socket.socket, cluster: Cluster, is_control: bool) -> None:
    """Forwards one connection to node 0. Unless `is_control`, closes it when the resize shows in /status."""
    client, _ = server.accept()
    with client, socket.create_connection((HOST, cluster.get_grpc_port(0))) as node, contextlib.suppress(OSError):
        threading.Thread(target=forward_bytes, args=(client, node), daemon=True).start()
        while data := node.recv(1 << 16):
            time.sleep(0.2)
            if not is_control and has_resize(cluster):
                client.shutdown(socket.SHUT_RDWR)
                return
            client.sendall(data)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 1, {"partitions": 1}) as cluster:
        cluster.require_health()
        with socket.create_server((HOST, cluster.get_grpc_port(PROXY_NODE_ID))) as server:
            threading.Thread(target=serve_connection, args=(server, cluster, is_control), daemon=True).start()
            exit_code, output = cluster.run_command("resize", "--partitions", 2, node_ids=[PROXY_NODE_ID, 0])
        if not wait_until(lambda: not has_resize(cluster) and len(cluster.get_status(0)["partitions"]) == 2, 60):
            raise SetupError("Expected the resize to 2 partitions to be applied")
        is_refused = exit_code == 1 and "is in progress" in output
        print(f"The command resized the cluster to 2 partitions, and reported a refusal: {is_refused}")
        return is_refused


if __name__ == "__main__":
    run_script(run_scenario)
