"""Shows that one instance that takes buffered messages after a timer blocks all signals of the cluster.

The instance waits for a timer, and then takes the buffered messages of a key in another partition, in a loop of two
catch events. Its process has no signal event, and a call activity that is never reached. Nobody waits for the signal,
and there is no fault. With --control, the process has a plain task instead of the call activity.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, build_model, require_success, run_script

MESSAGE_COUNT = 4000
MAX_BROADCAST_COUNT = 6
ROUND_COUNT = 3
MESSAGES = "".join(f'<message id="{name}Message" name="{name}"><extensionElements>'
                   f'<zeebe:subscription correlationKey="={key}"/></extensionElements></message>'
                   for name, key in (("delivered", "shipment"), ("scan", "vessel"), ("release", "vessel")))
ELEMENTS = ('<boundaryEvent id="delivered" attachedToRef="invoice"><messageEventDefinition messageRef="deliveredMessage"/>'
            '</boundaryEvent><intermediateCatchEvent id="cutoff"><timerEventDefinition><timeDuration>PT1S</timeDuration>'
            '</timerEventDefinition></intermediateCatchEvent><exclusiveGateway id="merge" default="merge-scan"/>'
            '<intermediateCatchEvent id="scan"><messageEventDefinition messageRef="scanMessage"/></intermediateCatchEvent>'
            '<intermediateCatchEvent id="release"><messageEventDefinition messageRef="releaseMessage"/>'
            '</intermediateCatchEvent><sequenceFlow id="merge-invoice" sourceRef="merge" targetRef="invoice">'
            "<conditionExpression>=isLast = true</conditionExpression></sequenceFlow>")
CALL_ACTIVITY = ('<callActivity id="invoice"><extensionElements><zeebe:calledElement processId="invoicing"/>'
                 "</extensionElements></callActivity>")


def is_broadcast_blocked(cluster: Cluster, process_id: str, activity: str) -> bool:
    cluster.deploy_model(build_model(process_id, activity + ELEMENTS, "cutoff merge scan release merge", MESSAGES))
    instance_key = cluster.create_instance(process_id, {"shipment": "s-1", "vessel": "v-1"})["processInstanceKey"]
    time.sleep(1.5)
    start = time.monotonic()
    statuses: list[int] = []
    while 200 not in statuses and len(statuses) < MAX_BROADCAST_COUNT:
        statuses.append(cluster.send_command("/signals/broadcast", {"signalName": "unrelated"})[0])
    print(f"Expected status 200 for the first broadcast beside instance {instance_key}, got {statuses} "
          f"in {time.monotonic() - start:.1f} s")
    return statuses[0] != 200


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    activity = '<task id="invoice"/>' if is_control else CALL_ACTIVITY
    messages = [{"name": name, "correlationKey": "v-1", "timeToLive": 3_600_000}
                for name in ("scan", "release") * (MESSAGE_COUNT // 2)]
    with Cluster(launcher, base_port, 3) as cluster, ThreadPoolExecutor(8) as pool:
        for response in pool.map(lambda message: cluster.send_command("/messages/publication", message), messages):
            require_success(response)
        # Each process id gets every buffered message.
        return any(is_broadcast_blocked(cluster, f"shipment{index}", activity) for index in range(ROUND_COUNT))


if __name__ == "__main__":
    run_script(check_bug)
