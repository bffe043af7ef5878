"""Runs one scenario of the Helm chart on a new control plane, and exits with 0 if it passes.

All but 'manifests' run the tarball from 'bin/build -Ptarball -DskipTests package'.
"""

import argparse
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from zone_failures.machines import start_router

from .control_plane import ControlPlane
from .lifecycle import check_lifecycle, check_plaintext
from .manifests import check_manifests

SCENARIOS = {"manifests": check_manifests, "lifecycle": check_lifecycle, "plaintext": check_plaintext}


def copy_logs(source_directory: Path, target_directory: Path) -> None:
    target_directory.mkdir(parents=True, exist_ok=True)
    for log_file in [*source_directory.glob("*.log"), *source_directory.glob("pod-*/*.log")]:
        shutil.copy(log_file, target_directory / "-".join(log_file.relative_to(source_directory).parts))


def main() -> None:
    parser = argparse.ArgumentParser("kubernetes-scenarios", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS, help="\n".join(f"{name}: {check.__doc__}" for name, check in SCENARIOS.items()))
    parser.add_argument("--log-directory", type=Path, help="receives the logs of the servers and containers")
    options = parser.parse_args()
    if options.scenario != "manifests" and not shutil.which("bwrap"):
        parser.error(f"the scenario {options.scenario} needs bwrap on the PATH, from the package bubblewrap")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    # The containers' user must be able to read the image.
    os.umask(0o022)
    start_router()
    with tempfile.TemporaryDirectory(prefix="kubernetes-scenarios-") as directory:
        plane = ControlPlane(Path(directory))
        try:
            plane.start_servers()
            SCENARIOS[options.scenario](plane)
            print(f"PASS {options.scenario}", flush=True)
        finally:
            plane.stop_servers()
            if options.log_directory:
                copy_logs(Path(directory), options.log_directory)


main()
