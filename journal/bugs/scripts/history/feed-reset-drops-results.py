"""Shows that a node resets a feed without a status, and drops the results of batches that it has applied in part.

Seven feeds upload batches of 10 MB, which are within all limits, and are 90% done. An eighth sends a small batch and
then such a batch too. With --control, each of the seven uploads ends before the next begins.
"""

import os
import time

from feed_client import FeedStream, encode_batch
from history_harness import Cluster, require_success, run_script

OTHER_FEED_COUNT = 7
SMALL_BATCH_MESSAGE_COUNT = 5_000
TTL_MS = 600_000


def count_messages(cluster: Cluster, correlation_key: str) -> int:
    message_count = 0
    page: dict[str, object] = {"limit": 1000}
    while True:
        body = require_success(
            cluster.send_command("/messages/search", {"filter": {"correlationKey": correlation_key}, "page": page}))
        message_count += len(body["items"])
        if not body["page"]["endCursor"]:
            return message_count
        page["after"] = body["page"]["endCursor"]


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    # The default heap, because the node's buffer limits assume it.
    os.environ.setdefault("TIERFLOW_JAVA_OPTIONS", "")
    large_batch = encode_batch([f"parcel-{index}" for index in range(10_000)], 0, {"label": "x" * 1000})
    sent_bytes = len(large_batch) if is_control else len(large_batch) * 9 // 10
    with Cluster(launcher, base_port) as cluster:
        other_feeds = [FeedStream(base_port) for _ in range(OTHER_FEED_COUNT)]
        for other_feed in other_feeds:
            other_feed.send_data(large_batch[:sent_bytes])
            other_feed.wait_for_results(1 if is_control else 0)
        feed = FeedStream(base_port)
        feed.send_data(encode_batch(["s-1"] * SMALL_BATCH_MESSAGE_COUNT, TTL_MS, {}) + large_batch)
        feed.wait_for_results(2)
        time.sleep(2)
        print(f"The feed got {feed.result_count} of 2 results; its end: {feed.end_cause}")
        print(f"{count_messages(cluster, 's-1')} of the first batch's {SMALL_BATCH_MESSAGE_COUNT} messages are stored")
        return feed.result_count == 0 or feed.end_cause not in (None, "trailers")


if __name__ == "__main__":
    run_script(check_bug)
