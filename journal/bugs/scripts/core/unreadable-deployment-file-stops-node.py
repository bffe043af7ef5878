#!/usr/bin/env python3
"""Usage: unreadable-deployment-file-stops-node.py LAUNCHER BASE_PORT [--control]

Reads of one deployment file on the running node 2 begin to fail with EIO, as on a bad sector. The cluster then grows
from 1 to 4 partitions. Node 2 must keep running and fetch the file again. With --control, the file's content is
corrupt instead. Needs a C compiler for the preloaded library that returns the errors.
"""

import os
import subprocess
from pathlib import Path
from unittest import mock

from core_cluster import CoreCluster, build_process, log_step, run_script, wait_until

DAMAGED_NODE_ID = 2
RESIZE_TIMEOUT_SECONDS = 45

# The sticky bit marks a file as unreadable. A write clears it, as a device remaps a bad sector.
FAULT_LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_marked(int descriptor) {
  struct stat status;
  return fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && (status.st_mode & S_ISVTX);
}

ssize_t pread(int descriptor, void *buffer, size_t count, off_t offset) {
  if (is_marked(descriptor)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, count, offset);
}

ssize_t pwrite(int descriptor, const void *buffer, size_t count, off_t offset) {
  if (is_marked(descriptor)) {
    fchmod(descriptor, 0644);
  }
  return syscall(SYS_pwrite64, descriptor, buffer, count, offset);
}

ssize_t pread64(int, void *, size_t, off_t) __attribute__((alias("pread")));
ssize_t pwrite64(int, const void *, size_t, off_t) __attribute__((alias("pwrite")));
"""


def compile_fault_library(output_directory: Path) -> Path:
    library = output_directory / "read-errors.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library)]
    subprocess.run(command, input=FAULT_LIBRARY_SOURCE, text=True, check=True)
    return library


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    cluster = CoreCluster(launcher, base_port, 3, {"partitions": 1})
    with mock.patch.dict(os.environ, {"LD_PRELOAD": str(compile_fault_library(cluster.directory))}), cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order"))
        cluster.create_instance(DAMAGED_NODE_ID, "order", {})
        data_directory = cluster.get_data_directory(DAMAGED_NODE_ID)
        deployment_file = data_directory / "disk/metadata/deployment-1"
        if is_control:
            deployment_file.write_bytes(bytes(deployment_file.stat().st_size))
        else:
            deployment_file.chmod(0o1644)
        cluster.run_command("resize", "--partitions", 4, node_ids=[0])
        wait_until(lambda: cluster.get_exit_codes() or cluster.is_healthy(), RESIZE_TIMEOUT_SECONDS)
        exit_codes = cluster.get_exit_codes()
        for line in cluster.read_log(DAMAGED_NODE_ID).splitlines():
            if "deployment-1" in line or "ERROR" in line:
                log_step(line)
        if exit_codes:
            cluster.start_nodes(exit_codes)
            wait_until(lambda: cluster.is_ready(DAMAGED_NODE_ID), RESIZE_TIMEOUT_SECONDS)
            log_step(f"The next start quarantined the disk: {(data_directory / 'quarantine').exists()}")
    print(f"Expected no node to exit, got the exit codes {exit_codes}")
    return bool(exit_codes)


if __name__ == "__main__":
    run_script(run_scenario)
