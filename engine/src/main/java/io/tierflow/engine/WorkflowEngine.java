package io.tierflow.engine;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.engine.api.BacklogEstimate;
import io.tierflow.engine.api.Engine;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.EngineSettings;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.api.Installation;
import io.tierflow.engine.api.InstallationException;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.barrier.SignalBarrier;
import io.tierflow.engine.barrier.TimerProgress;
import io.tierflow.engine.barrier.WatermarkFreshness;
import io.tierflow.engine.batch.BatchCoordinator;
import io.tierflow.engine.batch.BatchWorker;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.definition.DefinitionCache;
import io.tierflow.engine.deployment.InstallationPlanner;
import io.tierflow.engine.deployment.StartEventChanges;
import io.tierflow.engine.element.Behaviors;
import io.tierflow.engine.event.InstanceSnapshots;
import io.tierflow.engine.execution.DueTaskRunner;
import io.tierflow.engine.execution.EngineServices;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.execution.RequestRecords;
import io.tierflow.engine.execution.SlotCommands;
import io.tierflow.engine.execution.TransactionExecutor;
import io.tierflow.engine.execution.job.LeaseShortening;
import io.tierflow.engine.execution.message.CleanupRescheduler;
import io.tierflow.engine.execution.message.Signals;
import io.tierflow.engine.execution.start.StartTimerTasks;
import io.tierflow.engine.execution.start.StartTimers;
import io.tierflow.engine.execution.start.SuspendedStarts;
import io.tierflow.engine.execution.timer.DateTimerRescheduler;
import io.tierflow.engine.hold.GatewayCall;
import io.tierflow.engine.hold.Holds;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.index.SlotProbe;
import io.tierflow.engine.index.TaskQueue;
import io.tierflow.engine.job.FailedGatewayLeases;
import io.tierflow.engine.job.JobDispatcher;
import io.tierflow.engine.outbox.Outbox;
import io.tierflow.engine.request.RequestExecutor;
import io.tierflow.engine.schema.BatchMessage;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.ThrownSignal;
import io.tierflow.engine.state.DefinitionKeys;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The engine: wires the transaction logic to the host and to the background indexes. */
public final class WorkflowEngine implements Engine {
  private static final int START_TIMER_PAGE_SIZE = 1_024;

  private final EngineHost host;
  private final EngineServices services;
  private final SuspendedStarts suspendedStarts;
  private final TransactionExecutor executor;

  /** In the order in which they should start scanning. */
  private final List<DueIndex> dueIndexes;

  private final List<Outbox> outboxes;
  private final SlotProbe slotProbe;
  private final StartTimerTasks startTimerTasks;
  private final DateTimerRescheduler dateTimerRescheduler;
  private final CleanupRescheduler cleanupRescheduler;
  private final InstallationPlanner installations;
  private final FailedGatewayLeases failedGatewayLeases;
  private final BatchCoordinator batchCoordinator;
  private final BatchWorker batchWorker;

  /** The slots that were acquired since the last scan of start timers began. */
  private final BitSet startTimerSlots = new BitSet();

  private boolean isScanningStartTimers;

  public WorkflowEngine(
      EngineHost host,
      ProcessCache processes,
      DeploymentReader deployments,
      EngineSettings settings) {
    this.host = host;
    this.installations =
        new InstallationPlanner(processes, deployments, this::onLatestVersionsChanged);
    DueIndex leases = createDueIndex(RecordKind.LEASE, this::expireLease);
    DueIndex dueTasks =
        createDueIndex(
            RecordKind.DUE_TASK,
            (execution, entry) -> new DueTaskRunner(execution).runEntry(entry.key()));
    JobDispatcher jobDispatcher = createJobDispatcher(leases, dueTasks);
    this.failedGatewayLeases =
        new FailedGatewayLeases(
            host,
            jobDispatcher,
            leases,
            settings.failedGatewayLeaseMillis(),
            (transaction, entry, timeoutMillis) ->
                executeAction(
                    transaction,
                    execution -> LeaseShortening.shortenLease(execution, entry, timeoutMillis)));
    Outbox outbox = new Outbox(host, RecordKind.OUTBOX, this::sendOrHoldSignal);
    this.batchCoordinator = new BatchCoordinator(host);
    Holds holds = new Holds(host);
    TimerProgress timerProgress = new TimerProgress(host, dueTasks, holds.getInputs());
    this.services =
        new EngineServices(
            host,
            settings,
            new DefinitionCache(processes),
            dueTasks,
            this::createDueTask,
            new TaskQueue(host),
            leases,
            outbox,
            new Outbox(host, RecordKind.THROWN_SIGNAL, this::sendOrHoldSignal),
            new SignalBarrier(host, outbox, timerProgress),
            timerProgress,
            new WatermarkFreshness(host),
            jobDispatcher,
            new LinkedHashSet<>(),
            holds,
            new RequestRecords(host),
            batchCoordinator.getIndex());
    this.suspendedStarts = new SuspendedStarts(host, this::executeAction);
    this.executor = new TransactionExecutor(services, Behaviors::getBehavior, suspendedStarts);
    this.startTimerTasks = new StartTimerTasks(executor);
    this.dateTimerRescheduler = new DateTimerRescheduler(executor);
    this.cleanupRescheduler = new CleanupRescheduler(executor);
    this.batchWorker = new BatchWorker(executor);
    this.outboxes = List.of(outbox, services.signalOutbox());
    this.dueIndexes =
        List.of(
            leases,
            dueTasks,
            services.requestRecords().getIndex(),
            suspendedStarts.getIndex(),
            services.batchTasks());
    List<SlotProbe.ProbedIndex> probedIndexes = new ArrayList<>(outboxes);
    probedIndexes.addAll(dueIndexes);
    probedIndexes.add(jobDispatcher);
    this.slotProbe = new SlotProbe(host, probedIndexes);
  }

  private JobDispatcher createJobDispatcher(DueIndex leases, DueIndex dueTasks) {
    return new JobDispatcher(
        host,
        leases,
        dueTasks,
        (transaction, entry, consumer) ->
            executeAction(
                transaction, execution -> execution.getJobs().leaseFromBacklog(entry, consumer)),
        (transaction, lease) ->
            executeAction(
                transaction,
                execution ->
                    execution.getJobs().revokeLease(lease.getJobKey(), lease.getLeaseId())));
  }

  @Override
  public void executeRequest(GatewayId gateway, Request request, Transaction transaction) {
    executor.runTransaction(
        transaction,
        execution -> {
          if (!request.hasPublishMessage()
              || execution
                  .getState()
                  .tryLoadMailbox(request.getPublishMessage().getCorrelationKey())) {
            new RequestExecutor(execution, gateway, request).executeRequest();
          }
        });
  }

  @Override
  public boolean isHoldingCall(GatewayId gateway, long callId) {
    return services.holds().isHoldingCall(new GatewayCall(gateway, callId));
  }

  @Override
  public void executeSlotCommand(ByteString payload, long queueMillis, Transaction transaction) {
    SlotCommand command =
        SlotCommandTimes.shiftTimes(
            Records.parseRecord(SlotCommand.parser(), payload),
            transaction.getTimeOffset().getMillis());
    if (command.getDelivery().getIsTrial()) {
      SlotCommands.runTrial(executor, transaction, command);
      return;
    }
    if (command.hasBatch()) {
      executeBatchMessage(command.getBatch(), transaction);
      return;
    }
    String mailboxKey = SlotCommands.getMailboxKey(command);
    executor.runTransaction(
        transaction,
        execution -> {
          if (mailboxKey.isEmpty() || execution.getState().tryLoadMailbox(mailboxKey)) {
            new SlotCommands(execution).receiveCommand(command, queueMillis);
            execution.finishExecution();
          }
        });
  }

  @Override
  public void onSlotCommandFailed(int slot, ByteString payload, RuntimeException failure) {
    host.submitTask(
        slot,
        executor.createTask(execution ->
            new SlotCommands(execution)
                .reportFailure(Records.parseRecord(SlotCommand.parser(), payload), failure)));
  }

  @Override
  public Object identifySlotCommand(ByteString payload) {
    SlotCommand command = Records.parseRecord(SlotCommand.parser(), payload);
    // The answers to all probes are equivalent, but no other copy replaces them.
    return command.toBuilder()
        .clearSentAtMillis()
        .setProbeMillis(Long.signum(command.getProbeMillis()))
        .build()
        .toByteString();
  }

  @Override
  public Installation prepareInstallation(Deployment summary, long nowMillis)
      throws InstallationException {
    return installations.planInstallation(summary, nowMillis);
  }

  @Override
  public boolean isUpdatingStartEvents() {
    return isScanningStartTimers
        || startTimerTasks.hasPendingTasks()
        || suspendedStarts.isScanPending();
  }

  @Override
  public void findDefinitionKeys(KeyValue record, LongConsumer consumer) {
    DefinitionKeys.findKeys(record, consumer);
  }

  @Override
  public KeyRange getInstanceRange(int slot) {
    return RecordKind.PUBLIC_KEY.startKey(slot).buildRange();
  }

  @Override
  public void writeSnapshot(KeyValue record, Runnable onFinished) {
    InstanceRef instance = InstanceSnapshots.findInstance(record);
    if (instance == null) {
      onFinished.run();
    } else {
      new SnapshotTask(executor, instance, InstanceSnapshots.Progress.START, onFinished)
          .submitTask();
    }
  }

  @Override
  public void updateJobDemand(GatewayId gateway, JobDemand demand) {
    services.jobDispatcher().updateDemand(gateway, demand);
  }

  @Override
  public void recordGatewayContact(GatewayId gateway) {
    services.jobDispatcher().recordContact(gateway);
  }

  @Override
  public void suspendJobDemand(int nodeId) {
    services.jobDispatcher().suspendDemand(nodeId);
  }

  @Override
  public void onSlotsAcquired(SlotRange slots) {
    dueIndexes.forEach(index -> index.acquireSlots(slots));
    outboxes.forEach(outbox -> outbox.acquireSlots(slots));
    services.signalBarrier().acquireSlots(slots);
    services.timerProgress().resetLateTimers();
    services.watermark().resetCount();
    services.jobDispatcher().acquireSlots(slots);
    failedGatewayLeases.acquireSlots(slots);
    slotProbe.acquireSlots(slots);
    suspendedStarts.acquireSlots(slots);
    cleanupRescheduler.acquireSlots(slots);
    batchWorker.acquireSlots();
    dateTimerRescheduler.restartReview();
    startTimerSlots.set(slots.getStart(), slots.getEnd());
    if (!isScanningStartTimers) {
      beginStartTimerScan();
    }
  }

  @Override
  public void onSlotsReleased(SlotRange slots) {
    dueIndexes.forEach(index -> index.releaseSlots(slots));
    outboxes.forEach(outbox -> outbox.releaseSlots(slots));
    services.signalBarrier().releaseSlots(slots);
    services.timerProgress().releaseSlots(slots);
    services.jobDispatcher().releaseSlots(slots);
    failedGatewayLeases.releaseSlots(slots);
    services.holds().releaseSlots(slots);
    services.trialTasks().releaseSlots(slots);
    slotProbe.releaseSlots(slots);
    suspendedStarts.releaseSlots(slots);
    startTimerTasks.releaseSlots(slots);
    cleanupRescheduler.releaseSlots(slots);
    batchCoordinator.releaseSlots(slots);
    batchWorker.releaseSlots(slots);
    dateTimerRescheduler.restartReview();
  }

  @Override
  public long estimateJobBacklog() {
    return services.jobDispatcher().estimateBacklog();
  }

  @Override
  public Map<String, BacklogEstimate> estimateJobBacklogByType() {
    return services.jobDispatcher().estimateBacklogByType();
  }

  @Override
  public long getLongestOutboxWaitMillis() {
    return outboxes.stream().mapToLong(Outbox::getLongestWaitMillis).max().orElseThrow();
  }

  @Override
  public void onTick() {
    outboxes.forEach(Outbox::onTick);
    services.signalBarrier().onTick();
    services.watermark().onTick();
    services.jobDispatcher().onTick();
    failedGatewayLeases.onTick();
    dueIndexes.forEach(DueIndex::onTick);
    services.holds().onTick(outboxes.stream().anyMatch(Outbox::hasSilentPartition));
    startTimerTasks.onTick();
    suspendedStarts.onTick();
    dateTimerRescheduler.onTick();
    cleanupRescheduler.onTick();
    batchCoordinator.onTick();
    batchWorker.onTick();
  }

  @Override
  public void onRoutingChanged() {
    outboxes.forEach(Outbox::rerouteEntries);
    services.signalBarrier().sendQueries();
  }

  @Override
  public void onLeaderChanged(int partitionId) {
    outboxes.forEach(outbox -> outbox.resendEntries(partitionId));
    services.signalBarrier().sendQueries();
  }

  @Override
  public void onTimeOffsetsChanged() {
    dueIndexes.forEach(DueIndex::onTimeOffsetsChanged);
    outboxes.forEach(Outbox::recomputePurgeBound);
    services.timerProgress().resetLateTimers();
    services.watermark().resetCount();
    dateTimerRescheduler.restartReview();
  }

  @Override
  public long getPurgeBoundMillis() {
    if (suspendedStarts.isScanPending()) {
      // A resumed start counts from an installation of unknown age.
      return 0;
    }
    // The waits that an overdue timer opens begin at its due time.
    long timerBoundMillis = services.timerProgress().getPurgeBoundMillis();
    return outboxes.stream()
        .mapToLong(Outbox::getPurgeBoundMillis)
        .reduce(Math.min(host.getTimeMillis(), timerBoundMillis), Math::min);
  }

  private void executeBatchMessage(BatchMessage message, Transaction transaction) {
    if (message.hasOrder()) {
      batchWorker.executeOrder(message, transaction);
    } else {
      transaction.runAfterSuccess(() -> batchCoordinator.onReport(message));
    }
  }

  private DueIndex createDueIndex(RecordKind kind, BiConsumer<Execution, KeyValue> handler) {
    return new DueIndex(
        host,
        new DueIndex.Settings(kind, 0, 1),
        (transaction, entries) ->
            executeAction(transaction, execution -> handler.accept(execution, entries.getFirst())));
  }

  private void expireLease(Execution execution, KeyValue entry) {
    LeaseShortening.expireLease(execution, entry, failedGatewayLeases.getRemainingMillis(entry));
  }

  private void sendOrHoldSignal(
      Transaction transaction, ThrownSignal signal, Runnable send, EngineHost.Task retry) {
    executeAction(transaction, execution -> new Signals(execution).sendOrHold(signal, send, retry));
  }

  private void executeAction(Transaction transaction, Consumer<? super Execution> action) {
    executor.executeAction(transaction, action);
  }

  private EngineHost.Task createDueTask(ByteString key) {
    return DueTaskRunner.createTask(executor, key);
  }

  private void onLatestVersionsChanged(StartEventChanges changes) {
    services.definitions().onDeploymentInstalled();
    suspendedStarts.onStartEventsInstalled(changes.messageStarts());
    changes.timerProcessIds().forEach(startTimerTasks::reconcileTimers);
  }

  /** A new leader can acquire thousands of slot ranges, which share one scan. */
  private void beginStartTimerScan() {
    isScanningStartTimers = !startTimerSlots.isEmpty();
    if (isScanningStartTimers) {
      BitSet slots = (BitSet) startTimerSlots.clone();
      startTimerSlots.clear();
      scanStartTimers(RecordKind.TIMER_START.startDefinitionKey().buildRange(), slots);
    }
  }

  /** A deployment may have been installed while neither owner of a moving slot served it. */
  private void scanStartTimers(KeyRange range, BitSet slots) {
    host.scanRanges(
        List.of(range),
        START_TIMER_PAGE_SIZE,
        pages -> {
          List<KeyValue> page = pages.getFirst();
          page.stream()
              .map(entry -> entry.value().toStringUtf8())
              .filter(processId -> slots.get(StartTimers.getSlot(processId)))
              .forEach(startTimerTasks::reconcileTimers);
          if (page.size() == START_TIMER_PAGE_SIZE) {
            scanStartTimers(range.getRangeAfter(page.getLast().key()), slots);
          } else {
            beginStartTimerScan();
          }
        });
  }
}
