"""Shows that stock clients behind examples/haproxy.cfg stay on a node that is cut off, and fail every call.

The node answers its health check with 503, for which HAProxy keeps existing connections, and the node closes only
those of polls and streams. A TCP proxy carries all cluster traffic of node 0, and SIGSTOP for that proxy is the cut.
With --control, SIGSTOP goes to node 0 instead. Exits with 1 if a client has no successful call from 20 s to 60 s
after the fault. The script needs haproxy.
"""

import signal
import subprocess
import time
from pathlib import Path

from client_harness import HOST, SetupError, require_success, run_script, wait_until
from proxied_cluster import ISOLATED_NODE_ID, ProxiedCluster

NODE_COUNT = 3
CLIENTS_PER_PROTOCOL = 6
RECOVERY_S = 20
OBSERVATION_S = 40


def read_results(path: Path, start_time_s: float) -> dict[str, list[str]]:
    """Returns the results of the calls that ended after start_time_s, by client name."""
    results: dict[str, list[str]] = {}
    for line in path.read_text().split("\n")[:-1]:
        client_name, time_millis, result = line.split(" ", 2)
        client_results = results.setdefault(client_name, [])
        if int(time_millis) > 1000 * start_time_s:
            client_results.append(result)
    return results


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    bind_port = base_port + 90
    with ProxiedCluster(launcher, base_port, NODE_COUNT) as cluster:
        ports = {"GRPC_BIND": bind_port, "HTTP_BIND": bind_port + 1, "STATS_BIND": bind_port + 2}
        for node_id in cluster.nodes:
            ports[f"GRPC_{node_id}"] = cluster.get_grpc_port(node_id)
            ports[f"HTTP_{node_id}"] = cluster.get_http_port(node_id)
        cluster.start_haproxy(cluster.home / "examples/haproxy.cfg",
                              {name: f"{HOST}:{port}" for name, port in ports.items()})
        result_path = cluster.directory / "results.txt"
        with open(result_path, "w") as output:
            cluster.start_process(
                cluster.build_java_command("PublishMessages.java", f"http://{HOST}:{bind_port}",
                                           f"http://{HOST}:{bind_port + 1}", str(CLIENTS_PER_PROTOCOL)),
                stdout=output, stderr=subprocess.DEVNULL)
        wait_until(lambda: sum("OK" in results for results in read_results(result_path, 0).values())
                   == 2 * CLIENTS_PER_PROTOCOL, "a successful call of each client")
        traffic = require_success(cluster.send_request("GET", "/status"))["traffic"]
        if not any(gateway["node"] == ISOLATED_NODE_ID and gateway["callCount"] for gateway in traffic):
            raise SetupError(f"no client has called node {ISOLATED_NODE_ID}")
        paused_process = cluster.nodes[ISOLATED_NODE_ID] if is_control else cluster.link_proxy
        assert paused_process is not None
        paused_process.send_signal(signal.SIGSTOP)
        time.sleep(RECOVERY_S + OBSERVATION_S)
        results_by_client = read_results(result_path, time.time() - OBSERVATION_S)
        blocked_names = [name for name, results in sorted(results_by_client.items()) if "OK" not in results]
        for name in blocked_names:
            status, _ = cluster.send_request("POST", "/v2/messages/publication",
                                             {"name": "probe", "correlationKey": name}, bind_port + 1)
            if status != 200:
                raise SetupError(f"expected status 200 for the key {name} on a new connection, got {status}")
    for name, results in sorted(results_by_client.items()):
        failures = sorted({result[:160] for result in results if result != "OK"})
        print(f"{name}: {results.count('OK')} of {len(results)} calls succeeded {failures or ''}")
    return bool(blocked_names)


if __name__ == "__main__":
    run_script(check_bug)
