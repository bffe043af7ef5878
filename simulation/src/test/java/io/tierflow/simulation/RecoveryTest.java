package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interrupted engine starts, stale deadlines, one-sided suspicion, snapshots, old disks. */
@Tag("simulation")
class RecoveryTest {
  private static final int PARTITION_ID = 1;

  /** Collects the jobs of one stream or poll. */
  private record JobCollector(List<LeasedJob> jobs) implements JobReceiver {
    @Override
    public void onJobs(List<LeasedJob> received) {
      jobs.addAll(received);
    }

    @Override
    public void onStreamClosed() {
      throw new AssertionError("The job stream was closed");
    }
  }

  @Test
  void leaderThatIsDeposedDuringItsEngineStartRunsNoEngine() {
    Scenario scenario = new Scenario(1, 3, 1).startLoad(10);
    int interruptedStartCount = 0;
    // A start takes up to about 3.5 ms, and the last delays must outlast it.
    for (int delayMicros = 0; delayMicros <= 5_000; delayMicros += 250) {
      Machine oldLeader = scenario.getLeader(PARTITION_ID);
      oldLeader.getNode().process().setPaused(true);
      scenario.scheduler.waitUntil(
          "a successor",
          () -> scenario.cluster.findLeader(PARTITION_ID) != oldLeader.getNode(),
          Scenario.TIMEOUT);
      RunningNode successor = scenario.getLeader(PARTITION_ID).getNode();
      scenario.scheduler.runFor(Duration.ofNanos(delayMicros * 1_000L));
      interruptedStartCount += successor.getEngineStatuses().isEmpty() ? 1 : 0;
      successor.process().setDiskStalled(true);
      oldLeader.getNode().process().setPaused(false);
      scenario.runForMillis(1_500);
      successor.process().setDiskStalled(false);
      scenario.waitForRecord();
    }

    scenario.finishAndVerify();
    assertThat(interruptedStartCount).isBetween(2, 20);
  }

  @Test
  void leaderWithAStalledDiskDoesNotExpireALeaseThatItsSuccessorExtended() {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine leader = scenario.getLeader(PARTITION_ID);
    Machine gateway = scenario.getFollowers(PARTITION_ID).getFirst();
    List<LeasedJob> jobs = openJobStream(gateway, 2_000);
    createJob(scenario, gateway);
    Request.Builder extension = Request.newBuilder();
    extension
        .getUpdateJobBuilder()
        .setJobKey(scenario.waitForResult(jobs).getLease().getJobKey())
        .setTimeoutMillis(60_000);

    leader.getNode().process().setDiskStalled(true);
    scenario.cluster.waitUntil(
        "a successor", () -> scenario.getLeader(PARTITION_ID) != leader, Scenario.TIMEOUT);
    assertThat(scenario.callGateway(gateway, extension).outcome()).isEqualTo(Outcome.OK);
    scenario.runForMillis(4_000);
    leader.getNode().process().setDiskStalled(false);
    scenario.runForMillis(20_000);

    assertThat(jobs).hasSize(1);
    scenario.runForMillis(40_000);
    assertThat(jobs).hasSizeGreaterThan(1);
  }

  @Test
  void leaderThatCannotReadItsLogForASuccessorResigns() {
    Scenario scenario = new Scenario(1, 3, 1);
    long registerKey = scenario.createRegister();
    Machine leader = scenario.getLeader(PARTITION_ID);
    Machine gateway = scenario.getFollowers(PARTITION_ID).getFirst();
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope -> envelope.getRaft().hasAppend());
    scenario.startCall(leader, Commands.setVariable(registerKey, "value", 1));
    scenario.runForMillis(20);
    // After the restart, the only copy of the last entry is on the leader's disk.
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    scenario.cluster.getMachines().forEach(Machine::start);
    assertThat(scenario.getLeader(PARTITION_ID)).isSameAs(leader);
    leader.getNode().process().setDiskStalled(true);
    scenario.getFollowers(PARTITION_ID).forEach(follower -> follower.getNode().confirmDisk());
    scenario.network.removeFilter(filter);

    scenario.writeRegister(gateway, registerKey, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void jobStreamRegistersAgainAfterAOneWayCutAndAFastRestart(boolean leaderHearsNothing) {
    Scenario scenario = new Scenario(1, 4, 1);
    scenario.disableRelays();
    Machine leader = scenario.getLeader(PARTITION_ID);
    Machine gateway =
        scenario.cluster.getMachines().stream()
            .filter(machine -> machine.getNode().findReplica(PARTITION_ID) == null)
            .findFirst()
            .orElseThrow();
    List<LeasedJob> jobs = openJobStream(gateway, 3_600_000);
    scenario.runForMillis(1_000);

    Machine sender = leaderHearsNothing ? gateway : leader;
    Machine receiver = leaderHearsNothing ? leader : gateway;
    scenario.network.setLinkCut(sender.getNodeId(), receiver.getNodeId(), true);
    createJob(scenario, leader);
    scenario.runForMillis(5_000);
    createJob(scenario, leader);
    scenario.network.healLinks();
    scenario.cluster.waitUntil("two jobs", () -> jobs.size() == 2, Scenario.CATCH_UP_LIMIT);

    leader.stop(Termination.POWER_LOSS);
    leader.start();
    createJob(scenario, gateway);
    scenario.cluster.waitUntil("the third job", () -> jobs.size() == 3, Scenario.CATCH_UP_LIMIT);
  }

  @Test
  void followerCatchesUpFromARepeatedSnapshotAtTheStartOfTheLeadersLog() {
    Scenario scenario = new Scenario(1, 3, 2);
    Machine follower = scenario.getFollowers(PARTITION_ID).getFirst();
    Machine gateway = scenario.getLeader(PARTITION_ID);
    long idleKey = createRegister(scenario, true);
    long busyKey = createRegister(scenario, false);
    follower.stop(Termination.KILL);
    scenario.writeRegister(gateway, idleKey, 1);
    scenario.runForMillis(15_000);
    // The groups share one log, so the other partition's writes compact this one up to its end.
    for (int value = 0; value < 2_000; value++) {
      scenario.startCall(gateway, Padding.setVariable(busyKey, value));
      scenario.scheduler.runFor(Duration.ofMillis(1));
    }
    List<Envelope> messages = new ArrayList<>();
    scenario.network.addFilter((_, toNodeId, envelope) -> {
      if (toNodeId == follower.getNodeId() && envelope.getRaft().getGroupId() == PARTITION_ID) {
        messages.add(envelope);
      }
      return SimulatedNetwork.Filter.PASS;
    });

    follower.start();
    scenario.waitForConvergence();
    scenario.writeRegister(gateway, idleKey, 2);
    List<Envelope> chunks =
        messages.stream().filter(envelope -> envelope.getRaft().hasSnapshotChunk()).toList();
    chunks.forEach(chunk -> scenario.deliverMessage(gateway, follower, chunk));
    scenario.writeRegister(gateway, idleKey, 3);
    scenario.finishAndVerify();

    // The leader probes at the start of its log before it sends a snapshot.
    long logStartIndex =
        messages.subList(0, messages.indexOf(chunks.getFirst())).stream()
            .filter(envelope -> envelope.getRaft().hasAppend())
            .mapToLong(envelope -> envelope.getRaft().getAppend().getPreviousIndex())
            .min()
            .orElseThrow();
    assertThat(chunks.getFirst().getRaft().getSnapshotChunk().getMinIndex())
        .isEqualTo(logStartIndex);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredDisksDoNotReviveARetiredPartition(boolean isRecordDropped) {
    Scenario scenario = new Scenario(1, 3, 2);
    long registerKey = createRegister(scenario, false);
    List<Machine> restored = scenario.getFollowers(Scenario.CONTROL_GROUP_ID);
    Machine gateway = restored.getLast();
    scenario.writeRegister(gateway, registerKey, 1);
    List<MachineDisk> backups =
        restored.stream().map(machine -> machine.getDisk().createCopy()).toList();
    scenario.startResize(1);
    scenario.runForMillis(100);
    scenario.waitForConvergence();
    assertThat(scenario.cluster.getActiveGroups()).extracting(Group::getGroupId).doesNotContain(2);
    scenario.writeRegister(gateway, registerKey, 2);

    if (isRecordDropped) {
      dropRecordAndTombstones(scenario, restored);
    }

    // Each restored node catches up in the live groups, but keeps its old metadata.
    SimulatedNetwork.Filter filter = scenario.dropMessages(Envelope::hasControl);
    for (int index = 0; index < restored.size(); index++) {
      restored.get(index).stop(Termination.POWER_LOSS);
      restored.get(index).getDisk().restoreFrom(backups.get(index));
      restored.get(index).start();
      scenario.runForMillis(2_000);
    }
    List<CallResult> read = scenario.startCall(gateway, Commands.getInstance(registerKey));
    scenario.runForMillis(1_000);
    scenario.network.removeFilter(filter);

    assertThat(Commands.getVariable(scenario.waitForResult(read), "value")).isEqualTo(2);
    scenario.finishAndVerify();
  }

  /** Wipes the machine that is not {@code restored}, once the record of partition 2 is gone. */
  private static void dropRecordAndTombstones(Scenario scenario, List<Machine> restored) {
    resizeAndWait(scenario, 2);
    assertThat(scenario.getGroup(2)).isNull();
    Machine wiped =
        scenario.cluster.getMachines().stream()
            .filter(machine -> !restored.contains(machine))
            .findFirst()
            .orElseThrow();
    wiped.stop(Termination.KILL);
    wiped.getDisk().wipe();
    wiped.start();
    scenario.runForMillis(5_000);
    scenario.waitForConvergence();
    resizeAndWait(scenario, 1);
  }

  private static void resizeAndWait(
      Scenario scenario, int partitionCount, Machine... brokenMachines) {
    scenario.startResize(partitionCount);
    scenario.runForMillis(100);
    scenario.waitForConvergence(brokenMachines);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatMissedARetirementAndItsRecordDeletesTheReplica(boolean isRestarted) {
    Scenario scenario = new Scenario(1, 4, 2);
    long registerKey = createRegister(scenario, false);
    Machine absent = scenario.getFollowers(2).getFirst();
    scenario.writeRegister(absent, registerKey, 1);
    scenario.isolateMachine(absent);
    scenario.runForMillis(15_000);
    resizeAndWait(scenario, 1, absent);
    resizeAndWait(scenario, 2, absent);
    assertThat(scenario.getGroup(2)).isNull();

    if (isRestarted) {
      absent.stop(Termination.KILL);
      absent.start();
    }
    scenario.network.healLinks();
    scenario.startLoad(20).runForMillis(5_000);

    assertThat(absent.getNode().findReplica(2)).isNull();
    assertThat(scenario.readRegister(absent, registerKey)).isEqualTo(1);
    scenario.finishAndVerify();
  }

  @Test
  void creationWhoseResultExpiredIsNotReportedAsUnapplied() {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine leader = scenario.getLeader(PARTITION_ID);
    Machine gateway = scenario.getFollowers(PARTITION_ID).getFirst();
    List<CallResult> results = startCreationWithResult(gateway);
    scenario.runForMillis(500);

    scenario.isolateMachine(gateway);
    scenario.callGateway(
        leader, Commands.publishMessage("unused", "key", 0, Commands.createVariables("key")));
    scenario.runForMillis(Limits.REQUEST_RETENTION_MILLIS + 10_000);
    scenario.network.healLinks();

    CallResult result = scenario.waitForResult(results);
    assertThat(result.outcome()).isEqualTo(Outcome.RESULT_TIMEOUT);
    assertThat(result.response().getErrorMessage()).contains("its result expired");
  }

  @Test
  void creationWhoseInstanceIsCancelledReportsTheCancellation() {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine gateway = scenario.getFollowers(PARTITION_ID).getFirst();
    List<Long> instanceKeys = recordAwaitedKeys(scenario);
    List<CallResult> results = startCreationWithResult(gateway);

    scenario.callGateway(gateway, Commands.cancelInstance(scenario.waitForResult(instanceKeys)));

    assertThat(scenario.waitForResult(results).response().getErrorMessage())
        .contains("was cancelled");
  }

  @Test
  void waitForAResultIsRepeatedOnlyWhenItsHoldExpires() {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine gateway = scenario.getFollowers(PARTITION_ID).getFirst();
    List<Long> instanceKeys = recordAwaitedKeys(scenario);
    List<CallResult> results = startCreationWithResult(gateway);

    scenario.runForMillis(Limits.MAX_RETRY_MILLIS * 5 / 2);
    assertThat(results).isEmpty();
    scenario.callGateway(
        gateway, Commands.publishMessage("unused", "key", 0, Commands.createVariables("key")));

    assertThat(scenario.waitForResult(results).outcome()).isEqualTo(Outcome.OK);
    assertThat(instanceKeys).hasSize(3);
  }

  /** Returns a list that receives the instance key of each request for a result. */
  private static List<Long> recordAwaitedKeys(Scenario scenario) {
    List<Long> instanceKeys = new ArrayList<>();
    scenario.network.addFilter((_, _, envelope) -> {
      envelope.getRequests().getRequestsList().stream()
          .filter(Request::hasAwaitResult)
          .forEach(request -> instanceKeys.add(request.getAwaitResult().getInstanceKey()));
      return SimulatedNetwork.Filter.PASS;
    });
    return instanceKeys;
  }

  private static List<CallResult> startCreationWithResult(Machine gateway) {
    RunningNode node = gateway.getNode();
    Request creation = Commands.createRegister("key").build();
    List<CallResult> results = new ArrayList<>();
    node.loop()
        .execute(() -> node.core().getGateway().createWithResult(creation, 600_000, results::add));
    return results;
  }

  private static long createRegister(Scenario scenario, boolean isInFirstPartition) {
    return LongStream.generate(scenario::createRegister)
        .filter(key -> Keys.getSlot(key) < Slots.COUNT / 2 == isInFirstPartition)
        .findFirst()
        .orElseThrow();
  }

  private static List<LeasedJob> openJobStream(Machine gateway, long jobTimeoutMillis) {
    JobCollector collector = new JobCollector(new ArrayList<>());
    JobSelection selection = new JobSelection("work", jobTimeoutMillis, List.of());
    RunningNode node = gateway.getNode();
    node.loop().execute(() -> node.core().getGateway().openJobStream(selection, collector));
    return collector.jobs();
  }

  private static void createJob(Scenario scenario, Machine gateway) {
    RunningNode node = gateway.getNode();
    Request request = Commands.createInstance("jobs", Commands.createVariables("")).build();
    List<CallResult> results = new ArrayList<>();
    node.loop()
        .execute(() -> node.core().getGateway().submitRequest(request, 20_000, null, results::add));
    assertThat(scenario.waitForResult(results).outcome()).isEqualTo(Outcome.OK);
  }
}
