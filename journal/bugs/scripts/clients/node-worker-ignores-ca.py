#!/usr/bin/env python3
"""Opens the Node.js SDK's gRPC workers, as examples/shipment/worker.js does, on a node with the documented TLS.

They get no job, because the SDK has not read the CA file yet. With --control, each first awaits client.topology().
"""

import os
import time

from client_harness import SCRIPT_DIRECTORY, Cluster, build_job_model, run_script

JOB_TYPES = ("poll", "stream")


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, is_secured=True) as cluster:
        environment = {**os.environ, "NODE_PATH": str(cluster.install_node_modules())}
        for job_type in JOB_TYPES:
            cluster.deploy_model(build_job_model(job_type))
            with open(cluster.directory / f"{job_type}.log", "w") as log:
                cluster.start_process(["node", SCRIPT_DIRECTORY / "tls-worker.js", f"grpcs://localhost:{base_port}",
                                       cluster.directory / "pki", job_type, str(is_control).lower()],
                                      stdout=log, stderr=log, env=environment)
        time.sleep(10)
        for job_type in JOB_TYPES:
            cluster.create_instance(job_type)
        time.sleep(10)
        outputs = {job_type: (cluster.directory / f"{job_type}.log").read_text() for job_type in JOB_TYPES}
    for job_type, output in outputs.items():
        print(f"{job_type}: {output.count('completed ')} of 1 jobs completed, "
              f"{output.count('unable to verify')} certificate errors")
    return any("completed " not in output for output in outputs.values())


if __name__ == "__main__":
    run_script(check_bug)
