"""Shows that a job whose push was lost stays leased if its slot moves to a new partition before the link returns.

Node 0 holds all partitions, and node 1 has a poll. A proxy discards the bytes toward node 1 while jobs are created,
and the poll ends without a job. The cluster grows, the link returns, and a worker polls node 0. With --control, the
cluster does not grow.
"""

import contextlib
import socket
import threading
import time

from history_harness import Cluster, SetupError, build_model, run_script

PROXY_HOST = "127.0.0.2"
JOB_COUNT = 20
LEASE_MS = 600_000
RECOVERY_TIMEOUT_S = 30
SERVICE_TASK = ('<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="label"/></extensionElements>'
                "</serviceTask>")


class LinkProxy:
    """Forwards the cluster ports of two nodes. While is_cut is set, it discards the bytes toward node 1."""

    def __init__(self, base_port: int) -> None:
        self.is_cut = False
        self.sockets: list[socket.socket] = []
        for node_id in range(2):
            listener = socket.create_server((PROXY_HOST, base_port + 10 * node_id + 2))
            threading.Thread(target=self.accept_connections, args=(listener, node_id), daemon=True).start()

    def accept_connections(self, listener: socket.socket, node_id: int) -> None:
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", listener.getsockname()[1]))
            except OSError:
                client.close()
                continue
            for source, target, target_node_id in ((client, server, node_id), (server, client, 1 - node_id)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.sockets.append(source)
                threading.Thread(target=self.forward_bytes, args=(source, target, target_node_id), daemon=True).start()

    def forward_bytes(self, source: socket.socket, target: socket.socket, target_node_id: int) -> None:
        is_discarding = False
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                is_discarding |= self.is_cut and target_node_id == 1
                if not is_discarding:
                    target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def restore_link(self) -> None:
        """Closes the existing connections, because they may lack bytes."""
        self.is_cut = False
        for connection in list(self.sockets):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def poll_jobs(cluster: Cluster, node_id: int, job_type: str, request_timeout_ms: int) -> int:
    """Returns the number of activated jobs."""
    status, body = cluster.send_request("POST", "/v2/jobs/activation", {
        "type": job_type, "timeout": LEASE_MS, "maxJobsToActivate": JOB_COUNT, "requestTimeout": request_timeout_ms},
        node_id)
    return len(body["jobs"]) if status == 200 else 0


def collect_jobs(cluster: Cluster, expected_count: int, timeout_s: float) -> int:
    deadline = time.monotonic() + timeout_s
    job_count = 0
    while job_count < expected_count and time.monotonic() < deadline:
        job_count += poll_jobs(cluster, 0, "label", 1000)
    return job_count


def lose_pushes(cluster: Cluster, proxy: LinkProxy) -> None:
    """Creates JOB_COUNT jobs just after the cut. Queries through node 1 show the leader that this node is alive."""
    polled_counts: list[int] = []
    poll = threading.Thread(target=lambda: polled_counts.append(poll_jobs(cluster, 1, "label", 4000)))
    poll.start()
    time.sleep(1.5)
    for index in range(5 * JOB_COUNT):
        threading.Thread(target=cluster.send_request, args=("GET", "/v2/process-instances/1", None, 1)).start()
        proxy.is_cut = index >= 4 * JOB_COUNT
        if proxy.is_cut:
            cluster.create_instance("shipment", {})
        else:
            time.sleep(0.003)
    poll.join()
    if polled_counts != [0]:
        raise SetupError(f"expected no job through the cut link, got {polled_counts}")
    time.sleep(3)


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    proxy = LinkProxy(base_port)
    with Cluster(launcher, base_port, 2, ["--replicas=1", "--partitions=1"], PROXY_HOST) as cluster:
        cluster.deploy_model(build_model("shipment", SERVICE_TASK, "task"))
        cluster.run_command("node", "drain", "--id", "1", "--wait")
        cluster.send_command(f"/process-instances/{cluster.create_instance('shipment', {})['processInstanceKey']}"
                             "/cancellation", {})
        lose_pushes(cluster, proxy)
        if not is_control:
            cluster.run_command("resize", "--partitions", "8", "--wait")
        proxy.restore_link()
        cluster.wait_until_ready()
        missing_count = JOB_COUNT - collect_jobs(cluster, JOB_COUNT, RECOVERY_TIMEOUT_S)
        print(f"{missing_count} of {JOB_COUNT} jobs reached no worker within {RECOVERY_TIMEOUT_S} s of the link's return")
        if missing_count:
            poll_jobs(cluster, 1, "unrelated", 2000)
            print(f"After a poll for another type on node 1, {collect_jobs(cluster, missing_count, 5)} of them arrived")
        return missing_count > 0


if __name__ == "__main__":
    run_script(check_bug)
