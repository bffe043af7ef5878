"""Shows that a thrown signal reveals a step before the step's message wait has taken effect.

A shipment waits for the message `booked` on a boundary event, and in the same step throws a signal that starts a
booking. The worker answers the booking's job with a correlation and with a publication without a TTL. One direction
of one link between two nodes is slow. With --control, a job of the shipment itself replaces the signal.
"""

import contextlib
import queue
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, SetupError, build_model, require_success, run_script

PROXY_HOST = "127.0.0.2"
NODE_COUNT = 3
SLOW_LINK = (0, 1)
DELAY_S = 0.1
HANDSHAKE_NODE_ID_OFFSET = 16
SHIPMENT_COUNT = 120
DEFINITIONS = ('<message id="booked" name="booked"><extensionElements>'
               '<zeebe:subscription correlationKey="=bookingId"/></extensionElements></message>')
MAIN_KEY = ('<extensionElements><zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" '
            'value="=shipmentId"/></zeebe:properties></extensionElements>')
SIGNAL_NAMES = [f"booking-requested-{index}" for index in range(4)]


class DelayProxy:
    """Forwards the cluster ports, and delays the bytes of SLOW_LINK by delay_s."""

    def __init__(self, base_port: int) -> None:
        self.delay_s = 0.0
        for node_id in range(NODE_COUNT):
            listener = socket.create_server((PROXY_HOST, base_port + 10 * node_id + 2))
            threading.Thread(target=self.accept_connections, args=(listener, node_id), daemon=True).start()

    def accept_connections(self, listener: socket.socket, node_id: int) -> None:
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", listener.getsockname()[1]))
                header = client.recv(HANDSHAKE_NODE_ID_OFFSET + 4, socket.MSG_PEEK | socket.MSG_WAITALL)
                peer_id = struct.unpack_from(">i", header, HANDSHAKE_NODE_ID_OFFSET)[0]
            except (OSError, struct.error):
                client.close()
                continue
            for source, target, link in ((client, server, (peer_id, node_id)), (server, client, (node_id, peer_id))):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()
                threading.Thread(target=self.read_chunks, args=(source, chunks, link), daemon=True).start()
                threading.Thread(target=self.write_chunks, args=(target, chunks), daemon=True).start()

    def read_chunks(self, source: socket.socket, chunks: queue.Queue[tuple[float, bytes]],
                    link: tuple[int, int]) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + (self.delay_s if link == SLOW_LINK else 0), data))
        chunks.put((0, b""))

    def write_chunks(self, target: socket.socket, chunks: queue.Queue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            for due_time, data in iter(chunks.get, (0, b"")):
                time.sleep(max(0.0, due_time - time.monotonic()))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def build_task(element_id: str, job_type: str) -> str:
    return (f'<serviceTask id="{element_id}"><extensionElements><zeebe:taskDefinition type="{job_type}"/>'
            "</extensionElements></serviceTask>")


def deploy_models(cluster: Cluster, is_control: bool) -> None:
    throw = ('<intermediateThrowEvent id="request"><extensionElements><zeebe:ioMapping>'
             '<zeebe:input source="=bookingId" target="bookingId"/></zeebe:ioMapping></extensionElements>'
             '<signalEventDefinition signalRef="signal"/></intermediateThrowEvent>')
    elements = ('<subProcess id="scope"><startEvent id="begin"/>'
                f'{build_task("request", "book") if is_control else throw}{build_task("transport", "transport")}'
                '<sequenceFlow id="f1" sourceRef="begin" targetRef="request"/>'
                '<sequenceFlow id="f2" sourceRef="request" targetRef="transport"/></subProcess>'
                '<boundaryEvent id="reply" attachedToRef="scope"><messageEventDefinition messageRef="booked"/>'
                "</boundaryEvent>")
    shipment = build_model("shipment", elements, "scope", DEFINITIONS + '<signal id="signal" name="=signalName"/>')
    cluster.deploy_model(shipment.replace('<startEvent id="start"/>', MAIN_KEY + '<startEvent id="start"/>'))
    for index, name in enumerate(SIGNAL_NAMES):
        booking = build_model(f"booking{index}", build_task("book", "book"), "book", f'<signal id="s" name="{name}"/>')
        cluster.deploy_model(booking.replace(
            '<startEvent id="start"/>', '<startEvent id="start"><signalEventDefinition signalRef="s"/></startEvent>'))


def run_shipment(cluster: Cluster, pool: ThreadPoolExecutor, index: int) -> bool:
    """Returns whether the shipment missed the reply that the worker sent after it had received the job."""
    variables = {"shipmentId": f"s-{index}", "bookingId": f"b-{index}",
                 "signalName": SIGNAL_NAMES[index % len(SIGNAL_NAMES)]}
    creation = pool.submit(cluster.create_instance, "shipment", variables)
    poll = {"type": "book", "timeout": 600_000, "maxJobsToActivate": 1, "requestTimeout": 8000}
    jobs = require_success(cluster.send_request("POST", "/v2/jobs/activation", poll, 2))["jobs"]
    if [job["variables"]["bookingId"] for job in jobs] != [variables["bookingId"]]:
        raise SetupError(f"expected the job for {variables['bookingId']}, got {jobs}")
    path = "/v2/messages/correlation" if index // len(SIGNAL_NAMES) % 2 else "/v2/messages/publication"
    status, _ = cluster.send_request("POST", path, {"name": "booked", "correlationKey": variables["bookingId"]}, 2)
    if status not in (200, 404):
        raise SetupError(f"{path} answered {status}")
    instance_key = creation.result()["processInstanceKey"]
    is_waiting = cluster.send_request("GET", f"/v2/process-instances/{instance_key}", None, 2)[0] == 200
    if is_waiting:
        print(f"{variables['bookingId']}: {path} answered {status} after the job, and the shipment still waits")
    return is_waiting


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    proxy = DelayProxy(base_port)
    with Cluster(launcher, base_port, NODE_COUNT, ["--partitions=3"], PROXY_HOST) as cluster, \
            ThreadPoolExecutor(1) as pool:
        deploy_models(cluster, is_control)
        proxy.delay_s = DELAY_S
        missed_count = sum(run_shipment(cluster, pool, index) for index in range(SHIPMENT_COUNT))
    print(f"{missed_count} of {SHIPMENT_COUNT} shipments missed their reply")
    return missed_count > 0


if __name__ == "__main__":
    run_script(check_bug)
