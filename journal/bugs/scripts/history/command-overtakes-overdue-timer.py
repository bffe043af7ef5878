"""Shows that a job completion or a message overtakes an interrupting timer that was due before it was sent.

All instances have one cut-off date on a boundary event. The script sends its inputs from MARGIN_S after that date on,
which no instance may take. With --control, it first waits until the partition has fired the whole burst.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from typing import Any

from history_harness import Cluster, SetupError, build_model, require_success, run_script

INSTANCE_COUNT = 3000
INPUT_COUNT = 200
SETUP_TIME_S = 45
MARGIN_S = 0.1
CONTROL_MARGIN_S = 20
MESSAGE = ('<message id="arrived" name="arrived"><extensionElements>'
           '<zeebe:subscription correlationKey="=shipmentId"/></extensionElements></message>')
ELEMENTS = ('<serviceTask id="check"><extensionElements><zeebe:taskDefinition type="check"/></extensionElements>'
            '</serviceTask><userTask id="onTime"><extensionElements><zeebe:userTask/></extensionElements></userTask>'
            '<boundaryEvent id="arrival" attachedToRef="check"><messageEventDefinition messageRef="arrived"/>'
            '</boundaryEvent><sequenceFlow id="arrival-onTime" sourceRef="arrival" targetRef="onTime"/>'
            '<boundaryEvent id="cutOff" attachedToRef="check"><timerEventDefinition>'
            "<timeDate>=date and time(cutOff)</timeDate></timerEventDefinition></boundaryEvent>")


def get_instance(cluster: Cluster, instance_key: str) -> tuple[int, Any]:
    return cluster.send_request("GET", f"/v2/process-instances/{instance_key}")


def send_input(cluster: Cluster, index: int, job_key: str) -> float:
    """Completes the job for an even index, and otherwise correlates the message. Returns the time of sending."""
    sent_time = time.time()
    status, body = (cluster.send_command("/messages/correlation", {"name": "arrived", "correlationKey": f"s-{index}"})
                    if index % 2 else cluster.send_command(f"/jobs/{job_key}/completion", {}))
    if status not in (200, 204, 404):
        raise SetupError(f"input {index} got status {status}: {body}")
    return sent_time


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, flags=["--partitions=1"]) as cluster, ThreadPoolExecutor(8) as pool:
        cluster.deploy_model(build_model("shipment", ELEMENTS, "check onTime", MESSAGE))
        due_time = int(time.time()) + SETUP_TIME_S
        cut_off = datetime.fromtimestamp(due_time, UTC).isoformat()
        instance_keys = [instance["processInstanceKey"] for instance in pool.map(
            lambda index: cluster.create_instance("shipment", {"shipmentId": f"s-{index}", "cutOff": cut_off}),
            range(INSTANCE_COUNT))][:INPUT_COUNT]
        if time.time() > due_time - 5:
            raise SetupError(f"the creations took longer than {SETUP_TIME_S - 5} s")
        job_keys = [require_success(get_instance(cluster, key))["activeElements"][0]["jobKey"] for key in instance_keys]
        time.sleep(due_time + (CONTROL_MARGIN_S if is_control else MARGIN_S) - time.time())
        sent_times = list(pool.map(lambda index: send_input(cluster, index, job_keys[index]), range(INPUT_COUNT)))
        indexes = [index for index, key in enumerate(instance_keys) if get_instance(cluster, key)[0] == 200]
    message_count = sum(index % 2 for index in indexes)
    print(f"Of {INPUT_COUNT} inputs, {len(indexes) - message_count} completions and {message_count} messages "
          "overtook the timer")
    if indexes:
        print(f"The last of them was sent {max(sent_times[index] for index in indexes) - due_time:.2f} s after the date")
    return bool(indexes)


if __name__ == "__main__":
    run_script(check_bug)
