"""Shows that one message to an instance with an endless loop stops the deletion of expired messages in all partitions.

With --control, the loop ends at once.
"""

import subprocess
import time

from history_harness import Cluster, require_success, run_script
from loop_model import create_loop_instance

OBSERVATION_S = 140
MAX_LAG_S = 60


def get_watermark_lag_s(cluster: Cluster) -> float:
    text = require_success(cluster.send_request("GET", "/metrics"))
    line = next(line for line in text.splitlines() if line.startswith("tierflow_purge_watermark_timestamp_seconds"))
    return time.time() - float(line.split()[-1])


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, flags=["--partitions=4"]) as cluster:
        instance_key = create_loop_instance(cluster, "main", "main", 1 if is_control else -1)
        print("Publication:", cluster.send_command(
            "/messages/publication", {"name": "scan", "correlationKey": "main"}))
        time.sleep(OBSERVATION_S)
        lag_s = get_watermark_lag_s(cluster)
        print(f"The purge watermark lags by {lag_s:.0f} s; expected at most {MAX_LAG_S} s", flush=True)
        subprocess.run([cluster.launcher, "status", "--address", f"127.0.0.1:{base_port}"], check=False, timeout=60)
        if is_control:
            return lag_s > MAX_LAG_S
        require_success(cluster.send_command(f"/process-instances/{instance_key}/cancellation", {}))
        time.sleep(25)
        print(f"After the cancellation of {instance_key}, it lags by {get_watermark_lag_s(cluster):.0f} s")
        return lag_s > MAX_LAG_S


if __name__ == "__main__":
    run_script(check_bug)
