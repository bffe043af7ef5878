"""Shows that a cut-off node keeps the connection of a worker whose polls have idempotency keys.

A worker polls node 2 on one HTTP connection, and connects to node 0 once that connection is closed, as it would through a
TCP load balancer. Node 2 is cut off from its peers, and a job is created. With --control, the polls have no key.
"""

import contextlib
import http.client
import json
import socket
import threading
import time
import uuid

from history_harness import Cluster, build_model, run_script

PROXY_HOST = "127.0.0.2"
NODE_COUNT = 3
CUT_NODE_ID = 2
HANDSHAKE_NODE_ID_END = 20
JOB_TIMEOUT_S = 45
SERVICE_TASK = ('<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="label"/></extensionElements>'
                "</serviceTask>")


class LinkProxy:
    """Forwards the cluster ports. While is_cut is set, it discards the bytes from and to CUT_NODE_ID."""

    def __init__(self, base_port: int) -> None:
        self.is_cut = False
        for node_id in range(NODE_COUNT):
            listener = socket.create_server((PROXY_HOST, base_port + 10 * node_id + 2))
            threading.Thread(target=self.accept_connections, args=(listener, node_id), daemon=True).start()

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
            while data := source.recv(1 << 16):
                if not (self.is_cut and has_cut_node):
                    target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def run_worker(cluster: Cluster, uses_keys: bool, has_job: threading.Event, statuses: list[int]) -> None:
    """Appends the status of each poll to statuses, and sets has_job at the first job."""
    connection = http.client.HTTPConnection("127.0.0.1", cluster.get_grpc_port(CUT_NODE_ID) + 1)
    poll = json.dumps({"type": "label", "timeout": 60_000, "maxJobsToActivate": 1, "requestTimeout": 500})
    while not has_job.is_set():
        headers = {"Content-Type": "application/json", **({"idempotency-key": str(uuid.uuid4())} if uses_keys else {})}
        is_closed = True
        with contextlib.suppress(OSError):
            connection.request("POST", "/v2/jobs/activation", poll, headers)
            response = connection.getresponse()
            if json.load(response).get("jobs"):
                has_job.set()
            statuses.append(response.status)
            is_closed = response.will_close
        if is_closed:
            connection = http.client.HTTPConnection("127.0.0.1", cluster.get_grpc_port(0) + 1)
        time.sleep(0.5)


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    proxy = LinkProxy(base_port)
    has_job = threading.Event()
    statuses: list[int] = []
    with Cluster(launcher, base_port, NODE_COUNT, advertised_host=PROXY_HOST) as cluster:
        cluster.deploy_model(build_model("shipment", SERVICE_TASK, "task"))
        threading.Thread(target=run_worker, args=(cluster, not is_control, has_job, statuses), daemon=True).start()
        time.sleep(3)
        proxy.is_cut = True
        time.sleep(3)
        cluster.create_instance("shipment", {})
        has_job.wait(JOB_TIMEOUT_S)
        print(f"Expected a job within {JOB_TIMEOUT_S} s. Got one: {has_job.is_set()}. Poll statuses: {statuses}")
        return not has_job.is_set()


if __name__ == "__main__":
    run_script(check_bug)
