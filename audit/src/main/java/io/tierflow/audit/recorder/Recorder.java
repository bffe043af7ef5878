package io.tierflow.audit.recorder;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Deployment;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Resource;
import io.grpc.StatusRuntimeException;
import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.history.HistoryWriter;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.StatusSample;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs one recording: deploys its own models, applies load, and drives every instance to its end.
 */
public final class Recorder {
  /** Bounds memory while the cluster does not answer. Further cases are skipped. */
  private static final int MAX_OPEN_CASES = 30_000;

  /** Is even, so that signal cases replace only timer cases. */
  private static final int SIGNAL_CASE_PERIOD = 40;

  // Each type of case has its own range of ids.
  private static final int FIRST_RACE_CASE_ID = 100_000_000;
  private static final int FIRST_STOCK_CASE_ID = 200_000_000;
  private static final int FIRST_PROBE_CASE_ID = 300_000_000;
  private static final int FIRST_TASK_CASE_ID = 400_000_000;
  private static final int FIRST_BATCH_CASE_ID = 500_000_000;

  /** One task case in this many has listeners. */
  private static final int LISTENER_CASE_PERIOD = 2;

  /** Their number is fixed, because the cluster accepts at most 32 unfinished batches. */
  private static final int CONCURRENT_BATCH_CASE_COUNT = 3;

  private static final long STOCK_PERIOD_MILLIS = 500;

  /** One period in this many starts as many stock cases, which exceeds one worker's capacity. */
  private static final int STOCK_BURST_SIZE = 80;

  private static final long STATUS_PERIOD_MILLIS = 500;

  private final Session session;
  private final Gateways gateways;
  private final HttpQueries queries;
  private final Caller caller;
  private final ProgressProbes probes;
  private final StockWorkers stockWorkers;
  private final List<Worker> workers = new ArrayList<>();
  private final HistoryFiles files;
  private final RestCalls restCalls;
  private final AtomicInteger nextBatchCaseId = new AtomicInteger(FIRST_BATCH_CASE_ID);
  private volatile int controlLeaderId = -1;

  public Recorder(RecorderSettings settings, HistoryFiles files) throws IOException {
    session = new Session(settings, new HistoryWriter(files));
    gateways = new Gateways(settings.getAllAddresses());
    gateways.setSelectableCount(settings.addresses().size());
    queries = new HttpQueries(settings.getAllAddresses());
    this.files = files;
    restCalls = new RestCalls(session, queries);
    caller = new Caller(session, gateways, queries);
    probes = new ProgressProbes(session, caller);
    stockWorkers = new StockWorkers(session, caller);
  }

  /** Deploys the models, retrying for about two minutes. */
  public void deployModels() throws IOException {
    List<String> migratedNames = new ArrayList<>(List.of("ledger.bpmn", "batch.bpmn"));
    List<String> names =
        new ArrayList<>(List.of("timer.bpmn", "signal.bpmn", "race.bpmn", "stock.bpmn"));
    if (session.settings.tasksPerSecond() > 0) {
      migratedNames.add("listener.bpmn");
      names.add("task.bpmn");
    }
    if (session.settings.repairPercent() > 0) {
      deployResources(
          migratedNames.stream()
              .map(name -> Repairs.loadShiftedModel(name, session.runId))
              .toList());
    }
    names.addAll(migratedNames);
    deployResources(
        names.stream().map(name -> DeploymentDriver.loadModel(name, session.runId, 0)).toList());
  }

  private void deployResources(List<Resource> resources) throws IOException {
    while (true) {
      try {
        GatewayGrpc.newBlockingStub(gateways.getChannel(gateways.selectGateway()))
            .withDeadlineAfter(20, TimeUnit.SECONDS)
            .deployResource(DeployResourceRequest.newBuilder().addAllResources(resources).build())
            .getDeploymentsList()
            .stream()
            .map(Deployment::getProcess)
            .forEach(process ->
                session.addDefinitionKey(
                    process.getBpmnProcessId(), process.getProcessDefinitionKey()));
        return;
      } catch (StatusRuntimeException exception) {
        if (Caller.classifyFailure(exception) == Outcome.REJECTED
            || session.getMicros() > 120_000_000) {
          throw new IOException("Deployment failed: " + exception.getMessage(), exception);
        }
        Session.sleepMillis(500);
      }
    }
  }

  /** Starts the workers, the status samples and the cases, and returns at once. */
  public void startLoad() {
    workers.addAll(Worker.startWorkers(session, gateways, caller));
    session.startTask(this::sampleStatus);
    stockWorkers.openWorkers();
    probes.startProbes(FIRST_PROBE_CASE_ID);
    session.startTask(this::startCases);
    session.startTask(this::startRaceCases);
    session.startTask(this::startStockCases);
    if (session.settings.tasksPerSecond() > 0) {
      session.startTask(this::startTaskCases);
      session.startTask(new DeploymentDriver(session, caller)::deployResources);
    }
    if (session.settings.repairPercent() > 0) {
      for (int index = 0; index < CONCURRENT_BATCH_CASE_COUNT; index++) {
        startBatchCase();
      }
    }
    session.startCase(DeploymentDriver.CASE_ID, new DeploymentDriver(session, caller)::runCase);
  }

  /** Returns the time of the recorder's clock. */
  public long getMicros() {
    return session.getMicros();
  }

  /** Sets whether clients also call the addresses of duplicate nodes. */
  public void setCallingDuplicates(boolean isCalling) {
    RecorderSettings settings = session.settings;
    gateways.setSelectableCount(
        (isCalling ? settings.getAllAddresses() : settings.addresses()).size());
  }

  /** Returns whether every probed key accepts a new message within {@code timeout}. */
  public boolean awaitProgress(Duration timeout) {
    return probes.awaitProgress(timeout);
  }

  /** Returns whether a new deployment is acknowledged within {@code timeout}. */
  public boolean awaitDeployment(Duration timeout) {
    return session.awaitSuccess(() -> session.deploymentMicros, timeout);
  }

  private void startRaceCases() {
    for (int caseId = FIRST_RACE_CASE_ID; !session.isDraining; caseId++) {
      if (session.openCases.size() < MAX_OPEN_CASES) {
        session.startCase(caseId, new RaceDriver(session, caller, restCalls, caseId)::runCase);
      }
      LockSupport.parkNanos((long) (1e9 / session.settings.racesPerSecond()));
    }
  }

  private void startTaskCases() {
    for (int caseId = FIRST_TASK_CASE_ID; !session.isDraining; caseId++) {
      if (session.resourceRevision > 0 && session.openCases.size() < MAX_OPEN_CASES) {
        session.startCase(
            caseId,
            caseId % LISTENER_CASE_PERIOD == 0
                ? new ListenerDriver(session, caller, restCalls, caseId)::runCase
                : new TaskDriver(session, caller, restCalls, caseId)::runCase);
      }
      LockSupport.parkNanos((long) (1e9 / session.settings.tasksPerSecond()));
    }
  }

  /** Each case starts its successor. */
  private void startBatchCase() {
    int caseId = nextBatchCaseId.getAndIncrement();
    session.startCase(
        caseId,
        () -> {
          new BatchDriver(session, caller, restCalls, caseId).runCase();
          if (!session.isDraining) {
            startBatchCase();
          }
        });
  }

  private void startStockCases() {
    int nextCaseId = FIRST_STOCK_CASE_ID;
    while (!session.isDraining) {
      int caseCount = Session.drawPercent(100.0 / STOCK_BURST_SIZE) ? STOCK_BURST_SIZE : 1;
      for (int index = 0; index < caseCount; index++) {
        int caseId = nextCaseId++;
        session.startCase(caseId, () -> stockWorkers.runCase(caseId));
      }
      Session.sleepMillis(STOCK_PERIOD_MILLIS);
    }
  }

  private void startCases() {
    // Every second case publishes messages.
    double periodMicros =
        1e6 * CaseDriver.MEAN_MESSAGE_COUNT / 2 / session.settings.messagesPerSecond();
    long startMicros = session.getMicros();
    for (int caseId = 1; !session.isDraining; caseId++) {
      if (session.openCases.size() < MAX_OPEN_CASES) {
        session.startCase(
            caseId,
            caseId % SIGNAL_CASE_PERIOD == 1
                ? new SignalDriver(session, caller, caseId)::runCase
                : new CaseDriver(session, caller, new FeedPublisher(session, gateways), caseId)
                    ::runCase);
      }
      Session.sleepMillis(
          Math.max(0, (long) (startMicros + caseId * periodMicros - session.getMicros()) / 1000));
    }
  }

  private void sampleStatus() {
    for (int sampleCount = 1; !session.isStopped; sampleCount++) {
      // The control leader's answer is the record itself, so every fourth sample asks it.
      int leaderIndex = controlLeaderId;
      int gatewayIndex =
          sampleCount % 4 == 0
                  && leaderIndex >= 0
                  && leaderIndex < session.settings.addresses().size()
              ? leaderIndex
              : gateways.selectGateway();
      session.startTask(() -> {
        long startMicros = session.getMicros();
        queries
            .fetchStatus(gatewayIndex)
            .ifPresent(status -> {
              controlLeaderId = status.findControlLeader();
              session.history.appendStatus(
                  new StatusSample(startMicros, session.getMicros(), gatewayIndex, status));
            });
      });
      if (sampleCount % 20 == 0) {
        System.err.printf(
            "%d s: %d events, %d open instances, load average %.0f%s%n",
            session.getMicros() / 1_000_000,
            session.history.getEventCount(),
            session.openCases.size(),
            ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(),
            session.isDraining ? ", draining" : "");
      }
      Session.sleepMillis(STATUS_PERIOD_MILLIS);
    }
  }

  /** Stops the load, and drives the instances to their end. Further calls return at once. */
  public void drainCases() {
    if (!session.isDraining) {
      session.isDraining = true;
      session.awaitOpenCases();
      // An instance or a job that should not exist still has time to reach a worker.
      Session.sleepMillis(3000);
    }
  }

  /** Adds the counts of the search index to the history. Call {@link #drainCases} first. */
  public void recordCounts() throws IOException {
    files.writeCounts(new IndexCounter(session, gateways, queries).fetchCounts());
  }

  /** Ends all instances, stops the clients, and completes the history. */
  public void finishRecording(Map<String, Long> faultCounts, List<String> recoveryFailures)
      throws IOException {
    drainCases();
    stockWorkers.closeWorkers();
    session.isStopped = true;
    Session.sleepMillis(STATUS_PERIOD_MILLIS);
    workers.forEach(Worker::closeConnection);
    session.executor.close();
    gateways.close();
    session.finishHistory(faultCounts, recoveryFailures);
  }
}
