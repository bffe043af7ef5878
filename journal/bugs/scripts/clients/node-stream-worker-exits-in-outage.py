"""Shows that a streaming worker of the Node.js SDK exits if it starts while its node reaches no leader for over 5 s.

docs/api.md says that this worker's first poll waits for up to 60 s, because the worker would not start otherwise.
The script restarts the cluster, node 0 first, and starts the worker before the other nodes, which follow 10 s later.
With --control, the worker starts after all nodes are ready.
"""

import os
import subprocess
import time

from client_harness import HOST, SCRIPT_DIRECTORY, Cluster, build_job_model, run_script, wait_until

OUTAGE_S = 10
JOB_TIMEOUT_S = 45


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 3) as cluster:
        module_directory = cluster.install_node_modules()
        cluster.deploy_model(build_job_model("label"))
        log_path = cluster.directory / "worker.log"
        if not is_control:
            for node_id in range(3):
                cluster.stop_node(node_id)
            cluster.start_node(0)
            wait_until(lambda: cluster.send_request("GET", "/health/live")[0] == 200, "node 0")
        with open(log_path, "w") as log:
            worker = cluster.start_process(
                ["node", SCRIPT_DIRECTORY / "stream-worker.js", f"grpc://{HOST}:{cluster.get_grpc_port(0)}", "label"],
                stdout=log, stderr=subprocess.STDOUT, env={**os.environ, "NODE_PATH": str(module_directory)})
        wait_until(lambda: "opening" in log_path.read_text(), "the worker")
        opened_time = time.monotonic()
        while time.monotonic() < opened_time + OUTAGE_S and worker.poll() is None:
            time.sleep(0.1)
        if worker.poll() is not None:
            print(f"the worker exited with code {worker.returncode} after {time.monotonic() - opened_time:.1f} s")
        for node_id in {1, 2} - cluster.nodes.keys():
            cluster.start_node(node_id)
        cluster.wait_until_ready()
        cluster.create_instance("label")
        deadline = time.monotonic() + JOB_TIMEOUT_S
        while time.monotonic() < deadline and worker.poll() is None and "completed" not in log_path.read_text():
            time.sleep(0.1)
        output = log_path.read_text()
    print("\n".join(line for line in output.splitlines() if line.startswith(("Error", "started", "completed"))))
    return "completed" not in output


if __name__ == "__main__":
    run_script(check_bug)
