"""Shows that a search by key with `page.limit` 1 is empty, although instances wait for the key during the whole call.

Five shipments wait for one vessel's key throughout. Another client creates further ones, and cancels each. There is no
fault. With --control, the limit is above the number of instances.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, build_model, require_success, run_script

WAITING_COUNT = 5
SEARCH_COUNT = 1500
MESSAGE = ('<message id="arrived" name="arrived"><extensionElements>'
           '<zeebe:subscription correlationKey="=vesselId"/></extensionElements></message>')
CATCH = '<intermediateCatchEvent id="wait"><messageEventDefinition messageRef="arrived"/></intermediateCatchEvent>'
MAIN_KEY = ('<extensionElements><zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" '
            'value="=shipmentId"/></zeebe:properties></extensionElements>')
START = '<startEvent id="start"/>'


def create_shipment(cluster: Cluster, index: int) -> str:
    instance = cluster.create_instance("shipment", {"shipmentId": f"s-{index}", "vesselId": "vessel"})
    return str(instance["processInstanceKey"])


def create_and_cancel_shipments(cluster: Cluster, is_finished: threading.Event) -> None:
    index = WAITING_COUNT
    while not is_finished.is_set():
        require_success(cluster.send_command(f"/process-instances/{create_shipment(cluster, index)}/cancellation", {}))
        index += 1


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    query = {"filter": {"correlationKey": "vessel"}, "page": {"limit": 100 if is_control else 1}}
    is_finished = threading.Event()
    with Cluster(launcher, base_port, flags=["--partitions=3"]) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.deploy_model(build_model("shipment", CATCH, "wait", MESSAGE).replace(START, MAIN_KEY + START))
        for index in range(WAITING_COUNT):
            create_shipment(cluster, index)
        writer = pool.submit(create_and_cancel_shipments, cluster, is_finished)
        try:
            pages = [require_success(cluster.send_command("/process-instances/search", query))
                     for _ in range(SEARCH_COUNT)]
        finally:
            is_finished.set()
        writer.result()
    empty_pages = [page for page in pages if not page["items"]]
    print(f"{len(empty_pages)} of {SEARCH_COUNT} searches found no instance: {empty_pages[:1]}")
    return bool(empty_pages)


if __name__ == "__main__":
    run_script(check_bug)
