"""Shows that the oldest job of a backlog is not delivered while its instance keeps receiving messages.

A shipment has a job in one branch. Each further branch is a loop of two catch events, whose key is in another partition,
and has one publisher. Younger jobs form a backlog, which one worker serves. There is no fault. With --control, the
messages have the shipment's main key.
"""

import threading
import time

from history_harness import Cluster, build_model, require_success, run_script

BACKLOG_SIZE = 50
DELIVERY_COUNT = 300
MAX_OVERTAKING_COUNT = 100
PUBLISHER_COUNT = 16
SERVICE_TASK = ('<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="label"/></extensionElements>'
                "</serviceTask>")
NAMES = [f"position{index}" for index in range(PUBLISHER_COUNT)]
ALL_NAMES = [name + suffix for name in NAMES for suffix in ("", "End")]
MESSAGES = "".join(f'<message id="{name}Message" name="{name}"><extensionElements><zeebe:subscription correlationKey='
                   f'"={"vessel" if name in ALL_NAMES else "shipment"}"/></extensionElements></message>'
                   for name in ("delivered", *ALL_NAMES))
CATCH_EVENTS = "".join(f'<intermediateCatchEvent id="{name}"><messageEventDefinition messageRef="{name}Message"/>'
                       "</intermediateCatchEvent>" for name in ("delivered", *ALL_NAMES))
GATEWAYS = '<parallelGateway id="fork"/>' + "".join(
    f'<exclusiveGateway id="{name}Merge"/>' + "".join(
        f'<sequenceFlow id="{source}-{target}" sourceRef="{source}" targetRef="{target}"/>'
        for source, target in (("fork", f"{name}Merge"), (f"{name}Merge", name), (name, f"{name}End"),
                               (f"{name}End", f"{name}Merge")))
    for name in NAMES)


def publish_positions(cluster: Cluster, name: str, vessel: str, is_finished: threading.Event,
                      statuses: list[int]) -> None:
    while not is_finished.is_set():
        for suffix in ("", "End"):
            statuses.append(
                cluster.send_command("/messages/publication", {"name": name + suffix, "correlationKey": vessel})[0])


def count_overtaking_jobs(cluster: Cluster, instance_key: str) -> int:
    """Serves jobs until that of instance_key arrives, and replaces each, so that the backlog keeps its size."""
    job_count = 0
    while job_count < DELIVERY_COUNT:
        for job in require_success(cluster.send_command("/jobs/activation", {
                "type": "label", "timeout": 600_000, "maxJobsToActivate": 4, "requestTimeout": 1000}))["jobs"]:
            if job["processInstanceKey"] == instance_key:
                return job_count
            require_success(cluster.send_command(f"/jobs/{job['jobKey']}/completion", {}))
            cluster.create_instance("parcel", {})
            job_count += 1
    return job_count


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    vessel = "s-1" if is_control else "v-1"
    is_finished = threading.Event()
    statuses: list[int] = []
    with Cluster(launcher, base_port, 3, ["--partitions=2"]) as cluster:
        cluster.deploy_model(build_model("parcel", SERVICE_TASK, "task"))
        cluster.deploy_model(
            build_model("shipment", SERVICE_TASK + CATCH_EVENTS + GATEWAYS, "fork task delivered", MESSAGES))
        instance_key = cluster.create_instance("shipment", {"shipment": "s-1", "vessel": vessel})["processInstanceKey"]
        for _ in range(BACKLOG_SIZE):
            cluster.create_instance("parcel", {})
        for name in NAMES:
            threading.Thread(target=publish_positions, args=(cluster, name, vessel, is_finished, statuses),
                             daemon=True).start()
        start = time.monotonic()
        time.sleep(1)
        job_count = count_overtaking_jobs(cluster, instance_key)
        is_finished.set()
        print(f"Expected at most {MAX_OVERTAKING_COUNT} of {DELIVERY_COUNT} younger jobs before the oldest, "
              f"got {job_count} in {time.monotonic() - start:.0f} s. "
              f"{statuses.count(200)} of {len(statuses)} publications succeeded")
    return job_count > MAX_OVERTAKING_COUNT


if __name__ == "__main__":
    run_script(check_bug)
