package io.tierflow.loadtest.load;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tierflow.loadtest.client.Command;
import io.tierflow.loadtest.client.GatewayDirectory;
import io.tierflow.loadtest.history.Answer;
import io.tierflow.loadtest.history.HistoryEvent.RunEnded;
import io.tierflow.loadtest.history.Verdict;
import io.tierflow.loadtest.metrics.Timeline;
import io.tierflow.loadtest.metrics.WindowStats;
import io.tierflow.loadtest.workload.ProcessModels;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a workload against a cluster: {@link #prepareCluster()}, any sequence of {@link
 * #setScale(double)}, then {@link #drainAndVerify()}. Controlled from one thread.
 */
public final class LoadRun implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final long POLL_INTERVAL_MS = 50;
  private static final int RAMP_STEP_COUNT = 20;
  private static final long PROGRESS_INTERVAL_NANOS = 5 * Timeline.SECOND_NANOS;

  private final LoadSettings settings;
  private final Consumer<String> progress;
  private final String runId = generateId();
  private final long originNanos = System.nanoTime();
  private final EventLoopGroup loops;
  private final GatewayDirectory directory;
  private final List<Lane> lanes = new ArrayList<>();
  private final ProcessModels models;
  private final WorkerFleet workers;
  private final @Nullable StateDirectory state;
  private double currentScale;

  /** {@code progress} receives lines for the user, from any thread. */
  public LoadRun(LoadSettings settings, Consumer<String> progress) throws IOException {
    this.settings = settings;
    Path stateDirectory = settings.options().stateDirectory();
    state =
        stateDirectory == null ? null : new StateDirectory(stateDirectory, settings, generateId());
    models =
        new ProcessModels(
            settings.workload(),
            state == null ? ProcessModels.DEFAULT_PREFIX : state.getNamePrefix(),
            settings.shard());
    this.progress = progress;
    loops =
        new MultiThreadIoEventLoopGroup(
            settings.threadCount() + settings.getWorkerThreadCount() + 1,
            new DefaultThreadFactory("bench", true),
            EpollIoHandler.newFactory());
    directory =
        new GatewayDirectory(
            settings.resolveAddresses(),
            settings.credentials(),
            settings.options().retryPolicy(),
            loops.next(),
            progress);
    for (int index = 0; index < settings.threadCount(); index++) {
      lanes.add(
          new Lane(settings, models, runId, state, index, loops.next(), directory, originNanos));
    }
    List<EventLoop> workerLoops =
        Stream.generate(loops::next).limit(settings.getWorkerThreadCount()).toList();
    workers =
        new WorkerFleet(
            settings,
            models,
            state == null ? List.of(runId) : List.of(runId, state.getPopulationId()),
            lanes,
            directory,
            workerLoops);
  }

  private static String generateId() {
    return Long.toString(
        ThreadLocalRandom.current().nextLong(1L << 47, 1L << 48), Character.MAX_RADIX);
  }

  /** Returns nothing if the run has no slot directory or the cluster does not answer it. */
  public Optional<IntUnaryOperator> readSlotMap() {
    SlotDirectory slots = settings.options().slotDirectory();
    try {
      return slots == null
          ? Optional.empty()
          : Optional.of(slots.readSlotMap(settings.addresses(), settings.credentials()));
    } catch (IOException failure) {
      progress.accept("no partition shares: " + failure.getMessage());
      return Optional.empty();
    }
  }

  public String getRunId() {
    return runId;
  }

  /** Connects, deploys the processes, creates the population and starts the workers. */
  public void prepareCluster() throws IOException, InterruptedException {
    directory.startProbes();
    if (!waitUntil(() -> directory.getUpGateways().length > 0, CONNECT_TIMEOUT)) {
      throw new IOException(
          "no gateway answers at %s (%s); start the cluster or correct --address, --ca-file and --token-file"
              .formatted(String.join(",", settings.addresses()), directory.describeLastProbe()));
    }
    deployProcesses();
    progress.accept(
        "run %s, seed %d: creating %,d shipments"
            .formatted(runId, settings.seed(), settings.population()));
    Verdict restored = getVerdict();
    if (restored.getAcknowledgedInstances() + restored.getAbandonedInstances() > 0) {
      progress.accept(
          "%,d exist already; abandoned %,d that an interrupted run left in flight"
              .formatted(restored.getAcknowledgedInstances(), restored.getAbandonedInstances()));
    }
    long startNanos = System.nanoTime();
    runOnLanes(Lane::startPopulating);
    if (!awaitPhase("created %,d instances", Verdict::getAcknowledgedInstances)) {
      throw new IOException(
          "no instance was created for %d s; check the cluster's status"
              .formatted(settings.progressTimeout().toSeconds()));
    }
    long createdCount =
        getVerdict().getAcknowledgedInstances() - restored.getAcknowledgedInstances();
    progress.accept(
        "population complete: %,d new instances, %,.0f/s"
            .formatted(createdCount, createdCount * 1e9 / (System.nanoTime() - startNanos)));
    progress.accept("connecting %,d workers".formatted(settings.workerCount()));
    CompletableFuture<?> served = workers.startWorkers();
    // A first poll that is still within its own timeout is no lack of progress.
    Duration attemptTimeout = settings.options().retryPolicy().attemptTimeout();
    Duration timeout = Collections.max(List.of(settings.progressTimeout(), attemptTimeout));
    if (!waitUntil(() -> served.isDone() || hasViolations(), timeout)) {
      throw new IOException(
          "not all %d workers were served; check the cluster's status and the open file limit"
              .formatted(settings.workerCount()));
    }
  }

  private void deployProcesses() throws IOException, InterruptedException {
    var command =
        Command.createRetried(GatewayGrpc.getDeployResourceMethod(), models.createDeployment());
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    Lane lane = lanes.getFirst();
    lane.context
        .loop()
        .execute(
            () -> lane.publisher.sendCommand(command, reply -> answer.complete(reply.answer())));
    if (!waitUntil(answer::isDone, settings.progressTimeout())) {
      throw new IOException("the deployment got no answer; check the cluster's status");
    }
    if (!answer.join().status().isOk()) {
      throw new IOException("the deployment was rejected with " + answer.join());
    }
  }

  /** Sets the offered load; 0 pauses it. */
  public void setScale(double scale) {
    currentScale = scale;
    runOnLanes(lane -> lane.setScale(scale));
  }

  /**
   * Moves the load to {@code scale} in the first half of {@code duration}, then holds it. Code that
   * is not compiled yet would build a queue at full load that outlasts the warm-up.
   */
  public void warmUp(double scale, Duration duration) throws InterruptedException {
    progress.accept("raising the load to scale " + scale);
    double startScale = currentScale;
    for (int step = 1; step <= RAMP_STEP_COUNT; step++) {
      setScale(startScale + (scale - startScale) * step / RAMP_STEP_COUNT);
      Thread.sleep(duration.dividedBy(2L * RAMP_STEP_COUNT));
    }
    holdLoad("warm-up", duration.dividedBy(2));
  }

  /** Keeps the current load for {@code duration} and shows progress. A violation ends it early. */
  public void holdLoad(String label, Duration duration) throws InterruptedException {
    long startNanos = System.nanoTime();
    long endNanos = startNanos + duration.toNanos();
    long lastNanos = startNanos;
    long lastMessageCount = getVerdict().getAcknowledgedMessages();
    while (endNanos - lastNanos > 0 && !hasViolations()) {
      TimeUnit.NANOSECONDS.sleep(Math.min(endNanos - lastNanos, PROGRESS_INTERVAL_NANOS));
      long nowNanos = System.nanoTime();
      long messageCount = getVerdict().getAcknowledgedMessages();
      progress.accept(
          "%s %d/%d s: %,.0f messages/s, %,d calls in flight"
              .formatted(
                  label,
                  (nowNanos - startNanos) / Timeline.SECOND_NANOS,
                  duration.toSeconds(),
                  (messageCount - lastMessageCount) * 1e9 / (nowNanos - lastNanos),
                  callOnLanes(lane -> lane.publisher.getInFlightCount()).stream()
                      .mapToInt(Integer::intValue)
                      .sum()));
      lastNanos = nowNanos;
      lastMessageCount = messageCount;
    }
  }

  /** Starts a new window. The supplier sums the previous one, with the late results it has then. */
  public Supplier<WindowStats> rotateWindow() {
    List<WindowStats> windows = callOnLanes(lane -> lane.context.recorder().rotateWindow());
    return () -> {
      WindowStats sum = new WindowStats();
      runOnLanes(lane -> sum.addWindow(windows.get(lanes.indexOf(lane))));
      return sum;
    };
  }

  /** Pauses the load, and returns whether all answers and triggered jobs arrived in time. */
  public boolean pauseAndSettle() throws InterruptedException {
    setScale(0);
    return waitUntil(this::isPhaseFinished, settings.jobTimeout().plusSeconds(5));
  }

  /** Resets every worker's connection. The result completes when all are served again. */
  public CompletableFuture<?> dropWorkerConnections() {
    return workers.dropConnections();
  }

  /** Ends the load, closes the live instances, awaits their invoices and returns the verdict. */
  public Verdict drainAndVerify() throws InterruptedException {
    progress.accept("closing the live instances");
    runOnLanes(Lane::startDraining);
    if (!awaitPhase("verified %,d instances", Verdict::getVerifiedInstances)) {
      progress.accept("no instance ended for " + settings.progressTimeout().toSeconds() + " s");
    }
    RunEnded end = new RunEnded(settings.verifySample() == 0);
    runOnLanes(lane -> lane.context.checker().checkEvent(end));
    return getVerdict();
  }

  public boolean hasViolations() {
    return getVerdict().getViolationCount() > 0;
  }

  private Verdict getVerdict() {
    Verdict sum = new Verdict();
    runOnLanes(lane -> sum.addVerdict(lane.context.checker().getVerdict()));
    return sum;
  }

  public Timeline getTimeline() {
    Timeline sum = new Timeline(originNanos);
    runOnLanes(lane -> sum.addTimeline(lane.context.recorder().getTimeline()));
    return sum;
  }

  private boolean isPhaseFinished() {
    return !callOnLanes(Lane::isPhaseFinished).contains(false);
  }

  /** Returns false if {@code counter} stands still for the progress timeout. */
  private boolean awaitPhase(String progressFormat, ToLongFunction<Verdict> counter)
      throws InterruptedException {
    long changedNanos = System.nanoTime();
    long shownNanos = changedNanos;
    long lastCount = counter.applyAsLong(getVerdict());
    long shownCount = lastCount;
    while (!isPhaseFinished()) {
      Thread.sleep(POLL_INTERVAL_MS);
      long nowNanos = System.nanoTime();
      long count = counter.applyAsLong(getVerdict());
      if (count != lastCount) {
        lastCount = count;
        changedNanos = nowNanos;
      } else if (nowNanos - changedNanos > settings.progressTimeout().toNanos()) {
        return false;
      }
      if (nowNanos - shownNanos > PROGRESS_INTERVAL_NANOS) {
        progress.accept(
            progressFormat.formatted(count)
                + ", %,.0f/s".formatted((count - shownCount) * 1e9 / (nowNanos - shownNanos)));
        shownNanos = nowNanos;
        shownCount = count;
      }
    }
    return true;
  }

  /** Polls {@code condition}, and returns whether it held within {@code timeout}. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - endNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
    return true;
  }

  private void runOnLanes(Consumer<Lane> action) {
    callOnLanes(lane -> {
      action.accept(lane);
      return lane;
    });
  }

  /** Visits one lane after the other, so that {@code function} may update shared state. */
  private <T> List<T> callOnLanes(Function<Lane, T> function) {
    List<T> results = new ArrayList<>();
    for (Lane lane : lanes) {
      EventLoop loop = lane.context.loop();
      results.add(CompletableFuture.supplyAsync(() -> function.apply(lane), loop).join());
    }
    return results;
  }

  @Override
  public void close() {
    directory.close();
    loops.shutdownGracefully(200, 2_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    if (state != null) {
      state.close();
    }
  }
}
