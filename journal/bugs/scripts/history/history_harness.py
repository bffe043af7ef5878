"""Starts unmodified Tierflow nodes on loopback ports, calls their REST API and builds BPMN models."""

import argparse
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Sequence
from typing import Any, Self
from xml.sax.saxutils import quoteattr

JAVA_OPTIONS = "-Xms512m -Xmx512m -Xmn128m -XX:TieredStopAtLevel=1"

Response = tuple[int, Any]


class SetupError(Exception):
    """The set-up failed, so the script's result says nothing about the bug."""


def require_success(response: Response) -> Any:
    """Returns the body of response, or raises SetupError unless its status is 200 or 204."""
    status, body = response
    if status not in (200, 204):
        raise SetupError(f"expected status 200 or 204, got {status}: {body}")
    return body


class Cluster:
    """Node N uses the ports base_port + 10 * N (gRPC), + 1 (HTTP) and + 2 (cluster)."""

    def __init__(self, launcher: str, base_port: int, node_count: int = 1, flags: Sequence[str] = (),
                 advertised_host: str = "127.0.0.1") -> None:
        self.launcher = os.path.abspath(launcher)
        self.base_port = base_port
        self.node_count = node_count
        self.flags = flags
        self.advertised_host = advertised_host
        self.directory = tempfile.mkdtemp(prefix="tierflow-history-")
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        try:
            for node_id in range(self.node_count):
                self.start_node(node_id)
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for node_id in list(self.processes):
            self.stop_node(node_id, signal.SIGKILL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_grpc_port(self, node_id: int) -> int:
        return self.base_port + 10 * node_id

    def start_node(self, node_id: int) -> None:
        port = self.get_grpc_port(node_id)
        members = ",".join(f"{member}={self.advertised_host}:{self.get_grpc_port(member) + 2}"
                           for member in range(self.node_count))
        with open(f"{self.directory}/node-{node_id}.log", "ab") as log:
            self.processes[node_id] = subprocess.Popen(
                [self.launcher, "node", "start", f"--id={node_id}", f"--grpc-port={port}", f"--http-port={port + 1}",
                 f"--cluster-port={port + 2}", f"--members={members}", "--warm-up=0s", "--state-memory=256MiB",
                 f"--data-dir={self.directory}/data-{node_id}", f"--advertised-host={self.advertised_host}",
                 *self.flags],
                stdout=log, stderr=log, env={"TIERFLOW_JAVA_OPTIONS": JAVA_OPTIONS, **os.environ})

    def stop_node(self, node_id: int, signal_number: int = signal.SIGTERM) -> None:
        process = self.processes.pop(node_id)
        process.send_signal(signal_number)
        process.wait()

    def wait_until_ready(self, timeout_s: float = 120) -> None:
        deadline = time.monotonic() + timeout_s
        while any(self.send_request("GET", "/health/ready", node_id=node_id)[0] != 200 for node_id in self.processes):
            if time.monotonic() > deadline:
                raise SetupError(f"the nodes are not ready after {timeout_s} s")
            time.sleep(0.3)

    def run_command(self, *arguments: str) -> None:
        """Runs an operator command against node 0. Raises CalledProcessError if it fails."""
        subprocess.run([self.launcher, *arguments, "--address", f"127.0.0.1:{self.base_port}"], check=True,
                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, timeout=120)

    def send_request(self, method: str, path: str, body: Any = None, node_id: int = 0,
                     headers: dict[str, str] | None = None) -> Response:
        """Returns (status, parsed body). The status is 0 if the connection failed."""
        connection = http.client.HTTPConnection("127.0.0.1", self.get_grpc_port(node_id) + 1, timeout=40)
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            connection.request(method, path, payload, {"Content-Type": "application/json", **(headers or {})})
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            connection.close()
        try:
            return response.status, json.loads(text)
        except ValueError:
            return response.status, text

    def send_command(self, path: str, body: Any, headers: dict[str, str] | None = None) -> Response:
        """Posts body to /v2 + path on node 0."""
        return self.send_request("POST", "/v2" + path, body, headers=headers)

    def deploy_model(self, xml: str, headers: dict[str, str] | None = None) -> Any:
        """Returns the process definition that the deployment reports."""
        form = f'--b\r\nContent-Disposition: form-data; name="resources"; filename="m.bpmn"\r\n\r\n{xml}\r\n--b--\r\n'
        body = require_success(self.send_command(
            "/deployments", form.encode(), {"Content-Type": "multipart/form-data; boundary=b", **(headers or {})}))
        return body["deployments"][0]["processDefinition"]

    def create_instance(self, process_id: str, variables: dict[str, Any]) -> Any:
        return require_success(
            self.send_command("/process-instances", {"processDefinitionId": process_id, "variables": variables}))


def build_model(process_id: str, elements: str, path: str, definitions: str = "") -> str:
    """Returns a process that starts at `start` and runs the element ids of path, separated by spaces, in sequence."""
    element_ids = ["start", *path.split()]
    flows = "".join(f'<sequenceFlow id="{source}-{target}" sourceRef="{source}" targetRef="{target}"/>'
                    for source, target in zip(element_ids, element_ids[1:]))
    return ('<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" '
            'xmlns:zeebe="http://camunda.org/schema/zeebe/1.0" id="definitions" targetNamespace="urn:test">'
            f'{definitions}<process id={quoteattr(process_id)} isExecutable="true"><startEvent id="start"/>'
            f"{elements}{flows}</process></definitions>")


def run_script(check_bug: Callable[[str, int, bool], bool]) -> None:
    """Runs check_bug(launcher, base_port, is_control). Exits with 1 if it returns True, and 2 if it raises."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("launcher")
    parser.add_argument("base_port", type=int)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug = check_bug(arguments.launcher, arguments.base_port, arguments.control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)
