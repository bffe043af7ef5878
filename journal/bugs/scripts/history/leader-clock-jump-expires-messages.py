"""Shows that a jump of one node's clock source expires messages, fires timers and ends a lease.

One partition has three replicas. The system clock and the monotonic clock of its leader jump two hours forward
together, as both do when the machine's clock source jumps. The other two nodes have correct clocks, and no node stops.
With --control, the clocks of a follower jump instead. The script needs libfaketime.
"""

import glob
import os
import time
from typing import Any

from history_harness import Cluster, SetupError, build_model, require_success, run_script

NODE_COUNT = 3
CLOCK_JUMP_S = 7200
HOUR_MS = 3_600_000
KEY_COUNT = 20
OBSERVATION_DELAY_S = 8
TIMER = ('<intermediateCatchEvent id="wait"><timerEventDefinition><timeDuration>PT1H</timeDuration>'
         "</timerEventDefinition></intermediateCatchEvent>")
TASK = '<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="label"/></extensionElements></serviceTask>'


class ClockCluster(Cluster):
    """Each node's system clock and monotonic clock have the offset in its file."""

    def set_clock_offset(self, node_id: int, offset_s: int) -> None:
        path = f"{self.directory}/clock-{node_id}"
        with open(path + ".tmp", "w") as file:
            file.write(f"{offset_s:+}\n")
        os.replace(path + ".tmp", path)

    def start_node(self, node_id: int) -> None:
        libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        if not libraries:
            raise SetupError("libfaketime is not installed")
        self.set_clock_offset(node_id, 0)
        os.environ.update(LD_PRELOAD=libraries[0], FAKETIME_TIMESTAMP_FILE=f"{self.directory}/clock-{node_id}",
                          FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="0",
                          FAKETIME_FORCE_MONOTONIC_FIX="1")
        super().start_node(node_id)


def activate_jobs(cluster: Cluster, node_id: int) -> list[str]:
    poll = {"type": "label", "timeout": HOUR_MS, "maxJobsToActivate": 1, "requestTimeout": 3000}
    jobs = require_success(cluster.send_request("POST", "/v2/jobs/activation", poll, node_id))["jobs"]
    return [job["jobKey"] for job in jobs]


def get_partition(cluster: Cluster, node_id: int) -> Any:
    return require_success(cluster.send_request("GET", "/status", node_id=node_id))["partitions"][0]


def is_message_listed(cluster: Cluster, node_id: int, correlation_key: str) -> bool:
    query = {"filter": {"correlationKey": correlation_key}}
    return bool(require_success(cluster.send_request("POST", "/v2/messages/search", query, node_id))["items"])


def is_instance_running(cluster: Cluster, node_id: int, instance_key: str) -> bool:
    response = cluster.send_request("GET", f"/v2/process-instances/{instance_key}", node_id=node_id)
    return response[0] != 404 and bool(require_success(response))


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with ClockCluster(launcher, base_port, NODE_COUNT, ["--partitions=1"]) as cluster:
        cluster.deploy_model(build_model("timer", TIMER, "wait"))
        cluster.deploy_model(build_model("job", TASK, "task"))
        correlation_keys = [f"shipment-{index}" for index in range(KEY_COUNT)]
        for key in correlation_keys:
            require_success(cluster.send_command(
                "/messages/publication", {"name": "scan", "correlationKey": key, "timeToLive": HOUR_MS}))
        instance_keys = [cluster.create_instance("timer", {})["processInstanceKey"] for _ in range(KEY_COUNT)]
        cluster.create_instance("job", {})
        if not activate_jobs(cluster, 0):
            raise SetupError("the first poll got no job")
        time.sleep(OBSERVATION_DELAY_S)
        partition = get_partition(cluster, 0)
        leader_id = partition["recordedLeader"]
        follower_id, observer_id = sorted(set(range(NODE_COUNT)) - {leader_id})
        cluster.set_clock_offset(follower_id if is_control else leader_id, CLOCK_JUMP_S)
        time.sleep(OBSERVATION_DELAY_S)
        expired_count = sum(not is_message_listed(cluster, observer_id, key) for key in correlation_keys)
        fired_count = sum(not is_instance_running(cluster, observer_id, key) for key in instance_keys)
        repeated_jobs = activate_jobs(cluster, observer_id)
        print(f"The term was {partition['recordedTerm']}, and is {get_partition(cluster, observer_id)['recordedTerm']}")
    print(f"Of {KEY_COUNT} each, {expired_count} messages have expired and {fired_count} timers have fired. "
          f"Jobs activated again before their deadline: {repeated_jobs}")
    return bool(expired_count or fired_count or repeated_jobs)


if __name__ == "__main__":
    run_script(check_bug)
