package io.tierflow.audit.recorder;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc.GatewayBlockingStub;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.BroadcastSignalRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.tierflow.audit.history.Event;
import java.util.concurrent.ThreadLocalRandom;

/** The calls that start an instance of race.bpmn. Each one's answer shows its first wait. */
enum RaceStart {
  CREATION,
  CALL_ACTIVITY,
  MESSAGE,
  MESSAGE_WITHOUT_KEY,
  SIGNAL;

  static RaceStart drawStart() {
    return values()[ThreadLocalRandom.current().nextInt(values().length)];
  }

  boolean isPlacedByMainKey() {
    return this == CREATION || this == MESSAGE;
  }

  void sendAttempt(
      GatewayBlockingStub stub,
      Event.Builder attempt,
      String runId,
      String mainKey,
      String variables) {
    String name = "race-" + runId;
    switch (this) {
      case CREATION -> attempt.setInstanceKey(createInstance(stub, name, variables));
      case CALL_ACTIVITY -> attempt.setKey(createInstance(stub, "race-parent-" + runId, variables));
      case MESSAGE, MESSAGE_WITHOUT_KEY ->
          stub.publishMessage(
              PublishMessageRequest.newBuilder()
                  .setName(name)
                  .setCorrelationKey(this == MESSAGE ? mainKey : "")
                  .setVariables(variables)
                  .build());
      case SIGNAL ->
          stub.broadcastSignal(
              BroadcastSignalRequest.newBuilder()
                  .setSignalName(name)
                  .setVariables(variables)
                  .build());
    }
  }

  private static long createInstance(GatewayBlockingStub stub, String processId, String variables) {
    var request =
        CreateProcessInstanceRequest.newBuilder()
            .setBpmnProcessId(processId)
            .setVersion(-1)
            .setVariables(variables);
    return stub.createProcessInstance(request.build()).getProcessInstanceKey();
  }
}
