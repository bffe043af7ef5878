#!/usr/bin/env python3
"""A deleted version without instances must leave the disk, also if a removed earlier version had a start timer.

Usage: start-timer-record-retains-definition.py LAUNCHER BASE_PORT [--control]
Only version 2 has a start timer. It is deleted and removed, the cluster grows, and version 3 is deleted.
Exits with 1 for the bug and 0 for a pass. With --control, the cluster does not grow.
"""

from operator_cluster import Cluster, build_definitions, require_within, run_script, wait_until

PROCESS_IDS = [f"process{index}" for index in range(12)]
START_TIMER = (
    '<startEvent id="timer"><timerEventDefinition><timeCycle>R/PT1H</timeCycle></timerEventDefinition></startEvent>'
)


def deploy_version(cluster: Cluster, process_id: str, version: int) -> str:
    """Returns the definition key, from an instance that ends at once."""
    cluster.deploy_model(
        0,
        build_definitions(
            f'<process id="{process_id}" isExecutable="true"><documentation>{process_id}/{version}</documentation>'
            f'<startEvent id="start"/>{START_TIMER if version == 2 else ""}</process>'
        ),
    )
    instance = cluster.call_api(0, "POST", "/v2/process-instances", {"processDefinitionId": process_id})
    return str(instance["processDefinitionKey"])


def delete_definitions(cluster: Cluster, keys: list[str]) -> None:
    for key in keys:
        cluster.call_api(0, "POST", f"/v2/resources/{key}/deletion", {})


def list_stored_ids(cluster: Cluster, version: int) -> list[str]:
    paths = (cluster.get_data_directory(0) / "disk/metadata").glob("deployment-*")
    content = b"".join(path.read_bytes() for path in paths)
    return [process_id for process_id in PROCESS_IDS if f">{process_id}/{version}<".encode() in content]


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port, 1, {"partitions": 1}) as cluster:
        cluster.require_health()
        keys_by_version = {
            version: [deploy_version(cluster, process_id, version) for process_id in PROCESS_IDS]
            for version in (1, 2, 3)
        }
        delete_definitions(cluster, keys_by_version[2])
        require_within("the removal of version 2", lambda: not list_stored_ids(cluster, 2), 60)
        if not is_control:
            cluster.require_command("resize", "--partitions", 4, "--wait")
        delete_definitions(cluster, keys_by_version[3])
        is_removed = wait_until(lambda: not list_stored_ids(cluster, 3), 60)
        print(f"Expected no stored version 3, got those of {list_stored_ids(cluster, 3)}")
        return not is_removed


if __name__ == "__main__":
    run_script(run_scenario)
