"""Shows that a Node.js streaming worker loses its stream for good, minutes after its node was briefly cut off.

A call that fails during the cut makes the node send GOAWAY. grpc-js cannot send its next keepalive ping on that
connection, and ends the stream, which the SDK does not reopen. That ping is due 6 minutes after the worker's start,
unless the SDK's setting GRPC_KEEPALIVE_TIME_MS is in the environment. Exits with 1 if the worker then completes fewer
than 100 jobs in 15 s. With --control, there is no cut. The script needs haproxy.
"""

import os
import signal
import time

from client_harness import HOST, SCRIPT_DIRECTORY, SetupError, build_job_model, run_script, wait_until
from proxied_cluster import ISOLATED_NODE_ID, ProxiedCluster

CUT_S = 12
JOB_COUNT = 100
COMPLETION_TIMEOUT_S = 15
KEEPALIVE_S = int(os.environ.get("GRPC_KEEPALIVE_TIME_MS", "360000")) / 1000


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with ProxiedCluster(launcher, base_port, 3) as cluster:
        cluster.deploy_model(build_job_model("label"))
        output_path = cluster.directory / "worker.txt"
        with open(output_path, "w") as output:
            worker = cluster.start_process(
                ["node", SCRIPT_DIRECTORY / "publishing-stream-worker.js",
                 f"grpc://{HOST}:{cluster.get_grpc_port(ISOLATED_NODE_ID)}", "label"],
                stdout=output, stderr=output, env={**os.environ, "NODE_PATH": str(cluster.install_node_modules())})
        wait_until(lambda: "\nstarted" in output_path.read_text(), "the worker's start")
        start_time = time.monotonic()

        def run_jobs() -> int:
            """Creates JOB_COUNT jobs, and returns how many the worker completes within COMPLETION_TIMEOUT_S."""
            initial_count = output_path.read_text().count("\ncompleted")
            for _ in range(JOB_COUNT):
                cluster.create_instance("label", node_id=1)
            deadline = time.monotonic() + COMPLETION_TIMEOUT_S
            completed_count = 0
            while completed_count < JOB_COUNT and time.monotonic() < deadline:
                time.sleep(0.2)
                completed_count = output_path.read_text().count("\ncompleted") - initial_count
            print(f"{time.monotonic() - start_time:.0f} s: {completed_count} of {JOB_COUNT} jobs completed; "
                  f"worker exit code: {worker.poll()}")
            return completed_count

        if not is_control:
            assert cluster.link_proxy is not None
            cluster.link_proxy.send_signal(signal.SIGSTOP)
            time.sleep(CUT_S)
            cluster.link_proxy.send_signal(signal.SIGCONT)
            cluster.wait_until_ready()
        if run_jobs() < JOB_COUNT:
            raise SetupError("expected the stream to work before the keepalive ping")
        time.sleep(max(0, start_time + KEEPALIVE_S + 5 - time.monotonic()))
        has_bug = run_jobs() < JOB_COUNT
        if has_bug:
            print(*[line[:200] for line in output_path.read_text().splitlines() if "dropped" in line], sep="\n")
        return has_bug


if __name__ == "__main__":
    run_script(check_bug)
