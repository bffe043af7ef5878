"""Shows that a lease extension is acknowledged and dropped if an update of the retries had the same idempotency-key.

The job is then handed to a second worker while the first believes that it holds the lease. With --control, the two
updates have different keys.
"""

from typing import Any

from history_harness import Cluster, build_model, require_success, run_script

LEASE_MS = 3_000
EXTENDED_LEASE_MS = 600_000
SERVICE_TASK = ('<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="label"/></extensionElements>'
                "</serviceTask>")


def activate_jobs(cluster: Cluster) -> Any:
    return require_success(cluster.send_command("/jobs/activation", {
        "type": "label", "timeout": LEASE_MS, "maxJobsToActivate": 1, "requestTimeout": 2 * LEASE_MS}))["jobs"]


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port) as cluster:
        cluster.deploy_model(build_model("shipment", SERVICE_TASK, "task"))
        cluster.create_instance("shipment", {})
        job_key = activate_jobs(cluster)[0]["jobKey"]
        for field, value in (("retries", 5), ("timeout", EXTENDED_LEASE_MS)):
            headers = {"idempotency-key": f"attempt-1-{field}" if is_control else "attempt-1"}
            require_success(
                cluster.send_request("PATCH", f"/v2/jobs/{job_key}", {"changeset": {field: value}}, headers=headers))
        job_count = len(activate_jobs(cluster))
        print(f"After an acknowledged extension to {EXTENDED_LEASE_MS} ms, the next poll got {job_count} jobs")
        return job_count > 0


if __name__ == "__main__":
    run_script(check_bug)
