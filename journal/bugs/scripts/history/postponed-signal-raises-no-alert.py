"""Shows that a thrown signal which waits for minutes appears neither in `engine_outbox_wait_seconds` nor in `status`.

The models are those of postponed-signal-stops-purge.py. With --control, the signal has another name and does not wait.
"""

import importlib
import time

from history_harness import Cluster, build_model, require_success, run_script

models = importlib.import_module("postponed-signal-stops-purge")

OBSERVATION_S = 150
# The threshold of packaging/alerts.yml.
ALERT_THRESHOLD_S = 120


def get_outbox_wait_s(cluster: Cluster) -> float:
    lines = require_success(cluster.send_request("GET", "/metrics")).splitlines()
    return max(float(line.split()[-1]) for line in lines if line.startswith("tierflow_engine_outbox_wait_seconds"))


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, flags=["--partitions=4"]) as cluster:
        thrown_signal = models.SIGNAL.replace("portOpened", "portClosed") if is_control else models.SIGNAL
        cluster.deploy_model(build_model("rating", models.RATING, "delay rate wait", models.SIGNAL))
        cluster.deploy_model(build_model("thrower", models.THROW_EVENT, "throw", thrown_signal))
        cluster.create_instance("rating", {})
        time.sleep(6)
        thrower_key = cluster.create_instance("thrower", {})["processInstanceKey"]
        max_wait_s = 0.0
        for _ in range(OBSERVATION_S):
            time.sleep(1)
            max_wait_s = max(max_wait_s, get_outbox_wait_s(cluster))
        is_waiting = cluster.send_request("GET", f"/v2/process-instances/{thrower_key}")[0] == 200
        problems = require_success(cluster.send_request("GET", "/status"))["problems"]
    print(f"The thrower still waits: {is_waiting}; highest outbox wait: {max_wait_s:.0f} s; problems: {problems}")
    return is_waiting and max_wait_s <= ALERT_THRESHOLD_S and not problems


if __name__ == "__main__":
    run_script(check_bug)
