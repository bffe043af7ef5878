"""Shows that after a rollback, one message without a TTL makes a key's whole backlog of start messages start nothing.

Message 1 starts an instance, and messages 2 to 6 are buffered for an hour. The instance ends under a version with
another start event, which is then deleted. Message 7 has no TTL, and message 8 has one. The backlog should start
instances before message 8 does. With --control, message 7 has a TTL too.
"""

from typing import Any

from history_harness import Cluster, build_model, require_success, run_script
from late_timer_models import build_task

TTL_MS = 3_600_000
BACKLOG_NUMBERS = range(2, 7)


def build_shipment(message_name: str) -> str:
    start = '<startEvent id="start"><messageEventDefinition messageRef="message"/></startEvent>'
    model = build_model("shipment", build_task("work"), "work", f'<message id="message" name="{message_name}"/>')
    return model.replace('<startEvent id="start"/>', start)


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port) as cluster:

        def publish_message(number: int, ttl_ms: int) -> None:
            require_success(cluster.send_command("/messages/publication", {
                "name": "ordered", "correlationKey": "order", "timeToLive": ttl_ms, "messageId": str(number),
                "variables": {"number": number}}))

        def complete_next_job() -> Any:
            """Returns the number of the message that started the job's instance, or None without a job."""
            poll = {"type": "result", "timeout": 60_000, "maxJobsToActivate": 1, "requestTimeout": 3_000}
            for job in require_success(cluster.send_command("/jobs/activation", poll))["jobs"]:
                require_success(cluster.send_command(f"/jobs/{job['jobKey']}/completion", {}))
                return job["variables"]["number"]
            return None

        cluster.deploy_model(build_shipment("ordered"))
        for number in (1, *BACKLOG_NUMBERS):
            publish_message(number, TTL_MS)
        definition_key = cluster.deploy_model(build_shipment("booked"))["processDefinitionKey"]
        complete_next_job()
        require_success(cluster.send_command(f"/resources/{definition_key}/deletion", {}))
        publish_message(7, TTL_MS if is_control else 0)
        publish_message(8, TTL_MS)
        started_numbers = list(iter(complete_next_job, None))
        items = require_success(
            cluster.send_command("/messages/search", {"filter": {"correlationKey": "order"}}))["items"]
    unconsumed_ids = [item["messageId"] for item in items if not item["consumedBy"]]
    print(f"Messages {started_numbers} started instances; buffered without a consumer: {unconsumed_ids}")
    return len(set(BACKLOG_NUMBERS) - set(started_numbers)) > 1


if __name__ == "__main__":
    run_script(check_bug)
