"""A client of the release's Service, which creates instances and then looks each acknowledged one up."""

import contextlib
import http.client
import json
import random
import socket
import ssl
import threading
import time

from zone_failures.load import JOB_ELEMENTS, MODEL

from .control_plane import NAMESPACE, wait_until
from .kubelet import Kubelet

SERVICE_HOST = f"tierflow.{NAMESPACE}.svc"
HTTP_PORT = 26501
CREATION_INTERVAL_SECONDS = 0.2


class Client(threading.Thread):
    def __init__(self, kubelet: Kubelet, uses_tls: bool) -> None:
        super().__init__(daemon=True)
        self.kubelet, self.uses_tls = kubelet, uses_tls
        self.pki_directory = kubelet.plane.directory / "pki"
        self.key_by_number: dict[int, str] = {}
        self.failure_count = 0
        self.longest_wait_seconds = 0.0
        self.stop_event = threading.Event()
        model = MODEL.format(process_id="test", name="test", elements=JOB_ELEMENTS)
        status, response = self.send_request(
            "POST", "/v2/deployments", content_type="multipart/form-data; boundary=part",
            body=f'--part\r\nContent-Disposition: form-data; name="resources"; filename="a.bpmn"\r\n\r\n{model}\r\n--part--\r\n')
        assert status == 200, response
        self.start()

    def send_request(self, method: str, path: str, body: str | None = None, content_type: str = "application/json",
                     role: str = "client", server_name: str = SERVICE_HOST) -> tuple[int, str]:
        """Sends it to a random ready endpoint. The status is 0 if no response arrives."""
        addresses = list(self.kubelet.list_endpoints("tierflow").values())
        if not addresses:
            return 0, "The Service has no endpoint"
        headers = {"Content-Type": content_type}
        with contextlib.closing(http.client.HTTPConnection(server_name, HTTP_PORT)) as connection:
            try:
                connection.sock = socket.create_connection((random.choice(addresses), HTTP_PORT), timeout=15)
                if self.uses_tls:
                    headers["Authorization"] = f"Bearer {(self.pki_directory / f'{role}.token').read_text().strip()}"
                    connection.sock = ssl.create_default_context(cafile=self.pki_directory / "ca.crt").wrap_socket(
                        connection.sock, server_hostname=server_name)
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                return response.status, response.read().decode()
            except (OSError, http.client.HTTPException) as error:
                return 0, repr(error)

    def run(self) -> None:
        last_success_time = time.monotonic()
        while not self.stop_event.wait(CREATION_INTERVAL_SECONDS):
            number = len(self.key_by_number) + self.failure_count
            status, response = self.send_request("POST", "/v2/process-instances",
                                                 json.dumps({"processDefinitionId": "test", "variables": {"number": number}}))
            self.longest_wait_seconds = max(self.longest_wait_seconds, time.monotonic() - last_success_time)
            if status == 200:
                self.key_by_number[number] = json.loads(response)["processInstanceKey"]
                last_success_time = time.monotonic()
            else:
                self.failure_count += 1

    def wait_for_creations(self) -> None:
        expected_count = len(self.key_by_number) + 30
        wait_until("30 more instances are created", lambda: len(self.key_by_number) >= expected_count)

    def report_progress(self) -> str:
        """Starts a new measurement of the longest wait."""
        longest_wait_seconds, self.longest_wait_seconds = self.longest_wait_seconds, 0
        return f"longest wait {longest_wait_seconds:.1f} s; {len(self.key_by_number)} instances and {self.failure_count} failed calls so far"

    def verify_instances(self) -> None:
        self.wait_for_creations()
        self.stop_event.set()
        self.join()
        for number, key in self.key_by_number.items():
            status, response = self.send_request("GET", f"/v2/process-instances/{key}")
            assert status == 200 and json.loads(response)["variables"] == {"number": number}, (number, key, status, response)
