"""A launcher for one node, BPMN builders and a REST client for the scripts in this directory."""

import json
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any
from xml.etree import ElementTree
from xml.sax.saxutils import quoteattr

BPMN_NAMESPACE = "http://www.omg.org/spec/BPMN/20100524/MODEL"
ZEEBE_NAMESPACE = "http://camunda.org/schema/zeebe/1.0"
START_TIMEOUT_S = 120
MESSAGE_TTL_MS = 600_000

# Appends the message variable `id` to the process variable `received`.
RECORD_MESSAGE = (
    '<zeebe:ioMapping><zeebe:output source="=append(received, id)" target="received"/></zeebe:ioMapping>'
)


def build_element(tag: str, element_id: str, body: str = "", extensions: str = "", **attributes: str) -> str:
    attribute_text = "".join(f" {name}={quoteattr(value)}" for name, value in attributes.items())
    extension_text = f"<extensionElements>{extensions}</extensionElements>" if extensions else ""
    return f'<{tag} id="{element_id}"{attribute_text}>{extension_text}{body}</{tag}>'


def build_task(element_id: str) -> str:
    """Return a service task whose job type is element_id."""
    return build_element("serviceTask", element_id, extensions=f'<zeebe:taskDefinition type="{element_id}"/>')


def build_message_event(tag: str, element_id: str, message_name: str, **attributes: str) -> str:
    """Return a message event with the output mapping RECORD_MESSAGE."""
    definition = f'<messageEventDefinition messageRef="message_{message_name}"/>'
    return build_element(tag, element_id, definition, RECORD_MESSAGE, **attributes)


def build_flows(*paths: str) -> str:
    """Return the sequence flows along each path, a space-separated list of element ids."""
    return "".join(
        build_element("sequenceFlow", f"{source}-{target}", sourceRef=source, targetRef=target)
        for path in paths
        for source, target in zip(path.split(), path.split()[1:], strict=False)
    )


def build_model(process_id: str, elements: Sequence[str], message_names: Sequence[str] = ()) -> str:
    """Return a BPMN document. Its messages use the correlation key `key`, and its main key is `mainKey`."""
    subscription = '<zeebe:subscription correlationKey="=key"/>'
    messages = "".join(
        build_element("message", f"message_{name}", extensions=subscription, name=name) for name in message_names
    )
    main_key = (
        '<zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" value="=mainKey"/></zeebe:properties>'
    )
    process = build_element("process", process_id, "".join(elements), main_key, isExecutable="true")
    root = ElementTree.fromstring(
        f'<definitions xmlns="{BPMN_NAMESPACE}" xmlns:zeebe="{ZEEBE_NAMESPACE}" id="definitions"'
        f' targetNamespace="urn:bugs">{messages}{process}</definitions>'
    )
    nodes_by_id = {node.get("id"): node for node in root.iter()}
    for direction, attribute in (("outgoing", "sourceRef"), ("incoming", "targetRef")):
        for flow in reversed(list(root.iter(f"{{{BPMN_NAMESPACE}}}sequenceFlow"))):
            node = nodes_by_id[flow.get(attribute)]
            reference = ElementTree.Element(f"{{{BPMN_NAMESPACE}}}{direction}")
            reference.text = flow.get("id")
            node.insert(len(node.findall(f"{{{BPMN_NAMESPACE}}}extensionElements")), reference)
    return ElementTree.tostring(root, encoding="unicode")


class Node:
    """One node without warm-up, on the ports base_port to base_port + 2, in a temporary directory."""

    def __init__(self, launcher: str, base_port: int, flags: Sequence[str]) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="tierflow-bpmn-"))
        self.base_url = f"http://127.0.0.1:{base_port + 1}"
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        command = [
            *(launcher, "node", "start", "--id=0", "--host=127.0.0.1", "--warm-up=0s"),
            *(f"--grpc-port={base_port}", f"--http-port={base_port + 1}", f"--cluster-port={base_port + 2}"),
            *(f"--members=0=127.0.0.1:{base_port + 2}", f"--data-dir={self.directory / 'data'}", *flags),
        ]
        with (self.directory / "node.log").open("w") as log_file:
            self.process = subprocess.Popen(command, stdout=log_file, stderr=subprocess.STDOUT)

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_S
        while self.process.poll() is None and time.monotonic() < deadline:
            try:
                self.opener.open(f"{self.base_url}/health/ready", timeout=2).close()
                return
            except OSError:
                time.sleep(0.2)
        raise RuntimeError(f"the node exited, or was not ready after {START_TIMEOUT_S} s")

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def call_api(self, method: str, path: str, body: object = None, content_type: str = "application/json") -> Any:
        """Return the parsed response. Raise RuntimeError unless the status is 2xx."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        request = urllib.request.Request(
            f"{self.base_url}/v2{path}", data, {"Content-Type": content_type}, method=method
        )
        try:
            with self.opener.open(request, timeout=40) as response:
                return json.loads(response.read() or "null")
        except urllib.error.HTTPError as error:
            raise RuntimeError(f"{method} {path} answered {error.code}: {error.read().decode()}") from error

    def deploy_model(self, model: str) -> None:
        boundary = uuid.uuid4().hex
        body = (
            f'--{boundary}\r\nContent-Disposition: form-data; name="resources"; filename="model.bpmn"\r\n\r\n'
            f"{model}\r\n--{boundary}--\r\n"
        )
        self.call_api("POST", "/deployments", body.encode(), f"multipart/form-data; boundary={boundary}")

    def create_instance(self, process_id: str, variables: dict[str, object]) -> str:
        body = {"processDefinitionId": process_id, "variables": variables}
        return str(self.call_api("POST", "/process-instances", body)["processInstanceKey"])

    def get_instance(self, instance_key: str) -> Any:
        return self.call_api("GET", f"/process-instances/{instance_key}")

    def publish_message(self, name: str, key: str, message_id: str, ttl_ms: int = MESSAGE_TTL_MS) -> None:
        """Publish a message whose variable `id` is message_id."""
        body = {"name": name, "correlationKey": key, "timeToLive": ttl_ms, "variables": {"id": message_id}}
        self.call_api("POST", "/messages/publication", body)


def run_script(check_bug: Callable[[Node, bool], bool], flags: Sequence[str] = ()) -> None:
    """Exit with 1 if check_bug(node, is_control) returns True, with 0 if False, and with 2 if it raises."""
    if len(sys.argv) < 3 or sys.argv[3:] not in ([], ["--control"]):
        print(f"Usage: {sys.argv[0]} LAUNCHER BASE_PORT [--control]", file=sys.stderr)
        sys.exit(2)
    node = Node(str(Path(sys.argv[1]).resolve()), int(sys.argv[2]), flags)
    try:
        node.wait_until_ready()
        has_bug = check_bug(node, "--control" in sys.argv[3:])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        node.close()
    sys.exit(1 if has_bug else 0)
