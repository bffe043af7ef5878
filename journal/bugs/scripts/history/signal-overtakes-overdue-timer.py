"""Shows that a signal misses the waits of timers that were due before it was sent.

The timers of all instances become due while the node is stopped. The script broadcasts once the node is ready again.
With --control, it first waits until the partitions have fired all timers.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, SetupError, build_model, require_success, run_script

INSTANCE_COUNT = 3000
DELAY_S = 20
CONTROL_MARGIN_S = 20
ELEMENTS = (f'<intermediateCatchEvent id="delay"><timerEventDefinition><timeDuration>PT{DELAY_S}S</timeDuration>'
            '</timerEventDefinition></intermediateCatchEvent><intermediateCatchEvent id="wait">'
            '<signalEventDefinition signalRef="release"/></intermediateCatchEvent>')


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, flags=["--partitions=4"]) as cluster, ThreadPoolExecutor(8) as pool:
        cluster.deploy_model(build_model("shipment", ELEMENTS, "delay wait", '<signal id="release" name="release"/>'))
        first_due_time = time.monotonic() + DELAY_S
        instance_keys = [instance["processInstanceKey"] for instance in pool.map(
            lambda _: cluster.create_instance("shipment", {}), range(INSTANCE_COUNT))]
        cluster.stop_node(0)
        if time.monotonic() > first_due_time:
            raise SetupError(f"the creations took longer than {DELAY_S} s")
        time.sleep(DELAY_S + 2)
        cluster.start_node(0)
        cluster.wait_until_ready()
        time.sleep(CONTROL_MARGIN_S if is_control else 0)
        start_time = time.monotonic()
        for _ in range(6):
            response = cluster.send_command("/signals/broadcast", {"signalName": "release"}, {"idempotency-key": "1"})
            if response[0] != 504:
                break
        require_success(response)
        duration_s = time.monotonic() - start_time
        waiting_count = sum(pool.map(
            lambda key: cluster.send_request("GET", f"/v2/process-instances/{key}")[0] == 200, instance_keys))
    print(f"The broadcast took {duration_s:.1f} s, and {waiting_count} of {INSTANCE_COUNT} instances missed it")
    return waiting_count > 0


if __name__ == "__main__":
    run_script(check_bug)
