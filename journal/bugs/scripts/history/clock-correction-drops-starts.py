"""Shows that the correction of clocks that were ahead drops acknowledged start messages and thrown signals.

Three nodes start with clocks that are 10 minutes ahead. The clocks are corrected while the nodes run, one of them a few
seconds after the others. Meanwhile a client publishes start messages without a key, and creates instances that throw a
signal. Each must start one instance. With --control, the clocks stay ahead. The script needs libfaketime.
"""

import glob
import os
import time

from history_harness import Cluster, SetupError, build_model, require_success, run_script

NODE_COUNT = 3
CLOCK_ERROR_S = 600
WATERMARK_DELAY_S = 15
CORRECTION_GAP_S = 5
LOAD_TIME_S = 75
SIGNAL_COUNT = 8
START = '<startEvent id="start"/>'
SIGNAL_EVENT = '<signalEventDefinition signalRef="signal"/>'
TASK = '<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="count"/></extensionElements></serviceTask>'
THROW = ('<intermediateThrowEvent id="throw"><extensionElements><zeebe:ioMapping><zeebe:input source="=id" target="id"/>'
         f"</zeebe:ioMapping></extensionElements>{SIGNAL_EVENT}</intermediateThrowEvent>")


class ClockCluster(Cluster):
    """Each node's system clock has the offset in its file. Its monotonic clock is unchanged."""

    def set_clock_offset(self, node_id: int, offset_s: int) -> None:
        path = f"{self.directory}/clock-{node_id}"
        with open(path + ".tmp", "w") as file:
            file.write(f"{offset_s:+}\n")
        os.replace(path + ".tmp", path)

    def start_node(self, node_id: int) -> None:
        libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        if not libraries:
            raise SetupError("libfaketime is not installed")
        self.set_clock_offset(node_id, CLOCK_ERROR_S)
        os.environ.update(LD_PRELOAD=libraries[0], FAKETIME_TIMESTAMP_FILE=f"{self.directory}/clock-{node_id}",
                          FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1",
                          FAKETIME_FORCE_MONOTONIC_FIX="0")
        super().start_node(node_id)


def deploy_models(cluster: Cluster) -> None:
    model = build_model("byMessage", TASK, "task", '<message id="order" name="order"/>')
    cluster.deploy_model(model.replace(
        START, '<startEvent id="start"><messageEventDefinition messageRef="order"/></startEvent>'))
    cluster.deploy_model(build_model("thrower", THROW, "throw", '<signal id="signal" name="=signalName"/>'))
    for index in range(SIGNAL_COUNT):
        model = build_model(f"bySignal{index}", TASK, "task", f'<signal id="signal" name="signal-{index}"/>')
        cluster.deploy_model(model.replace(START, f'<startEvent id="start">{SIGNAL_EVENT}</startEvent>'))


def select_late_node(cluster: Cluster) -> int:
    """Returns a node that leads a partition, but not that of slot 0, which has the messages without a key."""
    status = require_success(cluster.send_request("GET", "/status"))
    leaders: dict[int, int] = {partition["id"]: partition["recordedLeader"] for partition in status["partitions"]}
    other_nodes = set(leaders.values()) - {leaders[status["slotMap"][0]["partition"]]}
    if not other_nodes:
        raise SetupError(f"one node leads all partitions: {leaders}")
    return min(other_nodes)


def send_inputs(cluster: Cluster, duration_s: float, acknowledged_ids: list[str]) -> None:
    """Appends the id of each acknowledged message and thrower to acknowledged_ids."""
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        index = len(acknowledged_ids)
        require_success(cluster.send_command("/messages/publication", {
            "name": "order", "correlationKey": "", "timeToLive": 3_600_000, "variables": {"id": f"message-{index}"}}))
        require_success(cluster.send_command("/process-instances", {
            "processDefinitionId": "thrower", "awaitCompletion": True,
            "variables": {"id": f"signal-{index}", "signalName": f"signal-{index // 2 % SIGNAL_COUNT}"}}))
        acknowledged_ids += [f"message-{index}", f"signal-{index}"]
        time.sleep(0.02)


def collect_started_ids(cluster: Cluster) -> set[str]:
    started_ids: set[str] = set()
    poll = {"type": "count", "timeout": 3_600_000, "maxJobsToActivate": 500, "requestTimeout": 3000}
    while jobs := require_success(cluster.send_command("/jobs/activation", poll))["jobs"]:
        started_ids.update(job["variables"]["id"] for job in jobs)
    return started_ids


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    acknowledged_ids: list[str] = []
    offset_s = CLOCK_ERROR_S if is_control else 0
    with ClockCluster(launcher, base_port, NODE_COUNT) as cluster:
        deploy_models(cluster)
        send_inputs(cluster, WATERMARK_DELAY_S, acknowledged_ids)
        late_node = select_late_node(cluster)
        for node_id in set(range(NODE_COUNT)) - {late_node}:
            cluster.set_clock_offset(node_id, offset_s)
        send_inputs(cluster, CORRECTION_GAP_S, acknowledged_ids)
        cluster.set_clock_offset(late_node, offset_s)
        send_inputs(cluster, LOAD_TIME_S, acknowledged_ids)
        missing_ids = set(acknowledged_ids) - collect_started_ids(cluster)
    message_count = sum(name.startswith("message") for name in missing_ids)
    print(f"Of {len(acknowledged_ids) // 2} each, {message_count} acknowledged messages and "
          f"{len(missing_ids) - message_count} signals of completed throwers started no instance")
    return bool(missing_ids)


if __name__ == "__main__":
    run_script(check_bug)
