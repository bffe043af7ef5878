"""Instances in different partitions get exactly the same value from FEEL's `random number()`.

Usage: python3 random-number-repeats.py LAUNCHER BASE_PORT [--control]

INSTANCE_COUNT instances on 64 partitions each return one random number. Among that many independent
doubles, a repeat has a probability of 1 in 20 million. With --control, the cluster has one partition.
"""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from bpmn_harness import Node, build_element, build_flows, build_model, run_script

INSTANCE_COUNT = 30_000
THREAD_COUNT = 8


def check_bug(node: Node, _is_control: bool) -> bool:
    script = '<zeebe:script expression="=random number()" resultVariable="value"/>'
    elements = [
        build_element("startEvent", "start"),
        build_element("scriptTask", "draw", extensions=script),
        build_flows("start draw"),
    ]
    node.deploy_model(build_model("random", elements))

    def run_instance(index: int) -> float:
        body = {"processDefinitionId": "random", "variables": {"mainKey": str(index)}, "awaitCompletion": True}
        return float(node.call_api("POST", "/process-instances", body)["variables"]["value"])

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        counts = Counter(executor.map(run_instance, range(INSTANCE_COUNT)))
    repeated_values = [value for value, count in counts.items() if count > 1]
    print(f"{len(repeated_values)} values repeated among {INSTANCE_COUNT} instances, such as {repeated_values[:3]}")
    return bool(repeated_values)


if __name__ == "__main__":
    run_script(check_bug, ["--partitions=1" if "--control" in sys.argv else "--partitions=64"])
