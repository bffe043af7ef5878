package io.tierflow.gateway.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.camunda.zeebe.model.bpmn.Bpmn;

/** Small BPMN models. */
public final class TestModels {
  private TestModels() {}

  /** Returns process "shipment", which waits for a message by the variable {@code keyVariable}. */
  public static byte[] createShipment(String keyVariable) {
    return Bpmn.convertToString(
            Bpmn.createExecutableProcess("shipment")
                .startEvent()
                .intermediateCatchEvent("wait")
                .message(
                    message -> message.name("tracking").zeebeCorrelationKeyExpression(keyVariable))
                .endEvent()
                .done())
        .getBytes(UTF_8);
  }
}
