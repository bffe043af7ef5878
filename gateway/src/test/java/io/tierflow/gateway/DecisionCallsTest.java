package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.StatusResponse;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionResponse;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DecisionCallsTest {
  private static final EvaluateDecisionRequest REQUEST =
      EvaluateDecisionRequest.newBuilder().setDecisionId("d").build();

  private final AtomicInteger installedCount = new AtomicInteger(1);
  private final AtomicInteger queryCount = new AtomicInteger();
  private ServerFixture fixture;

  @BeforeEach
  void startServer() throws Exception {
    fixture = new ServerFixture();
    fixture.cluster.responder =
        _ -> {
          queryCount.incrementAndGet();
          return Response.newBuilder()
              .setDeploymentSequence(installedCount.get())
              .setCalendarMillis(86_400_000);
        };
  }

  @AfterEach
  void stopServer() {
    fixture.close();
  }

  @Test
  void aNodeWhoseCopyIsBehindThePartitionsWaitsForIt() throws Exception {
    storeVersion("1");
    installedCount.set(2);

    assertThatThrownBy(() ->
            GatewayGrpc.newBlockingStub(fixture.channel)
                .withDeadlineAfter(500, MILLISECONDS)
                .evaluateDecision(REQUEST))
        .hasMessageMatching("(UNAVAILABLE|DEADLINE_EXCEEDED).*");
    int earlierCount = queryCount.get();
    Future<EvaluateDecisionResponse> waiting = sendRequest("");
    fixture.waitUntil(() -> queryCount.get() > earlierCount);
    storeVersion("today()");
    assertThat(waiting.get().getDecisionOutput()).isEqualTo("\"1970-01-02\"");
  }

  @Test
  void aCheapEvaluationAndAnotherDecisionOvertakeCostlyOnes() throws Exception {
    storeVersion("count(for i in 1..n return i)");
    storeVersion("count(for i in 1..n return i)");
    installedCount.set(2);
    sendRequest("{\"n\": 1}").get();
    int costlyCount = 20 * Runtime.getRuntime().availableProcessors();
    List<Future<EvaluateDecisionResponse>> costly =
        IntStream.range(0, costlyCount).mapToObj(_ -> sendRequest("{\"n\": 50000}")).toList();
    fixture.waitUntil(() -> queryCount.get() > costlyCount);

    assertThat(sendRequest("{\"n\": 3}").get().getDecisionOutput()).isEqualTo("3");
    EvaluateDecisionRequest firstVersion =
        EvaluateDecisionRequest.newBuilder()
            .setDecisionKey(11)
            .setVariables("{\"n\": 5000}")
            .build();
    assertThat(GatewayGrpc.newBlockingStub(fixture.channel).evaluateDecision(firstVersion))
        .returns("5000", EvaluateDecisionResponse::getDecisionOutput);
    assertThat(costly.stream().filter(Future::isDone).count()).isLessThan(costlyCount / 2);
    assertThat(costly.getFirst().get().getDecisionOutput()).isEqualTo("50000");
    costly.forEach(call -> call.cancel(false));
    assertThat(sendRequest("{\"n\": 500000}").get().getFailureMessage()).contains("2000000 units");
  }

  @Test
  void aPartitionWithoutALeaderFailsNoEvaluation() throws Exception {
    storeVersion("1");
    fixture.execute(() -> fixture.cluster.deposeLeader(2));
    var stub = GatewayGrpc.newFutureStub(fixture.channel).withDeadlineAfter(60, SECONDS);

    assertThat(IntStream.range(0, 30).mapToObj(_ -> stub.evaluateDecision(REQUEST)).toList())
        .map(call -> call.get().getDecisionOutput())
        .containsOnly("1");
  }

  @Test
  void requiresEitherTheIdOrTheKey() {
    for (EvaluateDecisionRequest request :
        List.of(
            EvaluateDecisionRequest.getDefaultInstance(),
            REQUEST.toBuilder().setDecisionKey(1).build())) {
      assertThatThrownBy(
              () -> GatewayGrpc.newBlockingStub(fixture.channel).evaluateDecision(request))
          .hasMessageStartingWith("INVALID_ARGUMENT: Exactly one");
    }
  }

  @Test
  void theStatusIsDownWithoutAnEngine() {
    fixture.hasNoEngine = true;
    try (CamundaClient client = fixture.createClient(true)) {
      assertThat(client.newStatusRequest().execute().getStatus())
          .isEqualTo(StatusResponse.Status.DOWN);
    }
  }

  private Future<EvaluateDecisionResponse> sendRequest(String variables) {
    return GatewayGrpc.newFutureStub(fixture.channel)
        .evaluateDecision(REQUEST.toBuilder().setVariables(variables).build());
  }

  private void storeVersion(String expression) throws Exception {
    String xml =
        """
        <definitions xmlns='https://www.omg.org/spec/DMN/20191111/MODEL/' id='g' name='' namespace='t'>
          <decision id='d' name=''><literalExpression><text>%s</text></literalExpression></decision>
        </definitions>
        """;
    fixture.callOnLoop(() -> {
      Metadata.Builder metadata = fixture.core.getMetadata().toBuilder();
      int version = metadata.getDeploymentsCount() + 1;
      Resource.Builder resource =
          metadata
              .addDeploymentsBuilder()
              .setSequence(version)
              .addResourcesBuilder()
              .setContent(ByteString.copyFromUtf8(xml.formatted(expression)));
      resource.addDefinitionsBuilder().setKind(Kind.DECISION_REQUIREMENTS).setId("g");
      resource.addDefinitionsBuilder().setKind(Kind.DECISION).setId("d");
      for (int index = 0; index < 2; index++) {
        resource.getDefinitionsBuilder(index).setVersion(version).setKey(10 * version + index);
      }
      fixture.core.onMetadata(metadata.build());
      return null;
    });
  }
}
