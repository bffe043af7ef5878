#!/usr/bin/env python3
"""The scan after the deletion of an unused version must not flush the write buffers for each page.

Usage: definition-scan-flushes-each-page.py LAUNCHER BASE_PORT [--control]
Exits with 1 for the bug and 0 for a pass. With --control, no version is deleted.
Needs Linux and about 4 cores. BENCH_SCALE and PARTITION_COUNT override the load and the partition count.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from operator_cluster import Cluster, build_definitions, log_step, run_script

INSTANCE_COUNT = 15_000
INTERVAL_SECONDS = 10
MAX_FILES_PER_INTERVAL = 300
WAITING_MODEL = build_definitions(
    '<process id="hold" isExecutable="true"><startEvent id="start"/>'
    '<userTask id="wait"><extensionElements><zeebe:userTask/></extensionElements></userTask>'
    '<sequenceFlow id="flow" sourceRef="start" targetRef="wait"/></process>'
)
UNUSED_MODEL = build_definitions('<process id="unused" isExecutable="true"><startEvent id="start"/></process>')


def create_instance(cluster: Cluster, process_id: str) -> str:
    """Returns the definition key."""
    creation = {"processDefinitionId": process_id, "variables": {"padding": os.urandom(30_000).hex()}}
    return str(cluster.call_api(0, "POST", "/v2/process-instances", creation)["processDefinitionKey"])


def read_file_number(cluster: Cluster) -> int:
    return max(int(path.stem) for path in (cluster.get_data_directory(0) / "disk/state").glob("[0-9]*.sst"))


def read_cpu_seconds(cluster: Cluster) -> float:
    with open(f"/proc/{cluster.processes[0].pid}/stat") as stat:
        fields = stat.read().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_interval(cluster: Cluster) -> int:
    """Returns the increase of the store's file number during INTERVAL_SECONDS."""
    file_number, cpu_seconds = read_file_number(cluster), read_cpu_seconds(cluster)
    time.sleep(INTERVAL_SECONDS)
    file_count = read_file_number(cluster) - file_number
    log_step(f"{file_count} new file numbers, {(read_cpu_seconds(cluster) - cpu_seconds) / INTERVAL_SECONDS:.1f} cores")
    return file_count


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    os.environ.setdefault("TIERFLOW_JAVA_OPTIONS", "-Xms2g -Xmx2g")
    settings = {"partitions": os.environ.get("PARTITION_COUNT", "4"), "state-memory": "512MiB"}
    with Cluster(launcher, base_port, 1, settings) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, WAITING_MODEL)
        cluster.deploy_model(0, UNUSED_MODEL)
        unused_key = create_instance(cluster, "unused")
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda _: create_instance(cluster, "hold"), range(INSTANCE_COUNT)))
        command = [launcher, "bench", f"--address=127.0.0.1:{base_port}", "--warm-up=20s", "--duration=65s"]
        command += [f"--scale={os.environ.get('BENCH_SCALE', '0.5')}", "--verify-sample=500", "--workers=200"]
        with subprocess.Popen(command):
            file_counts = [measure_interval(cluster) for _ in range(5)]
            if not is_control:
                cluster.call_api(0, "POST", f"/v2/resources/{unused_key}/deletion", {})
                log_step("Deleted the unused version")
            file_counts += [measure_interval(cluster) for _ in range(4)]
        print(f"Expected at most {MAX_FILES_PER_INTERVAL} new file numbers per interval, got {file_counts}")
        return max(file_counts) > MAX_FILES_PER_INTERVAL


if __name__ == "__main__":
    run_script(run_scenario)
