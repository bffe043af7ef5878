package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.Request;
import io.tierflow.simulation.workload.SuccessionHistory.Action;
import io.tierflow.simulation.workload.SuccessionHistory.Finish;
import io.tierflow.simulation.workload.SuccessionHistory.Query;
import io.tierflow.simulation.workload.SuccessionHistory.Search;
import io.tierflow.simulation.workload.SuccessionHistory.Start;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Up to three clients start, end, search and query the instances of one correlation key. Costly
 * steps make the work budget split the starts and ends. The history must be linearizable.
 */
final class SuccessionCase extends WorkloadCase {
  /** A script over this many items spends more than the work budget of a transaction. */
  private static final int MAX_ITEM_COUNT = 4_000;

  private final String processId;
  private final String finishKey;
  private final SuccessionHistory history;
  private int remainingCallCount = random.nextInt(8, 30);
  private int runningClientCount = random.nextInt(1, 4);
  private int lastLabel;
  private long foundKey;

  SuccessionCase(Workload workload, String id, String processId, boolean isEndedByStartMessage) {
    super(workload, id);
    this.processId = processId;
    finishKey = random.nextInt(4) == 0 ? id : id + "-finish";
    history = new SuccessionHistory(isEndedByStartMessage);
  }

  @Override
  void start() {
    setStep("the random calls");
    for (int count = runningClientCount; count > 0; count--) {
      runAfterThinkTime(this::runClient);
    }
  }

  private void runClient() {
    Runnable next =
        random.nextInt(6) == 0 ? () -> runAfterThinkTime(this::runClient) : this::runClient;
    int choice = random.nextInt(10);
    if (remainingCallCount-- <= 0) {
      finishClient();
    } else if (choice < 3) {
      publishStart(next);
    } else if (choice < 6) {
      Finish finish = new Finish(random.nextInt(5) == 0);
      publishMessage("finish", finishKey, finish.isBuffered(), createVariables(), finish, next);
    } else if (choice < 9 || foundKey == 0) {
      searchInstances(next);
    } else {
      long key = foundKey;
      recordCall(
          Commands.getInstance(key),
          null,
          result -> new Query(key, result.isOk() ? Commands.getVariable(result, "label") : 0),
          next);
    }
  }

  private void finishClient() {
    if (--runningClientCount == 0) {
      searchInstances(() -> {
        require(
            history.isLinearizable(),
            "an instance's end and the start of its successor are one step",
            () -> history);
        cancelInstances();
      });
    }
  }

  private void cancelInstances() {
    setStep("the search for an instance to cancel");
    client.sendUntilAnswered(
        createSearch(),
        null,
        result -> {
          List<Long> keys = result.response().getPage().getInstanceKeysList();
          if (keys.isEmpty()) {
            setStep(null);
          } else {
            cancelInstance(keys.getFirst(), this::cancelInstances);
          }
        });
  }

  private void publishStart(Runnable next) {
    Start start = new Start(++lastLabel, random.nextInt(3) > 0);
    ObjectNode variables =
        createVariables()
            .put("label", start.label())
            .put("itemsBefore", drawItemCount())
            .put("itemsAfter", drawItemCount());
    publishMessage(processId, id, start.isBuffered(), variables, start, next);
  }

  private void publishMessage(
      String name,
      String key,
      boolean isBuffered,
      ObjectNode variables,
      Action action,
      Runnable next) {
    recordCall(
        Commands.publishMessage(name, key, isBuffered ? LONG_TTL_MILLIS : 0, variables),
        id + "-" + remainingCallCount,
        result -> {
          requireOutcome(result, Outcome.OK, "no false rejection");
          return action;
        },
        next);
  }

  private void searchInstances(Runnable next) {
    recordCall(
        createSearch(),
        null,
        result -> {
          List<Long> keys = result.response().getPage().getInstanceKeysList();
          foundKey = keys.isEmpty() ? foundKey : keys.getFirst();
          return new Search(keys);
        },
        next);
  }

  private void recordCall(
      Request.Builder request,
      @Nullable String idempotencyKey,
      Function<CallResult, Action> createAction,
      Runnable next) {
    long startNanos = workload.getScheduler().getNowNanos();
    client.sendUntilAnswered(
        request,
        idempotencyKey,
        result -> {
          history.addCall(
              createAction.apply(result), startNanos, workload.getScheduler().getNowNanos());
          next.run();
        });
  }

  private Request.Builder createSearch() {
    Request.Builder request = Request.newBuilder();
    request.getFindInstancesBuilder().setCorrelationKey(id);
    return request;
  }

  private ObjectNode createVariables() {
    return Commands.createVariables(id).put("finishKey", finishKey);
  }

  private int drawItemCount() {
    return random.nextBoolean() ? 1 : random.nextInt(1, MAX_ITEM_COUNT);
  }
}
