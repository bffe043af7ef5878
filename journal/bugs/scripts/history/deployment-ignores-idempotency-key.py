"""Shows that deployments and deletions ignore their idempotency-key.

A repeated deployment replaces a later version by the old model, and a repeated deletion gets 404 instead of its first
result. With --control, no other deployment precedes the repeat, and a cancellation replaces the deletion.
"""

from history_harness import Cluster, build_model, require_success, run_script


def build_version(task_id: str) -> str:
    return build_model("shipment", f'<userTask id="{task_id}"/>', task_id)


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    with Cluster(launcher, base_port) as cluster:
        headers = {"idempotency-key": "release-1"}
        first = cluster.deploy_model(build_version("old"), headers)
        latest = first if is_control else cluster.deploy_model(build_version("new"), {"idempotency-key": "release-2"})
        repeat = cluster.deploy_model(build_version("old"), headers)
        instance = cluster.create_instance("shipment", {})
        view = require_success(cluster.send_request("GET", f"/v2/process-instances/{instance['processInstanceKey']}"))
        print(f"The deployment got version {first['processDefinitionVersion']}, "
              f"and its repeat version {repeat['processDefinitionVersion']}")
        print(f"A new instance has version {instance['processDefinitionVersion']} "
              f"(expected {latest['processDefinitionVersion']}) and waits at '{view['activeElements'][0]['elementId']}'")

        path = (f"/process-instances/{instance['processInstanceKey']}/cancellation" if is_control
                else f"/resources/{first['processDefinitionKey']}/deletion")
        statuses = [cluster.send_command(path, {}, {"idempotency-key": "clean-up-1"})[0] for _ in range(2)]
        print(f"POST {path} and its repeat got {statuses}")
        return (repeat != first or instance["processDefinitionKey"] != latest["processDefinitionKey"]
                or statuses[0] != statuses[1])


if __name__ == "__main__":
    run_script(check_bug)
