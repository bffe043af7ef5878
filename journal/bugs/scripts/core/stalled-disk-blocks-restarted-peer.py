#!/usr/bin/env python3
"""Usage: stalled-disk-blocks-restarted-peer.py LAUNCHER BASE_PORT [--control]. Needs root, loop devices and fsfreeze.

The disk of node 2 stalls while its process keeps running. 20 s later, node 1 is restarted. Nodes 0 and 1 are then
healthy, and must accept instances. With --control, the process of node 2 is paused as well.
"""

import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from core_cluster import CoreCluster, SetupError, build_process, log_step, run_script, wait_until

STALL_BEFORE_RESTART_SECONDS = 20
SERVICE_TIMEOUT_SECONDS = 45


@contextmanager
def mount_disk(mount_point: Path) -> Iterator[None]:
    image = mount_point.with_suffix(".img")
    mount_point.mkdir()
    subprocess.run(["truncate", "-s", "4G", image], check=True)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


@contextmanager
def freeze_disk(mount_point: Path) -> Iterator[None]:
    if not mount_point.is_mount():
        raise SetupError(f"{mount_point} is not a mount point")
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)


def try_create_instance(cluster: CoreCluster) -> bool:
    return cluster.send_request(0, "POST", "/v2/process-instances", {"processDefinitionId": "order"})[0] == 200


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = CoreCluster(launcher, base_port, 3, {"partitions": 1})
    mount_point = cluster.get_data_directory(2)
    cluster.initial_ids = []
    with cluster, mount_disk(mount_point):
        cluster.initial_ids = [0, 1, 2]
        cluster.start_nodes(cluster.initial_ids)
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        with freeze_disk(mount_point):
            if is_control:
                cluster.processes[2].send_signal(signal.SIGSTOP)
            time.sleep(STALL_BEFORE_RESTART_SECONDS)
            if not try_create_instance(cluster):
                raise SetupError("Nodes 0 and 1 do not serve before the restart")
            log_step(f"Voters before the restart: {cluster.get_status(0)['partitions'][0]['voters']}")
            cluster.stop_node(1)
            cluster.start_node(1)
            is_serving = wait_until(lambda: try_create_instance(cluster), SERVICE_TIMEOUT_SECONDS)
            log_step(f"Problems: {cluster.get_status(0)['problems']}")
    print(f"Expected a creation to succeed within {SERVICE_TIMEOUT_SECONDS} s of the restart, got {is_serving}")
    return not is_serving


if __name__ == "__main__":
    run_script(run_scenario)
