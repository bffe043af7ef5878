"""Shows that one message to an instance with an endless loop stops a feed for all other keys, and then aborts it.

The first batch has that message. The others have 1,000 unrelated keys each. With --control, the loop ends at once.
"""

import threading
import time

from feed_client import FeedStream, encode_batch
from history_harness import Cluster, require_success, run_script
from loop_model import create_loop_instance

OTHER_BATCH_COUNT = 40
TTL_MS = 600_000
CHECK_DELAY_S = 45


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    batches = [encode_batch(["looping"], TTL_MS, {})] + [
        encode_batch([f"other-{batch}-{index}" for index in range(1000)], TTL_MS, {"label": "x" * 200})
        for batch in range(OTHER_BATCH_COUNT)]
    with Cluster(launcher, base_port, flags=["--partitions=2"]) as cluster:
        def send_batches() -> None:
            feed.send_data(b"".join(batches))
            feed.wait_for_results(len(batches))

        def print_progress() -> None:
            stored_count = sum(
                len(require_success(cluster.send_command(
                    "/messages/search", {"filter": {"correlationKey": f"other-{batch}-0"}}))["items"])
                for batch in range(OTHER_BATCH_COUNT))
            print(f"After {time.monotonic() - start_time:.0f} s: {feed.result_count} of {len(batches)} results, "
                  f"{stored_count} of {OTHER_BATCH_COUNT} unrelated batches stored, end of stream: {feed.end_cause}")

        create_loop_instance(cluster, "looping", "looping", 1 if is_control else -1)
        feed = FeedStream(base_port)
        start_time = time.monotonic()
        sender = threading.Thread(target=send_batches, daemon=True)
        sender.start()
        for _ in range(2):
            sender.join(CHECK_DELAY_S)
            print_progress()
        return feed.result_count < len(batches) or feed.end_cause is not None


if __name__ == "__main__":
    run_script(check_bug)
