"""Shows, on one node and without a fault, that a thrown signal reveals a step before that step has taken effect.

One branch of a shipment takes the buffered documents of a booking and then waits for the message `booked`. The other
throws a signal that starts the booking. The worker answers the booking's job with a publication without a TTL. With
--control, a job of the shipment itself replaces the signal.
"""

from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, build_model, require_success, run_script

SHIPMENT_COUNT = 50
DOCUMENT_NAMES = ["order", "invoice", "packingList", "certificate", "permit"]
MESSAGE_NAMES = [*DOCUMENT_NAMES, "booked"]
SIGNAL = '<signal id="signal" name="booking-requested"/>'
SIGNAL_EVENT = '<signalEventDefinition signalRef="signal"/>'
START = '<startEvent id="start"/>'
MAIN_KEY = ('<extensionElements><zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" '
            'value="=shipmentId"/></zeebe:properties></extensionElements>')
TASK = '<serviceTask id="book"><extensionElements><zeebe:taskDefinition type="book"/></extensionElements></serviceTask>'
THROW = ('<intermediateThrowEvent id="book"><extensionElements><zeebe:ioMapping>'
         '<zeebe:input source="=bookingId" target="bookingId"/></zeebe:ioMapping></extensionElements>'
         f"{SIGNAL_EVENT}</intermediateThrowEvent>")


def deploy_models(cluster: Cluster, is_control: bool) -> None:
    messages = "".join(f'<message id="{name}Message" name="{name}"><extensionElements>'
                       '<zeebe:subscription correlationKey="=bookingId"/></extensionElements></message>'
                       for name in MESSAGE_NAMES)
    waits = "".join(f'<receiveTask id="{name}" messageRef="{name}Message"/>' for name in MESSAGE_NAMES)
    elements = (f'<parallelGateway id="fork"/>{waits}{TASK if is_control else THROW}'
                '<sequenceFlow id="fork-book" sourceRef="fork" targetRef="book"/>')
    shipment = build_model("shipment", elements, " ".join(["fork", *MESSAGE_NAMES]), messages + SIGNAL)
    cluster.deploy_model(shipment.replace(START, MAIN_KEY + START))
    booking = build_model("booking", TASK, "book", SIGNAL)
    cluster.deploy_model(booking.replace(START, f'<startEvent id="start">{SIGNAL_EVENT}</startEvent>'))


def run_shipment(cluster: Cluster, pool: ThreadPoolExecutor, index: int) -> bool:
    """Returns whether the shipment missed the reply that the worker published after it had received the job."""
    booking_id = f"b-{index}"
    for name in DOCUMENT_NAMES:
        require_success(cluster.send_command(
            "/messages/publication", {"name": name, "correlationKey": booking_id, "timeToLive": 600_000}))
    creation = pool.submit(cluster.create_instance, "shipment", {"shipmentId": f"s-{index}", "bookingId": booking_id})
    [job] = require_success(cluster.send_command(
        "/jobs/activation", {"type": "book", "timeout": 600_000, "maxJobsToActivate": 1}))["jobs"]
    require_success(cluster.send_command(
        "/messages/publication", {"name": "booked", "correlationKey": job["variables"]["bookingId"]}))
    status, instance = cluster.send_request("GET", f"/v2/process-instances/{creation.result()['processInstanceKey']}")
    return status == 200 and any(element["elementId"] == "booked" for element in instance["activeElements"])


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port) as cluster, ThreadPoolExecutor(1) as pool:
        deploy_models(cluster, is_control)
        missed_count = sum(run_shipment(cluster, pool, index) for index in range(SHIPMENT_COUNT))
    print(f"{missed_count} of {SHIPMENT_COUNT} shipments still wait for the acknowledged message `booked`")
    return missed_count > 0


if __name__ == "__main__":
    run_script(check_bug)
