"""Shows that a node that has not joined holds deployments and deletions, and then reports an unknown outcome.

Node 1 starts beside a cluster of one node, and is not added. After 5 s it must refuse every call with 503, which
clients repeat. With --control, node 1 is added first, and must serve the calls.
"""

import time

from history_harness import Cluster, SetupError, build_model, run_script

JOIN_TIMEOUT_S = 5
START_TIMEOUT_S = 60


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    model = build_model("shipment", '<endEvent id="end"/>', "end")
    form = f'--b\r\nContent-Disposition: form-data; name="resources"; filename="m.bpmn"\r\n\r\n{model}\r\n--b--\r\n'
    with Cluster(launcher, base_port) as cluster:
        definition_key = cluster.deploy_model(model)["processDefinitionKey"]
        cluster.start_node(1)
        deadline = time.monotonic() + START_TIMEOUT_S
        while cluster.send_request("GET", "/health/live", node_id=1)[0] != 200:
            if time.monotonic() > deadline:
                raise SetupError(f"node 1 is not live after {START_TIMEOUT_S} s")
            time.sleep(0.3)
        if is_control:
            address = f"127.0.0.1:{cluster.get_grpc_port(1) + 2}"
            cluster.run_command("node", "add", "--id", "1", "--cluster-address", address, "--wait")
        time.sleep(JOIN_TIMEOUT_S + 2)
        statuses = set()
        for path, body, content_type in (
                ("/messages/publication", {"name": "scan", "correlationKey": "key"}, "application/json"),
                ("/deployments", form.encode(), "multipart/form-data; boundary=b"),
                (f"/resources/{definition_key}/deletion", {}, "application/json")):
            start_time = time.monotonic()
            status, response = cluster.send_request("POST", "/v2" + path, body, 1, {"Content-Type": content_type})
            print(f"{path}: status {status} after {time.monotonic() - start_time:.2f} s: {response}")
            statuses.add(status)
    return not statuses <= ({200, 204} if is_control else {503})


if __name__ == "__main__":
    run_script(check_bug)
