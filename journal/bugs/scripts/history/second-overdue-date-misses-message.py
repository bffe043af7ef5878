"""Shows that a wait behind two date timers misses a message if both dates, and then its TTL, pass during an outage.

With --control, the process has only the second timer.
"""

import time
from datetime import UTC, datetime

from history_harness import Cluster, SetupError, build_model, require_success, run_script

INSTANCE_COUNT = 20
MESSAGE = ('<message id="scan" name="scan"><extensionElements><zeebe:subscription correlationKey="=key"/>'
           '</extensionElements></message>')


def build_timer(element_id: str, due_time: int) -> str:
    return (f'<intermediateCatchEvent id="{element_id}"><timerEventDefinition><timeDate>'
            f"{datetime.fromtimestamp(due_time, UTC).isoformat()}</timeDate></timerEventDefinition>"
            "</intermediateCatchEvent>")


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port) as cluster:
        due_time = int(time.time()) + 10
        elements = (build_timer("first", due_time) + build_timer("second", due_time + 1)
                    + '<receiveTask id="wait" messageRef="scan"/>')
        if is_control:
            elements = elements.replace(build_timer("first", due_time), "")
        cluster.deploy_model(
            build_model("shipment", elements, "second wait" if is_control else "first second wait", MESSAGE))
        instance_keys = []
        for key in map(str, range(INSTANCE_COUNT)):
            instance_keys.append(cluster.create_instance("shipment", {"key": key})["processInstanceKey"])
            require_success(cluster.send_command("/messages/publication", {
                "name": "scan", "correlationKey": key, "timeToLive": int(1000 * (due_time + 6 - time.time()))}))
        cluster.stop_node(0)
        if time.time() > due_time:
            raise SetupError("the node stopped after the first date")
        time.sleep(due_time + 9 - time.time())
        cluster.start_node(0)
        cluster.wait_until_ready()
        time.sleep(3)
        missed_count = sum(
            cluster.send_request("GET", f"/v2/process-instances/{key}")[0] == 200 for key in instance_keys)
    print(f"{missed_count} of {INSTANCE_COUNT} instances missed a message that expired 5 s after the second date")
    return missed_count > 0


if __name__ == "__main__":
    run_script(check_bug)
