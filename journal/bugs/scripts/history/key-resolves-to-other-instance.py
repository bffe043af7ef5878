"""Shows that a listed user task cannot be completed if another instance with many elements shares its slot.

Two processes wait for one message with the same correlation key, and then run a parallel multi-instance user task.
The script completes the second instance's tasks while the first instance's are open. With --control, each instance
has a correlation key of its own.
"""

from history_harness import Cluster, SetupError, build_model, require_success, run_script

PROCESS_IDS = ("customs", "inspection")
PARCEL_COUNTS = range(20, 110, 8)
MESSAGE = ('<message id="arrived" name="arrived"><extensionElements>'
           '<zeebe:subscription correlationKey="=shipmentId"/></extensionElements></message>')
ELEMENTS = ('<intermediateCatchEvent id="wait"><messageEventDefinition messageRef="arrived"/></intermediateCatchEvent>'
            '<userTask id="task"><extensionElements><zeebe:userTask/></extensionElements>'
            "<multiInstanceLoopCharacteristics><extensionElements>"
            '<zeebe:loopCharacteristics inputCollection="=parcels"/>'
            "</extensionElements></multiInstanceLoopCharacteristics></userTask>")


def start_shipment(cluster: Cluster, parcel_count: int, is_control: bool) -> list[str]:
    """Starts one instance of each of PROCESS_IDS, publishes their message, and returns their keys."""
    shipment_ids = [f"s-{parcel_count}" + (f"-{process_id}" if is_control else "") for process_id in PROCESS_IDS]
    instances = [cluster.create_instance(process_id, {"shipmentId": shipment_id, "parcels": list(range(parcel_count))})
                 for process_id, shipment_id in zip(PROCESS_IDS, shipment_ids)]
    for shipment_id in dict.fromkeys(shipment_ids):
        require_success(
            cluster.send_command("/messages/publication", {"name": "arrived", "correlationKey": shipment_id}))
    return [instance["processInstanceKey"] for instance in instances]


def list_task_keys(cluster: Cluster, instance_key: str) -> list[str]:
    query = {"filter": {"processInstanceKey": instance_key}, "page": {"limit": 1000}}
    return [task["userTaskKey"] for task in require_success(cluster.send_command("/user-tasks/search", query))["items"]]


def complete_tasks(cluster: Cluster, instance_key: str) -> list[str]:
    """Sends a completion for each listed task of instance_key, and returns the failures' descriptions."""
    responses = [cluster.send_command(f"/user-tasks/{task_key}/completion", {})
                 for task_key in list_task_keys(cluster, instance_key)]
    return [f"{status} {body['detail']}" for status, body in responses if status != 204]


def check_bug(launcher: str, base_port: int, is_control: bool) -> bool:
    has_bug = False
    with Cluster(launcher, base_port) as cluster:
        for process_id in PROCESS_IDS:
            cluster.deploy_model(build_model(process_id, ELEMENTS, "wait task", MESSAGE))
        for parcel_count in PARCEL_COUNTS:
            first_key, second_key = start_shipment(cluster, parcel_count, is_control)
            if len(list_task_keys(cluster, second_key)) != parcel_count:
                raise SetupError(f"instance {second_key} does not have {parcel_count} user tasks")
            complete_tasks(cluster, second_key)
            failures = complete_tasks(cluster, second_key)
            print(f"{len(failures)} of {parcel_count} tasks of instance {second_key} failed twice")
            if failures:
                has_bug = True
                require_success(cluster.send_command(f"/process-instances/{first_key}/cancellation", {}))
                print(f"  {failures[0]}")
                print(f"  After the cancellation of {first_key}, {len(complete_tasks(cluster, second_key))} fail")
    return has_bug


if __name__ == "__main__":
    run_script(check_bug)
