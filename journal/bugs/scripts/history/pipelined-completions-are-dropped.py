"""Shows that a node drops the job completions that wait behind another request when their client disconnects.

The client writes its completions to one HTTP/1.1 connection and closes it. With --control, it writes each to a
connection of its own, and closes that in the same way.
"""

import socket
import time

from history_harness import Cluster, SetupError, build_model, require_success, run_script

JOB_COUNT = 30
SETTLE_TIME_S = 5
SERVICE_TASK = ('<serviceTask id="task"><extensionElements><zeebe:taskDefinition type="label"/></extensionElements>'
                "</serviceTask>")


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port) as cluster:
        cluster.deploy_model(build_model("shipment", SERVICE_TASK, "task"))
        for _ in range(JOB_COUNT):
            cluster.create_instance("shipment", {})
        jobs = require_success(cluster.send_command("/jobs/activation", {
            "type": "label", "timeout": 600_000, "maxJobsToActivate": JOB_COUNT, "requestTimeout": -1}))["jobs"]
        if len(jobs) != JOB_COUNT:
            raise SetupError(f"expected {JOB_COUNT} jobs, got {len(jobs)}")
        requests = [f"POST /v2/jobs/{job['jobKey']}/completion HTTP/1.1\r\nHost: localhost\r\n"
                    "Content-Length: 2\r\n\r\n{}" for job in jobs]
        for payload in requests if is_control else ["".join(requests)]:
            with socket.create_connection(("127.0.0.1", base_port + 1)) as connection:
                connection.sendall(payload.encode())
        time.sleep(SETTLE_TIME_S)
        dropped_count = sum(
            cluster.send_request("GET", f"/v2/process-instances/{job['processInstanceKey']}")[0] == 200 for job in jobs)
        print(f"{dropped_count} of {JOB_COUNT} completions were not applied")
        return dropped_count > 0


if __name__ == "__main__":
    run_script(check_bug)
