"""Shows that failed-node-lease ends the leases of running jobs after all nodes got SIGTERM together.

A worker takes jobs with a timeout of 10 minutes. After the restart, a second worker polls. With --control, only the
first worker's node is restarted.
"""

import time

from history_harness import Cluster, build_model, run_script

FAILED_NODE_LEASE_S = 10
JOB_COUNT = 300
NODE_COUNT = 3
SERVICE_TASK = ('<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="label"/></extensionElements>'
                "</serviceTask>")


def count_polled_jobs(cluster: Cluster, node_id: int) -> int:
    status, body = cluster.send_request("POST", "/v2/jobs/activation", {
        "type": "label", "timeout": 600_000, "maxJobsToActivate": JOB_COUNT, "requestTimeout": 1000}, node_id)
    return len(body["jobs"]) if status == 200 else 0


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    repeat_count = 0
    flags = [f"--failed-node-lease={FAILED_NODE_LEASE_S}s", "--shutdown-grace=5s"]
    with Cluster(launcher, base_port, NODE_COUNT, flags) as cluster:
        cluster.deploy_model(build_model("shipment", SERVICE_TASK, "task"))
        for worker_node_id in range(NODE_COUNT):
            for _ in range(JOB_COUNT):
                cluster.create_instance("shipment", {})
            leased_count = 0
            while leased_count < JOB_COUNT:
                leased_count += count_polled_jobs(cluster, worker_node_id)
            node_ids = [worker_node_id] if is_control else range(NODE_COUNT)
            for node_id in node_ids:
                cluster.processes[node_id].terminate()
            for node_id in node_ids:
                cluster.processes.pop(node_id).wait()
            for node_id in node_ids:
                cluster.start_node(node_id)
            cluster.wait_until_ready()
            deadline = time.monotonic() + 1.5 * FAILED_NODE_LEASE_S
            while time.monotonic() < deadline:
                repeat_count += count_polled_jobs(cluster, worker_node_id)
    print(f"Expected 0 repeated deliveries, got {repeat_count}")
    return repeat_count > 0


if __name__ == "__main__":
    run_script(check_bug)
