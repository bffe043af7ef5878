"""Shows that each overdue timer before a buffered message of another slot stalls its instance for a resend timeout.

A date is followed by a receive task with 40 non-interrupting boundary dates. All become due while the node is paused.
The messages are sent after the last date. With --control, they have the main key.
"""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, SetupError, build_model, require_success, run_script
from late_timer_models import build_date, build_flow, build_message, build_task, build_timer

INSTANCE_COUNT = 40
REMINDER_COUNT = 40
MAX_DELAY_S = 5
TIMEOUT_S = 90
MAIN_KEY = ('<extensionElements><zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" value="=mainKey"/>'
            "</zeebe:properties></extensionElements>")


def build_shipment(opening_time: int) -> str:
    elements = build_timer("opening", opening_time) + '<receiveTask id="wait" messageRef="scan"/>'
    for index in range(1, REMINDER_COUNT + 1):
        elements += (f'<boundaryEvent id="reminder{index}" attachedToRef="wait" cancelActivity="false">'
                     f'{build_date(opening_time + index / 25)}</boundaryEvent>'
                     + build_flow(f"reminder{index}", "remind"))
    elements += build_task("remind") + build_task("scanned")
    model = build_model("shipment", elements, "opening wait scanned", build_message("scan"))
    return model.replace("<startEvent", MAIN_KEY + "<startEvent")


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port) as cluster, ThreadPoolExecutor(INSTANCE_COUNT) as pool:
        opening_time = int(time.time()) + 12
        cluster.deploy_model(build_shipment(opening_time))
        keys = [f"parcel-{index}" for index in range(INSTANCE_COUNT)]
        instances = [cluster.create_instance("shipment", {"key": key, "mainKey": key if is_control else f"main-{key}"})
                     for key in keys]
        cluster.processes[0].send_signal(signal.SIGSTOP)
        if time.time() > opening_time:
            raise SetupError("the set-up ended after opening_time")
        time.sleep(opening_time + 4 - time.time())
        responses = [pool.submit(cluster.send_command, "/messages/publication",
                                 {"name": "scan", "correlationKey": key, "timeToLive": 600_000}) for key in keys]
        time.sleep(0.5)
        cluster.processes[0].send_signal(signal.SIGCONT)
        for response in responses:
            require_success(response.result())
        start_time = time.monotonic()
        time.sleep(2)
        updates = [pool.submit(cluster.send_request, "PUT",
                               f"/v2/element-instances/{instance['processInstanceKey']}/variables",
                               {"variables": {"note": 1}}) for instance in instances]
        job_counts: Counter[str] = Counter()
        while job_counts["scanned"] < INSTANCE_COUNT and time.monotonic() < start_time + TIMEOUT_S:
            jobs = require_success(cluster.send_command("/jobs/activation", {
                "type": "result", "timeout": 600_000, "maxJobsToActivate": 1_000, "requestTimeout": 1_000}))["jobs"]
            job_counts.update(job["elementId"] for job in jobs)
        delay_s = time.monotonic() - start_time
        print(f"Jobs {dict(job_counts)} after {delay_s:.1f} s; expected at most {MAX_DELAY_S} s")
        print(f"Statuses of the variable updates: {dict(Counter(update.result()[0] for update in updates))}")
    return delay_s > MAX_DELAY_S


if __name__ == "__main__":
    run_script(check_bug)
