"""Extends the operator scripts' cluster with directory copies, clock offsets and a few process models."""

import glob
import os
import subprocess
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any
from unittest import mock

sys.path.append(str(Path(__file__).resolve().parent.parent / "operator"))

from operator_cluster import Cluster, SetupError, build_definitions, log_step, require_within, run_script, wait_until

__all__ = [
    "TASK",
    "CoreCluster",
    "SetupError",
    "build_process",
    "log_step",
    "require_within",
    "run_script",
    "wait_until",
]

TASK = '<serviceTask id="wait"><extensionElements><zeebe:taskDefinition type="work"/></extensionElements></serviceTask>'


def build_process(process_id: str, element: str = TASK, root_elements: str = "") -> str:
    """Returns a process whose start event leads to the element with the id `wait` in `element`."""
    return build_definitions(
        f'{root_elements}<process id="{process_id}" isExecutable="true"><startEvent id="start"/>{element}'
        '<sequenceFlow id="flow" sourceRef="start" targetRef="wait"/></process>'
    )


class CoreCluster(Cluster):
    def __init__(self, launcher: str, base_port: int, node_count: int, settings: Mapping[str, object]) -> None:
        super().__init__(launcher, base_port, node_count, {"shutdown-grace": "1s", **settings})
        self.clock_offset_seconds: dict[int, int] = {}

    def start_node(self, node_id: int, extra_settings: Mapping[str, object] | None = None) -> None:
        """The node's system clock differs by its entry in `clock_offset_seconds`. Its monotonic clock is unchanged."""
        environment = {}
        if offset_seconds := self.clock_offset_seconds.get(node_id):
            libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
            if not libraries:
                raise SetupError("libfaketime is not installed")
            environment = {
                "LD_PRELOAD": libraries[0],
                "FAKETIME": f"{offset_seconds:+}",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                "NO_FAKE_STAT": "1",
            }
        with mock.patch.dict(os.environ, environment):
            super().start_node(node_id, extra_settings)

    def start_nodes(self, node_ids: Iterable[int]) -> None:
        for node_id in node_ids:
            self.start_node(node_id)

    def stop_nodes(self) -> None:
        """Sends SIGTERM to all nodes at once, and waits for their exit."""
        for process in self.processes.values():
            process.terminate()
        for node_id in list(self.processes):
            self.processes.pop(node_id).wait(60)

    def back_up_node(self, node_id: int, backup_name: str) -> None:
        backup_directory = self.directory / f"{backup_name}-{node_id}"
        subprocess.run(["cp", "-a", self.get_data_directory(node_id), backup_directory], check=True)

    def restore_node(self, node_id: int, backup_name: str) -> None:
        backup_directory = self.directory / f"{backup_name}-{node_id}"
        subprocess.run(["rm", "-rf", self.get_data_directory(node_id)], check=True)
        subprocess.run(["cp", "-a", backup_directory, self.get_data_directory(node_id)], check=True)

    def create_instance(self, node_id: int, process_id: str, variables: Mapping[str, object]) -> str:
        body = {"processDefinitionId": process_id, "variables": variables}
        return str(self.call_api(node_id, "POST", "/v2/process-instances", body)["processInstanceKey"])

    def get_instance(self, node_id: int, instance_key: str) -> tuple[int, Any]:
        return self.send_request(node_id, "GET", f"/v2/process-instances/{instance_key}")

    def get_exit_codes(self) -> dict[int, int]:
        """Returns the exit codes of the nodes that have exited by themselves."""
        return {node_id: process.returncode for node_id, process in self.processes.items() if process.poll() is not None}
