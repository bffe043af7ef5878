package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.simulation.invariant.Violation;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's sequence of calls, and the checks of their results. */
abstract class WorkloadCase {
  static final long LONG_TTL_MILLIS = 1_800_000;

  final Workload workload;
  final ClusterClient client;
  final RandomGenerator random;
  final String id;

  /** What the case waits for, or null if it has finished. */
  @Nullable String pendingStep = "start";

  private final Logger log = LoggerFactory.getLogger(getClass());

  WorkloadCase(Workload workload, String id) {
    this.workload = workload;
    this.id = id;
    client = workload.getClient();
    random = workload.getRandom();
  }

  abstract void start();

  /** A worker received a job whose variable {@code id} names this case. */
  void onJob(LeasedJob job, JsonNode variables) {
    throw new Violation("no unexpected job", id + " got " + job);
  }

  /** Runs after all cases have finished and all calls have ended. */
  void verifyResult() {}

  void setStep(@Nullable String step) {
    log.debug("{}: {}", id, step == null ? "finished" : step);
    pendingStep = step;
  }

  void require(boolean condition, String property, Supplier<Object> detail) {
    Violation.require(condition, property, () -> id + ": " + detail.get());
  }

  void requireOutcome(CallResult result, Outcome expected, String property) {
    require(
        result.outcome() == expected, property, () -> "expected " + expected + ", got " + result);
  }

  void runAfterThinkTime(Runnable next) {
    long maxMillis = random.nextBoolean() ? 5 : 600;
    client.runLater(Latency.ofMillis(0, maxMillis).sampleNanos(random), next);
  }

  /** Applies a command exactly once. */
  void sendCommand(Request.Builder request, String idempotencyKey) {
    client.sendUntilAnswered(
        request,
        idempotencyKey,
        result -> requireOutcome(result, Outcome.OK, "no false rejection"));
  }

  /** Creates exactly one instance, and shows that a repeat through any gateway returns the same. */
  void createIdempotently(Request.Builder creation, String key, LongConsumer onCreated) {
    setStep("create");
    client.sendUntilAnswered(
        creation,
        key,
        result -> {
          requireOutcome(result, Outcome.OK, "a deployed process can be started");
          long instanceKey = result.response().getInstance().getInstanceKey();
          workload.registerInstanceKey(instanceKey, id);
          if (random.nextInt(3) == 0) {
            runAfterThinkTime(() -> repeatCreation(creation, key, instanceKey));
          }
          onCreated.accept(instanceKey);
        });
  }

  private void repeatCreation(Request.Builder creation, String key, long instanceKey) {
    client.sendUntilAnswered(
        creation,
        key,
        repeat ->
            require(
                repeat.response().getInstance().getInstanceKey() == instanceKey,
                "an idempotency key returns the stored result",
                () -> "first " + instanceKey + ", then " + repeat));
  }

  void cancelInstance(long instanceKey, Runnable onCancelled) {
    setStep("cancel " + instanceKey);
    client.sendUntilAnswered(
        Commands.cancelInstance(instanceKey),
        id,
        result -> {
          requireOutcome(result, Outcome.OK, "a live instance is cancelled once");
          onCancelled.run();
        });
  }

  /** Reads the instance repeatedly until {@code condition} holds. */
  void pollInstance(long instanceKey, Predicate<CallResult> condition, Runnable next) {
    client.sendUntilAnswered(
        Commands.getInstance(instanceKey),
        null,
        result -> {
          if (condition.test(result)) {
            next.run();
            return;
          }
          require(
              result.response().getInstance().getIncidentsCount() == 0,
              "no incident",
              () -> result);
          client.retryLater(() -> pollInstance(instanceKey, condition, next));
        });
  }

  void waitForEnd(long instanceKey, Runnable next) {
    pollInstance(instanceKey, result -> result.outcome() == Outcome.NOT_FOUND, next);
  }
}
