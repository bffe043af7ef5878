"""Shows that a wait behind a join takes a message that expired before the join's last token arrived.

A timer forks into waits for two keys. It becomes due while one of three nodes, each with unreplicated partitions, is
paused. The two messages are published 6 s apart, and the message for the wait behind the join expires between them.
Only the instances whose publications were answered at once count. With --control, no node is paused.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, SetupError, build_model, require_success, run_script
from late_timer_models import build_flow, build_message, build_task, build_timer

INSTANCE_COUNT = 90
MAX_PUBLICATION_S = 1.5
NAMES = ("first", "second", "expired")
MAIN_KEY = ('<extensionElements><zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" value="=key"/>'
            "</zeebe:properties></extensionElements>")


def build_shipment(due_time: int) -> str:
    elements = (build_timer("opening", due_time) + '<parallelGateway id="join"/>' + build_task("done")
                + "".join(f'<receiveTask id="{name}Wait" messageRef="{name}"/>' for name in NAMES)
                + build_flow("opening", "secondWait") + build_flow("secondWait", "join"))
    messages = "".join(build_message(name, f'="{name}-" + key') for name in NAMES)
    model = build_model("shipment", elements, "opening firstWait join expiredWait done", messages)
    return model.replace("<startEvent", MAIN_KEY + "<startEvent")


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with (Cluster(launcher, base_port, 3, ["--partitions=3", "--replicas=1"]) as cluster,
          ThreadPoolExecutor(2 * INSTANCE_COUNT) as pool):
        due_time = int(time.time()) + 25

        def publish_message(name: str, key: str, expiry_time: float) -> float:
            """Returns the time of the answer, or infinity for a failure."""
            status, _ = cluster.send_command("/messages/publication", {
                "name": name, "correlationKey": f"{name}-{key}", "timeToLive": int(1000 * (expiry_time - time.time()))})
            return time.time() if status == 200 else float("inf")

        cluster.deploy_model(build_shipment(due_time))
        keys = [str(index) for index in range(INSTANCE_COUNT)]
        for key in keys:
            cluster.create_instance("shipment", {"key": key})
            publish_message("expired", key, due_time + 5)
        if not is_control:
            cluster.processes[2].send_signal(signal.SIGSTOP)
        if time.time() > due_time:
            raise SetupError("the set-up ended after due_time")
        answers = []
        for name, publish_time in (("first", due_time + 1), ("second", due_time + 7)):
            time.sleep(max(0.0, publish_time - time.time()))
            answers += [(key, publish_time, pool.submit(publish_message, name, key, due_time + 600)) for key in keys]
        time.sleep(3)
        cluster.processes[2].send_signal(signal.SIGCONT)
        counted_keys = set(keys) - {key for key, publish_time, answer in answers
                                    if answer.result() > publish_time + MAX_PUBLICATION_S}
        if len(counted_keys) < 10:
            raise SetupError(f"only {len(counted_keys)} instances had both publications answered at once")
        time.sleep(8)
        jobs = require_success(cluster.send_command("/jobs/activation", {
            "type": "result", "timeout": 60_000, "maxJobsToActivate": INSTANCE_COUNT, "requestTimeout": 2_000}))["jobs"]
    wrong_keys = counted_keys & {job["variables"]["key"] for job in jobs}
    print(f"{len(wrong_keys)} of {len(counted_keys)} instances took the expired message; expected 0")
    return bool(wrong_keys)


if __name__ == "__main__":
    run_script(check_bug)
