package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.Request;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Publishes a sequence of messages to one instance, in its own slot or another, before or after it
 * subscribes. Each message is made safe to retry by a message id or an idempotency key, or is sent
 * once. In some runs a cancelled predecessor has subscribed to the same key.
 */
final class MessageStreamCase extends ReportingCase {
  private static final long SHORT_TTL_MILLIS = 3_000;

  private final String processId =
      List.of("message-loop", "message-boundary", "message-race").get(random.nextInt(3));
  private final boolean keepsSubscription = processId.equals("message-boundary");
  private final boolean isBurst = random.nextInt(30) == 0;
  private final String correlationKey = random.nextBoolean() ? id : id + "-reference";
  private final int messageCount = random.nextInt(2, isBurst ? 200 : 16);
  private final int bufferedCount = random.nextInt(3) == 0 ? random.nextInt(messageCount + 1) : 0;
  private final WriteHistory history = new WriteHistory(id);
  private boolean subscriptionSeen;

  MessageStreamCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    if (random.nextInt(5) == 0) {
      createIdempotently(
          createInstanceRequest(),
          id + "-predecessor",
          key -> cancelInstance(key, () -> continueAfter(0)));
    } else {
      continueAfter(0);
    }
  }

  @Override
  void verifyReport(JsonNode variables) {
    history.verifyApplied(Commands.toIntegers(variables.path("received")));
  }

  private Request.Builder createInstanceRequest() {
    ObjectNode variables =
        Commands.createVariables(id).put("key", correlationKey).put("closed", false);
    variables.putArray("received");
    variables.put("interval", Duration.ofMillis(random.nextLong(20, 1_000)).toString());
    return Commands.createInstance(processId, variables);
  }

  private void continueAfter(int sentCount) {
    if (instanceKey == 0 && sentCount == bufferedCount) {
      createIdempotently(
          createInstanceRequest(),
          id,
          key -> {
            setInstanceKey(key);
            continueAfter(sentCount);
          });
    } else if (sentCount == messageCount) {
      finishAfterEnd();
    } else if (keepsSubscription && instanceKey != 0 && !subscriptionSeen && random.nextBoolean()) {
      waitForBacklog(() -> publishMessage(sentCount + 1));
    } else if (isBurst) {
      publishMessage(sentCount + 1);
    } else {
      runAfterThinkTime(() -> publishMessage(sentCount + 1));
    }
  }

  /** A received message proves that the subscription is open, so that TTL 0 must correlate. */
  private void waitForBacklog(Runnable next) {
    List<Integer> acknowledged = history.getAcknowledged();
    setStep("delivery of " + acknowledged + " to " + instanceKey);
    pollInstance(
        instanceKey,
        result -> {
          requireOutcome(result, Outcome.OK, "an acknowledged instance is not lost");
          JsonNode variables =
              Commands.parseVariables(result.response().getInstance().getVariables());
          return Commands.toIntegers(variables.path("received")).containsAll(acknowledged);
        },
        () -> {
          subscriptionSeen = !acknowledged.isEmpty();
          next.run();
        });
  }

  private void publishMessage(int value) {
    setStep("publish " + value);
    boolean isLast = value == messageCount;
    ObjectNode variables = Commands.createVariables(id).put("value", value).put("last", isLast);
    Request.Builder request =
        Commands.publishMessage("event", correlationKey, LONG_TTL_MILLIS, variables);
    int mode = random.nextInt(isLast ? 2 : 3);
    if (mode == 0) {
      request.getPublishMessageBuilder().setMessageId("message-" + value);
      publishWithMessageId(request, value, false);
      return;
    }
    request.getPublishMessageBuilder().setTimeToLiveMillis(chooseTimeToLiveMillis(value));
    Consumer<CallResult> onResult =
        result -> {
          history.recordResult(value, result);
          continueAfter(value);
        };
    if (mode == 1) {
      client.sendUntilAnswered(request, id + "-" + value, onResult);
    } else {
      client.sendOnce(request, null, onResult);
    }
  }

  private long chooseTimeToLiveMillis(int value) {
    if (subscriptionSeen && random.nextBoolean()) {
      return 0;
    }
    // The instance is waiting, so the message must match however long the open is delayed.
    boolean isWaiting =
        instanceKey != 0 && (keepsSubscription || (value == 1 && processId.equals("message-loop")));
    return isWaiting && workload.areClocksCorrect() && random.nextBoolean()
        ? SHORT_TTL_MILLIS
        : LONG_TTL_MILLIS;
  }

  private void publishWithMessageId(Request.Builder request, int value, boolean mayBeApplied) {
    client.sendOnce(
        request,
        null,
        result -> {
          if (!ClusterClient.isAnswer(result)) {
            boolean isUnknown = mayBeApplied || !ClusterClient.isRefusal(result);
            client.retryLater(() -> publishWithMessageId(request, value, isUnknown));
            return;
          }
          require(
              result.isOk() || (mayBeApplied && result.outcome() == Outcome.ALREADY_EXISTS),
              "a retry by the gateway gets the stored result",
              () -> "message " + value + " got " + result);
          history.recordAcknowledged(value);
          if (random.nextInt(4) == 0) {
            runAfterThinkTime(() -> publishDuplicate(request));
          }
          continueAfter(value);
        });
  }

  private void publishDuplicate(Request.Builder request) {
    client.sendUntilAnswered(
        request,
        null,
        result -> requireOutcome(result, Outcome.ALREADY_EXISTS, "a message id is accepted once"));
  }
}
