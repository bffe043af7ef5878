#!/usr/bin/env python3
"""Usage: clock-step-shortens-timer-cycle.py LAUNCHER BASE_PORT [--control].

An instance has a boundary timer with the cycle R/PT60S. A rolling restart makes the nodes follow a forward step of
their clocks by 55 s, while the partition has a leader. Durations must continue, so the second firing must follow the
first by 60 s. With --control, the restart changes no clock.
"""

import time

from core_cluster import TASK, CoreCluster, SetupError, build_process, log_step, require_within, run_script

CYCLE_SECONDS = 60
STEP_SECONDS = 55
TOLERANCE_SECONDS = 3
REMINDER = (
    '<boundaryEvent id="cycle" attachedToRef="wait" cancelActivity="false"><timerEventDefinition>'
    f"<timeCycle>R/PT{CYCLE_SECONDS}S</timeCycle></timerEventDefinition></boundaryEvent>"
    '<serviceTask id="remind"><extensionElements><zeebe:taskDefinition type="remind"/></extensionElements></serviceTask>'
    '<sequenceFlow id="reminder-flow" sourceRef="cycle" targetRef="remind"/>'
)


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with CoreCluster(launcher, base_port, 3, {"partitions": 1}) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, build_process("order", TASK + REMINDER))
        start_seconds = time.monotonic()
        cluster.create_instance(0, "order", {})
        for node_id in range(3):
            cluster.stop_node(node_id)
            cluster.clock_offset_seconds[node_id] = 0 if is_control else STEP_SECONDS
            cluster.start_node(node_id)
            require_within(f"the readiness of node {node_id}", lambda: cluster.is_ready(node_id), 60)
        if time.monotonic() - start_seconds > CYCLE_SECONDS - 1:
            raise SetupError(f"The rolling restart took longer than the cycle of {CYCLE_SECONDS} s")

        firing_seconds: list[float] = []
        activation = {"type": "remind", "timeout": 3_600_000, "maxJobsToActivate": 1, "requestTimeout": 2_000}
        while len(firing_seconds) < 2:
            if time.monotonic() - start_seconds > 4 * CYCLE_SECONDS:
                raise SetupError(f"Expected two firings, got {firing_seconds}")
            if cluster.call_api(0, "POST", "/v2/jobs/activation", activation)["jobs"]:
                firing_seconds.append(time.monotonic() - start_seconds)
                log_step(f"Firing {len(firing_seconds)} came {firing_seconds[-1]:.1f} s after the creation")
        interval_seconds = firing_seconds[1] - firing_seconds[0]
        print(f"Expected an interval of {CYCLE_SECONDS} s, got {interval_seconds:.1f} s")
        return interval_seconds < CYCLE_SECONDS - TOLERANCE_SECONDS


if __name__ == "__main__":
    run_script(run_scenario)
