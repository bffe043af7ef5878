package io.tierflow.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc.GatewayFutureStub;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.BroadcastSignalRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CancelProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeleteResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.FailJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ResolveIncidentRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.SetVariablesRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ThrowErrorRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.UpdateJobRetriesRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.UpdateJobTimeoutRequest;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients repeat a call after DEADLINE_EXCEEDED, so only a call that is safe to repeat gets it. */
@Timeout(120)
class UnknownOutcomeTest {
  private static final long KEY = Keys.createKey(0, Keys.FIRST_COUNTER);
  private static final PublishMessageRequest MESSAGE =
      PublishMessageRequest.newBuilder()
          .setName("m")
          .setMessageId("id")
          .setTimeToLive(3_600_000)
          .build();
  private static final CreateProcessInstanceRequest CREATION =
      CreateProcessInstanceRequest.newBuilder().setBpmnProcessId("p").build();
  private static final BroadcastSignalRequest SIGNAL =
      BroadcastSignalRequest.newBuilder().setSignalName("s").build();
  private static final SetVariablesRequest UPDATE =
      SetVariablesRequest.newBuilder().setElementInstanceKey(KEY).build();

  private ServerFixture fixture;
  private GatewayFutureStub stub;

  @BeforeEach
  void startServer() throws Exception {
    fixture = new ServerFixture();
    stub = GatewayGrpc.newFutureStub(fixture.channel);
  }

  @AfterEach
  void stopServer() {
    fixture.close();
  }

  @Test
  void callsWithoutASecondEffectExceedTheirDeadline() throws Exception {
    assertTimeouts(
        "DEADLINE_EXCEEDED: The outcome is unknown.* safe to repeat",
        List.of(
            () -> stub.publishMessage(MESSAGE),
            () -> stub.completeJob(CompleteJobRequest.newBuilder().setJobKey(KEY).build()),
            () -> stub.failJob(FailJobRequest.newBuilder().setJobKey(KEY).build()),
            () -> stub.throwError(ThrowErrorRequest.newBuilder().setJobKey(KEY).build()),
            () ->
                stub.updateJobRetries(
                    UpdateJobRetriesRequest.newBuilder().setJobKey(KEY).setRetries(1).build()),
            () ->
                stub.updateJobTimeout(UpdateJobTimeoutRequest.newBuilder().setJobKey(KEY).build()),
            () ->
                stub.cancelProcessInstance(
                    CancelProcessInstanceRequest.newBuilder().setProcessInstanceKey(KEY).build()),
            () ->
                stub.resolveIncident(
                    ResolveIncidentRequest.newBuilder().setIncidentKey(KEY).build())));
  }

  @Test
  void otherCallsFailWithAStatusThatNoClientRepeats() throws Exception {
    assertTimeouts(
        "INTERNAL: The outcome is unknown.*idempotency-key",
        List.of(
            () -> stub.publishMessage(MESSAGE.toBuilder().clearMessageId().build()),
            () -> stub.publishMessage(MESSAGE.toBuilder().setTimeToLive(0).build()),
            () ->
                stub.publishMessage(
                    MESSAGE.toBuilder().setTimeToLive(2 * Limits.MAX_RETRY_MILLIS).build()),
            () -> stub.createProcessInstance(CREATION),
            () -> stub.broadcastSignal(SIGNAL),
            () -> stub.setVariables(UPDATE)));
  }

  @Test
  void anIdempotencyKeyMakesACallSafeToRepeat() throws Exception {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("idempotency-key", Metadata.ASCII_STRING_MARSHALLER), "k1");
    stub = stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));

    assertTimeouts(
        "DEADLINE_EXCEEDED: The outcome is unknown.* safe to repeat",
        List.of(
            () -> stub.publishMessage(MESSAGE.toBuilder().setTimeToLive(0).build()),
            () -> stub.broadcastSignal(SIGNAL),
            () -> stub.setVariables(UPDATE)));
  }

  @Test
  void anUnconfirmedDeletionExceedsItsDeadline() {
    fixture.isCutOff = true;

    assertThatThrownBy(
            stub.deleteResource(DeleteResourceRequest.newBuilder().setResourceKey(7).build())::get)
        .cause()
        .hasMessageStartingWith("DEADLINE_EXCEEDED: The outcome is unknown");
  }

  /** The leaders receive each call and never answer it. */
  private void assertTimeouts(String expectedPattern, List<Supplier<Future<?>>> calls)
      throws Exception {
    GatewayGrpc.newBlockingStub(fixture.channel).publishMessage(MESSAGE);
    fixture.cluster.isDroppingRequests = true;
    for (Supplier<Future<?>> call : calls) {
      int previousCount = fixture.callOnLoop(() -> fixture.cluster.droppedRequestCount);
      Future<?> response = call.get();
      fixture.waitUntil(
          () -> response.isDone() || fixture.cluster.droppedRequestCount > previousCount);
      fixture.execute(fixture.core::expirePendingCalls);

      assertThatThrownBy(response::get).cause().hasMessageMatching(expectedPattern);
    }
  }
}
