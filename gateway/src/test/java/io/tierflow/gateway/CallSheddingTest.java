package io.tierflow.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.connections.CallAccess;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CallSheddingTest {
  private static final String TOKEN = "Bearer token";
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  @Test
  void aFullPartitionsCallsAreRefusedWithoutTheCoreAndOthersAreServed() throws Exception {
    try (ServerFixture fixture = new ServerFixture()) {
      var stub = GatewayGrpc.newBlockingStub(fixture.channel);
      String fullKey = findKey(fixture, 1);
      stub.publishMessage(createMessage(fullKey));
      fillPartition(fixture, fullKey);
      long refusedBefore = fixture.callOnLoop(() -> fixture.core.getStats().refusedCallCount());

      CountDownLatch coreRelease = new CountDownLatch(1);
      var blockedCore =
          fixture.thread.submit(() -> {
            coreRelease.await();
            return true;
          });
      // Several times the flow control window, which refused calls must return.
      for (int index = 0; index < 50; index++) {
        assertThatExceptionOfType(StatusRuntimeException.class)
            .isThrownBy(() -> stub.publishMessage(createMessage(fullKey)))
            .matches(failure -> failure.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED)
            .withMessageContaining("was not applied");
      }
      coreRelease.countDown();
      blockedCore.get();

      stub.publishMessage(createMessage(findKey(fixture, 2)));
      assertThat(fixture.callOnLoop(() -> fixture.core.getStats().refusedCallCount()))
          .isEqualTo(refusedBefore + 50);

      fixture.execute(() -> fixture.core.onLeaderHint(fixture.cluster.electLeader(1)));
      fixture.waitUntil(() -> !fixture.core.getAdmissionGates().hasCongestion());
      stub.publishMessage(createMessage(fullKey));
    }
  }

  @Test
  void anUnauthenticatedCallIsRejectedAndDoesNotCountAsDemand() throws Exception {
    try (ServerFixture fixture = new ServerFixture(createSettingsWithToken())) {
      var anonymous = GatewayGrpc.newBlockingStub(fixture.channel);
      Metadata headers = new Metadata();
      headers.put(AUTHORIZATION, TOKEN);
      var authorized =
          anonymous.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
      String fullKey = findKey(fixture, 1);
      authorized.publishMessage(createMessage(fullKey));
      fillPartition(fixture, fullKey);
      long refusedBefore = fixture.callOnLoop(() -> fixture.core.getStats().refusedCallCount());

      assertThatExceptionOfType(StatusRuntimeException.class)
          .isThrownBy(() -> anonymous.publishMessage(createMessage(fullKey)))
          .withMessageContaining("UNAUTHENTICATED");
      assertThatExceptionOfType(StatusRuntimeException.class)
          .isThrownBy(() -> authorized.publishMessage(createMessage(fullKey)))
          .withMessageContaining("RESOURCE_EXHAUSTED");

      assertThat(fixture.callOnLoop(() -> fixture.core.getStats().refusedCallCount()))
          .isEqualTo(refusedBefore + 1);
    }
  }

  private static ClientServerSettings createSettingsWithToken() {
    return ServerFixture.createSettings(
        (_, authorization) ->
            new CallAccess(TOKEN.equals(authorization) ? Status.OK : Status.UNAUTHENTICATED, null),
        List.of(),
        _ -> null);
  }

  private static void fillPartition(ServerFixture fixture, String key) throws Exception {
    Request large =
        Requests.addressToSlot(
            Request.newBuilder()
                .setPublishMessage(
                    PublishMessage.newBuilder()
                        .setCorrelationKey(key)
                        .setVariables(ByteString.copyFrom(new byte[32 << 10]))));
    fixture.execute(() -> {
      fixture.cluster.deposeLeader(1);
      for (int index = 0; index < 5_000; index++) {
        fixture.core.submitRequest(large, 50_000, null, _ -> {});
      }
    });
    fixture.waitUntil(() -> fixture.core.getAdmissionGates().hasCongestion());
  }

  private static String findKey(ServerFixture fixture, int partitionId) {
    int firstSlot = fixture.cluster.getFirstSlot(partitionId);
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> Slots.getSlotOfCorrelationKey(key) == firstSlot)
        .findFirst()
        .orElseThrow();
  }

  private static PublishMessageRequest createMessage(String key) {
    return PublishMessageRequest.newBuilder()
        .setName("tracking")
        .setCorrelationKey(key)
        .setVariables("{\"text\":\"" + "x".repeat(100_000) + "\"}")
        .build();
  }
}
