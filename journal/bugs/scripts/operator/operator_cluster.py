"""Runs Tierflow nodes as separate processes on loopback ports, and calls their public interfaces."""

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
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, NoReturn, Self

HOST = "127.0.0.1"
PORTS_PER_NODE = 10
JAVA_OPTIONS = "-Xms384m -Xmx384m -Xmn128m -XX:TieredStopAtLevel=1"
DEFAULT_SETTINGS = {"warm-up": "0s", "state-memory": "128MiB"}


class SetupError(Exception):
    """The scenario did not reach the state in which its trigger applies."""


def log_step(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, flush=True)


def wait_until(predicate: Callable[[], object], timeout_seconds: float) -> bool:
    """Returns whether `predicate` returned a true value within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.25)
    return True


def require_within(description: str, predicate: Callable[[], object], timeout_seconds: float) -> None:
    if not wait_until(predicate, timeout_seconds):
        raise SetupError(f"Timeout of {timeout_seconds} s while waiting for {description}")


def get_old_launcher() -> str:
    launcher = os.environ.get("TIERFLOW_OLD_LAUNCHER")
    if not launcher:
        raise SetupError("TIERFLOW_OLD_LAUNCHER must name bin/tierflow of release 0.1.0 (commit 3867a14)")
    return os.path.abspath(launcher)


def build_definitions(content: str) -> str:
    return (
        '<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" id="definitions" '
        f'xmlns:zeebe="http://camunda.org/schema/zeebe/1.0" targetNamespace="test">{content}</definitions>'
    )


class Cluster:
    """A context manager that starts the initial members, and on exit kills its nodes and deletes their data."""

    def __init__(self, launcher: str, base_port: int, node_count: int, settings: Mapping[str, object]) -> None:
        self.launcher = launcher
        self.base_port = base_port
        self.initial_ids = list(range(node_count))
        self.settings = {**DEFAULT_SETTINGS, **settings}
        self.directory = Path(tempfile.mkdtemp(prefix="tierflow-"))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        for node_id in self.initial_ids:
            self.start_node(node_id)
        return self

    def __exit__(self, *_: object) -> None:
        for node_id in list(self.processes):
            self.stop_node(node_id, signal.SIGKILL)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_grpc_port(self, node_id: int) -> int:
        return self.base_port + PORTS_PER_NODE * node_id

    def get_cluster_address(self, node_id: int) -> str:
        return f"{HOST}:{self.get_grpc_port(node_id) + 2}"

    def get_data_directory(self, node_id: int) -> Path:
        return self.directory / f"node-{node_id}"

    def format_members(self, node_ids: Iterable[int]) -> str:
        return ",".join(f"{node_id}={self.get_cluster_address(node_id)}" for node_id in node_ids)

    def read_log(self, node_id: int) -> str:
        return (self.directory / f"node-{node_id}.log").read_text()

    def start_node(self, node_id: int, extra_settings: Mapping[str, object] | None = None) -> None:
        port = self.get_grpc_port(node_id)
        settings = {
            "id": node_id,
            "data-dir": self.get_data_directory(node_id),
            "host": HOST,
            "grpc-port": port,
            "http-port": port + 1,
            "cluster-port": port + 2,
            "members": self.format_members(self.initial_ids),
            **self.settings,
            **(extra_settings or {}),
        }
        command = [self.launcher, "node", "start", *(f"--{name}={value}" for name, value in settings.items())]
        environment = {"TIERFLOW_JAVA_OPTIONS": JAVA_OPTIONS, **os.environ}
        with open(self.directory / f"node-{node_id}.log", "a") as log:
            self.processes[node_id] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def stop_node(self, node_id: int, signal_number: signal.Signals = signal.SIGTERM) -> None:
        self.processes[node_id].send_signal(signal_number)
        self.processes[node_id].wait(60)
        del self.processes[node_id]

    def run_command(
        self, *arguments: object, node_ids: Iterable[int] | None = None, timeout_seconds: float = 90
    ) -> tuple[int | None, str]:
        """Runs a command through `node_ids`, by default all running nodes. The exit code is None after a timeout."""
        addresses = ",".join(f"{HOST}:{self.get_grpc_port(node_id)}" for node_id in node_ids or self.processes)
        words = [str(argument) for argument in arguments]
        with subprocess.Popen(
            [self.launcher, *words, "--address", addresses], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        ) as process:
            try:
                output = process.communicate(timeout=timeout_seconds)[0]
                exit_code = process.returncode
            except subprocess.TimeoutExpired:
                process.kill()
                output, exit_code = process.communicate()[0], None
        log_step(f"tierflow {' '.join(words)}: exit code {exit_code}: {output.strip()[-300:]}")
        return exit_code, output

    def require_command(self, *arguments: object, node_ids: Iterable[int] | None = None) -> None:
        exit_code, output = self.run_command(*arguments, node_ids=node_ids)
        if exit_code != 0:
            raise SetupError(f"Expected exit code 0 for {arguments}, got {exit_code}: {output}")

    def send_request(
        self, node_id: int, method: str, path: str, body: object = None, content_type: str = "application/json"
    ) -> tuple[int, Any]:
        """Returns the HTTP status and the decoded body. The status is 0 if no response arrived."""
        connection = http.client.HTTPConnection(HOST, self.get_grpc_port(node_id) + 1, timeout=20)
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            connection.request(method, path, payload, {"Content-Type": content_type})
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException):
            return 0, None
        finally:
            connection.close()

    def call_api(self, node_id: int, method: str, path: str, body: object = None) -> Any:
        status, response = self.send_request(node_id, method, path, body)
        if status not in (200, 204):
            raise SetupError(f"Expected status 200 or 204 for {method} {path}, got {status}: {response}")
        return response

    def deploy_model(self, node_id: int, xml: str) -> None:
        payload = (
            '--part\r\nContent-Disposition: form-data; name="resources"; filename="model.bpmn"\r\n\r\n'
            f"{xml}\r\n--part--\r\n"
        ).encode()
        status, response = self.send_request(
            node_id, "POST", "/v2/deployments", payload, "multipart/form-data; boundary=part"
        )
        if status != 200:
            raise SetupError(f"Expected status 200 for the deployment, got {status}: {response}")

    def get_status(self, node_id: int) -> Any:
        """Returns the document of /status, or None."""
        status, document = self.send_request(node_id, "GET", "/status")
        return document if status == 200 else None

    def is_ready(self, node_id: int) -> bool:
        return self.send_request(node_id, "GET", "/health/ready")[0] == 200

    def is_healthy(self) -> bool:
        document = self.get_status(min(self.processes))
        return (
            bool(document)
            and not document["problems"]
            and not document["operations"]
            and all(map(self.is_ready, self.processes))
        )

    def require_health(self) -> None:
        require_within("a healthy cluster", self.is_healthy, 120)


def run_script(run_scenario: Callable[[str, int, bool], bool]) -> NoReturn:
    """Calls `run_scenario(launcher, base_port, is_control)`. Exits with 1 if it returns True, and 2 if it raises."""
    arguments = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
    if len(arguments) != 2:
        print(f"Usage: {sys.argv[0]} LAUNCHER BASE_PORT [--control]")
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug = run_scenario(os.path.abspath(arguments[0]), int(arguments[1]), "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)
