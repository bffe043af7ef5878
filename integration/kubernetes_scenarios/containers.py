"""Turns the specification of a pod into directories, and that of a container into a process."""

import base64
import json
import math
import os
import re
import signal
import subprocess
from pathlib import Path

from zone_failures.machines import ROUTER_ADDRESS, Machine

from .control_plane import API_PORT, HOME, ControlPlane, Resource

BYTES_BY_SUFFIX = {"Mi": 1 << 20, "Gi": 1 << 30}


def find_memory_limit_file() -> Path:
    """Returns the file of cgroup v1 or v2 from which the JVM reads its memory limit."""
    path_by_controller = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    if "memory" in path_by_controller:
        return Path(f"/sys/fs/cgroup/memory{path_by_controller['memory']}/memory.limit_in_bytes")
    return Path(f"/sys/fs/cgroup{path_by_controller['']}/memory.max")


class Sandbox:
    """The network namespace and the volumes of one pod."""

    def __init__(self, plane: ControlPlane, pod: Resource, index: int) -> None:
        self.plane, self.pod = plane, pod
        self.name: str = pod["metadata"]["name"]
        self.address = f"127.1.{1 + index // 250}.{1 + index % 250}"
        self.directory = plane.directory / f"pod-{index}-{self.name}"
        self.directory.mkdir()
        self.machine = Machine(f"pod{index}", self.address, self.directory)
        self.directory_by_volume = {volume["name"]: self.prepare_volume(volume) for volume in pod["spec"]["volumes"]}

    def prepare_volume(self, volume: Resource) -> Path:
        directory: Path = self.directory / volume["name"]
        if claim := volume.get("persistentVolumeClaim"):
            directory = self.plane.directory / self.plane.call_api(
                "GET", f"persistentvolumeclaims/{claim['claimName']}")["spec"]["volumeName"]
        directory.mkdir(exist_ok=True)
        if volume.get("emptyDir", {}).get("medium") == "Memory":
            size = volume["emptyDir"]["sizeLimit"].removesuffix("i")
            subprocess.run([*self.machine.command_prefix, "mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory], check=True)
        group_id = self.pod["spec"]["securityContext"]["fsGroup"]
        subprocess.run([*self.machine.command_prefix, "install", "-d", "-m", "2770", "-g", str(group_id), directory], check=True)
        for source in volume.get("projected", {}).get("sources", []):
            for name, content in self.read_source(source).items():
                (directory / name).write_bytes(content)
                (directory / name).chmod(volume["projected"]["defaultMode"])
        return directory

    def read_source(self, source: Resource) -> dict[str, bytes]:
        (kind, reference), = source.items()
        if kind == "serviceAccountToken":
            response = self.plane.call_api("POST", f"serviceaccounts/{self.pod['spec']['serviceAccountName']}/token", {"spec": {}})
            return {reference["path"]: response["status"]["token"].encode()}
        data = self.plane.call_api("GET", f"{kind.lower()}s/{reference['name']}")["data"]
        return {item["path"]: base64.b64decode(data[item["key"]]) if kind == "secret" else data[item["key"]].encode()
                for item in reference.get("items", [{"key": key, "path": key} for key in data])}

    def resolve_variable(self, container: Resource, source: Resource) -> str:
        match source:
            case {"fieldRef": {"fieldPath": path}}:
                value = self.pod
                for quoted_key, key in re.findall(r"\['(.*?)'\]|(\w+)", path):
                    value = value[quoted_key or key]
                return str(value)
            case {"configMapKeyRef": {"name": name, "key": key}}:
                return str(self.plane.call_api("GET", f"configmaps/{name}")["data"][key])
            case {"resourceFieldRef": {"resource": "requests.cpu"}}:
                return str(math.ceil(float(container["resources"]["requests"]["cpu"].replace("m", "e-3"))))
        raise NotImplementedError(f"valueFrom {source}")

    def create_environment(self, container: Resource) -> dict[str, str]:
        image_path = re.findall(r"^ENV PATH=(.*)$", (HOME / "packaging/Dockerfile").read_text(), re.MULTILINE)[0]
        environment = {"PATH": image_path.replace("$PATH", "/usr/sbin:/usr/bin"), "JAVA_HOME": os.environ["JAVA_HOME"],
                       "KUBERNETES_SERVICE_HOST": ROUTER_ADDRESS, "KUBERNETES_SERVICE_PORT": str(API_PORT)}
        for variable in container.get("env", []):
            environment[variable["name"]] = (
                self.resolve_variable(container, variable["valueFrom"]) if "valueFrom" in variable
                else re.sub(r"\$\((\w+)\)", lambda match: environment.get(match[1], match[0]), variable.get("value", "")))
        return environment


class Container:
    """Process 1 of a read-only file system with the image's files. It reads the memory limit, but nothing enforces that."""

    def __init__(self, sandbox: Sandbox, spec: Resource) -> None:
        self.log_file = sandbox.directory / f"{spec['name']}.log"
        self.environment = sandbox.create_environment(spec)
        context = sandbox.pod["spec"]["securityContext"]
        self.user_prefix = ["setpriv", f"--reuid={context['runAsUser']}", f"--regid={context['runAsGroup']}",
                            f"--groups={context['fsGroup']}", "--no-new-privs", "--bounding-set=-all", "--inh-caps=-all"]
        memory_limit = spec["resources"]["limits"]["memory"]
        limit_file = sandbox.directory / f"{spec['name']}.memory-limit"
        limit_file.write_text(f"{int(memory_limit[:-2]) * BYTES_BY_SUFFIX[memory_limit[-2:]]}\n")
        read_only_mounts: list[tuple[Path | str, Path | str]] = [
            *((path, path) for path in ("/usr", "/bin", "/lib", "/lib64", "/sys", "/etc/ssl", os.environ["JAVA_HOME"])),
            (sandbox.plane.directory / "hosts", "/etc/hosts"), (sandbox.plane.directory / "image", "/opt/tierflow"),
            (limit_file, find_memory_limit_file())]
        options: list[Path | str] = ["--dir", "/etc", "--dir", "/opt", "--proc", "/proc", "--dev", "/dev"]
        for source, target in read_only_mounts:
            options += ["--ro-bind", source, target]
        for mount in spec["volumeMounts"]:
            options += ["--dir", mount["mountPath"], "--ro-bind" if mount.get("readOnly") else "--bind",
                        sandbox.directory_by_volume[mount["name"]], mount["mountPath"]]
        read_descriptor, write_descriptor = os.pipe()
        with open(self.log_file, "ab") as log:
            self.process = subprocess.Popen(
                [*sandbox.machine.command_prefix, "bwrap", *options, "--remount-ro", "/", "--chdir", "/", "--unshare-pid", "--as-pid-1",
                 "--unshare-uts", "--hostname", sandbox.name, "--info-fd", str(write_descriptor), *self.user_prefix, *spec["command"]],
                env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, pass_fds=[write_descriptor])
        os.close(write_descriptor)
        with open(read_descriptor) as info:
            self.process_id: int = json.load(info)["child-pid"]

    def is_running(self) -> bool:
        return self.process.poll() is None

    def send_signal(self, number: signal.Signals) -> None:
        if self.is_running():
            os.kill(self.process_id, number)

    def execute_command(self, *command: str) -> str:
        """The equivalent of 'kubectl exec'."""
        result = subprocess.run(["nsenter", "--all", "--target", str(self.process_id), *self.user_prefix, *command],
                                env=self.environment, text=True, capture_output=True)
        assert result.returncode == 0, f"{command} exited with {result.returncode}: {result.stdout}{result.stderr}"
        return result.stdout
