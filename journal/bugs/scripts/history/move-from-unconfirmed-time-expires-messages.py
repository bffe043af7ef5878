"""Shows that slots lose their messages when they move from a partition whose running voters' clocks disagree.

Four nodes have two partitions, and one node is down. The clocks step two hours forward, and the operator begins the
documented rolling restart that confirms the step. After two restarts, the target partition has followed the step, and
the source has one running voter with each time. No message has expired until the cluster then shrinks to one partition.
With --control, the rolling restart ends before the resize. The script needs libfaketime.
"""

import glob
import os
import signal
import subprocess
import time

from history_harness import Cluster, SetupError, require_success, run_script

NODE_COUNT = 4
CLOCK_STEP_S = 7200
KEY_COUNT = 100
DEMOTION_DELAY_S = 14


class ClockCluster(Cluster):
    """The system clocks of all nodes have the offset in one file. Their monotonic clocks are unchanged."""

    def set_clock_offset(self, offset_s: int) -> None:
        with open(f"{self.directory}/clock.tmp", "w") as file:
            file.write(f"{offset_s:+}\n")
        os.replace(f"{self.directory}/clock.tmp", f"{self.directory}/clock")

    def start_node(self, node_id: int) -> None:
        libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        if not libraries:
            raise SetupError("libfaketime is not installed")
        if not os.path.exists(f"{self.directory}/clock"):
            self.set_clock_offset(-CLOCK_STEP_S)
        os.environ.update(LD_PRELOAD=libraries[0], FAKETIME_TIMESTAMP_FILE=f"{self.directory}/clock",
                          FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1",
                          FAKETIME_FORCE_MONOTONIC_FIX="0")
        super().start_node(node_id)
        del os.environ["LD_PRELOAD"]

    def restart_node(self, node_id: int) -> None:
        self.stop_node(node_id)
        self.start_node(node_id)
        self.wait_until_ready()
        time.sleep(3)


def count_messages(cluster: Cluster, node_id: int) -> int:
    queries = [{"filter": {"correlationKey": f"shipment-{index}"}} for index in range(KEY_COUNT)]
    return sum(len(require_success(cluster.send_request("POST", "/v2/messages/search", query, node_id))["items"])
               for query in queries)


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with ClockCluster(launcher, base_port, NODE_COUNT, ["--partitions=2"]) as cluster:
        for index in range(KEY_COUNT):
            require_success(cluster.send_command("/messages/publication", {
                "name": "scan", "correlationKey": f"shipment-{index}", "timeToLive": 3_600_000}))
        partitions = require_success(cluster.send_request("GET", "/status"))["partitions"]
        target_voters, source_voters = (set(partition["voters"]) for partition in partitions)
        if source_voters == target_voters:
            raise SetupError(f"both partitions have the voters {source_voters}")
        (failed_id,), (second_id,) = source_voters - target_voters, target_voters - source_voters
        first_id, third_id = sorted(source_voters & target_voters)
        cluster.stop_node(failed_id, signal.SIGKILL)
        cluster.set_clock_offset(0)
        time.sleep(DEMOTION_DELAY_S)
        for node_id in (first_id, second_id, third_id) if is_control else (first_id, second_id):
            cluster.restart_node(node_id)
        if (message_count := count_messages(cluster, first_id)) != KEY_COUNT:
            raise SetupError(f"expected {KEY_COUNT} messages before the resize, got {message_count}")
        subprocess.run([cluster.launcher, "resize", "--partitions", "1", "--wait", "--address",
                        f"127.0.0.1:{cluster.get_grpc_port(first_id)}"], check=True, capture_output=True, timeout=120)
        expired_count = KEY_COUNT - count_messages(cluster, first_id)
    print(f"{expired_count} of {KEY_COUNT} messages with a TTL of one hour expired in the resize")
    return expired_count > 0


if __name__ == "__main__":
    run_script(check_bug)
