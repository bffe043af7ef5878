"""Shows that operator commands fail if the first node of --address is cut off, although the others have a quorum.

With --control, that node is the last of --address. Exits with 1 if the resize fails. The script needs haproxy.
"""

import signal
import subprocess
import time

from client_harness import HOST, require_success, run_script
from proxied_cluster import ISOLATED_NODE_ID, ProxiedCluster

CONNECTED_NODE_IDS = [1, 2]
RECOVERY_S = 15


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    node_ids = [*CONNECTED_NODE_IDS, ISOLATED_NODE_ID] if is_control else [ISOLATED_NODE_ID, *CONNECTED_NODE_IDS]
    with ProxiedCluster(launcher, base_port, len(node_ids)) as cluster:
        assert cluster.link_proxy is not None
        cluster.link_proxy.send_signal(signal.SIGSTOP)
        time.sleep(RECOVERY_S)
        require_success(cluster.send_request("GET", "/health/ready", port=cluster.get_http_port(CONNECTED_NODE_IDS[0])))
        addresses = ",".join(f"{HOST}:{cluster.get_grpc_port(node_id)}" for node_id in node_ids)
        subprocess.call([cluster.launcher, "status", "--address", addresses])
        return subprocess.call([cluster.launcher, "resize", "--partitions", "2", "--address", addresses]) != 0


if __name__ == "__main__":
    run_script(check_bug)
