package io.tierflow.loadtest.load;

import io.netty.channel.EventLoop;
import io.tierflow.loadtest.client.GatewayDirectory;
import io.tierflow.loadtest.history.HistoryChecker;
import io.tierflow.loadtest.history.InstanceTable;
import io.tierflow.loadtest.metrics.Recorder;
import io.tierflow.loadtest.workload.MessagePlan;
import io.tierflow.loadtest.workload.ProcessModels;
import io.tierflow.loadtest.workload.RequestFactory;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An independent share of a run, with its own instances, connections, checker and measurements.
 * Everything in it runs on one event loop, so nothing is locked.
 */
final class Lane {
  private static final long TICK_MICROS = 1_000;

  private enum Phase {
    POPULATING,
    LOADING,
    DRAINING
  }

  final LaneContext context;
  final Publisher publisher;
  final JobHandler jobHandler;
  private final ShipmentTraffic shipments;
  private final DepotTraffic depots;
  private final int bulkWindow;
  private Phase phase = Phase.POPULATING;
  private boolean hasSentAll;
  private @Nullable Future<?> ticker;

  Lane(
      LoadSettings settings,
      ProcessModels models,
      String runId,
      @Nullable StateDirectory state,
      int index,
      EventLoop loop,
      GatewayDirectory directory,
      long originNanos) {
    SplittableRandom random = new SplittableRandom(settings.seed() * 1_000 + index);
    int population = settings.getLaneShare(settings.population(), index);
    int depotCount = settings.getLaneShare(settings.workload().getDepotCount(), index);
    MessagePlan plan = new MessagePlan(settings.workload(), random.nextLong(), depotCount);
    if (state != null) {
      // Runs share the plan, but must not choose the same shipments.
      random = new SplittableRandom(random.nextLong() + runId.hashCode());
    }
    RequestFactory requests =
        new RequestFactory(
            models,
            plan,
            settings.options().publishing().messageTtl(),
            runId,
            state == null ? runId : state.getPopulationId(),
            index,
            random.split());
    Recorder recorder = new Recorder(originNanos);
    HistoryChecker checker =
        new HistoryChecker(
            plan,
            settings.jobTimeout().toMillis(),
            new InstanceTable(
                state == null ? null : state.getTableFile(index),
                population + population / 20 + depotCount),
            requests::getInstanceName,
            recorder::recordJobTimeout,
            recorder::recordJobRepetition);
    context =
        new LaneContext(
            loop,
            settings.workload(),
            settings.options().publishing(),
            plan,
            requests,
            checker,
            recorder,
            random);
    publisher = new Publisher(context, directory, index, settings.options());
    int sampleSize =
        settings.verifySample() == 0
            ? Integer.MAX_VALUE
            : settings.getLaneShare(settings.verifySample(), index);
    shipments =
        new ShipmentTraffic(context, publisher, settings.threadCount(), population, sampleSize);
    depots =
        new DepotTraffic(
            context, publisher, index, settings.threadCount(), settings.options().usesHotKey());
    jobHandler = new JobHandler(context, publisher, shipments);
    bulkWindow = Math.ceilDiv(settings.getCreationWindow(), settings.threadCount());
  }

  void startPopulating() {
    depots.createDepots();
    ticker =
        context.loop().scheduleWithFixedDelay(this::runTick, 0, TICK_MICROS, TimeUnit.MICROSECONDS);
  }

  void setScale(double scale) {
    phase = Phase.LOADING;
    shipments.setScale(scale);
    depots.setScale(scale);
  }

  void startDraining() {
    setScale(0);
    phase = Phase.DRAINING;
    hasSentAll = false;
    jobHandler.startDraining();
  }

  private void runTick() {
    publisher.startDueRetries();
    switch (phase) {
      case POPULATING -> hasSentAll = shipments.createPopulation(bulkWindow);
      case LOADING -> {
        shipments.sendDueMessages();
        depots.sendDueMessages();
        publisher.flushBatch();
      }
      case DRAINING -> {
        // A call that is answered after this tick can return a shipment to the pool.
        boolean wasIdle = publisher.getInFlightCount() == 0;
        boolean hasClosedShipments = shipments.closeShipments(bulkWindow);
        hasSentAll = depots.closeDepots() && hasClosedShipments && wasIdle;
      }
    }
  }

  /** Whether the work of the current phase is finished; under load, once the scale is 0. */
  boolean isPhaseFinished() {
    if (ticker != null && ticker.state() == Future.State.FAILED) {
      throw new IllegalStateException("the load generator failed", ticker.exceptionNow());
    }
    return publisher.getInFlightCount() == 0
        && switch (phase) {
          case POPULATING -> hasSentAll;
          case LOADING -> !shipments.hasBacklog() && publisher.getAwaitedJobCount() == 0;
          case DRAINING ->
              hasSentAll
                  && context.checker().getOpenJobCount() == 0
                  && jobHandler.getActiveJobCount() == 0;
        };
  }
}
