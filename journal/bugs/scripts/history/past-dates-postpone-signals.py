"""Shows that a past date behind a punctual timer postpones most broadcasts by 500 ms, without any fault.

About 80 instances a second run a duration, a past date and a signal catch event. One client broadcasts that signal
in sequence. With --control, the past date is left out.
"""

import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import Cluster, build_model, require_success, run_script
from late_timer_models import build_timer

CREATOR_COUNT = 4
OBSERVATION_S = 10
MAX_MEDIAN_LATENCY_S = 0.3


def create_instances(cluster: Cluster, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.04):
        cluster.create_instance("shipment", {})


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    elements = (
        '<intermediateCatchEvent id="delay"><timerEventDefinition><timeDuration>PT0.5S</timeDuration>'
        f'</timerEventDefinition></intermediateCatchEvent>{build_timer("date", time.time() - 3_600)}'
        '<intermediateCatchEvent id="wait"><signalEventDefinition signalRef="release"/></intermediateCatchEvent>')
    path = "delay wait" if is_control else "delay date wait"
    stop_event = threading.Event()
    latencies_s: list[float] = []
    with Cluster(launcher, base_port, flags=["--partitions=4"]) as cluster, ThreadPoolExecutor(CREATOR_COUNT) as pool:
        cluster.deploy_model(build_model("shipment", elements, path, '<signal id="release" name="release"/>'))
        creators = [pool.submit(create_instances, cluster, stop_event) for _ in range(CREATOR_COUNT)]
        try:
            time.sleep(3)
            while sum(latencies_s) < OBSERVATION_S:
                start_time = time.monotonic()
                require_success(cluster.send_command("/signals/broadcast", {"signalName": "release"}))
                latencies_s.append(time.monotonic() - start_time)
        finally:
            stop_event.set()
        for creator in creators:
            creator.result()
    median_s = statistics.median(latencies_s)
    print(f"{len(latencies_s)} broadcasts, median latency {median_s:.3f} s; expected at most {MAX_MEDIAN_LATENCY_S} s")
    return median_s > MAX_MEDIAN_LATENCY_S


if __name__ == "__main__":
    run_script(check_bug)
