#!/usr/bin/env python3
"""Usage: clock-jump-in-outage-ends-durations.py LAUNCHER BASE_PORT [--control] [--demoted-returns]

Node 2 is demoted, and node 1 fails. The system clock and the monotonic clock of node 0 then jump two hours forward
together, as they do when a clock source jumps. `continue-without` ends the outage. No TTL, timer or lease of one hour
may end. With --control, no clock jumps. With --demoted-returns, node 2 runs again before the command, with a right clock.
"""

import glob
import importlib
import os
import signal
import sys
import time
from collections.abc import Mapping
from unittest import mock

from core_cluster import CoreCluster, SetupError, require_within, run_script

is_node_demoted = importlib.import_module("damaged-voter-blocks-election").is_node_demoted
Durations = importlib.import_module("pause-at-survivor-start-counts-twice").Durations

JUMP_SECONDS = 7200


class JumpCluster(CoreCluster):
    """The system clock and the monotonic clock of node 0 have the offset in a file."""

    def set_clock_offset(self, offset_seconds: int) -> None:
        (self.directory / "clock.tmp").write_text(f"{offset_seconds:+}\n")
        os.replace(self.directory / "clock.tmp", self.directory / "clock")

    def start_node(self, node_id: int, extra_settings: Mapping[str, object] | None = None) -> None:
        environment = {}
        if node_id == 0:
            libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
            if not libraries:
                raise SetupError("libfaketime is not installed")
            self.set_clock_offset(0)
            environment = {
                "LD_PRELOAD": libraries[0],
                "FAKETIME_TIMESTAMP_FILE": str(self.directory / "clock"),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "0",
                "FAKETIME_FORCE_MONOTONIC_FIX": "1",
            }
        with mock.patch.dict(os.environ, environment):
            super().start_node(node_id, extra_settings)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with JumpCluster(launcher, base_port, 3, {"partitions": 1}) as cluster:
        cluster.require_health()
        durations = Durations(cluster, 3600)
        cluster.stop_node(2, signal.SIGKILL)
        require_within("the demotion of node 2", lambda: is_node_demoted(cluster, 2), 60)
        cluster.stop_node(1, signal.SIGKILL)
        time.sleep(2)
        cluster.set_clock_offset(0 if is_control else JUMP_SECONDS)
        time.sleep(2)
        if "--demoted-returns" in sys.argv:
            cluster.start_node(2)
            time.sleep(15)
        cluster.require_command("node", "continue-without", "--id", 1)
        early_seconds = durations.measure_early_seconds(12)
        cluster.create_instance(0, "order", {})
    print(f"Expected nothing to end, got these seconds before the due time: {early_seconds}")
    return bool(early_seconds)


if __name__ == "__main__":
    run_script(run_scenario)
