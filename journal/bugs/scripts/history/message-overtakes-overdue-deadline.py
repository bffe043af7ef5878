"""Shows that a message that is published after a deadline cancels that deadline's overdue timer.

A sub-process has a boundary timer, and contains an earlier timer and then a receive task. Both timers become due while
the node is paused. The messages are sent 3 s after the deadline. With --control, the node is not paused.
"""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, SetupError, build_model, require_success, run_script
from late_timer_models import build_date, build_flow, build_message, build_task, build_timer

INSTANCE_COUNT = 20


def build_shipment(opening_time: int, deadline_time: int) -> str:
    elements = (
        f'<subProcess id="window"><startEvent id="entry"/>{build_timer("opening", opening_time)}'
        f'<receiveTask id="wait" messageRef="scan"/>{build_flow("entry", "opening")}{build_flow("opening", "wait")}'
        f'</subProcess><boundaryEvent id="deadline" attachedToRef="window">{build_date(deadline_time)}</boundaryEvent>'
        + build_task("on-time") + build_task("late") + build_flow("deadline", "late"))
    return build_model("shipment", elements, "window on-time", build_message("scan"))


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port) as cluster, ThreadPoolExecutor(INSTANCE_COUNT) as pool:
        opening_time = int(time.time()) + 10
        deadline_time = opening_time + 2
        cluster.deploy_model(build_shipment(opening_time, deadline_time))
        keys = [f"shipment-{index}" for index in range(INSTANCE_COUNT)]
        for key in keys:
            cluster.create_instance("shipment", {"key": key})
        if not is_control:
            cluster.processes[0].send_signal(signal.SIGSTOP)
        if time.time() > opening_time:
            raise SetupError("the set-up ended after opening_time")
        time.sleep(deadline_time + 3 - time.time())
        responses = [pool.submit(cluster.send_command, "/messages/publication",
                                 {"name": "scan", "correlationKey": key, "timeToLive": 60_000}) for key in keys]
        time.sleep(0.5)
        cluster.processes[0].send_signal(signal.SIGCONT)
        for response in responses:
            require_success(response.result())
        time.sleep(3)
        jobs = require_success(cluster.send_command("/jobs/activation", {
            "type": "result", "timeout": 60_000, "maxJobsToActivate": 100, "requestTimeout": -1}))["jobs"]
    job_counts = Counter(job["elementId"] for job in jobs)
    print(f"Expected {INSTANCE_COUNT} jobs of the task `late`, got {dict(job_counts)}")
    return job_counts["on-time"] > 0


if __name__ == "__main__":
    run_script(check_bug)
