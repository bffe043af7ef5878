"""Runs correlated failures on 6 to 9 nodes in three zones, each on a new cluster under a checked load.

A scenario passes if every key and deployments serve again within 15 s, all answers are right, and the cluster becomes
healthy. It may need one given command of an operator only if a surviving machine has rebooted.
Exits with 0 if all pass, 1 if one fails, and 2 if the set-up failed.
TIERFLOW_JAVA_OPTIONS replaces the nodes' small heap and C1-only compiler.
"""

import argparse
import asyncio
import contextlib
import re
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from .cluster import Cluster
from .load import DEPLOYMENT_PROBE, KEY_COUNT
from .machines import SetupError, start_router
from .run import Run
from .scenarios import SCENARIOS, Scenario

MAX_OUTAGE_SECONDS = 15


async def run_scenario(cluster: Cluster, name: str, scenario: Scenario) -> bool:
    """Prints the scenario's events and result. Returns whether it passed."""
    print(f"{name}:", flush=True)
    run = Run(cluster)
    try:
        cluster.start_nodes(cluster.initial_ids)
        await run.load.start_load()
        await asyncio.sleep(4)
        run.start_time = run.measurement_start_time = time.monotonic()
        await scenario.function(run)
        waits = run.load.get_longest_waits(run.measurement_start_time)
        await run.load.finish_load()
        exited_ids = sorted(cluster.processes.keys() - set(cluster.get_running_nodes()))
    finally:
        run.load.cancel_tasks()
        cluster.close()
    deployment_seconds = waits.pop(DEPLOYMENT_PROBE, 0)
    stopped_count = sum(seconds > MAX_OUTAGE_SECONDS for seconds in waits.values())
    failures = run.failures + run.load.violations[:5] + [text for is_failed, text in [
        (stopped_count > 0, f"{stopped_count} of {KEY_COUNT} keys were unusable for over {MAX_OUTAGE_SECONDS} s"),
        (deployment_seconds > MAX_OUTAGE_SECONDS, f"deployments waited for over {MAX_OUTAGE_SECONDS} s"),
        (not re.fullmatch(f"({scenario.permitted_command or ''})?", "; ".join(run.recovery_commands)), "that is not permitted"),
        (bool(exited_ids), f"nodes {exited_ids} exited")] if is_failed]
    print(f"{'FAIL' if failures else 'PASS'} {name}: longest wait {max(waits.values()):.1f} s for a key and "
          f"{deployment_seconds:.1f} s for a deployment; {len(run.load.violations)} violations in {run.load.check_count} checks"
          + (f"; an operator ran {run.recovery_commands}" if run.recovery_commands else "")
          + "".join(f"; {failure}" for failure in failures), flush=True)
    return not failures


def run_in_new_directory(launcher: str, name: str, log_directory: Path | None) -> bool:
    scenario = SCENARIOS[name]
    with tempfile.TemporaryDirectory(prefix="zone-failures-") as directory, contextlib.ExitStack() as cleanup:
        if log_directory:
            cleanup.callback(copy_logs, Path(directory), log_directory / name)
        cluster = Cluster(launcher, Path(directory), scenario.node_count, scenario.settings)
        return asyncio.run(run_scenario(cluster, name, scenario))


def copy_logs(source_directory: Path, target_directory: Path) -> None:
    target_directory.mkdir(parents=True, exist_ok=True)
    for log_file in source_directory.glob("*.log"):
        shutil.copy(log_file, target_directory)


def main() -> int:
    parser = argparse.ArgumentParser("zone-failures", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help="default: all")
    parser.add_argument("--list", action="store_true", help="describe the scenarios")
    parser.add_argument("--log-directory", type=Path, help="receives the nodes' logs")
    launcher, *arguments = sys.argv[1:]
    options = parser.parse_args(arguments)
    if unknown_names := set(options.scenarios) - SCENARIOS.keys():
        parser.error(f"unknown scenarios {sorted(unknown_names)}; see --list")
    names = options.scenarios or list(SCENARIOS)
    if options.list:
        print("\n".join(f"{name:30} {SCENARIOS[name].function.func.__doc__}" for name in names))
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        start_router()
        failed_names = [name for name in names if not run_in_new_directory(launcher, name, options.log_directory)]
    except SetupError as error:
        print(f"The set-up failed: {error}")
        return 2
    print(f"{len(names) - len(failed_names)} of {len(names)} scenarios passed" + "".join(f"; {name} failed" for name in failed_names))
    return int(bool(failed_names))


sys.exit(main())
