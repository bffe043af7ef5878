"""Shows that messages miss the waits of timers that became due while the node was stopped.

Two thirds of the messages expire during the stop, after their timers' due times; half of those have a key in another
slot. The last third has no TTL, and is published once the node is ready again. With --control, all have a long TTL.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, SetupError, build_model, require_success, run_script

KINDS = ("expiring with the main key", "expiring with another key", "without a TTL")
INSTANCE_COUNT = 3000
DELAY_S = 20
ELEMENTS = (f'<intermediateCatchEvent id="delay"><timerEventDefinition><timeDuration>PT{DELAY_S}S</timeDuration>'
            '</timerEventDefinition></intermediateCatchEvent><receiveTask id="wait" messageRef="scan"/>')
MAIN_KEY = ('<extensionElements><zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" value="=id"/>'
            '</zeebe:properties></extensionElements>')
MESSAGE = ('<message id="scan" name="scan"><extensionElements><zeebe:subscription correlationKey="=key"/>'
           '</extensionElements></message>')


def get_key(index: int) -> str:
    return f"other-{index}" if index % 3 == 1 else str(index)


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, flags=["--partitions=4"]) as cluster, ThreadPoolExecutor(16) as pool:
        def publish_message(index: int, ttl_s: int) -> None:
            require_success(cluster.send_command("/messages/publication", {
                "name": "scan", "correlationKey": get_key(index), "timeToLive": 1000 * (600 if is_control else ttl_s)}))

        def create_instance(index: int) -> str:
            instance = cluster.create_instance("shipment", {"id": str(index), "key": get_key(index)})
            if index % 3 != 2:
                publish_message(index, DELAY_S + 5)
            return str(instance["processInstanceKey"])

        def is_running(key: str) -> bool:
            return cluster.send_request("GET", f"/v2/process-instances/{key}")[0] == 200

        model = build_model("shipment", ELEMENTS, "delay wait", MESSAGE)
        cluster.deploy_model(model.replace("<startEvent", MAIN_KEY + "<startEvent"))
        first_due_time = time.monotonic() + DELAY_S
        instance_keys = list(pool.map(create_instance, range(INSTANCE_COUNT)))
        cluster.stop_node(0)
        if time.monotonic() > first_due_time:
            raise SetupError(f"the creations took longer than {DELAY_S} s")
        time.sleep(DELAY_S + 7)
        cluster.start_node(0)
        cluster.wait_until_ready()
        list(pool.map(lambda index: publish_message(index, 0), reversed(range(2, INSTANCE_COUNT, 3))))
        missed_counts = Counter(
            KINDS[index % 3] for index, is_waiting in enumerate(pool.map(is_running, instance_keys)) if is_waiting)
    print(f"Missed messages, of {INSTANCE_COUNT // 3} per kind: {dict(missed_counts)}")
    return bool(missed_counts)


if __name__ == "__main__":
    run_script(check_bug)
