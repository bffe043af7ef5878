"""etcd, the API server, the scheduler and the controllers, with machines that exist only as API objects."""

import json
import os
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from zone_failures.machines import ROUTER_ADDRESS

Resource = dict[str, Any]

HOME = Path(__file__).parents[2]
API_PORT = 6443
NAMESPACE = "workflow"
ZONE_LABEL = "topology.kubernetes.io/zone"
# Zone a has the most machines, so a scheduler without the spread constraint would prefer it.
MACHINE_NAMES = ["a1", "a2", "a3", "a4", "a5", "b1", "b2", "b3", "c1", "c2"]
# Without the node lifecycle controller, the machines need no heartbeats.
CONTROLLERS = ("statefulset,job,disruption,endpointslice,serviceaccount,root-ca-cert-publisher,garbagecollector,"
               "persistentvolume-binder")
ADMIN_TOKEN = "admin-token"


class CommandError(Exception):
    """A command has exited with an error."""


def wait_until(description: str, predicate: Callable[[], object], timeout_seconds: float = 600) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"Timeout of {timeout_seconds} s while waiting until {description}")
        time.sleep(0.5)


class ControlPlane:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: list[subprocess.Popen[bytes]] = []
        self.environment = {**os.environ, "HOME": str(directory), "KUBECONFIG": str(directory / "kubeconfig")}
        self.url = f"https://{ROUTER_ADDRESS}:{API_PORT}"
        self.run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "api.key", "-out", "api.crt",
                         "-subj", "/CN=api", "-addext", f"subjectAltName=IP:{ROUTER_ADDRESS}")
        self.tls_context = ssl.create_default_context(cafile=directory / "api.crt")
        (directory / "tokens.csv").write_text(f"{ADMIN_TOKEN},admin,1,system:masters\n")
        (directory / "kubeconfig").write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "test",
            "clusters": [{"name": "test", "cluster": {"server": self.url, "certificate-authority": "api.crt"}}],
            "users": [{"name": "test", "user": {"token": ADMIN_TOKEN}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": NAMESPACE}}]}))

    def start_servers(self) -> None:
        self.start_server("etcd", "--listen-client-urls=http://127.0.0.1:2379", "--advertise-client-urls=http://127.0.0.1:2379",
                          "--listen-peer-urls=http://127.0.0.1:2380")
        self.start_server("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--bind-address={ROUTER_ADDRESS}",
                          f"--advertise-address={ROUTER_ADDRESS}", f"--secure-port={API_PORT}", "--endpoint-reconciler-type=none",
                          "--tls-cert-file=api.crt", "--tls-private-key-file=api.key", "--token-auth-file=tokens.csv",
                          "--authorization-mode=RBAC", "--disable-admission-plugins=TaintNodesByCondition",
                          "--service-cluster-ip-range=10.0.0.0/24", f"--service-account-issuer={self.url}",
                          "--service-account-key-file=api.key", "--service-account-signing-key-file=api.key")
        wait_until("the API server is ready", self.is_ready)
        options = ["--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0"]
        self.start_server("kube-controller-manager", *options, f"--controllers={CONTROLLERS}", "--root-ca-file=api.crt")
        self.start_server("kube-scheduler", *options)
        self.call_api("POST", "/api/v1/namespaces",
                      {"metadata": {"name": NAMESPACE, "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}})
        self.call_api("POST", "/apis/storage.k8s.io/v1/storageclasses", {
            "metadata": {"name": "zonal", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}},
            "provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"})
        for name in MACHINE_NAMES:
            self.create_machine(name)

    def start_server(self, *command: str) -> None:
        with open(self.directory / f"{command[0]}.log", "wb") as log_file:
            self.processes.append(subprocess.Popen(command, cwd=self.directory, stdout=log_file, stderr=log_file))

    def stop_servers(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def is_ready(self) -> bool:
        try:
            return bool(self.call_api("GET", "/apis/rbac.authorization.k8s.io/v1/clusterroles/system:discovery"))
        except OSError:
            return False

    def create_machine(self, name: str) -> None:
        """Also creates one volume, which any machine of the same zone can mount."""
        zone = name[0]
        self.call_api("POST", "/api/v1/nodes", {
            "metadata": {"name": name, "labels": {"kubernetes.io/hostname": name, ZONE_LABEL: zone}},
            "status": {"allocatable": {"cpu": "16", "memory": "64Gi", "pods": "100"}}})
        self.call_api("POST", "/api/v1/persistentvolumes", {"metadata": {"name": f"volume-{name}"}, "spec": {
            "storageClassName": "zonal", "capacity": {"storage": "50Gi"}, "accessModes": ["ReadWriteOnce"],
            "local": {"path": str(self.directory / f"volume-{name}")},
            "nodeAffinity": {"required": {"nodeSelectorTerms": [
                {"matchExpressions": [{"key": ZONE_LABEL, "operator": "In", "values": [zone]}]}]}}}})

    def call_api(self, method: str, path: str, body: object = None) -> Resource:
        """A relative `path` names a resource of the core API in the test's namespace."""
        request = urllib.request.Request(
            self.url + (path if path.startswith("/") else f"/api/v1/namespaces/{NAMESPACE}/{path}"),
            None if body is None else json.dumps(body).encode(), method=method,
            headers={"Authorization": f"Bearer {ADMIN_TOKEN}",
                     "Content-Type": "application/merge-patch+json" if method == "PATCH" else "application/json"})
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls_context))
        with opener.open(request, timeout=60) as response:
            resource: Resource = json.load(response)
            return resource

    def list_node_pods(self) -> dict[str, Resource]:
        return {pod["metadata"]["name"]: pod
                for pod in self.call_api("GET", "pods?labelSelector=app.kubernetes.io/component=node")["items"]}

    def list_jobs(self) -> list[Resource]:
        return list(self.call_api("GET", f"/apis/batch/v1/namespaces/{NAMESPACE}/jobs")["items"])

    def run_command(self, *command: str, stdin_text: str = "") -> str:
        result = subprocess.run(command, cwd=self.directory, env=self.environment, input=stdin_text, text=True, capture_output=True)
        if result.returncode:
            raise CommandError(f"{' '.join(command)} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def run_helm(self, verb: str, *options: str, values: Resource) -> str:
        return self.run_command("helm", verb, "tierflow", str(HOME / "packaging/helm/tierflow"), "--namespace", NAMESPACE,
                                "--values", "-", *options, stdin_text=json.dumps({"image": "tierflow:test", **values}))


def is_pod_ready(pod: Resource) -> bool:
    return "deletionTimestamp" not in pod["metadata"] and any(
        condition["type"] == "Ready" and condition["status"] == "True" for condition in pod["status"].get("conditions", []))
