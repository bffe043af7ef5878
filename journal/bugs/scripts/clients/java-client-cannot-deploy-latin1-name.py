"""Shows that the default Java client cannot deploy a file whose name has an accented Latin-1 letter.

The client sends such a name in ISO 8859-1, without filename*, and the node refuses it as invalid UTF-8.
With --control, the names are ASCII or have a character beyond Latin-1.
"""

import subprocess
from urllib.parse import quote

from client_harness import HOST, Cluster, SetupError, build_job_model, run_script

LATIN1_NAMES = ["Zollprüfung.bpmn", "expédition.bpmn", "/home/jörg/shipment.bpmn"]
CONTROL_NAMES = ["Zollpruefung.bpmn", "货运.bpmn", "Zollprüfung 货运.bpmn"]


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    names = CONTROL_NAMES if is_control else LATIN1_NAMES
    with Cluster(launcher, base_port) as cluster:
        command = cluster.build_java_command("DeployFiles.java", f"http://{HOST}:{cluster.get_http_port(0)}",
                                             build_job_model("shipment"), *map(quote, names))
        lines = subprocess.run(command, check=True, capture_output=True, text=True, timeout=120).stdout.splitlines()
    print("\n".join(lines))
    if len(lines) != len(names):
        raise SetupError(f"expected {len(names)} result lines, got {len(lines)}")
    return any(line.startswith("refused") for line in lines)


if __name__ == "__main__":
    run_script(check_bug)
