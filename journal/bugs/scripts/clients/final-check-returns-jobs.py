#!/usr/bin/env python3
"""Polls a backlog through nodes whose links have a round trip of ROUND_TRIP_MILLIS (default 350).

A worker whose requestTimeout is 500 ms gets under half the jobs of one with 499 ms, because jobs that arrive during its
final check are returned. With --control, links have no delay.
"""

import asyncio
import collections
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from client_harness import HOST, JAVA_OPTIONS, Cluster, build_job_model, run_script

PROXY_HOST = "127.0.0.2"
ROUND_TRIPS_MILLIS = [int(value) for value in os.environ.get("ROUND_TRIP_MILLIS", "350").split()]
REQUEST_TIMEOUTS_MILLIS = (499, 500, 600)
JOB_COUNT = 30
POLL_DURATION_S = 15
POLL_INTERVAL_S = 0.1


class DelayedCluster(Cluster):
    """Each node's hosts file sends its connections to other nodes through a proxy that delays each chunk by delay_s."""

    delay_s = 0.0

    async def copy_chunks(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def write_chunks() -> None:
            while (item := await chunks.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                if not writer.is_closing():
                    writer.write(item[1])
            writer.close()

        task = asyncio.create_task(write_chunks())
        try:
            while chunk := await reader.read(1 << 16):
                chunks.put_nowait((time.monotonic() + self.delay_s, chunk))
        except OSError:
            pass
        chunks.put_nowait((0, b""))
        await task

    async def forward_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            node_reader, node_writer = await asyncio.open_connection(HOST, writer.get_extra_info("sockname")[1])
        except OSError:
            writer.close()
            return
        await asyncio.gather(self.copy_chunks(reader, node_writer), self.copy_chunks(node_reader, writer))

    async def run_proxy(self, port: int) -> None:
        await (await asyncio.start_server(self.forward_connection, PROXY_HOST, port)).serve_forever()

    def start_node(self, node_id: int) -> None:
        cluster_ports = [self.get_grpc_port(member) + 2 for member in range(self.node_count)]
        threading.Thread(target=asyncio.run, args=(self.run_proxy(cluster_ports[node_id]),), daemon=True).start()
        hosts_path = self.directory / f"hosts-{node_id}"
        hosts_path.write_text("".join(f"{HOST if member == node_id else PROXY_HOST} node-{member}\n"
                                      for member in range(self.node_count)))
        members = ",".join(f"{member}=node-{member}:{port}" for member, port in enumerate(cluster_ports))
        self.nodes[node_id] = self.start_process(
            [self.launcher, "node", "start", f"--id={node_id}", f"--grpc-port={self.get_grpc_port(node_id)}",
             f"--http-port={self.get_http_port(node_id)}", f"--cluster-port={cluster_ports[node_id]}",
             f"--members={members}", "--warm-up=0s", "--state-memory=128MiB",
             f"--data-dir={self.directory}/data-{node_id}", f"--advertised-host=node-{node_id}", *self.flags],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            env={**os.environ, "TIERFLOW_JAVA_OPTIONS": f"{JAVA_OPTIONS} -Djdk.net.hosts.file={hosts_path}"})


def run_worker(cluster: Cluster, job_type: str, node_id: int, request_timeout_millis: int) -> dict[str, int]:
    """Returns the number of polls by their answer."""
    poll = {"type": job_type, "timeout": 600_000, "maxJobsToActivate": 1, "requestTimeout": request_timeout_millis}
    answers: collections.Counter[str] = collections.Counter()
    deadline = time.monotonic() + POLL_DURATION_S
    while time.monotonic() < deadline and answers["1 jobs"] < JOB_COUNT:
        status, body = cluster.send_request("POST", "/v2/jobs/activation", poll, cluster.get_http_port(node_id))
        answers[f"{len(body['jobs'])} jobs" if status == 200 else f"{status} {str(body['detail'])[:29]}"] += 1
        time.sleep(POLL_INTERVAL_S)
    return dict(answers)


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    has_bug = False
    with (DelayedCluster(launcher, base_port, 3, ["--partitions=1", "--election-timeout=2s"]) as cluster,
          ThreadPoolExecutor(3 * len(REQUEST_TIMEOUTS_MILLIS)) as pool):
        cluster.deploy_model(build_job_model("work").replace('type="work"', 'type="=type"'))
        for round_trip_millis in ROUND_TRIPS_MILLIS:
            cluster.delay_s = 0
            types = {(node_id, timeout): f"type-{round_trip_millis}-{node_id}-{timeout}"
                     for node_id in range(3) for timeout in REQUEST_TIMEOUTS_MILLIS}
            list(pool.map(lambda name: cluster.create_instance("work", {"type": name}), [*types.values()] * JOB_COUNT))
            cluster.delay_s = 0 if is_control else round_trip_millis / 2_000
            time.sleep(2)
            workers = {key: pool.submit(run_worker, cluster, job_type, *key) for key, job_type in types.items()}
            for (node_id, timeout), worker in workers.items():
                print(f"Round trip {cluster.delay_s * 2_000:.0f} ms, node {node_id}, requestTimeout {timeout} ms: "
                      f"{worker.result()}", flush=True)
            has_bug |= any(workers[node_id, 499].result().get("1 jobs", 0) > 2 * workers[node_id, 500].result().get(
                "1 jobs", 0) for node_id in range(3))
    return has_bug


if __name__ == "__main__":
    run_script(check_bug)
