"""Shows that a sub-process's deadline fires before the earlier timeout of the wait in it.

A timer starts a sub-process with a deadline of 3 s. Its receive task has a timeout of 1 s, which ends the sub-process.
The instances' node is cut off meanwhile, and the message is published after both timers were due. An instance may take
the message or the timeout, but never the deadline. With --control, the message is published between the due times.
"""

import time
from collections import Counter

from cut_cluster import MAIN_KEY, CutCluster
from history_harness import SetupError, build_model, require_success, run_script
from late_timer_models import build_flow, build_message, build_task, build_timer

INSTANCE_COUNT = 10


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
    with CutCluster(launcher, base_port) as cluster:
        due_time = int(time.time()) + 10
        cluster.deploy_model(build_shipment(due_time))
        keys = cluster.list_split_keys("shipment", "reply-", INSTANCE_COUNT)
        for key in keys:
            cluster.create_instance("shipment", {"key": key})
        cluster.is_cut = True
        if time.time() > due_time:
            raise SetupError("the set-up ended after due_time")
        time.sleep(due_time + (2 if is_control else 5) - time.time())
        for key in keys:
            require_success(cluster.publish_message("reply", f"reply-{key}", 600))
        time.sleep(max(0.0, due_time + 7 - time.time()))
        cluster.is_cut = False
        cluster.wait_until_ready()
        time.sleep(3)
        jobs = cluster.activate_jobs("result")
    outcomes = Counter("deadline" if job["elementId"] == "missedDeadline"
                       else job["variables"].get("received", "timeout") for job in jobs)
    print(f"Outcomes of {INSTANCE_COUNT} instances: {dict(outcomes)}; expected no deadline")
    if len(jobs) != INSTANCE_COUNT:
        raise SetupError(f"expected {INSTANCE_COUNT} jobs, got {len(jobs)}")
    return outcomes["deadline"] > 0


if __name__ == "__main__":
    run_script(check_bug)
