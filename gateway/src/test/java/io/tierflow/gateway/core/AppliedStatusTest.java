package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that changed state, or may have, never ends with an outcome that means "not applied". */
class AppliedStatusTest {
  private static final long INSTANCE_KEY = 5;
  private static final Request CREATION =
      Request.newBuilder().setCreateInstance(CreateInstance.getDefaultInstance()).build();

  private final CoreFixture fixture = new CoreFixture(1, 2);
  private final GatewayCore core = fixture.addGateway();
  private final List<CallResult> results = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(names = {"INTERNAL", "NOT_FOUND", "OVERLOADED", "DISK_FULL", "SLOT_NOT_OWNED"})
  void namesTheInstanceIfItsResultCannotBeRead(Response.Status status) {
    fixture.cluster.responder =
        request ->
            request.hasCreateInstance()
                ? describeInstance(InstanceView.newBuilder())
                : FakeCluster.createResponse(status);

    core.createWithResult(CREATION, 1_000, results::add);

    assertResult(Outcome.RESULT_TIMEOUT, "Process instance 5 was created");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsTheCompletionOfAnInstanceWhoseResultIsTooLarge(boolean completesAtOnce) {
    fixture.cluster.responder =
        request ->
            describeInstance(
                completesAtOnce || request.hasAwaitResult()
                    ? InstanceView.newBuilder()
                        .setCompleted(true)
                        .setResultOmissionCause("too many bytes")
                    : InstanceView.newBuilder());

    core.createWithResult(CREATION, 1_000, results::add);

    assertResult(Outcome.RESULT_TOO_LARGE, "Process instance 5 completed, but too many bytes");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsAFailureAsNotAppliedOnlyIfNoAttemptWentUnanswered(boolean losesFirstAnswer) {
    fixture.cluster.responder = _ -> FakeCluster.createResponse(Response.Status.INTERNAL);
    fixture.setResponsesCut(0, losesFirstAnswer);

    core.submitRequest(CoreFixture.createPublication(0, "a"), 1_000, null, results::add);
    fixture.runMillis(5);
    core.onLeaderHint(fixture.cluster.electLeader(1));

    assertResult(
        losesFirstAnswer ? Outcome.UNKNOWN : Outcome.INTERNAL,
        losesFirstAnswer ? "unknown" : "INTERNAL");
  }

  @ParameterizedTest
  @CsvSource({", UNKNOWN", "key-1, RESULT_TIMEOUT"})
  void changeThatWaitsForListenersTimesOutOnlyIfItIsSafeToRepeat(
      @Nullable String idempotencyKey, Outcome expected) {
    fixture.cluster.responder =
        request ->
            request.hasSetVariables()
                ? Response.newBuilder().setIsPending(true).setKey(7)
                : FakeCluster.createResponse(Response.Status.SLOT_NOT_OWNED);
    Request.Builder change = Request.newBuilder();
    change.getSetVariablesBuilder().setElementInstanceKey(INSTANCE_KEY);

    core.submitRequest(change.build(), 1_000, idempotencyKey, results::add);

    assertResult(expected, "The change was accepted");
    assertThat(results.getFirst().isSafeToRepeat()).isFalse();
  }

  private static Response.Builder describeInstance(InstanceView.Builder view) {
    return Response.newBuilder().setInstance(view.setInstanceKey(INSTANCE_KEY));
  }

  private void assertResult(Outcome expected, String expectedText) {
    fixture.runMillis(2_000);
    assertThat(results).extracting(CallResult::outcome).containsExactly(expected);
    assertThat(results.getFirst().response().getErrorMessage()).contains(expectedText);
  }
}
