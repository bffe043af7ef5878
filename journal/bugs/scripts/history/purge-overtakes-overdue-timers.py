"""Shows that expired messages are deleted while the timers before their waits are overdue, so the waits miss them.

All timers have one date, and each is followed by a script task and a wait. The messages are published before that date
and expire 2 s after it. No node fails. With --control, they expire 10 minutes after it.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from history_harness import Cluster, SetupError, build_model, require_success, run_script

INSTANCE_COUNT = 3000
DELAY_S = 20
ELEMENTS = ('<intermediateCatchEvent id="delay"><timerEventDefinition><timeDate>=date and time(due)</timeDate>'
            '</timerEventDefinition></intermediateCatchEvent><scriptTask id="compute"><extensionElements>'
            '<zeebe:script expression="=sum(for i in 1..15000 return i * i)" resultVariable="total"/>'
            '</extensionElements></scriptTask><receiveTask id="wait" messageRef="scan"/>')
MAIN_KEY = ('<extensionElements><zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" value="=id"/>'
            '</zeebe:properties></extensionElements>')
MESSAGE = ('<message id="scan" name="scan"><extensionElements><zeebe:subscription correlationKey="=key"/>'
           '</extensionElements></message>')


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, flags=["--partitions=2"]) as cluster, ThreadPoolExecutor(8) as pool:
        def create_instance(index: int) -> str:
            key = f"other-{index}" if index % 2 else str(index)
            instance = cluster.create_instance(
                "shipment", {"id": str(index), "key": key, "due": datetime.fromtimestamp(due_time, UTC).isoformat()})
            ttl_s = due_time - time.time() + (600 if is_control else 2)
            require_success(cluster.send_command(
                "/messages/publication", {"name": "scan", "correlationKey": key, "timeToLive": int(1000 * ttl_s)}))
            return str(instance["processInstanceKey"])

        def has_missed_message(instance_key: str) -> bool:
            while time.time() < due_time + 300:
                status, body = cluster.send_request("GET", f"/v2/process-instances/{instance_key}")
                if status == 404 or (status == 200 and "total" in body["variables"]):
                    return status == 200
                time.sleep(0.5)
            raise SetupError(f"instance {instance_key} did not reach its wait")

        model = build_model("shipment", ELEMENTS, "delay compute wait", MESSAGE)
        cluster.deploy_model(model.replace("<startEvent", MAIN_KEY + "<startEvent"))
        due_time = int(time.time()) + DELAY_S
        instance_keys = list(pool.map(create_instance, range(INSTANCE_COUNT)))
        if time.time() > due_time:
            raise SetupError(f"the creations took longer than {DELAY_S} s")
        time.sleep(due_time + 5 - time.time())
        list(pool.map(has_missed_message, instance_keys))
        print(f"All timers' steps had ended {time.time() - due_time:.0f} s after their date")
        time.sleep(5)
        misses = list(pool.map(has_missed_message, instance_keys))
    print(f"Missed messages, of {INSTANCE_COUNT // 2} each: {sum(misses[::2])} with the main key, "
          f"{sum(misses[1::2])} with another key")
    return any(misses)


if __name__ == "__main__":
    run_script(check_bug)
