"""Shows that a forward correction of the clocks during a resize expires messages and fires timers of moving slots.

A client publishes messages with a TTL of one hour, and creates instances with a timer of one hour. The clocks of all
three nodes then step two hours back, and are corrected while a resize moves slots. No node stops. A correction must
coincide with the end of a move, so the script delays the links and repeats the error throughout up to ROUND_COUNT
resizes. With --control, the errors and corrections precede each resize. The script needs libfaketime.
"""

import asyncio
import contextlib
import glob
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from history_harness import Cluster, SetupError, build_model, require_success, run_script

PROXY_HOST = "127.0.0.2"
LINK_DELAY_S = 0.04
NODE_COUNT = 3
CLOCK_ERROR_S = -7200
STEP_INTERVAL_S = 2.1
CONTROL_CORRECTION_COUNT = 6
ROUND_COUNT = 4
KEY_COUNT = 600
PARTITION_COUNTS = (9, 3)
TIMER = ('<intermediateCatchEvent id="wait"><timerEventDefinition><timeDuration>PT1H</timeDuration>'
         "</timerEventDefinition></intermediateCatchEvent>")


class ClockCluster(Cluster):
    """The system clocks of all nodes have the offset in one file. Their monotonic clocks are unchanged."""

    def set_clock_offset(self, offset_s: int) -> None:
        with open(f"{self.directory}/clock.tmp", "w") as file:
            file.write(f"{offset_s:+}\n")
        os.replace(f"{self.directory}/clock.tmp", f"{self.directory}/clock")

    def start_node(self, node_id: int) -> None:
        libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        if not libraries:
            raise SetupError("libfaketime is not installed")
        self.set_clock_offset(0)
        os.environ.update(LD_PRELOAD=libraries[0], FAKETIME_TIMESTAMP_FILE=f"{self.directory}/clock",
                          FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1",
                          FAKETIME_FORCE_MONOTONIC_FIX="0")
        super().start_node(node_id)
        del os.environ["LD_PRELOAD"]

    def list_terms_and_offsets(self) -> list[tuple[int, int]]:
        partitions = require_success(self.send_request("GET", "/status"))["partitions"]
        return [(engine["term"], partition["timeOffsetMillis"])
                for partition in partitions for engine in partition["engines"]]

    def wait_for_calendar_offset(self, offset_s: int) -> None:
        deadline = time.monotonic() + 180
        while time.monotonic() < deadline:
            instance_key = self.create_instance("timer", {})["processInstanceKey"]
            instance = require_success(self.send_request("GET", f"/v2/process-instances/{instance_key}"))
            if abs(datetime.fromisoformat(instance["startDate"]).timestamp() - time.time() - offset_s) < 60:
                return
            time.sleep(1)
        raise SetupError(f"the dates do not follow the clock offset of {offset_s} s")


async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            loop.call_later(LINK_DELAY_S, writer.write, data)
    loop.call_later(LINK_DELAY_S, writer.close)


async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1])
    except OSError:
        writer.close()
        return
    await asyncio.gather(forward_bytes(reader, node_writer), forward_bytes(node_reader, writer))


def start_delay_proxy(base_port: int) -> None:
    loop = asyncio.new_event_loop()
    for node_id in range(NODE_COUNT):
        loop.run_until_complete(asyncio.start_server(serve_connection, PROXY_HOST, base_port + 10 * node_id + 2))
    threading.Thread(target=loop.run_forever, daemon=True).start()


def is_message_listed(cluster: Cluster, correlation_key: str) -> bool:
    query = {"filter": {"correlationKey": correlation_key}}
    return bool(require_success(cluster.send_command("/messages/search", query))["items"])


def is_instance_running(cluster: Cluster, instance_key: str) -> bool:
    response = cluster.send_request("GET", f"/v2/process-instances/{instance_key}")
    return response[0] != 404 and bool(require_success(response))


def repeat_clock_error(cluster: ClockCluster) -> None:
    """Ends with correct clocks. After the first error, the nodes follow each of these steps at once."""
    for offset_s in (CLOCK_ERROR_S, 0):
        cluster.set_clock_offset(offset_s)
        time.sleep(STEP_INTERVAL_S)


def resize_and_correct_clocks(cluster: ClockCluster, partition_count: int, is_control: bool) -> int:
    """Returns the number of corrections."""
    correction_count = CONTROL_CORRECTION_COUNT if is_control else 0
    for _ in range(correction_count):
        repeat_clock_error(cluster)
    with ThreadPoolExecutor(1) as pool:
        resize = pool.submit(cluster.run_command, "resize", "--partitions", str(partition_count), "--wait")
        while not is_control and not resize.done():
            repeat_clock_error(cluster)
            correction_count += 1
        resize.result()
    return correction_count


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    start_delay_proxy(base_port)
    with ClockCluster(launcher, base_port, NODE_COUNT, ["--partitions=3"], PROXY_HOST) as cluster, \
            ThreadPoolExecutor(32) as pool:
        cluster.deploy_model(build_model("timer", TIMER, "wait"))
        start_time = time.monotonic()
        correlation_keys = [f"shipment-{index}" for index in range(KEY_COUNT)]
        list(pool.map(lambda key: require_success(cluster.send_command(
            "/messages/publication", {"name": "scan", "correlationKey": key, "timeToLive": 3_600_000})),
            correlation_keys))
        instance_keys = list(pool.map(
            lambda _: cluster.create_instance("timer", {})["processInstanceKey"], range(KEY_COUNT)))
        cluster.set_clock_offset(CLOCK_ERROR_S)
        cluster.wait_for_calendar_offset(CLOCK_ERROR_S)
        for round_index in range(ROUND_COUNT):
            correction_count = resize_and_correct_clocks(cluster, PARTITION_COUNTS[round_index % 2], is_control)
            expired_count = KEY_COUNT - sum(pool.map(lambda key: is_message_listed(cluster, key), correlation_keys))
            fired_count = KEY_COUNT - sum(pool.map(lambda key: is_instance_running(cluster, key), instance_keys))
            print(f"After {time.monotonic() - start_time:.0f} s and {correction_count} more corrections: "
                  f"of {KEY_COUNT} each, {expired_count} messages have expired and {fired_count} timers have fired")
            print(f"Terms and time offsets of the engines: {cluster.list_terms_and_offsets()}", flush=True)
            if expired_count or fired_count:
                return True
    return False


if __name__ == "__main__":
    run_script(check_bug)
