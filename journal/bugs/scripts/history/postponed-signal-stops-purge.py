"""Shows that one thrown signal, postponed for a timer's long step, stops the deletion of expired messages everywhere.

In `rating`, a timer precedes a costly multi-instance and a wait for the signal `portOpened`. Another process throws that
signal during the multi-instance. With --control, it throws `portClosed`.
"""

import subprocess
import time

from history_harness import Cluster, build_model, require_success, run_script

OBSERVATION_S = 140
MAX_LAG_S = 60
SIGNAL = '<signal id="signal" name="portOpened"/>'
RATING = ('<intermediateCatchEvent id="delay"><timerEventDefinition><timeDuration>PT1S</timeDuration>'
          '</timerEventDefinition></intermediateCatchEvent><scriptTask id="rate"><extensionElements>'
          '<zeebe:script expression="=sum(for i in 1..15000 return i * i)" resultVariable="total"/>'
          '</extensionElements><multiInstanceLoopCharacteristics><extensionElements>'
          '<zeebe:loopCharacteristics inputCollection="=for i in 1..10000 return i"/></extensionElements>'
          '</multiInstanceLoopCharacteristics></scriptTask>'
          '<intermediateCatchEvent id="wait"><signalEventDefinition signalRef="signal"/></intermediateCatchEvent>')
THROW_EVENT = '<intermediateThrowEvent id="throw"><signalEventDefinition signalRef="signal"/></intermediateThrowEvent>'


def get_watermark_lag_s(cluster: Cluster) -> float:
    text = require_success(cluster.send_request("GET", "/metrics"))
    line = next(line for line in text.splitlines() if line.startswith("tierflow_purge_watermark_timestamp_seconds"))
    return time.time() - float(line.split()[-1])


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, flags=["--partitions=4"]) as cluster:
        thrown_signal = SIGNAL.replace("portOpened", "portClosed") if is_control else SIGNAL
        cluster.deploy_model(build_model("rating", RATING, "delay rate wait", SIGNAL))
        cluster.deploy_model(build_model("thrower", THROW_EVENT, "throw", thrown_signal))
        instance_key = cluster.create_instance("rating", {})["processInstanceKey"]
        time.sleep(6)
        cluster.create_instance("thrower", {})
        time.sleep(OBSERVATION_S)
        lag_s = get_watermark_lag_s(cluster)
        print(f"The purge watermark lags by {lag_s:.0f} s; expected at most {MAX_LAG_S} s", flush=True)
        subprocess.run([cluster.launcher, "status", "--address", f"127.0.0.1:{base_port}"], check=False, timeout=60)
        if lag_s > MAX_LAG_S:
            require_success(cluster.send_command(f"/process-instances/{instance_key}/cancellation", {}))
            time.sleep(20)
            print(f"After the cancellation of {instance_key}, it lags by {get_watermark_lag_s(cluster):.0f} s")
        return lag_s > MAX_LAG_S


if __name__ == "__main__":
    run_script(check_bug)
