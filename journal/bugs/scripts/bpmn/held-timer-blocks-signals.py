"""No signal is delivered while a boundary timer is due on a costly multi-instance of an unrelated process.

Usage: python3 held-timer-blocks-signals.py LAUNCHER BASE_PORT [--control]

INSTANCE_COUNT instances of `rating` run a costly script for each of 1,000 items. A non-interrupting boundary
timer becomes due meanwhile. That process has no signal event or call activity, so a broadcast to `listener`
must be acknowledged before its deadline. With --control, the boundary timer is due after one hour.
"""

import contextlib
import threading
import time

from bpmn_harness import Node, build_element, build_flows, build_model, run_script

INSTANCE_COUNT = 20
MAX_BROADCAST_COUNT = 8
TIMER = "<timerEventDefinition><timeDuration>PT2S</timeDuration></timerEventDefinition>"
LOOP = (
    "<multiInstanceLoopCharacteristics><extensionElements>"
    '<zeebe:loopCharacteristics inputCollection="=parcels" inputElement="parcel"/>'
    "</extensionElements></multiInstanceLoopCharacteristics>"
)
SCRIPT = '<zeebe:script expression="=min(for t in tariffs return t.base + t.rate * parcel)" resultVariable="price"/>'


def deploy_processes(node: Node, is_control: bool) -> None:
    start = build_element("startEvent", "start")
    delay = build_element("intermediateCatchEvent", "delay", TIMER)
    boundary_timer = TIMER.replace("PT2S", "PT1H" if is_control else "PT1S")
    reminder = build_element("boundaryEvent", "reminder", boundary_timer, attachedToRef="rate", cancelActivity="false")
    script = build_element("scriptTask", "rate", LOOP, SCRIPT)
    node.deploy_model(build_model("rating", [start, delay, script, reminder, build_flows("start delay rate")]))
    catch_event = build_element("intermediateCatchEvent", "wait", '<signalEventDefinition signalRef="signal"/>')
    model = build_model("listener", [start, catch_event, build_flows("start wait")])
    node.deploy_model(model.replace("<ns0:process", '<ns0:signal id="signal" name="portOpened"/><ns0:process'))


def create_rating(node: Node, index: int) -> None:
    """A creation can time out, although its instance continues."""
    tariffs = [{"base": number, "rate": number % 7} for number in range(2_000)]
    with contextlib.suppress(RuntimeError, OSError):
        node.create_instance("rating", {"mainKey": f"r-{index}", "parcels": list(range(1_000)), "tariffs": tariffs})


def check_bug(node: Node, is_control: bool) -> bool:
    deploy_processes(node, is_control)
    node.create_instance("listener", {"mainKey": "listener"})
    for index in range(INSTANCE_COUNT):
        threading.Thread(target=create_rating, args=(node, index), daemon=True).start()
    time.sleep(6)
    start_s = time.monotonic()
    node.create_instance("listener", {"mainKey": "second-listener"})
    print(f"an unrelated creation took {time.monotonic() - start_s:.1f} s")
    for failure_count in range(MAX_BROADCAST_COUNT):
        try:
            node.call_api("POST", "/signals/broadcast", {"signalName": "portOpened"})
        except RuntimeError as error:
            print(str(error)[:40])
            continue
        print(f"a broadcast was acknowledged after {time.monotonic() - start_s:.1f} s")
        return failure_count > 0
    return True


if __name__ == "__main__":
    run_script(check_bug)
