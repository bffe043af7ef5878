"""Shows that a correlation that starts an instance with an endless loop never reveals the key needed to cancel it.

The correlation key is empty, so no search finds the instance. With --control, the loop ends at once.
"""

import json
import re

from history_harness import Cluster, build_model, run_script
from loop_model import ELEMENTS


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    elements = ELEMENTS.replace('<receiveTask id="wait" messageRef="scan"/>', "")
    model = build_model("counter", elements, "add again end", '<message id="scan" name="scan"/>').replace(
        '<startEvent id="start"/>', '<startEvent id="start"><messageEventDefinition messageRef="scan"/></startEvent>')
    message = {"name": "scan", "correlationKey": "", "variables": {"count": 0, "limit": 1 if is_control else -1}}
    with Cluster(launcher, base_port) as cluster:
        cluster.deploy_model(model)
        for _ in range(2):
            status, body = cluster.send_command("/messages/correlation", message, {"idempotency-key": "first"})
            print(status, body)
            if re.search(r"processInstanceKey|process instance \d+", json.dumps(body)):
                return False
    return True


if __name__ == "__main__":
    run_script(check_bug)
