package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.ClusterClient;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Open-loop clients that start an attempt every 2 s until one succeeds. One key gets 5%. */
@Tag("simulation")
class RetryingClientsTest implements ClusterObserver {
  private static final int MESSAGES_PER_SECOND = 1_000;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  /** What the gRPC server leaves of the interval. */
  private static final long GATEWAY_TIMEOUT_MILLIS = 1_800;

  private final Scenario scenario = new Scenario(1, 3, 4);
  private final RandomGenerator random = scenario.scheduler.getRandom().split();
  private boolean isSending = true;
  private int messageCount;
  private int publishedCount;
  private int refusalCount;
  private int leaderRequestCount;

  @Test
  void theBacklogOfAPauseOfAllNodesReachesTheLeadersOnceAndDrains() {
    startLoad();
    List<RunningNode> nodes = scenario.cluster.getRunningNodes();
    nodes.forEach(node -> node.process().setPaused(true));
    scenario.runForMillis(10_000);
    nodes.forEach(node -> node.process().setPaused(false));
    scenario.runForMillis(2 * RETRY_INTERVAL.toMillis());

    assertThat(messageCount - publishedCount).isLessThan(MESSAGES_PER_SECOND / 10);
    finishLoad();
    assertThat(leaderRequestCount).isLessThan(messageCount * 13 / 10);
  }

  @Test
  void aFailoverRefusesNothing() {
    startLoad();
    scenario.getLeader(1).stop(Termination.KILL);
    scenario.runForMillis(3_000);
    finishLoad();

    assertThat(refusalCount).isZero();
    assertThat(leaderRequestCount).isLessThan(messageCount * 11 / 10);
  }

  @Override
  public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
    leaderRequestCount +=
        (int)
            envelope.getRequests().getRequestsList().stream()
                .filter(Request::hasPublishMessage)
                .count();
  }

  private void startLoad() {
    scenario.cluster.addObserver(this);
    scheduleArrival();
    scenario.runForMillis(2_000);
  }

  private void finishLoad() {
    isSending = false;
    scenario.cluster.waitUntil(
        "all messages", () -> publishedCount == messageCount, Scenario.TIMEOUT);
  }

  private void scheduleArrival() {
    scenario.scheduler.schedule(
        (long) (random.nextExponential() / MESSAGES_PER_SECOND * 1e9),
        () -> {
          if (isSending) {
            String key = random.nextInt(20) == 0 ? "hot" : "key-" + random.nextLong();
            Request.Builder request =
                Commands.publishMessage("tracking", key, 600_000, Commands.createVariables(""));
            request.getPublishMessageBuilder().setMessageId("id-" + messageCount++);
            startAttempt(Requests.addressToSlot(request), false);
            scheduleArrival();
          }
        });
  }

  /** {@code mayBeApplied} is whether an earlier attempt had an unknown outcome. */
  private void startAttempt(Request request, boolean mayBeApplied) {
    AtomicBoolean isExpired = new AtomicBoolean();
    CallResult[] answer = {CallResult.createFailure(Outcome.UNKNOWN, "No answer")};
    Consumer<CallResult> onResult =
        result -> {
          if (!isExpired.get()) {
            answer[0] = result;
            publishedCount += ClusterClient.isAnswer(result) ? 1 : 0;
            refusalCount += ClusterClient.isRefusal(result) ? 1 : 0;
            assertThat(mayBeApplied || result.outcome() != Outcome.ALREADY_EXISTS)
                .as("no refused attempt was applied")
                .isTrue();
          }
        };
    RunningNode node = scenario.cluster.pickRunningNode();
    node.loop()
        .execute(() -> {
          // A client discards the attempts that a paused node has not read by their deadline.
          if (!isExpired.get()) {
            node.core()
                .getGateway()
                .submitRequest(
                    request,
                    GATEWAY_TIMEOUT_MILLIS,
                    null,
                    ResultCallback.create(onResult::accept, isExpired::get));
          }
        });
    scenario.scheduler.schedule(
        RETRY_INTERVAL,
        () -> {
          isExpired.set(true);
          if (!ClusterClient.isAnswer(answer[0])) {
            startAttempt(request, mayBeApplied || !ClusterClient.isRefusal(answer[0]));
          }
        });
  }
}
