"""Builds the elements of models whose timers become due during an outage."""

from datetime import UTC, datetime


def build_date(due_time: float) -> str:
    date = datetime.fromtimestamp(due_time, UTC).isoformat()
    return f"<timerEventDefinition><timeDate>{date}</timeDate></timerEventDefinition>"


def build_timer(element_id: str, due_time: float) -> str:
    return f'<intermediateCatchEvent id="{element_id}">{build_date(due_time)}</intermediateCatchEvent>'


def build_message(name: str, key_expression: str = "=key") -> str:
    return (f'<message id="{name}" name="{name}"><extensionElements>'
            f"<zeebe:subscription correlationKey='{key_expression}'/></extensionElements></message>")


def build_task(element_id: str) -> str:
    """Returns a service task with the job type `result`."""
    return (f'<serviceTask id="{element_id}"><extensionElements><zeebe:taskDefinition type="result"/>'
            "</extensionElements></serviceTask>")


def build_flow(source_id: str, target_id: str) -> str:
    return f'<sequenceFlow id="{source_id}-{target_id}" sourceRef="{source_id}" targetRef="{target_id}"/>'
