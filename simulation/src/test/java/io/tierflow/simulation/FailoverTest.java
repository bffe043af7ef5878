package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestBatch;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.WorkerProfile;
import io.tierflow.simulation.workload.Workload.CaseType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted leader changes on three nodes with one partition, unless a test says otherwise. */
@Tag("simulation")
class FailoverTest {
  private static final int PARTITION_ID = 1;

  enum Absence {
    PAUSED,
    ISOLATED,
    DISK_STALLED
  }

  @ParameterizedTest
  @EnumSource
  void deposedLeaderAnswersNothingFromStaleState(Absence absence) {
    Scenario scenario = new Scenario(1, 3, 1).startLoad(10);
    long registerKey = scenario.createRegister();
    long cancelledKey = scenario.createRegister();
    Machine leader = scenario.getLeader(PARTITION_ID);
    Machine other = scenario.getFollowers(PARTITION_ID).getFirst();
    scenario.writeRegister(leader, registerKey, 1);

    setAbsent(scenario, leader, absence, true);
    scenario.cluster.waitUntil(
        "a new leader", () -> scenario.getLeader(PARTITION_ID) != leader, Scenario.TIMEOUT);
    scenario.writeRegister(other, registerKey, 2);
    scenario.callGateway(other, Commands.cancelInstance(cancelledKey));
    // Through the absent node, this would wait until that node refuses all calls as cut off.
    long newKey = scenario.createRegister(other);
    List<CallResult> read = scenario.startCall(leader, Commands.getInstance(registerKey));
    List<CallResult> readOfNew = scenario.startCall(leader, Commands.getInstance(newKey));
    List<CallResult> write =
        scenario.startCall(leader, Commands.setVariable(cancelledKey, "value", 1));
    scenario.runForMillis(1_000);
    setAbsent(scenario, leader, absence, false);

    assertThat(Commands.getVariable(scenario.waitForResult(read), "value")).isEqualTo(2);
    assertThat(scenario.waitForResult(readOfNew).outcome()).isEqualTo(Outcome.OK);
    assertThat(scenario.waitForResult(write).outcome()).isEqualTo(Outcome.NOT_FOUND);
    scenario.finishAndVerify();
  }

  /** A connection reset starts the election at once, long before the old leader's own timeout. */
  @Test
  void leaderThatHasNotNoticedItsSuccessorAnswersNoRead() {
    Scenario scenario = new Scenario(1, 3, 1);
    long registerKey = scenario.createRegister();
    Machine leader = scenario.getLeader(PARTITION_ID);
    Machine other = scenario.getFollowers(PARTITION_ID).getFirst();
    scenario.writeRegister(leader, registerKey, 1);
    // An instance's first read indexes its elements, and waits for the commit of that entry.
    scenario.readRegister(leader, registerKey);
    for (Machine follower : scenario.getFollowers(PARTITION_ID)) {
      scenario.network.resetConnection(leader.getNodeId(), follower.getNodeId());
    }
    scenario.isolateMachine(leader);
    scenario.writeRegister(other, registerKey, 2);

    List<CallResult> read = scenario.startCall(leader, Commands.getInstance(registerKey));
    assertThat(leader.getNode().getEngineStatuses()).isNotEmpty();
    scenario.runForMillis(1_000);
    scenario.network.healLinks();

    assertThat(Commands.getVariable(scenario.waitForResult(read), "value")).isEqualTo(2);
  }

  private static void setAbsent(
      Scenario scenario, Machine machine, Absence absence, boolean absent) {
    switch (absence) {
      case PAUSED -> machine.getNode().process().setPaused(absent);
      case DISK_STALLED -> machine.getNode().process().setDiskStalled(absent);
      case ISOLATED -> {
        if (absent) {
          scenario.isolateMachine(machine);
        } else {
          scenario.network.healLinks();
        }
      }
    }
  }

  @Test
  void lateLeaderReportsDoNotMoveTheRecordBack() {
    Scenario scenario = new Scenario(1, 5, 4).startLoad(10);
    SimulatedNetwork.Filter delay =
        (_, _, envelope) ->
            envelope.getControl().getHeartbeat().getReportsCount() > 0
                ? Duration.ofSeconds(6).toNanos()
                : 0;
    scenario.network.addFilter(delay);
    restartLeader(scenario);
    scenario.network.removeFilter(delay);
    restartLeader(scenario);

    scenario.waitForRecord();
    scenario.runForMillis(6_000);
    scenario.finishAndVerify();
  }

  private static void restartLeader(Scenario scenario) {
    Machine leader = scenario.getLeader(PARTITION_ID);
    leader.stop(Termination.KILL);
    scenario.runForMillis(500);
    leader.start();
    scenario.runForMillis(1_000);
  }

  @Test
  void routingRecoversAfterGatewayFalselySuspectsLeader() {
    Scenario scenario = new Scenario(1, 4, 1).startLoad(10);
    scenario.disableRelays();
    Machine leader = scenario.getLeader(PARTITION_ID);
    long term = leader.getNode().findReplica(PARTITION_ID).term();
    Machine gateway =
        scenario.cluster.getMachines().stream()
            .filter(machine -> machine.getNode().findReplica(PARTITION_ID) == null)
            .findFirst()
            .orElseThrow();
    long registerKey = scenario.createRegister();

    scenario.network.resetConnection(gateway.getNodeId(), leader.getNodeId());
    scenario.network.setLinkCut(leader.getNodeId(), gateway.getNodeId(), true);
    scenario.runForMillis(4_000);
    scenario.network.healLinks();

    scenario.writeRegister(gateway, registerKey, 1);
    assertThat(leader.getNode().findReplica(PARTITION_ID).term()).isEqualTo(term);
    scenario.finishAndVerify();
  }

  @Test
  void followerWithLowTermRejoinsAsLeaderCrashes() {
    Scenario scenario = new Scenario(1, 5, 1).startLoad(10);
    Machine straggler = scenario.getFollowers(PARTITION_ID).getFirst();
    scenario.isolateMachine(straggler);
    Machine firstLeader = scenario.getLeader(PARTITION_ID);
    firstLeader.getNode().process().setPaused(true);
    scenario.runForMillis(2_000);
    firstLeader.getNode().process().setPaused(false);
    scenario.runForMillis(2_000);

    Machine leader = scenario.getLeader(PARTITION_ID);
    leader.stop(Termination.POWER_LOSS);
    scenario.network.healLinks();

    scenario.waitForRecord(leader);
    scenario.finishAndVerify(leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void majorityServesWhileLeaderOnlySendsOrOnlyReceives(boolean sendsOnly) {
    Scenario scenario = new Scenario(1, 3, 3).startLoad(10);
    Machine broken = scenario.getLeader(PARTITION_ID);
    scenario.network.addFilter((fromNodeId, toNodeId, _) ->
        (sendsOnly ? toNodeId : fromNodeId) == broken.getNodeId()
            ? SimulatedNetwork.Filter.DROP
            : 0);
    scenario.runForMillis(2_000);

    scenario.waitForRecord(broken);
    scenario.finishAndVerify(broken);
  }

  @Test
  void leadershipMovesWhenOnlyThePartitionsTrafficIsCut() {
    Scenario scenario = new Scenario(1, 6, 1).startLoad(10);
    scenario.disableRelays();
    Machine leader = scenario.getLeader(PARTITION_ID);
    long registerKey = scenario.createRegister();
    for (Machine follower : scenario.getFollowers(PARTITION_ID)) {
      scenario.network.setLinkCut(leader.getNodeId(), follower.getNodeId(), true);
      scenario.network.setLinkCut(follower.getNodeId(), leader.getNodeId(), true);
    }
    Machine gateway =
        scenario.cluster.getMachines().stream()
            .filter(machine -> machine.getNode().findReplica(PARTITION_ID) == null)
            .findFirst()
            .orElseThrow();

    scenario.writeRegister(gateway, registerKey, 1);

    assertThat(scenario.getLeader(PARTITION_ID)).isNotSameAs(leader);
    scenario.network.healLinks();
    scenario.finishAndVerify();
  }

  @Test
  void partitionsElectAndRestartWithoutControlTier() {
    Scenario scenario = new Scenario(1, 3, 2);
    long registerKey = scenario.createRegister();
    scenario.dropMessages(Envelope::hasControl);

    for (Machine machine : scenario.cluster.getMachines()) {
      machine.stop(Termination.POWER_LOSS);
      scenario.runForMillis(1_000);
      machine.start();
      scenario.writeRegister(machine, registerKey, machine.getNodeId() + 1);
    }

    assertThat(scenario.readRegister(scenario.cluster.getMachine(0), registerKey)).isEqualTo(3);
  }

  @Test
  void restartedLeadersFindAnotherPartitionsNewLeaderWithoutControlTier() {
    Scenario scenario = new Scenario(1, 7, 7);
    scenario.dropMessages(Envelope::hasControl);
    Machine failed = scenario.getLeader(PARTITION_ID);
    failed.stop(Termination.KILL);
    // After the demotion of the failed voter, the others can restart without it.
    scenario.runForMillis(15_000);
    List<Machine> survivors =
        scenario.cluster.getMachines().stream().filter(machine -> !machine.equals(failed)).toList();
    for (Machine machine : survivors) {
      machine.stop(Termination.KILL);
    }
    // Each node misses the elections of the others, as if it had started after them.
    SimulatedNetwork.Filter filter = scenario.dropMessages(Envelope::hasLeader);
    survivors.forEach(Machine::start);
    scenario.runForMillis(5_000);
    scenario.network.removeFilter(filter);
    survivors.forEach(machine -> machine.getNode().announceEngines());

    // A creation is answered only after the partition of its key has registered the wait.
    for (int index = 0; index < 100; index++) {
      ObjectNode variables = Commands.createVariables("id-" + index).put("key", "key-" + index);
      variables.putArray("received");
      Request.Builder creation = Commands.createInstance("message-loop", variables);
      List<CallResult> results = new ArrayList<>();
      scenario.workload.getClient().sendUntilAnswered(creation, "call-" + index, results::add);
      assertThat(scenario.waitForResult(results).outcome()).isEqualTo(Outcome.OK);
    }
  }

  @Test
  void commandAppliesOnceWhenLeaderDiesBetweenCommitAndResponse() {
    Scenario scenario = new Scenario(1, 3, 1);
    long registerKey = scenario.createRegister();
    Machine gateway = scenario.getFollowers(PARTITION_ID).getFirst();
    SimulatedNetwork.Filter filter = scenario.dropMessages(Envelope::hasResponses);

    List<CallResult> cancellation =
        scenario.startCall(gateway, Commands.cancelInstance(registerKey));
    scenario.runForMillis(100);
    scenario.getLeader(PARTITION_ID).stop(Termination.KILL);
    scenario.network.removeFilter(filter);

    // A second execution would answer NOT_FOUND.
    assertThat(scenario.waitForResult(cancellation).outcome()).isEqualTo(Outcome.OK);
  }

  @Test
  void duplicateOfARefusedAttemptAppliesAtMostOnce() {
    Scenario scenario = new Scenario(1, 3, 1);
    long registerKey = scenario.createRegister();
    Machine leader = scenario.getLeader(PARTITION_ID);
    Machine gateway = scenario.getFollowers(PARTITION_ID).getFirst();
    List<Envelope> attempts = new ArrayList<>();
    scenario.dropMessages(envelope ->
        envelope.getRequests().getRequestsList().stream().anyMatch(Request::hasSetVariables)
            && attempts.isEmpty()
            && attempts.add(envelope));
    List<CallResult> write =
        scenario.startCall(gateway, Commands.setVariable(registerKey, "value", 1));
    scenario.runForMillis(20);
    RequestBatch batch = attempts.getFirst().getRequests();
    Envelope.Builder refusal = Envelope.newBuilder();
    refusal
        .getResponsesBuilder()
        .setPartitionId(PARTITION_ID)
        .setGatewayIncarnation(batch.getGatewayIncarnation())
        .addResponsesBuilder()
        .setCallId(batch.getRequests(0).getCallId())
        .setStatus(Response.Status.OVERLOADED);

    scenario.deliverMessage(leader, gateway, refusal.build());
    assertThat(scenario.waitForResult(write).outcome()).isEqualTo(Outcome.OK);
    scenario.writeRegister(gateway, registerKey, 2);
    scenario.deliverMessage(gateway, leader, attempts.getFirst());
    scenario.runForMillis(100);

    assertThat(scenario.readRegister(gateway, registerKey)).isEqualTo(2);
  }

  @Test
  void jobWithLostPushAndTwoHourTimeoutIsDeliveredPromptly() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.workload.startWorkers(4, new WorkerProfile(7_200_000, Latency.ofMillis(0, 100), 0));
    AtomicInteger droppedCount = new AtomicInteger();
    scenario.dropMessages(envelope ->
        envelope.getResponses().getJobEventsList().stream().anyMatch(JobEvent::hasLeased)
            && droppedCount.incrementAndGet() <= 10);

    scenario.workload.startArrivals(List.of(CaseType.JOBS), 20);
    scenario.runForMillis(2_000);
    scenario.finishAndVerify();

    assertThat(droppedCount).hasValueGreaterThan(10);
    assertThat(scenario.workload.getRedeliveryCount()).isZero();
  }

  @Test
  void jobStreamsSurviveRestartsFasterThanFailureDetection() {
    Scenario scenario = new Scenario(1, 3, 3).startLoad(20);
    for (Machine machine : scenario.cluster.getMachines()) {
      machine.stop(Termination.POWER_LOSS);
      machine.start();
      scenario.runForMillis(1_500);
    }
    scenario.finishAndVerify();
  }

  @Test
  void messagesCorrelateOnceWhenHalfOfTheSlotCommandsAreLost() {
    Scenario scenario = new Scenario(1, 3, 3);
    scenario.dropMessages(
        envelope -> envelope.hasSlotCommands() && scenario.scheduler.getRandom().nextBoolean());
    scenario.workload.startWorkers(2, WorkerProfile.createUnreliable());
    scenario.workload.startArrivals(List.of(CaseType.MESSAGE_STREAM), 30);
    scenario.runForMillis(3_000);
    scenario.finishAndVerify();
  }

  @Test
  void messageOutlivesItsTimeToLiveWhileTheOpenIsDelayed() {
    Scenario scenario = new Scenario(1, 3, 2);
    Machine gateway = scenario.cluster.getMachine(0);
    SimulatedNetwork.Filter loss = scenario.dropMessages(Envelope::hasSlotCommands);
    Request.Builder creation =
        Commands.createInstance("child", Commands.createVariables("").put("key", "parcel"));
    // The instance is in the other half of the slots, and so in the other partition.
    Request request =
        creation
            .setSlot((Slots.getSlotOfCorrelationKey("parcel") + Slots.COUNT / 2) % Slots.COUNT)
            .build();
    Supplier<CallResult> sendCreation =
        () -> {
          List<CallResult> results = new ArrayList<>();
          RunningNode node = gateway.getNode();
          node.loop()
              .execute(
                  () -> node.core().getGateway().submitRequest(request, 5_000, "id", results::add));
          return scenario.waitForResult(results);
        };
    assertThat(sendCreation.get().outcome()).isEqualTo(Outcome.UNKNOWN);
    scenario.callGateway(
        gateway, Commands.publishMessage("event", "parcel", 1_000, Commands.createVariables("")));

    scenario.runForMillis(200_000);
    assertThat(sendCreation.get().outcome()).as("the stored result").isEqualTo(Outcome.UNKNOWN);
    scenario.network.removeFilter(loss);
    scenario.runForMillis(2_000);

    CallResult created = sendCreation.get();
    assertThat(created.outcome()).isEqualTo(Outcome.OK);
    Request.Builder query = Commands.getInstance(created.response().getKey());
    assertThat(scenario.callGateway(gateway, query).outcome()).isEqualTo(Outcome.NOT_FOUND);
  }

  @Test
  void noElectionHappensWithoutFaults() {
    Scenario scenario = new Scenario(1, 3, 4).startLoad(10);
    scenario.runForMillis(15_000);
    List<Long> terms = getRecordedTerms(scenario);

    scenario.runForMillis(120_000);

    assertThat(getRecordedTerms(scenario)).isEqualTo(terms);
    scenario.finishAndVerify();
  }

  private static List<Long> getRecordedTerms(Scenario scenario) {
    return scenario.cluster.getActiveGroups().stream().map(Group::getLeaderTerm).toList();
  }
}
