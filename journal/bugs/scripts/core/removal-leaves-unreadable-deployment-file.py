#!/usr/bin/env python3
"""Usage: removal-leaves-unreadable-deployment-file.py LAUNCHER BASE_PORT [--control] [--one-node]

The file of a process's version 2 becomes unreadable on the last node, and that version is deleted. The removal of the
resource reads the file, and logs that the node fetches it. The file must then be repaired, and the node must restart
with its disk. With --control, a creation reads the file first. Needs a C compiler.
"""

import importlib
import os
import stat
import sys
from unittest import mock

from core_cluster import TASK, CoreCluster, build_process, log_step, require_within, run_script, wait_until

compile_fault_library = importlib.import_module("unreadable-deployment-file-stops-node").compile_fault_library

JOB_TYPE = "job-type-of-version-2"
REPAIR_TIMEOUT_SECONDS = 30


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = CoreCluster(launcher, base_port, 1 if "--one-node" in sys.argv else 3, {"partitions": 1})
    node_id = cluster.initial_ids[-1]
    with mock.patch.dict(os.environ, {"LD_PRELOAD": str(compile_fault_library(cluster.directory))}), cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        cluster.deploy_model(0, build_process("order", TASK.replace("work", JOB_TYPE)))
        definition_key = find_latest_definition_key(cluster)
        data_directory = cluster.get_data_directory(node_id)
        deployment_file = data_directory / "disk/metadata/deployment-2"
        require_within("the deployment file", deployment_file.exists, 10)
        deployment_file.chmod(0o1644)
        if is_control:
            instance_key = cluster.create_instance(node_id, "order", {})
            cluster.call_api(0, "POST", f"/v2/process-instances/{instance_key}/cancellation", {})
        cluster.call_api(0, "POST", f"/v2/resources/{definition_key}/deletion", {})
        require_within("a read of the file", lambda: "deployment-2" in cluster.read_log(node_id), 60)

        is_repaired = wait_until(
            lambda: not deployment_file.stat().st_mode & stat.S_ISVTX
            and JOB_TYPE.encode() not in deployment_file.read_bytes(),
            REPAIR_TIMEOUT_SECONDS,
        )
        problems = (cluster.get_status(0) or {}).get("problems")
        log_step(f"Repaired: {is_repaired}; exit codes: {cluster.get_exit_codes()}; problems: {problems}")
        cluster.stop_node(node_id)
        cluster.start_node(node_id)
        wait_until(lambda: cluster.get_exit_codes() or cluster.is_ready(node_id), 60)
        for line in cluster.read_log(node_id).splitlines():
            if "deployment-2" in line and not line.startswith(("\t", "Caused")):
                log_step(line)
        is_quarantined = (data_directory / "quarantine").exists()
        exit_codes = cluster.get_exit_codes()
    print(f"Expected a repair and a restart, got {is_repaired=}, {is_quarantined=}, {exit_codes=}")
    return not is_repaired or is_quarantined or bool(exit_codes)


def find_latest_definition_key(cluster: CoreCluster) -> str:
    """Deploys the unchanged version 2 again, whose response has its key."""
    payload = (
        '--part\r\nContent-Disposition: form-data; name="resources"; filename="model.bpmn"\r\n\r\n'
        f"{build_process('order', TASK.replace('work', JOB_TYPE))}\r\n--part--\r\n"
    ).encode()
    response = cluster.send_request(0, "POST", "/v2/deployments", payload, "multipart/form-data; boundary=part")[1]
    return str(response["deployments"][0]["processDefinition"]["processDefinitionKey"])


if __name__ == "__main__":
    run_script(run_scenario)
