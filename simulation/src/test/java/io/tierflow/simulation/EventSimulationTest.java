package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.invariant.CommittedEvents;
import io.tierflow.simulation.workload.SimulatedConsumer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers of events, compared with the pages in the partitions' committed entries. */
@Tag("simulation")
class EventSimulationTest {
  private static final long MIN_MAX_BYTES = 64 << 10;

  /**
   * The history is turned off and on again at a random time, so that running instances lack events.
   * Reads the system properties simulation.seeds and simulation.threads.
   */
  @Test
  void passesSeeds() {
    new SeedRunner(seed ->
        RandomSimulation.runSeedWithCheck(
            seed,
            List.of(FaultType.RESIZE),
            (cluster, workload) -> {
              RandomGenerator random = cluster.getScheduler().getRandom().split();
              CommittedEvents committed = new CommittedEvents();
              cluster.addObserver(committed);
              HistorySettings.Builder settings =
                  HistorySettings.newBuilder()
                      .setLevel(Level.forNumber(random.nextInt(1, 4)))
                      .setEventRetentionMillis(random.nextBoolean() ? 1 : 3_600_000)
                      .setEventMaxBytes(random.nextBoolean() ? MIN_MAX_BYTES : 1L << 30);
              HistorySettings.Builder off =
                  HistorySettings.newBuilder().setLevel(Level.LEVEL_UNSPECIFIED);
              workload
                  .getClient()
                  .sendControlUntilAnswered(
                      createChange(random.nextBoolean() ? off : settings).build(),
                      _ ->
                          cluster
                              .getScheduler()
                              .schedule(
                                  Duration.ofSeconds(random.nextInt(10)),
                                  () ->
                                      workload
                                          .getClient()
                                          .sendControlUntilAnswered(
                                              createChange(settings).build(), _ -> {})));
              List<SimulatedConsumer> consumers =
                  List.of(
                      new SimulatedConsumer(cluster, "early", Duration.ZERO),
                      new SimulatedConsumer(
                          cluster, "late", Duration.ofSeconds(random.nextInt(30))));
              return () -> consumers.forEach(consumer -> consumer.finishAndVerify(committed));
            }))
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-12")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  @Test
  void followsLeaderKillsDuringAResizeWithoutAGap() {
    Scenario scenario = new Scenario(1, 5, 2);
    CommittedEvents committed = observeEvents(scenario, HistorySettings.newBuilder());
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    scenario.startLoad(20);

    scenario.startResize(6);
    for (int partitionId = 1; partitionId <= 2; partitionId++) {
      var leader = scenario.getLeader(partitionId);
      leader.stop(Termination.KILL);
      scenario.runForMillis(2_000);
      leader.start();
      scenario.runForMillis(2_000);
    }
    scenario.finishAndVerify();

    consumer.finishAndVerify(committed);
    assertThat(consumer.getGaps()).map(Gap::getCause).containsOnly(Gap.Cause.NEW_CONSUMER);
    assertThat(consumer.getPageCount()).isGreaterThan(100);
  }

  /** The leader still reaches the clients and the consumer, and executes what never commits. */
  @Test
  void deposedLeaderSendsNoEvent() {
    Scenario scenario = new Scenario(5, 3, 1);
    CommittedEvents committed = observeEvents(scenario, HistorySettings.newBuilder());
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    consumer.disableRestarts();
    scenario.startLoad(20).runForMillis(3_000);

    for (int round = 0; round < 3; round++) {
      int leaderId = scenario.getLeader(1).getNodeId();
      SimulatedNetwork.Filter filter =
          (fromNodeId, _, envelope) ->
              fromNodeId == leaderId && (envelope.hasRaft() || envelope.hasHeartbeat())
                  ? SimulatedNetwork.Filter.DROP
                  : SimulatedNetwork.Filter.PASS;
      scenario.network.addFilter(filter);
      scenario.runForMillis(2_000);
      scenario.network.removeFilter(filter);
      scenario.runForMillis(3_000);
    }

    scenario.finishAndVerify();
    consumer.finishAndVerify(committed);
  }

  /** A new partition has no slot, so it finishes its snapshots before its first slots arrive. */
  @Test
  void snapshotsCoverTheSlotsThatMoveMeanwhile() {
    Scenario scenario = new Scenario(6, 3, 1);
    CommittedEvents committed = observeEvents(scenario, HistorySettings.newBuilder());
    createRegistersAndGap(scenario);
    long gapCheckpoint = scenario.cluster.getNewestMetadata().getCheckpoint();
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    scenario.cluster.waitUntil(
        "the next checkpoint",
        () -> scenario.cluster.getNewestMetadata().getCheckpoint() > gapCheckpoint,
        Scenario.TIMEOUT);

    scenario.startResize(4);

    consumer.finishAndVerify(committed);
    assertThat(consumer.getPageCount()).isGreaterThanOrEqualTo(Slots.COUNT / 256);
  }

  @Test
  void snapshotsWaitWhileAFollowersDiskIsNearlyFull() {
    Scenario scenario = new Scenario(6, 3, 1);
    CommittedEvents committed = observeEvents(scenario, HistorySettings.newBuilder());
    createRegistersAndGap(scenario);
    var disk =
        scenario
            .cluster
            .getMachine((scenario.getLeader(1).getNodeId() + 1) % 3)
            .getDisk()
            .getState();
    disk.setCapacityBytes(disk.getUsedBytes() + MachineDisk.MIN_FREE_BYTES / 2);
    scenario.runForMillis(3_000);
    long eventBytes = committed.getSizeBytes();

    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    scenario.runForMillis(20_000);
    assertThat(committed.getSizeBytes()).isEqualTo(eventBytes);

    disk.setCapacityBytes(MachineDisk.CAPACITY_BYTES);
    consumer.finishAndVerify(committed);
    assertThat(committed.getSizeBytes()).isGreaterThan(eventBytes);
  }

  @Test
  void consumerThatStaysAwayFillsNoDiskAndLearnsOfItsGap() {
    Scenario scenario = new Scenario(2, 3, 2);
    CommittedEvents committed =
        observeEvents(scenario, HistorySettings.newBuilder().setEventMaxBytes(MIN_MAX_BYTES));
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    scenario.runForMillis(10_000);
    consumer.setPaused(true);
    scenario.startLoad(20).runForMillis(30_000);

    consumer.setPaused(false);
    scenario.runForMillis(20_000);
    scenario.finishAndVerify();

    consumer.finishAndVerify(committed);
    assertThat(consumer.getGaps()).map(Gap::getCause).contains(Gap.Cause.EXPIRED);
    assertThat(committed.getSizeBytes()).isGreaterThan(8 * MIN_MAX_BYTES);
    scenario.cluster.waitUntil(
        "the size limit", () -> getStoredBytes(scenario) <= 2 * MIN_MAX_BYTES, Scenario.TIMEOUT);
  }

  @Test
  void stoppedConsumerGetsEveryEventAroundAPauseOfTheHistory() {
    Scenario scenario = new Scenario(11, 3, 2);
    CommittedEvents committed = observeEvents(scenario, HistorySettings.newBuilder());
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    consumer.finishAndVerify(committed);
    consumer.setPaused(true);
    createRegistersForSeconds(scenario, 15);
    for (Level level : List.of(Level.LEVEL_UNSPECIFIED, Level.ELEMENTS)) {
      scenario.submitOperation(createChange(HistorySettings.newBuilder().setLevel(level)));
      createRegistersForSeconds(scenario, 15);
    }

    consumer.setPaused(false);
    consumer.finishAndVerify(committed);

    assertThat(consumer.getGaps())
        .map(Gap::getCause)
        .containsExactly(Gap.Cause.NEW_CONSUMER, Gap.Cause.EXPIRED);
    assertThat(consumer.getPageCount()).isEqualTo(committed.getPages().size());
  }

  /** The reader stalls when its first answer has a page of the backlog's second half. */
  @Test
  void cursorAdvancesDuringABacklog() {
    Scenario scenario = new Scenario(12, 3, 1);
    CommittedEvents committed = observeEvents(scenario, HistorySettings.newBuilder());
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    consumer.finishAndVerify(committed);
    consumer.setPaused(true);
    createRegistersForSeconds(scenario, 40);
    long middle = scenario.cluster.getNewestMetadata().getCheckpoint();
    createRegistersForSeconds(scenario, 40);
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope ->
            envelope.getEventAnswer().getScannedPagesList().stream()
                .anyMatch(page -> page.getPosition().getCheckpoint() > middle));

    consumer.setPaused(false);
    scenario.runForMillis(5_000);

    assertThat(consumer.getCursor().getCheckpoint()).isGreaterThanOrEqualTo(middle - 2);
    scenario.network.removeFilter(filter);
    consumer.finishAndVerify(committed);
    assertThat(consumer.getPageCount()).isEqualTo(committed.getPages().size());
  }

  @Test
  void timeOfAStreamFollowsACorrectionOfTheClocks() {
    Scenario scenario = new Scenario(13, 3, 1);
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    consumer.disableRestarts();
    scenario.runForMillis(20_000);
    long startMillis = consumer.getResolvedTimeMillis();
    long stepMillis = Duration.ofDays(8).toMillis();
    List<Machine> machines = scenario.cluster.getMachines();
    machines.forEach(machine -> machine.getClock().stepSystemClock(stepMillis));
    scenario.runForMillis(Duration.ofMinutes(21).toMillis());
    assertThat(consumer.getResolvedTimeMillis()).isGreaterThan(startMillis + stepMillis);

    machines.forEach(machine -> machine.getClock().stepSystemClock(0));
    scenario.runForMillis(60_000);

    assertThat(consumer.getResolvedTimeMillis()).isBetween(startMillis, startMillis + 3_600_000);
  }

  @Test
  void timeOfACheckpointIgnoresTheWrongClockOfTheControlLeader() {
    Scenario scenario = new Scenario(14, 3, 1);
    scenario.runForMillis(10_000);
    long startMillis = scenario.cluster.getNewestMetadata().getCheckpointTimeMillis();

    scenario.getLeader(Scenario.CONTROL_GROUP_ID).getClock().stepSystemClock(7_200_000);
    scenario.runForMillis(660_000);

    assertThat(scenario.cluster.getNewestMetadata().getCheckpointTimeMillis() - startMillis)
        .isBetween(650_000L, 670_000L);
  }

  @Test
  void deletionOfALaggingConsumerFreesItsEventsAcrossLeaderChanges() {
    Scenario scenario = new Scenario(9, 3, 2);
    observeEvents(scenario, HistorySettings.newBuilder().setEventRetentionMillis(1));
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    scenario.runForMillis(6_000);
    consumer.setPaused(true);
    scenario.startLoad(10).runForMillis(11_000);
    assertThat(getStoredBytes(scenario)).isPositive();

    for (int groupId : List.of(1, Scenario.CONTROL_GROUP_ID)) {
      Machine leader = scenario.getLeader(groupId);
      leader.stop(Termination.KILL);
      if (groupId == 1) {
        scenario.submitOperation(
            ControlRequest.newBuilder()
                .setHistory(HistoryOperation.newBuilder().setDeleteConsumer("sink")));
      }
      leader.start();
      scenario.runForMillis(3_000);
    }
    scenario.finishAndVerify();

    scenario.cluster.waitUntil(
        "the deletion", () -> getStoredBytes(scenario) == 0, Scenario.TIMEOUT);
    assertThat(scenario.cluster.getNewestMetadata().getHistory().getConsumersList()).isEmpty();
  }

  @Test
  void retainsUnreadEventsBeyondTheirRetention() {
    Scenario scenario = new Scenario(3, 3, 2);
    CommittedEvents committed =
        observeEvents(scenario, HistorySettings.newBuilder().setEventRetentionMillis(1));
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    scenario.runForMillis(10_000);
    consumer.setPaused(true);
    scenario.startLoad(10).finishAndVerify();
    scenario.runForMillis(60_000);

    consumer.setPaused(false);
    consumer.finishAndVerify(committed);

    assertThat(consumer.getGaps()).map(Gap::getCause).containsOnly(Gap.Cause.NEW_CONSUMER);
    assertThat(consumer.getPageCount()).isPositive();
    scenario.cluster.waitUntil(
        "the deletion", () -> getStoredBytes(scenario) == 0, Scenario.TIMEOUT);
  }

  /**
   * The copies are of running nodes. The consumer returns when the restored cluster has raised its
   * checkpoint more often than the abandoned one had.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateConsumerLearnsOfARestoreOfAllDisks(boolean changesControlLeader) {
    Scenario scenario = new Scenario(7, 3, 2);
    CommittedEvents abandoned = observeEvents(scenario, HistorySettings.newBuilder());
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    List<Machine> machines = scenario.cluster.getMachines();
    scenario.createRegister();
    scenario.runForMillis(6_000);
    long copiedCheckpoint = scenario.cluster.getNewestMetadata().getCheckpoint();
    List<MachineDisk> copies = copyDisks(machines);
    if (changesControlLeader) {
      Machine leader = scenario.getLeader(Scenario.CONTROL_GROUP_ID);
      leader.stop(Termination.KILL);
      leader.start();
    }
    createRegistersForSeconds(scenario, 15);
    consumer.finishAndVerify(abandoned);
    consumer.setPaused(true);

    restoreDisks(scenario, copies);
    CommittedEvents restored = abandoned.copyUpTo(copiedCheckpoint - 1);
    scenario.cluster.addObserver(restored);
    machines.forEach(Machine::start);
    createRegistersForSeconds(scenario, 60);
    consumer.setPaused(false);

    consumer.finishAndVerify(restored);
    assertThat(consumer.getGaps().getLast())
        .returns(Gap.Cause.RESTORED, Gap::getCause)
        .returns(copiedCheckpoint - 1, Gap::getRestoredCheckpoint);
    // A consumer whose cursor was restored with the cluster drops repeats by their ids.
    assertThat(
            restored.getPages().stream()
                .map(page -> page.getPosition().getCheckpoint())
                .filter(checkpoint -> checkpoint > copiedCheckpoint))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(
            abandoned.getPages().stream().map(page -> page.getPosition().getCheckpoint()).toList());
  }

  /**
   * The consumer stops {@code checkpointCount} checkpoints after the copies. With 0, only the ids
   * of its events reveal the restore.
   */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "false, 2"})
  void consumerWithUndoneEventsLearnsOfARestoreOfAllDisks(
      boolean storesCursor, int checkpointCount) {
    Scenario scenario = new Scenario(10, 3, 2);
    CommittedEvents abandoned = observeEvents(scenario, HistorySettings.newBuilder());
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    if (!storesCursor) {
      consumer.resumeFromAcknowledgedCursor();
    }
    scenario.createRegister();
    consumer.finishAndVerify(abandoned);
    scenario.runForMillis(1_000);
    long sharedCheckpoint = consumer.getCursor().getCheckpoint();
    int sharedPageCount = consumer.getPageCount();
    List<Machine> machines = scenario.cluster.getMachines();
    List<MachineDisk> copies = copyDisks(machines);
    scenario.createRegister();
    scenario.runForMillis(1_000 + 5_000 * checkpointCount);
    consumer.setPaused(true);
    assertThat(consumer.getPageCount()).isGreaterThan(sharedPageCount);
    assertThat(consumer.getCursor().getCheckpoint()).isEqualTo(sharedCheckpoint + checkpointCount);

    restoreDisks(scenario, copies);
    CommittedEvents restored = abandoned.copyUpTo(sharedCheckpoint);
    scenario.cluster.addObserver(restored);
    machines.forEach(Machine::start);
    createRegistersForSeconds(scenario, 10);
    consumer.setPaused(false);

    consumer.finishAndVerify(restored);
    assertThat(consumer.getGaps())
        .map(Gap::getCause)
        .containsExactly(Gap.Cause.NEW_CONSUMER, Gap.Cause.RESTORED);
    assertThat(consumer.getGaps().getLast().getRestoredCheckpoint()).isEqualTo(sharedCheckpoint);
  }

  /** The copies have no trace of what followed them, so nothing in the cluster can tell. */
  @Test
  @ExpectedFailure(message = "the gaps of an export without its state file")
  void consumerWithoutItsStateLearnsOfARestoreOfAllDisks() {
    Scenario scenario = new Scenario(15, 3, 1);
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    consumer.resumeFromAcknowledgedCursor();
    createRegistersForSeconds(scenario, 15);
    List<Machine> machines = scenario.cluster.getMachines();
    List<MachineDisk> copies = copyDisks(machines);
    createRegistersForSeconds(scenario, 15);
    consumer.setPaused(true);
    consumer.forgetState();

    restoreDisks(scenario, copies);
    machines.forEach(Machine::start);
    consumer.setPaused(false);
    createRegistersForSeconds(scenario, 30);

    assertThat(consumer.getGaps())
        .as("the gaps of an export without its state file")
        .anyMatch(gap -> gap.getCause() == Gap.Cause.RESTORED);
  }

  private static List<MachineDisk> copyDisks(List<Machine> machines) {
    return machines.stream().map(machine -> machine.getDisk().createCopy()).toList();
  }

  /** Leaves the machines stopped. */
  private static void restoreDisks(Scenario scenario, List<MachineDisk> copies) {
    List<Machine> machines = scenario.cluster.getMachines();
    machines.forEach(machine -> machine.stop(Termination.KILL));
    machines.forEach(machine -> machine.getDisk().restoreFrom(copies.get(machine.getNodeId())));
    scenario.runForMillis(1_000);
    scenario.cluster.forgetHistory();
  }

  @Test
  void restartOfAllNodesCausesNoGap() {
    Scenario scenario = new Scenario(8, 3, 2).disableTokens();
    CommittedEvents committed = observeEvents(scenario, HistorySettings.newBuilder());
    SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO);
    createRegistersForSeconds(scenario, 10);

    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    scenario.runForMillis(10_000);
    scenario.cluster.getMachines().forEach(Machine::start);
    createRegistersForSeconds(scenario, 10);

    consumer.finishAndVerify(committed);
    assertThat(consumer.getGaps()).map(Gap::getCause).containsOnly(Gap.Cause.NEW_CONSUMER);
  }

  private static void createRegistersForSeconds(Scenario scenario, int seconds) {
    for (int elapsed = 0; elapsed < seconds; elapsed += 5) {
      scenario.runForMillis(5_000);
      scenario.createRegister();
    }
  }

  @Test
  void idlePartitionAnswersOncePerCheckpoint() {
    Scenario scenario = new Scenario(4, 3, 8);
    observeEvents(scenario, HistorySettings.newBuilder());
    new SimulatedConsumer(scenario.cluster, "sink", Duration.ZERO).disableRestarts();
    scenario.runForMillis(20_000);
    AtomicInteger messageCount = new AtomicInteger();
    scenario.dropMessages(envelope -> {
      messageCount.addAndGet(envelope.hasEventQuery() || envelope.hasEventAnswer() ? 1 : 0);
      return false;
    });

    scenario.runForMillis(50_000);

    assertThat(messageCount.get()).isBetween(1, 8 * 2 * 11);
  }

  private static CommittedEvents observeEvents(Scenario scenario, HistorySettings.Builder change) {
    CommittedEvents committed = new CommittedEvents();
    scenario.cluster.addObserver(committed);
    scenario.submitOperation(createChange(change.setLevel(Level.ELEMENTS)));
    scenario.runForMillis(6_000);
    return committed;
  }

  /** Creates a register in every 256th slot, then turns the recording off and on again. */
  private static void createRegistersAndGap(Scenario scenario) {
    for (int slot = 0; slot < Slots.COUNT; slot += 256) {
      scenario.createRegister(scenario.cluster.getMachine(0), slot);
    }
    scenario.submitOperation(
        createChange(HistorySettings.newBuilder().setLevel(Level.LEVEL_UNSPECIFIED)));
    scenario.submitOperation(createChange(HistorySettings.newBuilder().setLevel(Level.INSTANCES)));
  }

  private static ControlRequest.Builder createChange(HistorySettings.Builder settings) {
    return ControlRequest.newBuilder()
        .setHistory(HistoryOperation.newBuilder().setConfigure(settings));
  }

  /** Of a machine that has a replica of every partition. */
  private static long getStoredBytes(Scenario scenario) {
    return KeyValue.sumSizeBytes(
        scenario.cluster.getMachine(0).getDisk().getState().getStores().entrySet().stream()
            .filter(store -> store.getKey() != Scenario.CONTROL_GROUP_ID)
            .flatMap(store -> store.getValue().getRecords().stream())
            .filter(record -> StorageKeys.getSlotOrNamespace(record.key()) < Slots.COUNT)
            .filter(record -> RecordKind.EVENT_PAGE.isKindOf(record.key()))
            .toList());
  }
}
