package io.tierflow.simulation.workload;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.Violation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Makes calls through random gateways, and gives up on one that dies or stays silent. */
public final class ClusterClient {
  private static final Latency CLIENT_LATENCY = Latency.ofMicros(50, 500);
  private static final Latency RETRY_DELAY = Latency.ofMillis(10, 300);
  private static final long GRACE_MILLIS = 500;

  /** One call, which starts on the gateway's loop. */
  private interface Call<T> {
    void start(RunningNode node, long timeoutMillis, Consumer<T> callback);
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private SimulatedCluster cluster;
  private BooleanSupplier withholdsResults = () -> false;
  private int pendingStepCount;

  public ClusterClient(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom().split();
  }

  /** Calls still run meanwhile, but their outcomes are unknown, and workers get no job. */
  public void withholdResultsWhile(BooleanSupplier condition) {
    withholdsResults = condition;
  }

  boolean isWithholdingResults() {
    return withholdsResults.getAsBoolean();
  }

  void moveToCluster(SimulatedCluster restored) {
    cluster = restored;
    withholdsResults = () -> false;
  }

  /** Returns whether the command certainly was not executed. */
  public static boolean isRefusal(CallResult result) {
    return result.outcome() == Outcome.UNAVAILABLE || result.outcome() == Outcome.OVERLOADED;
  }

  /** Returns whether a partition gave a final answer. */
  public static boolean isAnswer(CallResult result) {
    return !isRefusal(result)
        && result.outcome() != Outcome.UNKNOWN
        && result.outcome() != Outcome.RESULT_TIMEOUT;
  }

  public void sendOnce(
      Request.Builder request, @Nullable String idempotencyKey, Consumer<CallResult> callback) {
    sendOnce(this::pickGateway, request, idempotencyKey, callback);
  }

  /** {@code gateways} returns a running node, or null to be asked again later. */
  void sendOnce(
      Supplier<@Nullable RunningNode> gateways,
      Request.Builder request,
      @Nullable String idempotencyKey,
      Consumer<CallResult> callback) {
    callGateway(
        gateways,
        (node, timeoutMillis, onResult) -> {
          Request addressed = addressRequest(node, request, idempotencyKey);
          if (addressed == null) {
            onResult.accept(CallResult.createFailure(Outcome.UNAVAILABLE, "Unknown process"));
          } else if (addressed.getCreateInstance().getStoreResult()) {
            node.core().getGateway().createWithResult(addressed, timeoutMillis, onResult::accept);
          } else {
            node.core()
                .getGateway()
                .submitRequest(addressed, timeoutMillis, idempotencyKey, onResult::accept);
          }
        },
        CallResult.createFailure(Outcome.UNKNOWN, "The gateway did not answer"),
        result -> callback.accept(checkResult(request, result)));
  }

  /** The command must be a query, or be idempotent by {@code idempotencyKey} or its message id. */
  public void sendUntilAnswered(
      Request.Builder request, @Nullable String idempotencyKey, Consumer<CallResult> callback) {
    sendOnce(
        request,
        idempotencyKey,
        result -> {
          if (isAnswer(result)) {
            callback.accept(result);
          } else {
            retryLater(() -> sendUntilAnswered(request, idempotencyKey, callback));
          }
        });
  }

  public void sendControlOnce(ControlRequest request, Consumer<ControlResponse> callback) {
    callGateway(
        this::pickGateway,
        (node, timeoutMillis, onResult) ->
            node.core().getControlPlane().submitRequest(request, timeoutMillis, onResult),
        ControlResponse.newBuilder().setStatus(ControlResponse.Status.TIMEOUT).build(),
        callback);
  }

  public void sendControlUntilAnswered(ControlRequest request, Consumer<ControlResponse> callback) {
    sendControlOnce(
        request,
        response -> {
          switch (response.getStatus()) {
            case OK, REFUSED, NOT_FOUND -> callback.accept(response);
            default -> retryLater(() -> sendControlUntilAnswered(request, callback));
          }
        });
  }

  private @Nullable RunningNode pickGateway() {
    return cluster.pickRunningNode();
  }

  void retryLater(Runnable retry) {
    runLater(RETRY_DELAY.sampleNanos(random), retry);
  }

  void runLater(long delayNanos, Runnable step) {
    pendingStepCount++;
    scheduler.schedule(
        delayNanos,
        () -> {
          pendingStepCount--;
          step.run();
        });
  }

  /** Returns whether no call is in progress and no step is scheduled. */
  boolean isIdle() {
    return pendingStepCount == 0;
  }

  private CallResult checkResult(Request.Builder request, CallResult result) {
    scheduler.addToTrace(result.outcome().ordinal() + result.response().getKey());
    Violation.require(
        result.outcome() != Outcome.INTERNAL && result.outcome() != Outcome.INVALID_ARGUMENT,
        "a valid request does not fail",
        () -> request + " got " + result);
    // TCP never duplicates. If the simulated network does, one copy can be refused and one applied.
    return isRefusal(result) && cluster.hasDuplicatedMessages()
        ? new CallResult(Outcome.UNKNOWN, result.response())
        : result;
  }

  private @Nullable Request addressRequest(
      RunningNode node, Request.Builder request, @Nullable String idempotencyKey) {
    return request.hasCreateInstance()
        ? node.placeCreation(request.getCreateInstance(), idempotencyKey, random)
        : Requests.addressToSlot(request);
  }

  private <T> void callGateway(
      Supplier<@Nullable RunningNode> gateways,
      Call<T> call,
      T unknownResult,
      Consumer<T> callback) {
    RunningNode node = gateways.get();
    if (node == null) {
      retryLater(() -> callGateway(gateways, call, unknownResult, callback));
      return;
    }
    long timeoutMillis = random.nextInt(4) == 0 ? random.nextLong(20, 1_000) : 4_000;
    pendingStepCount++;
    AtomicBoolean ended = new AtomicBoolean();
    Consumer<T> endCall =
        result -> {
          if (!ended.getAndSet(true)) {
            pendingStepCount--;
            T received = isWithholdingResults() ? unknownResult : result;
            runLater(CLIENT_LATENCY.sampleNanos(random), () -> callback.accept(received));
          }
        };
    scheduler.schedule(
        Duration.ofMillis(timeoutMillis + GRACE_MILLIS), () -> endCall.accept(unknownResult));
    node.process().addTerminationListener(_ -> endCall.accept(unknownResult));
    node.loop().execute(() -> call.start(node, timeoutMillis, endCall));
  }
}
