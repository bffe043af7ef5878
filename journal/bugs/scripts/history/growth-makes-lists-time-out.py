"""Shows that the lists of all incidents and of all user tasks time out in an idle, healthy cluster that has grown.

Three nodes grow from 16 to 64 partitions, GROWTH_STEP at a time. A proxy then adds ROUND_TRIP_S between the nodes.
Each list must return its only record. With --control, the cluster starts with 64 partitions.
"""

import itertools
import queue
import socket
import threading
import time

from history_harness import Cluster, SetupError, build_model, require_success, run_script

NODE_COUNT = 3
PROXY_HOST = "127.0.0.2"
GROWTH_STEP = 2
ROUND_TRIP_S = 0.006
ATTEMPT_COUNT = 2
FAILING_TASK = ('<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="=missing"/></extensionElements>'
                "</serviceTask>")
USER_TASK = '<userTask id="task"><extensionElements><zeebe:userTask/></extensionElements></userTask>'


class DelayProxy:
    """Forwards the cluster ports, and delays all bytes by delay_s in each direction."""

    def __init__(self, base_port: int) -> None:
        self.delay_s = 0.0
        for node_id in range(NODE_COUNT):
            listener = socket.create_server((PROXY_HOST, base_port + 10 * node_id + 2))
            threading.Thread(target=self.accept_connections, args=(listener,), daemon=True).start()

    def accept_connections(self, listener: socket.socket) -> None:
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", listener.getsockname()[1]))
            except OSError:
                client.close()
                continue
            for source, target in ((client, server), (server, client)):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
                threading.Thread(target=self.read_chunks, args=(source, chunks), daemon=True).start()
                threading.Thread(target=self.write_chunks, args=(target, chunks), daemon=True).start()

    def read_chunks(self, source: socket.socket, chunks: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        try:
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.delay_s, data))
        except OSError:
            pass
        chunks.put((0, b""))

    @staticmethod
    def write_chunks(target: socket.socket, chunks: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        try:
            for due_time, data in iter(chunks.get, (0, b"")):
                time.sleep(max(0, due_time - time.monotonic()))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def check_list(cluster: Cluster, resource: str) -> bool:
    """Returns whether the search of resource, without a filter, finds one record in all its pages."""
    start_time = time.monotonic()
    page: dict[str, str] = {}
    record_count = 0
    while True:
        status, body = cluster.send_command(f"/{resource}/search", {"page": page})
        if status != 200:
            print(f"{resource}: status {status} after {time.monotonic() - start_time:.2f} s: {body}")
            return False
        record_count += len(body["items"])
        if not body["page"].get("endCursor"):
            print(f"{resource}: {record_count} records after {time.monotonic() - start_time:.2f} s")
            return record_count == 1
        page = {"after": body["page"]["endCursor"]}


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    proxy = DelayProxy(base_port)
    initial_count = 64 if is_control else 16
    with Cluster(launcher, base_port, NODE_COUNT, [f"--partitions={initial_count}"], PROXY_HOST) as cluster:
        for process_id, element in (("failing", FAILING_TASK), ("manual", USER_TASK)):
            cluster.deploy_model(build_model(process_id, element, "task"))
            cluster.create_instance(process_id, {})
        for partition_count in range(initial_count + GROWTH_STEP, 65, GROWTH_STEP):
            cluster.run_command("resize", "--partitions", str(partition_count), "--wait")
        time.sleep(10)
        print("Without the delay:")
        check_list(cluster, "incidents")
        proxy.delay_s = ROUND_TRIP_S / 2
        document = require_success(cluster.send_request("GET", "/status"))
        if document["problems"] or document["operations"]:
            raise SetupError(f"the cluster is not idle and healthy: {document['problems']} {document['operations']}")
        range_count = len(list(itertools.groupby(item["partition"] for item in document["slotMap"])))
        start_time = time.monotonic()
        require_success(cluster.send_command("/messages/publication", {"name": "scan", "correlationKey": "key"}))
        print(f"With the delay, {range_count} slot ranges: a publication takes {time.monotonic() - start_time:.3f} s")
        results = [check_list(cluster, resource) for resource in ("incidents", "user-tasks") * ATTEMPT_COUNT]
    return not all(results)


if __name__ == "__main__":
    run_script(check_bug)
