"""Shows that a signal misses the waits behind two date timers if a burst delays the first one past both dates.

The broadcast is sent 200 ms after the second date, and no node fails. With --control, only that timer exists.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, SetupError, build_model, require_success, run_script
from late_timer_models import build_timer

INSTANCE_COUNT = 5000
WAIT = '<intermediateCatchEvent id="wait"><signalEventDefinition signalRef="depart"/></intermediateCatchEvent>'


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, flags=["--partitions=1"]) as cluster, ThreadPoolExecutor(16) as pool:
        due_time = int(time.time()) + 30
        elements = ("" if is_control else build_timer("first", due_time)) + build_timer("second", due_time + 0.1) + WAIT
        cluster.deploy_model(build_model("shipment", elements, "second wait" if is_control else "first second wait",
                                         '<signal id="depart" name="depart"/>'))
        keys = list(pool.map(
            lambda _: cluster.create_instance("shipment", {})["processInstanceKey"], range(INSTANCE_COUNT)))
        if time.time() > due_time:
            raise SetupError("the set-up ended after due_time")
        time.sleep(due_time + 0.3 - time.time())
        require_success(cluster.send_command("/signals/broadcast", {"signalName": "depart"}))
        time.sleep(3)
        missed_count = sum(
            pool.map(lambda key: cluster.send_request("GET", f"/v2/process-instances/{key}")[0] == 200, keys))
    print(f"{missed_count} of {INSTANCE_COUNT} instances missed a signal that was sent 200 ms after their last date")
    return missed_count > 0


if __name__ == "__main__":
    run_script(check_bug)
