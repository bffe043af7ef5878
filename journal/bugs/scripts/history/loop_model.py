"""A process that counts to the variable `limit` after the message `scan`. A negative limit makes the loop endless."""

from history_harness import Cluster, build_model

MESSAGE = ('<message id="scan" name="scan"><extensionElements><zeebe:subscription correlationKey="=key"/>'
           '</extensionElements></message>')
MAIN_KEY = ('<extensionElements><zeebe:properties><zeebe:property name="tierflow:mainCorrelationKey" value="=id"/>'
            '</zeebe:properties></extensionElements>')
ELEMENTS = ('<receiveTask id="wait" messageRef="scan"/><scriptTask id="add"><extensionElements>'
            '<zeebe:script expression="=count + 1" resultVariable="count"/></extensionElements></scriptTask>'
            '<exclusiveGateway id="again" default="again-end"/><endEvent id="end"/>'
            '<sequenceFlow id="repeat" sourceRef="again" targetRef="add">'
            '<conditionExpression>=count != limit</conditionExpression></sequenceFlow>')


def create_loop_instance(cluster: Cluster, main_key: str, correlation_key: str, limit: int) -> str:
    """Deploys the process, and returns the key of an instance that waits for correlation_key."""
    model = build_model("counter", ELEMENTS, "wait add again end", MESSAGE)
    cluster.deploy_model(model.replace("<startEvent", MAIN_KEY + "<startEvent"))
    variables = {"id": main_key, "key": correlation_key, "count": 0, "limit": limit}
    return str(cluster.create_instance("counter", variables)["processInstanceKey"])
