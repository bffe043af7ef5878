"""Shows waits that take a message which expired before a job completion that precedes them.

While an instance's node is cut off, the message `trigger` is published for it, the message `expired` expires, and then
a worker completes the instance's job. In each model, the wait for `expired` begins after that completion.
With --control, `trigger` is published after the expiry.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cut_cluster import CUT_NODE_ID, MAIN_KEY, CutCluster
from history_harness import SetupError, build_model, require_success, run_script
from late_timer_models import build_flow, build_message, build_task

INSTANCE_COUNT = 5
WORK = build_task("work").replace('"result"', '"work"')
IDLE = build_task("idle").replace('"result"', '"idle"')
TRIGGER = '<receiveTask id="triggerWait" messageRef="trigger"/>'


def build_flows(*paths: str) -> str:
    return "".join(build_flow(*pair) for path in paths for pair in zip(path.split(), path.split()[1:]))


def build_scope(elements: str, *paths: str) -> str:
    return f'<subProcess id="scope"><startEvent id="begin"/>{elements}{build_flows(*paths)}</subProcess>'


ELEMENTS_BY_PROCESS_ID = {
    "parallelJoin": WORK + TRIGGER + '<parallelGateway id="join"/>'
    + build_flows("start work join expiredWait", "start triggerWait join"),
    "scopeEnd": build_scope(WORK + TRIGGER, "begin work", "begin triggerWait") + build_flows("start scope expiredWait"),
    "boundaryEvent": build_scope(WORK + IDLE, "begin work idle")
    + '<boundaryEvent id="cancel" attachedToRef="scope"><messageEventDefinition messageRef="trigger"/></boundaryEvent>'
    + build_flows("start scope", "cancel expiredWait"),
    "terminateEvent": build_scope(WORK + IDLE + TRIGGER + '<endEvent id="stop"><terminateEventDefinition/></endEvent>',
                                  "begin work idle", "begin triggerWait stop") + build_flows("start scope expiredWait"),
    "inclusiveJoin": WORK + TRIGGER + '<inclusiveGateway id="join"/><endEvent id="exit"/>'
    '<exclusiveGateway id="choice" default="choice-exit"/><sequenceFlow id="choice-join" sourceRef="choice" '
    'targetRef="join"><conditionExpression>=false</conditionExpression></sequenceFlow>'
    + build_flows("start work choice exit", "start triggerWait join expiredWait"),
}


def build_process(process_id: str) -> str:
    elements = (ELEMENTS_BY_PROCESS_ID[process_id] + '<receiveTask id="expiredWait" messageRef="expired"/>'
                + build_task("done") + build_flow("expiredWait", "done"))
    messages = "".join(build_message(name, f'="{name}-" + key') for name in ("trigger", "expired"))
    return build_model(process_id, elements, "", messages).replace("<startEvent", MAIN_KEY + "<startEvent", 1)


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with CutCluster(launcher, base_port) as cluster, ThreadPoolExecutor(50) as pool:
        keys = []
        for process_id in ELEMENTS_BY_PROCESS_ID:
            cluster.deploy_model(build_process(process_id))
            for key in cluster.list_split_keys(process_id, "trigger-", INSTANCE_COUNT):
                cluster.create_instance(process_id, {"key": key})
                keys.append(key)
        work_jobs = cluster.activate_jobs("work")
        expiry_time = time.time() + 7
        for key in keys:
            require_success(cluster.publish_message("expired", f"expired-{key}", expiry_time - time.time()))
        cluster.is_cut = True
        if time.time() > expiry_time - 4 or len(work_jobs) != len(keys):
            raise SetupError(f"the set-up ended less than 4 s before expiry_time, or with {len(work_jobs)} jobs")
        time.sleep(expiry_time + (2 if is_control else -4) - time.time())
        for key in keys:
            pool.submit(cluster.publish_message, "trigger", f"trigger-{key}", 600)
        time.sleep(expiry_time + 4 - time.time())
        for job in work_jobs:
            require_success(cluster.send_request("POST", f"/v2/jobs/{job['jobKey']}/completion", {}, CUT_NODE_ID))
        cluster.is_cut = False
        cluster.wait_until_ready()
        time.sleep(3)
        wrong_counts = Counter(job["variables"]["key"].split("-")[0] for job in cluster.activate_jobs("result"))
    for process_id in ELEMENTS_BY_PROCESS_ID:
        print(f"{process_id}: {wrong_counts[process_id]} of {INSTANCE_COUNT} took the expired message; expected 0")
    return bool(wrong_counts)


if __name__ == "__main__":
    run_script(check_bug)
