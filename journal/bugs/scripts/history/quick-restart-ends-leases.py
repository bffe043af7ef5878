"""Shows that failed-node-lease ends the leases of a node that has restarted well within that time.

A worker takes a job with a timeout of 10 minutes through node 2. That node is stopped with SIGTERM and started at once,
as in a rolling restart. A second worker polls node 0. With --control, node 2 is paused for a similar time instead.
"""

import signal
import time

from history_harness import Cluster, SetupError, build_model, run_script

FAILED_NODE_LEASE_S = 40
PAUSE_S = 15
WORKER_NODE_ID = 2
SERVICE_TASK = ('<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="label"/></extensionElements>'
                "</serviceTask>")


def try_activate_job(cluster: Cluster, node_id: int) -> bool:
    status, body = cluster.send_request("POST", "/v2/jobs/activation", {
        "type": "label", "timeout": 600_000, "maxJobsToActivate": 1, "requestTimeout": 3000}, node_id)
    return status == 200 and bool(body["jobs"])


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3, [f"--failed-node-lease={FAILED_NODE_LEASE_S}s"]) as cluster:
        cluster.deploy_model(build_model("shipment", SERVICE_TASK, "task"))
        cluster.create_instance("shipment", {})
        if not try_activate_job(cluster, WORKER_NODE_ID):
            raise SetupError("the first worker got no job")
        if is_control:
            silence_start = time.monotonic()
            cluster.processes[WORKER_NODE_ID].send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_S)
            cluster.processes[WORKER_NODE_ID].send_signal(signal.SIGCONT)
        else:
            cluster.stop_node(WORKER_NODE_ID)
            silence_start = time.monotonic()
            cluster.start_node(WORKER_NODE_ID)
        cluster.wait_until_ready(FAILED_NODE_LEASE_S * 0.75)
        print(f"Node {WORKER_NODE_ID} was ready again after {time.monotonic() - silence_start:.1f} s")
        while time.monotonic() - silence_start < 2 * FAILED_NODE_LEASE_S:
            if try_activate_job(cluster, 0):
                print(f"Expected no job for the second worker, got it after {time.monotonic() - silence_start:.1f} s")
                return True
    return False


if __name__ == "__main__":
    run_script(check_bug)
