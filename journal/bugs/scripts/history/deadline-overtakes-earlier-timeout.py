"""Shows that a sub-process's deadline fires before the earlier timeout of the wait in it.

A timer starts a sub-process with a deadline of 3 s. Its receive task has a timeout of 1 s, which ends the sub-process.
The node of the message's key is down meanwhile, and the message is published after both timers were due. A pause of
another node lets the publications precede its instances' subscriptions. An instance may take the message or the timeout,
but never the deadline. With --control, no message is published.
"""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, SetupError, build_model, require_success, run_script
from late_timer_models import build_flow, build_message, build_task, build_timer

INSTANCE_COUNT = 90
MAIN_KEY = ('<extensionElements><zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" value="=key"/>'
            "</zeebe:properties></extensionElements>")


def build_boundary_timer(element_id: str, owner_id: str, duration: str) -> str:
    return (f'<boundaryEvent id="{element_id}" attachedToRef="{owner_id}"><timerEventDefinition>'
            f"<timeDuration>{duration}</timeDuration></timerEventDefinition></boundaryEvent>")


def build_shipment(due_time: int) -> str:
    clearance = ('<subProcess id="clearance"><startEvent id="begin"/><receiveTask id="wait" messageRef="reply"/>'
                 '<endEvent id="timedOut"/>' + build_boundary_timer("timeout", "wait", "PT1S")
                 + build_flow("begin", "wait") + build_flow("timeout", "timedOut") + "</subProcess>")
    elements = (build_timer("opening", due_time) + clearance + build_boundary_timer("deadline", "clearance", "PT3S")
                + build_task("done") + build_task("missedDeadline") + build_flow("deadline", "missedDeadline"))
    model = build_model("shipment", elements, "opening clearance done", build_message("reply", '="reply-" + key'))
    return model.replace("<startEvent", MAIN_KEY + "<startEvent", 1)


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with (Cluster(launcher, base_port, 3, ["--partitions=3", "--replicas=1"]) as cluster,
          ThreadPoolExecutor(INSTANCE_COUNT) as pool):
        due_time = int(time.time()) + 12

        def publish_reply(key: str) -> None:
            body = {"name": "reply", "correlationKey": f"reply-{key}", "timeToLive": 600_000, "messageId": "reply",
                    "variables": {"hasReply": True}}
            deadline = time.monotonic() + 90
            while cluster.send_command("/messages/publication", body)[0] not in (200, 409):
                if time.monotonic() > deadline:
                    raise SetupError(f"the publication for key {key} failed for 90 s")
                time.sleep(0.02)

        cluster.deploy_model(build_shipment(due_time))
        keys = [str(index) for index in range(INSTANCE_COUNT)]
        list(pool.map(lambda key: cluster.create_instance("shipment", {"key": key}), keys))
        cluster.stop_node(2, signal.SIGKILL)
        if time.time() > due_time:
            raise SetupError("the set-up ended after due_time")
        time.sleep(due_time + 4 - time.time())
        cluster.processes[1].send_signal(signal.SIGSTOP)
        cluster.start_node(2)
        publications = [] if is_control else [pool.submit(publish_reply, key) for key in keys]
        time.sleep(12)
        cluster.processes[1].send_signal(signal.SIGCONT)
        for publication in publications:
            publication.result()
        cluster.wait_until_ready()
        jobs = []
        deadline = time.monotonic() + 40
        while len(jobs) < INSTANCE_COUNT and time.monotonic() < deadline:
            status, body = cluster.send_command("/jobs/activation", {
                "type": "result", "timeout": 600_000, "maxJobsToActivate": 1_000, "requestTimeout": 2_000})
            jobs += body["jobs"] if status == 200 else []
    outcomes = Counter("deadline" if job["elementId"] == "missedDeadline"
                       else "reply" if job["variables"].get("hasReply") else "timeout" for job in jobs)
    print(f"Outcomes of {INSTANCE_COUNT} instances: {dict(outcomes)}; expected no deadline")
    if len(jobs) != INSTANCE_COUNT:
        raise SetupError(f"expected {INSTANCE_COUNT} jobs, got {len(jobs)}")
    return outcomes["deadline"] > 0


if __name__ == "__main__":
    run_script(check_bug)
