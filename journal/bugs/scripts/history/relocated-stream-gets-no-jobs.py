"""Shows that a stream with one long job gets no further job after another node has restarted.

Node 0 has one stream for each job type, and each stream has one unfinished job. Node 2 restarts. The script then
creates a second job of each type, for which every stream has capacity. With --control, no node restarts.
"""

import threading
import time

from feed_client import DATA, END_HEADERS, END_STREAM, HEADERS, FeedStream, encode_field, encode_varint
from history_harness import Cluster, SetupError, build_model, run_script

STREAM_COUNT = 9
LEASE_MS = 3_600_000
BALANCING_TIME_S = 20
DELIVERY_TIMEOUT_S = 40
JOB_STREAM_ID = 3
TASK = '<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="=type"/></extensionElements></serviceTask>'


def open_job_stream(port: int, job_type: str) -> FeedStream:
    """Calls StreamActivatedJobs on the connection of an idle feed, whose result_count then counts the jobs."""
    stream = FeedStream(port)
    headers = {":method": "POST", ":scheme": "http", ":path": "/gateway_protocol.Gateway/StreamActivatedJobs",
               ":authority": f"127.0.0.1:{port}", "content-type": "application/grpc", "te": "trailers"}
    stream.send_frame(HEADERS, END_HEADERS, JOB_STREAM_ID, b"".join(
        b"\0" + bytes([len(name)]) + name.encode() + bytes([len(value)]) + value.encode()
        for name, value in headers.items()))
    request = encode_field(1, job_type.encode()) + encode_field(2, b"worker") + b"\x18" + encode_varint(LEASE_MS)
    stream.send_frame(DATA, END_STREAM, JOB_STREAM_ID, b"\0" + len(request).to_bytes(4) + request)
    stream.socket.settimeout(None)
    threading.Thread(target=stream.wait_for_results, args=(2,), daemon=True).start()
    return stream


def deliver_jobs(cluster: Cluster, streams: list[FeedStream], expected_count: int) -> list[FeedStream]:
    """Creates one job per stream, and returns the streams with fewer than expected_count jobs after the timeout."""
    for index in range(len(streams)):
        cluster.create_instance("shipment", {"type": f"type-{index}"})
    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while time.monotonic() < deadline and any(stream.result_count < expected_count for stream in streams):
        time.sleep(0.2)
    return [stream for stream in streams if stream.result_count < expected_count]


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3) as cluster:
        cluster.deploy_model(build_model("shipment", TASK, "task"))
        time.sleep(5)
        streams = [open_job_stream(base_port, f"type-{index}") for index in range(STREAM_COUNT)]
        if deliver_jobs(cluster, streams, 1):
            raise SetupError("a stream did not get its first job")
        if not is_control:
            cluster.stop_node(2)
            cluster.start_node(2)
            cluster.wait_until_ready()
        time.sleep(BALANCING_TIME_S)
        starved_count = sum(stream.end_cause is None for stream in deliver_jobs(cluster, streams, 2))
    print(f"{starved_count} of {STREAM_COUNT} streams stayed open and got no second job in {DELIVERY_TIMEOUT_S} s")
    return starved_count > 0


if __name__ == "__main__":
    run_script(check_bug)
