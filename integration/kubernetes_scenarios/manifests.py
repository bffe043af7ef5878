"""The checks that need no running node."""

import collections
import os
import subprocess
import time
import urllib.error

from .control_plane import MACHINE_NAMES, NAMESPACE, CommandError, ControlPlane, Resource, wait_until

VALID_VALUES: list[Resource] = [
    {},
    {"security": {"enabled": False}, "zones": {"enabled": False}, "onePodPerMachine": False, "initCluster": False, "userId": None},
    {"nodeCount": 9, "resources": {"limits": {"cpu": 4}}, "storage": {"className": "fast"}, "service": {"type": "LoadBalancer"},
     "security": {"tlsSecret": "certificate"}, "imagePullSecrets": [{"name": "registry"}], "nodeSelector": {"pool": "a"},
     "tolerations": [{"operator": "Exists"}], "extraEnv": [{"name": "AWS_REGION", "value": "test"}]},
]
MESSAGE_BY_INVALID_VALUES: list[tuple[Resource, str]] = [
    ({"image": ""}, "Set 'image'"), ({"nodeCount": 2}, "nodeCount"), ({"replicaCount": 3}, "replicaCount"),
    ({"settings": {"token-dir": "/var/lib/tierflow"}}, "Remove 'settings.token-dir'"),
]


def check_values(plane: ControlPlane) -> None:
    for values in VALID_VALUES:
        plane.run_command("kubectl", "create", "--dry-run=server", "--validate=strict", "--filename=-",
                          stdin_text=plane.run_helm("template", "--dry-run=server", values=values))
    for values, expected_message in MESSAGE_BY_INVALID_VALUES:
        try:
            message = plane.run_helm("template", values=values)
        except CommandError as error:
            message = str(error)
        assert expected_message in message and "kind: StatefulSet" not in message, (values, message)
    assert 'value: "5000000"' in plane.run_helm("template", values={"settings": {"cycle-work-limit": 5_000_000}})


def check_init_job(plane: ControlPlane) -> None:
    """Requires a new installation. Runs the job's command with a `tierflow` that only prints its arguments."""
    assert "tierflow-init" not in plane.run_helm("template", values={})
    job, = (job for job in plane.list_jobs() if job["metadata"]["name"] == "tierflow-init")
    container, = job["spec"]["template"]["spec"]["containers"]
    environment = {variable["name"]: variable["value"] for variable in container["env"]}
    deadline = int(environment["DEADLINE_EPOCH_SECONDS"])
    assert 3000 < deadline - time.time() <= 3600, deadline
    (plane.directory / "tierflow").symlink_to("/bin/echo")
    environment["PATH"] = f"{plane.directory}:{os.defpath}"
    for age_seconds in (0, 3601):
        output = subprocess.check_output(container["command"], text=True,
                                         env={**environment, "DEADLINE_EPOCH_SECONDS": str(deadline - age_seconds)})
        assert output.startswith("cluster init --address tierflow-0.") == (age_seconds == 0), output


def list_machines(plane: ControlPlane) -> dict[str, str]:
    """Returns the machine of each scheduled pod."""
    return {name: pod["spec"]["nodeName"] for name, pod in plane.list_node_pods().items() if "nodeName" in pod["spec"]}


def try_eviction(plane: ControlPlane, pod_name: str) -> bool:
    try:
        plane.call_api("POST", f"pods/{pod_name}/eviction", {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod_name}})
        return True
    except urllib.error.HTTPError as error:
        assert error.code == 429, error.read()
        return False


def check_manifests(plane: ControlPlane) -> None:
    """Validation, the restricted pod security profile, scheduling, the disruption budget and an upgrade; no container runs."""
    check_values(plane)
    plane.run_helm("install", values={"nodeCount": 6})
    check_init_job(plane)
    wait_until("all pods are scheduled", lambda: len(list_machines(plane)) == 6)
    wait_until("the pods of both jobs are admitted", lambda: len(plane.call_api("GET", "pods")["items"]) == 8)
    machine_by_pod = list_machines(plane)
    assert len(set(machine_by_pod.values())) == 6, machine_by_pod
    assert collections.Counter(machine[0] for machine in machine_by_pod.values()) == {"a": 2, "b": 2, "c": 2}, machine_by_pod

    # Neither more nodes nor another image may replace a pod without the update job, or run 'cluster init' again.
    uids = {pod["metadata"]["uid"] for pod in plane.list_node_pods().values()}
    plane.run_helm("upgrade", values={"nodeCount": 6, "image": "tierflow:next"})
    assert [job["metadata"]["labels"].get("app.kubernetes.io/component") for job in plane.list_jobs()] == ["update"]
    for name in machine_by_pod:
        plane.call_api("PATCH", f"pods/{name}/status",
                       {"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}})
    budget_path = f"/apis/policy/v1/namespaces/{NAMESPACE}/poddisruptionbudgets/tierflow"
    wait_until("the budget allows an eviction", lambda: plane.call_api("GET", budget_path)["status"]["disruptionsAllowed"] == 1)
    assert {pod["metadata"]["uid"] for pod in plane.list_node_pods().values()} == uids
    assert try_eviction(plane, "tierflow-0") and not try_eviction(plane, "tierflow-1")

    # With one zone unreachable, a pod of another zone is scheduled again.
    lost_zone = machine_by_pod["tierflow-0"][0]
    plane.run_command("kubectl", "taint", "nodes", *(name for name in MACHINE_NAMES if name[0] == lost_zone),
                      "node.kubernetes.io/unreachable:NoSchedule")
    lost_names = [name for name, machine in machine_by_pod.items() if machine[0] == lost_zone]
    survivor_name = min(machine_by_pod.keys() - set(lost_names))
    plane.run_command("kubectl", "delete", "pod", *lost_names, "--wait=false")
    plane.run_command("kubectl", "delete", "pod", survivor_name, "--force")
    wait_until(f"{survivor_name} is scheduled again", lambda: survivor_name in list_machines(plane), 120)
