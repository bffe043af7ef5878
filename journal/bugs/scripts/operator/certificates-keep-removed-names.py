#!/usr/bin/env python3
"""`tierflow certificates` issues certificates with names that --remove-names has removed.

An IPv6 address in its short notation is never removed. A new host inherits a removed name from the directory of a
former host, which is no longer renewed.

Usage: certificates-keep-removed-names.py LAUNCHER BASE_PORT [--control]
The control writes the address in full, and also renews the former host. Exits with 1 for the bug. Needs openssl.
"""

import subprocess
import tempfile

from operator_cluster import log_step, run_script

REMOVED_NAME = "balancer.example"
SHORT_ADDRESS = "fd00::1"
FULL_ADDRESS = "fd00:0:0:0:0:0:0:1"


def read_names(directory: str, host: str) -> str:
    command = ["openssl", "x509", "-in", f"{directory}/nodes/{host}/tls.crt", "-noout", "-ext", "subjectAltName"]
    names = subprocess.check_output(command, text=True).splitlines()[-1].strip().lower()
    log_step(f"{host}: {names}")
    return names


def run_scenario(launcher: str, _base_port: int, is_control: bool) -> bool:
    names = f"{REMOVED_NAME},{FULL_ADDRESS if is_control else SHORT_ADDRESS}"
    with tempfile.TemporaryDirectory() as directory:
        for options in (
            ["--hosts", "node-a,node-b", "--extra-names", names],
            ["--hosts", "node-a,node-b" if is_control else "node-a", "--remove-names", names],
            ["--hosts", "node-c"],
        ):
            subprocess.run([launcher, "certificates", "--dir", directory, *options], check=True, capture_output=True)
        keeps_address = FULL_ADDRESS in read_names(directory, "node-a")
        inherits_name = REMOVED_NAME in read_names(directory, "node-c")
    return keeps_address or inherits_name


if __name__ == "__main__":
    run_script(run_scenario)
