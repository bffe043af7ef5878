"""The scenarios that run the chart's containers, under the load of a client."""

import json
import re
import shutil
import signal
import subprocess
import time

from .client import SERVICE_HOST, Client
from .containers import Container
from .control_plane import HOME, MACHINE_NAMES, NAMESPACE, ControlPlane, Resource, is_pod_ready, wait_until
from .kubelet import Kubelet

POD_DOMAIN = f"tierflow-nodes.{NAMESPACE}.svc.cluster.local"
VALID_TOKEN_MESSAGE = "The freshness token is valid"
# All nodes share one machine, so they get few cores, no warm-up and no optimizing compiler.
SMALL_VALUES: Resource = {
    "resources": {"requests": {"cpu": "1500m", "memory": "2Gi"}, "limits": {"memory": "2Gi"}},
    "javaOptions": "-XX:TieredStopAtLevel=1", "settings": {"partitions": 3, "warm-up": "0s"}}


class Release:
    def __init__(self, plane: ControlPlane) -> None:
        self.plane = plane
        self.values = dict(SMALL_VALUES)
        self.copy_image_files()
        self.kubelet = Kubelet(plane)

    def copy_image_files(self) -> None:
        """Executes the Dockerfile's COPY instructions on the unpacked tarball."""
        tarball, = (HOME / "cli/target").glob("tierflow-*.tar.gz")
        self.plane.run_command("mkdir", "unpacked", "image")
        self.plane.run_command("tar", "-xzf", str(tarball), "-C", "unpacked", "--strip-components=1")
        for source, target in re.findall(r"^COPY (\S+) /opt/tierflow/(\S*)$", (HOME / "packaging/Dockerfile").read_text(), re.MULTILINE):
            self.plane.run_command("cp", "-a", f"unpacked/{source}", f"image/{target}")

    def apply_certificates(self) -> None:
        self.plane.run_command("image/bin/tierflow", "certificates", "--dir", "pki", "--hosts", SERVICE_HOST, "--extra-names", f"*.{POD_DOMAIN}")
        secret = self.plane.run_command("kubectl", "create", "secret", "generic", "tierflow-security",
                                        "--from-file", f"pki/nodes/{SERVICE_HOST}", "--dry-run=client", "-o", "yaml")
        self.plane.run_command("kubectl", "apply", "-f", "-", stdin_text=secret)

    def apply_values(self, *options: str, **changes: object) -> None:
        self.values.update(changes)
        self.plane.run_helm("upgrade", "--install", *options, values=self.values)

    def get_container(self, pod_name: str) -> Container:
        container = self.kubelet.get_worker(pod_name).container
        assert container
        return container

    def read_update_log(self) -> str:
        job_name, = (job["metadata"]["name"] for job in self.plane.list_jobs() if "update" in job["metadata"]["name"])
        return "".join(file.read_text() for file in self.plane.directory.glob(f"pod-*-{job_name}-*/update.log"))

    def list_uids(self) -> dict[str, str]:
        return {name: pod["metadata"]["uid"] for name, pod in self.plane.list_node_pods().items()
                if "deletionTimestamp" not in pod["metadata"]}

    def count_ready_pods(self) -> int:
        return sum(map(is_pod_ready, self.plane.list_node_pods().values()))

    def wait_for_update(self, min_ready_count: int) -> None:
        def is_complete() -> bool:
            assert self.count_ready_pods() >= min_ready_count, self.read_update_log()
            return all(job["status"].get("succeeded") for job in self.plane.list_jobs())
        wait_until("the jobs have succeeded", is_complete)

    def wait_for_pods(self, ready_count: int) -> None:
        wait_until(f"{ready_count} pods are ready", lambda: self.count_ready_pods() == ready_count)

    def fetch_status(self) -> Resource:
        return dict(json.loads(self.get_container("tierflow-0").execute_command("tierflow", "status", "--json")))

    def has_valid_token(self, pod_name: str) -> bool:
        """Refers to the last start of that pod's container."""
        log = self.get_container(pod_name).log_file.read_text()
        assert "No freshness token can be kept" not in log, log
        return bool(re.findall(f"{VALID_TOKEN_MESSAGE}|The disk has no valid freshness token", log)[-1] == VALID_TOKEN_MESSAGE)

    def stop_pod(self, pod_name: str) -> None:
        """Its successor stays unscheduled until `uncordon_machines`."""
        self.plane.run_command("kubectl", "cordon", *(name for name in MACHINE_NAMES if name[0] == self.get_machine(pod_name)[0]))
        self.plane.run_command("kubectl", "delete", "pod", pod_name)

    def uncordon_machines(self, except_name: str = "") -> None:
        self.plane.run_command("kubectl", "uncordon", *(name for name in MACHINE_NAMES if name != except_name))

    def get_machine(self, pod_name: str) -> str:
        return str(self.kubelet.get_worker(pod_name).pod["spec"]["nodeName"])


def check_installation(release: Release, client: Client) -> None:
    zone_by_id = {node["id"]: node["zone"] for node in release.fetch_status()["nodes"]}
    assert zone_by_id == {node_id: release.get_machine(f"tierflow-{node_id}")[0] for node_id in range(3)}, zone_by_id
    assert len(set(zone_by_id.values())) == 3, zone_by_id
    monitor = release.plane.run_helm("template", "--show-only", "templates/service-monitor.yaml", values={"serviceMonitor": {"enabled": True}})
    status, metrics = client.send_request("GET", re.findall(r"path: (\S+)", monitor)[0], role=re.findall(r"key: (\w+)\.token", monitor)[0],
                                          server_name=re.findall(r"serverName: (\S+)", monitor)[0])
    assert status == 200, metrics
    assert re.search(r'^jvm_memory_max_bytes\{.*G1 Old Gen.*\} 5.36870912E8$', metrics, re.MULTILINE), "The heap is not 512 MiB"
    assert re.search(r"^system_cpu_count(\{.*\})? 2.0$", metrics, re.MULTILINE), "The processor count is not 2"


def kill_container(release: Release) -> None:
    worker = release.kubelet.get_worker("tierflow-1")
    release.get_container("tierflow-1").send_signal(signal.SIGKILL)
    wait_until("the node listens again", lambda: release.get_container("tierflow-1").log_file.read_text().count("listens on") == 2)
    release.wait_for_pods(3)
    assert worker.restart_count == 1 and release.has_valid_token("tierflow-1")


def move_pod_and_restore_volume(release: Release, client: Client) -> None:
    worker, first_machine = release.kubelet.get_worker("tierflow-1"), release.get_machine("tierflow-1")
    volume, snapshot = worker.sandbox.directory_by_volume["data"], release.plane.directory / "snapshot"
    release.stop_pod("tierflow-1")
    assert worker.exit_code == 128 + signal.SIGTERM, worker.exit_code
    subprocess.run(["cp", "-a", volume, snapshot], check=True)
    release.uncordon_machines(except_name=first_machine)
    release.wait_for_pods(3)
    assert release.get_machine("tierflow-1") != first_machine and not release.has_valid_token("tierflow-1")
    client.wait_for_creations()
    release.stop_pod("tierflow-1")
    shutil.rmtree(volume)
    snapshot.rename(volume)
    release.plane.run_command("kubectl", "uncordon", first_machine)
    release.wait_for_pods(3)
    assert release.get_machine("tierflow-1") == first_machine and not release.has_valid_token("tierflow-1")
    release.uncordon_machines()


def renew_certificate_beside_paused_node(release: Release) -> None:
    """The paused node's pod stays ready, as between two probes, so only 'can-stop' knows of the failure."""
    uids = release.list_uids()
    probe = release.kubelet.get_worker("tierflow-0").spec["readinessProbe"]
    probe["failureThreshold"] = 1_000_000
    release.get_container("tierflow-0").send_signal(signal.SIGSTOP)
    release.apply_certificates()
    release.apply_values(podAnnotations={"renewal": "1"})
    wait_until("the job reports the obstacle", lambda: "no quorum of voters" in release.read_update_log() or release.list_uids() != uids)
    assert release.list_uids() == uids, release.read_update_log()
    release.get_container("tierflow-0").send_signal(signal.SIGCONT)
    release.wait_for_update(min_ready_count=1)
    assert not set(release.list_uids().values()) & set(uids.values())


def restart_pods(release: Release) -> None:
    uids = release.list_uids()
    release.apply_values(podAnnotations={"restart": "1"})
    release.wait_for_update(min_ready_count=2)
    assert not set(release.list_uids().values()) & set(uids.values())


def roll_back_invalid_setting(release: Release) -> None:
    uids = release.list_uids()
    release.apply_values(settings={**SMALL_VALUES["settings"], "misspelt": 1})
    wait_until("a pod is in a crash loop", lambda: release.kubelet.get_worker("tierflow-2").restart_count > 2)
    release.values["settings"] = SMALL_VALUES["settings"]
    release.plane.run_command("helm", "rollback", "tierflow", "--namespace", NAMESPACE)
    release.wait_for_update(min_ready_count=2)
    assert [name for name, uid in release.list_uids().items() if uid != uids[name]] == ["tierflow-2"]


def add_and_remove_node(release: Release) -> None:
    uids = release.list_uids()
    release.apply_values(nodeCount=4)
    wait_until("the new node has a name", lambda: "tierflow-3" in release.kubelet.hosts_file.read_text())
    release.get_container("tierflow-0").execute_command(
        "tierflow", "node", "add", "--id", "3", "--cluster-address", f"tierflow-3.{POD_DOMAIN}:26502", "--wait")
    release.wait_for_update(min_ready_count=0)
    assert len(release.fetch_status()["nodes"]) == 4
    release.get_container("tierflow-0").execute_command("tierflow", "node", "remove", "--id", "3", "--wait")
    release.apply_values(nodeCount=3)
    release.wait_for_update(min_ready_count=0)
    assert release.list_uids() == uids


def reinstall_release(release: Release) -> None:
    release.plane.run_command("helm", "uninstall", "tierflow", "--namespace", NAMESPACE)
    wait_until("all pods are gone", lambda: not release.plane.list_node_pods())
    release.apply_values()
    release.wait_for_update(min_ready_count=0)


def check_lifecycle(plane: ControlPlane) -> None:
    """With TLS and zones: a kill, a moved pod, a restored volume, updates, a rollback, a fourth node and a reinstallation."""
    release = Release(plane)
    try:
        release.apply_certificates()
        release.apply_values("--wait", "--wait-for-jobs", "--timeout=10m")
        release.wait_for_update(min_ready_count=3)
        client = Client(release.kubelet, uses_tls=True)
        for name, run_step in {
            "installation": lambda: check_installation(release, client),
            "killed container": lambda: kill_container(release),
            "moved pod and restored volume": lambda: move_pod_and_restore_volume(release, client),
            "update beside a paused node": lambda: renew_certificate_beside_paused_node(release),
            "rolling restart": lambda: restart_pods(release),
            "invalid setting and rollback": lambda: roll_back_invalid_setting(release),
            "added and removed node": lambda: add_and_remove_node(release),
            "reinstallation": lambda: reinstall_release(release),
        }.items():
            start_time = time.monotonic()
            run_step()
            client.wait_for_creations()
            print(f"  {name}: {time.monotonic() - start_time:.0f} s; {client.report_progress()}", flush=True)
        client.verify_instances()
    finally:
        release.kubelet.stop_pods()


def check_plaintext(plane: ControlPlane) -> None:
    """Without TLS and zones: an installation with an invalid setting, and its repair by an upgrade."""
    release = Release(plane)
    try:
        release.apply_values(security={"enabled": False}, zones={"enabled": False}, settings={"misspelt": 1})
        wait_until("the pods are scheduled", lambda: len(release.kubelet.list_endpoints("tierflow-nodes")) == 3)
        release.apply_values(settings=SMALL_VALUES["settings"])
        wait_until("the pods are replaced", lambda: release.read_update_log().count("Deleted") == 3)
        wait_until("the node listens", lambda: "listens on" in "".join(
            file.read_text() for file in plane.directory.glob("pod-*-tierflow-0/node.log")))
        release.get_container("tierflow-0").execute_command("tierflow", "cluster", "init")
        release.wait_for_update(min_ready_count=0)
        Client(release.kubelet, uses_tls=False).verify_instances()
    finally:
        release.kubelet.stop_pods()
