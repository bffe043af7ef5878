"""Stands in for the kubelets of all machines and for the cluster's DNS. It has only what the chart uses."""

import collections
import contextlib
import http.client
import signal
import ssl
import threading
import time
import urllib.error
from datetime import UTC, datetime

from zone_failures.machines import shut_down_machines

from .containers import Container, Sandbox
from .control_plane import NAMESPACE, ControlPlane, Resource

POLL_INTERVAL_SECONDS = 0.5
RESTART_BACKOFF_SECONDS = 10
DNS_DELAY_SECONDS = 5
# The API refuses loopback addresses, so the pods' status has them in another range.
ACTUAL_PREFIX, REPORTED_PREFIX = "127.1.", "10.1."


class PodWorker(threading.Thread):
    """Runs one pod, from its scheduling to its deletion."""

    def __init__(self, plane: ControlPlane, pod: Resource, index: int) -> None:
        super().__init__(daemon=True)
        self.plane, self.pod = plane, pod
        self.sandbox = Sandbox(plane, pod, index)
        self.spec: Resource = pod["spec"]["containers"][0]
        self.container: Container | None = None
        self.restart_count = 0
        self.exit_code: int | None = None
        self.reported_state: object = None
        self.deletion_event = threading.Event()
        self.start()

    def run(self) -> None:
        self.report_status("Pending", {"waiting": {"reason": "PodInitializing"}})
        for spec in self.pod["spec"].get("initContainers", []):
            while not self.deletion_event.is_set() and Container(self.sandbox, spec).process.wait():
                self.deletion_event.wait(RESTART_BACKOFF_SECONDS)
        while not self.deletion_event.is_set():
            self.exit_code = self.run_container()
            if self.deletion_event.is_set() or (self.exit_code == 0 and self.pod["spec"]["restartPolicy"] == "OnFailure"):
                break
            self.restart_count += 1
            if self.restart_count > 1:
                self.report_status("Running", {"waiting": {"reason": "CrashLoopBackOff"}})
                self.deletion_event.wait(RESTART_BACKOFF_SECONDS)
        self.report_status("Succeeded" if self.exit_code == 0 else "Failed", {"terminated": {"exitCode": self.exit_code or 0}})
        shut_down_machines([self.sandbox.machine])
        self.deletion_event.wait()
        self.call_pod("DELETE", "", {"gracePeriodSeconds": 0, "preconditions": {"uid": self.pod["metadata"]["uid"]}})

    def run_container(self) -> int:
        self.container = container = Container(self.sandbox, self.spec)
        has_started, is_ready = "startupProbe" not in self.spec, "readinessProbe" not in self.spec
        failure_count = 0
        while container.is_running():
            self.report_status("Running", {"running": {}}, is_ready)
            if self.deletion_event.wait(self.spec.get("readinessProbe", {}).get("periodSeconds", POLL_INTERVAL_SECONDS)):
                self.terminate_container(container)
            elif not has_started:
                has_started = self.run_probe("startupProbe") and self.run_probe("livenessProbe")
            elif "readinessProbe" in self.spec:
                failure_count = 0 if self.run_probe("readinessProbe") else failure_count + 1
                is_ready = failure_count == 0 or (is_ready and failure_count < self.spec["readinessProbe"]["failureThreshold"])
        return container.process.returncode

    def terminate_container(self, container: Container) -> None:
        deadline = time.monotonic() + self.pod["spec"]["terminationGracePeriodSeconds"]
        time.sleep(self.spec["lifecycle"]["preStop"]["sleep"]["seconds"] if "lifecycle" in self.spec else 0)
        container.send_signal(signal.SIGTERM)
        while container.is_running() and time.monotonic() < deadline:
            time.sleep(0.1)
        container.send_signal(signal.SIGKILL)
        container.process.wait()

    def run_probe(self, name: str) -> bool:
        target, timeout_seconds = self.spec[name]["httpGet"], self.spec[name]["timeoutSeconds"]
        port = next(port["containerPort"] for port in self.spec["ports"] if port["name"] == target["port"])
        # Like a kubelet, it does not verify the certificate.
        connection = (http.client.HTTPSConnection(self.sandbox.address, port, timeout=timeout_seconds,
                                                  context=ssl._create_unverified_context())
                      if target["scheme"] == "HTTPS" else http.client.HTTPConnection(self.sandbox.address, port, timeout_seconds))
        try:
            with contextlib.closing(connection):
                connection.request("GET", target["path"])
                return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False

    def report_status(self, phase: str, state: Resource, is_ready: bool = False) -> None:
        if self.reported_state == (phase, state, is_ready):
            return
        self.reported_state = (phase, state, is_ready)
        address = self.sandbox.address.replace(ACTUAL_PREFIX, REPORTED_PREFIX, 1)
        self.call_pod("PATCH", "/status", {"metadata": {"uid": self.pod["metadata"]["uid"]}, "status": {
            "phase": phase, "podIP": address, "podIPs": [{"ip": address}],
            "conditions": [{"type": "Ready", "status": str(is_ready), "lastTransitionTime": datetime.now(UTC).isoformat()}],
            "containerStatuses": [{"name": self.spec["name"], "image": self.spec["image"], "imageID": "", "ready": is_ready,
                                   "restartCount": self.restart_count, "state": state}]}})

    def call_pod(self, method: str, subresource: str, body: Resource) -> None:
        try:
            self.plane.call_api(method, f"pods/{self.sandbox.name}{subresource}", body)
        except urllib.error.HTTPError as error:
            # The API server itself removes a terminated pod that is being deleted.
            if not self.deletion_event.is_set() or error.code not in (404, 409, 422):
                raise


class Kubelet(threading.Thread):
    def __init__(self, plane: ControlPlane) -> None:
        super().__init__(daemon=True)
        self.plane = plane
        self.worker_by_uid: dict[str, PodWorker] = {}
        self.stop_event = threading.Event()
        self.delayed_records: collections.deque[tuple[float, str]] = collections.deque()
        self.hosts_file = plane.directory / "hosts"
        self.hosts_file.write_text("127.0.0.1 localhost\n")
        self.start()

    def run(self) -> None:
        while not self.stop_event.wait(POLL_INTERVAL_SECONDS):
            pod_by_uid = {pod["metadata"]["uid"]: pod for pod in self.plane.call_api("GET", "pods")["items"]}
            for uid, pod in pod_by_uid.items():
                if uid not in self.worker_by_uid and "nodeName" in pod["spec"]:
                    self.worker_by_uid[uid] = PodWorker(self.plane, pod, len(self.worker_by_uid))
            for uid, worker in self.worker_by_uid.items():
                if uid not in pod_by_uid or "deletionTimestamp" in pod_by_uid[uid]["metadata"]:
                    worker.deletion_event.set()
            self.update_hosts_file()

    def list_endpoints(self, service_name: str) -> dict[str, str]:
        """Returns the address of each ready endpoint, by the name of its pod."""
        slices = self.plane.call_api("GET", f"/apis/discovery.k8s.io/v1/namespaces/{NAMESPACE}/endpointslices"
                                            f"?labelSelector=kubernetes.io/service-name={service_name}")["items"]
        return {endpoint["targetRef"]["name"]: endpoint["addresses"][0].replace(REPORTED_PREFIX, ACTUAL_PREFIX, 1)
                for item in slices for endpoint in item["endpoints"] or [] if endpoint["conditions"]["ready"]}

    def update_hosts_file(self) -> None:
        """The delay stands for the cache of a DNS server."""
        self.delayed_records.append((time.monotonic() + DNS_DELAY_SECONDS, "127.0.0.1 localhost\n" + "".join(
            f"{address} {name}.tierflow-nodes.{NAMESPACE}.svc.cluster.local\n"
            for name, address in sorted(self.list_endpoints("tierflow-nodes").items()))))
        while self.delayed_records[0][0] < time.monotonic():
            records = self.delayed_records.popleft()[1]
            if records != self.hosts_file.read_text():
                self.hosts_file.write_text(records)

    def get_worker(self, name_prefix: str) -> PodWorker:
        """Returns the worker of the newest pod with such a name."""
        return [worker for worker in list(self.worker_by_uid.values()) if worker.sandbox.name.startswith(name_prefix)][-1]

    def stop_pods(self) -> None:
        """Freezes the containers, so that no worker restarts them. They end with this process."""
        self.stop_event.set()
        self.join()
        for worker in self.worker_by_uid.values():
            if worker.container:
                worker.container.send_signal(signal.SIGSTOP)
