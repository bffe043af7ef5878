"""Shows five ways in which the steps behind a late timer miss a message that expired after the timer's due time.

The timers become due, and then the TTLs end, while the node is stopped. In the process `direct`, the wait follows its
timer directly, and gets the message. With --control, the node keeps running.
"""

import time

from history_harness import Cluster, SetupError, build_model, require_success, run_script
from late_timer_models import build_date, build_flow, build_message, build_task, build_timer

LONG_TTL_S = 600
WAIT = '<receiveTask id="wait" messageRef="scan"/>' + build_task("done")
THROW = '<intermediateThrowEvent id="throw"><signalEventDefinition signalRef="open"/></intermediateThrowEvent>'


def build_models(due_time: int) -> dict[str, str]:
    """Returns the models by process id, which is also the correlation key of their messages."""
    timer = build_timer("first", due_time)
    models = {}
    for process_id, elements, path, start_definition in [
        ("direct", timer, "first wait done", ""),
        ("timer-start", "", "wait done", build_date(due_time)),
        ("message-then-date", timer + '<receiveTask id="booked" messageRef="booking"/>'
         + build_timer("second", due_time + 1), "first booked second wait done", ""),
        ("thrown-signal", timer + THROW, "first throw wait done", ""),
        *((process_id, timer + '<startEvent id="next"><messageEventDefinition '
           f'messageRef="next-{process_id}"/></startEvent>' + build_flow("next", "wait") + build_flow("wait", "done"),
           "first", f'<messageEventDefinition messageRef="first-{process_id}"/>')
          for process_id in ("successor-start", "successor-wait")),
    ]:
        names = ("scan", "booking", f"first-{process_id}", f"next-{process_id}")
        messages = "".join(build_message(name, f'="{process_id}"') for name in names)
        model = build_model(process_id, elements + WAIT, path, messages + '<signal id="open" name="open"/>')
        models[process_id] = model.replace('id="start"/>', f'id="start">{start_definition}</startEvent>')
    return models


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port) as cluster:
        due_time = int(time.time()) + 20

        def publish_message(name: str, key: str, expires_early: bool) -> None:
            ttl_s = due_time + 6 - time.time() if expires_early else LONG_TTL_S
            require_success(cluster.send_command(
                "/messages/publication", {"name": name, "correlationKey": key, "timeToLive": int(1000 * ttl_s)}))

        models = build_models(due_time)
        for process_id, model in models.items():
            cluster.deploy_model(model)
            if process_id.startswith("successor"):
                publish_message(f"first-{process_id}", process_id, False)
                publish_message(f"next-{process_id}", process_id, process_id == "successor-start")
            elif process_id != "timer-start":
                cluster.create_instance(process_id, {})
            publish_message("booking", process_id, False)
            publish_message("scan", process_id, process_id != "successor-start")
        if not is_control:
            cluster.stop_node(0)
        if time.time() > due_time:
            raise SetupError("the set-up ended after due_time")
        time.sleep(due_time + 9 - time.time())
        if not is_control:
            cluster.start_node(0)
            cluster.wait_until_ready()
        time.sleep(3)
        jobs = require_success(cluster.send_command("/jobs/activation", {
            "type": "result", "timeout": 60_000, "maxJobsToActivate": 100, "requestTimeout": -1}))["jobs"]
    missed_ids = sorted(models.keys() - {job["processDefinitionId"] for job in jobs})
    print(f"Processes that missed a message that expired 6 s after their timer's due time: {missed_ids}")
    return bool(missed_ids)


if __name__ == "__main__":
    run_script(check_bug)
