package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.PollClaim;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.StorePollResult;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.runtime.testing.SimulatedStateStorage;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Disks that the state fills for the most part. An overflow fails the run. */
@Tag("simulation")
class FiniteDiskTest {
  private static final int REGISTER_COUNT = 150;
  private static final int JOB_COUNT = 40;
  private static final int PADDING_BYTES = 20_000;
  private static final int SMALL_PADDING_BYTES = 600;

  private final List<Long> registerKeys = new ArrayList<>();

  @Test
  void growingAndShrinkingFinishOnDisksThatAre70PercentFull() {
    Scenario scenario = startFilledCluster(3, 2, 70);
    for (int partitionCount : List.of(5, 1)) {
      assertThat(requestResize(scenario, partitionCount).hasResizePlan()).isTrue();
      scenario.waitForConvergence();
      assertThat(scenario.cluster.getActiveGroups()).hasSize(partitionCount + 1);
    }
    verifyRegisters(scenario);
  }

  @Test
  void shrinkingOntoFewerNodesIsRefusedIfTheyLackTheSpace() {
    Scenario scenario = startFilledCluster(6, 2, 70);
    assertThat(requestResize(scenario, 1).toString()).contains("would fill the disk of node");
  }

  @Test
  void resizeWaitsWhileAnotherProgramFillsADisk() {
    Scenario scenario = startFilledCluster(3, 1, 70);
    SimulatedStateStorage state = scenario.getFollowers(1).getFirst().getDisk().getState();
    assertThat(requestResize(scenario, 2).hasResizePlan()).isTrue();
    scenario.runForMillis(1_000);
    long capacityBytes = state.getCapacityBytes();
    state.setCapacityBytes(state.getUsedBytes() + MachineDisk.MIN_FREE_BYTES / 2);
    scenario.runForMillis(3_000);
    long lastMoveEpoch = scenario.cluster.getNewestMetadata().getLastMoveEpoch();
    scenario.runForMillis(10_000);
    assertThat(scenario.cluster.getNewestMetadata().hasResize()).isTrue();
    assertThat(scenario.cluster.getNewestMetadata().getLastMoveEpoch()).isEqualTo(lastMoveEpoch);

    state.setCapacityBytes(capacityBytes);
    scenario.waitForConvergence();
    verifyRegisters(scenario);
  }

  @Test
  void growthLeavesOutASlotThatExceedsTheFreeSpace() {
    Scenario scenario = startClusterWithLargeSlot(1);
    assertThat(requestResize(scenario, 2).hasResizePlan()).isTrue();
    scenario.waitForConvergence();

    assertThat(scenario.cluster.getActiveGroups()).hasSize(3);
    verifyRegisters(scenario);
  }

  @Test
  void shrinkWaitsWithASlotThatExceedsTheFreeSpace() {
    Scenario scenario = startClusterWithLargeSlot(2);
    assertThat(requestResize(scenario, 1).hasResizePlan()).isTrue();
    scenario.runForMillis(120_000);
    long lastMoveEpoch = scenario.cluster.getNewestMetadata().getLastMoveEpoch();
    scenario.runForMillis(20_000);

    assertThat(scenario.cluster.getNewestMetadata().getLastMoveEpoch()).isEqualTo(lastMoveEpoch);
    assertThat(scenario.waitForResult(scenario.startStatusCall(scenario.getLeader(0))).toString())
        .contains("waiting for disk space on nodes [0, 1, 2]");
    scenario
        .cluster
        .getMachines()
        .forEach(
            machine -> machine.getDisk().getState().setCapacityBytes(MachineDisk.CAPACITY_BYTES));
    scenario.waitForConvergence();
    verifyRegisters(scenario);
  }

  @Test
  void returningNodeCatchesUpOnADiskThatIs70PercentFull() {
    Scenario scenario = startFilledCluster(3, 1, 70);
    Machine absent = scenario.getFollowers(1).getFirst();
    absent.stop(Termination.KILL);
    scenario.runForMillis(30_000);
    for (int round = 0; round < 3; round++) {
      registerKeys.forEach(key -> writePadding(scenario, key));
    }
    long commitIndex = scenario.getLeader(1).getNode().findReplica(1).commitIndex();
    absent.start();
    scenario.cluster.waitUntil(
        "the node has caught up",
        () -> {
          ReplicaStatus replica = absent.getNode().findReplica(1);
          return replica != null && replica.appliedIndex() >= commitIndex;
        },
        Scenario.TIMEOUT);
    scenario.waitForConvergence();
    verifyRegisters(scenario);
  }

  @Test
  void resultsOfJobsDoNotFillANearlyFullDiskAndAreAcceptedOnceItHasSpace() {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine leader = scenario.getLeader(1);
    long registerKey = scenario.createRegister();

    List<Long> refusedJobKeys = completeJobsOnFullDisks(scenario, scenario.cluster.getMachines());

    assertThat(scenario.cluster.getRunningNodes()).hasSize(3);
    assertThat(refusedJobKeys).hasSizeBetween(1, JOB_COUNT - 1);
    assertThat(scenario.callGateway(leader, Padding.setVariable(registerKey, 1)).outcome())
        .isEqualTo(Outcome.OVERLOADED);
    assertThat(completeJob(scenario, refusedJobKeys.removeLast(), SMALL_PADDING_BYTES))
        .isEqualTo(Outcome.OK);
    assertThat(scenario.callGateway(leader, Commands.cancelInstance(registerKey)).outcome())
        .isEqualTo(Outcome.OK);
    for (Machine machine : scenario.cluster.getMachines()) {
      machine.getDisk().getState().setCapacityBytes(MachineDisk.CAPACITY_BYTES);
    }
    announceDisks(scenario);
    assertThat(refusedJobKeys).allMatch(jobKey -> completeJob(scenario, jobKey) == Outcome.OK);
  }

  @Test
  void resultsOfJobsDoNotFillTheNearlyFullDiskOfAFollower() {
    Scenario scenario = new Scenario(1, 3, 1);

    List<Long> refusedJobKeys =
        completeJobsOnFullDisks(scenario, List.of(scenario.getFollowers(1).getFirst()));

    assertThat(scenario.cluster.getRunningNodes()).hasSize(3);
    assertThat(refusedJobKeys).hasSizeBetween(1, JOB_COUNT - 1);
    assertThat(completeJob(scenario, refusedJobKeys.getFirst(), SMALL_PADDING_BYTES))
        .isEqualTo(Outcome.OK);
  }

  @Test
  @ExpectedFailure(message = "The stores exceed the disk's capacity")
  void smallResultsOfJobsDoNotFillAnExhaustedDisk() {
    Scenario scenario = new Scenario(1, 3, 1);
    List<Long> jobKeys = Stream.generate(() -> createJob(scenario)).limit(JOB_COUNT).toList();
    SimulatedStateStorage state = scenario.getFollowers(1).getFirst().getDisk().getState();
    state.setCapacityBytes(state.getUsedBytes() + JOB_COUNT * SMALL_PADDING_BYTES / 2);

    for (long jobKey : jobKeys) {
      announceDisks(scenario);
      completeJob(scenario, jobKey, SMALL_PADDING_BYTES);
    }

    assertThat(scenario.cluster.getRunningNodes()).hasSize(3);
  }

  /** A claim that gets {@code NOT_FOUND} has found no stored result, and permits the poll. */
  @Test
  void keyedPollsAreRefusedBeforeTheirFirstWrite() {
    Scenario scenario = new Scenario(1, 3, 1);
    StorePollResult.Builder claim = createClaim();
    StorePollResult.Builder answer = StorePollResult.newBuilder();
    answer.getResultBuilder().addJobsBuilder().setVariables(ByteString.copyFrom(new byte[2_000]));

    assertThat(submitPollCommand(scenario, "a", claim).outcome()).isEqualTo(Outcome.NOT_FOUND);
    SimulatedStateStorage state = exhaustLeadersDisk(scenario);
    assertThat(submitPollCommand(scenario, "a", answer).outcome()).isEqualTo(Outcome.OK);
    CallResult refusal = submitPollCommand(scenario, "b", claim);
    assertThat(refusal.outcome()).isEqualTo(Outcome.OVERLOADED);
    assertThat(refusal.response().getErrorMessage())
        .contains("an earlier one with its idempotency-key may have")
        .doesNotContain("not applied");

    state.setCapacityBytes(MachineDisk.CAPACITY_BYTES);
    announceDisks(scenario);
    assertThat(submitPollCommand(scenario, "b", claim).outcome()).isEqualTo(Outcome.NOT_FOUND);
  }

  @Test
  @ExpectedFailure(message = "outcome of a claim beside no refused result")
  void keyedPollContinuesWhileNoResultIsRefused() {
    Scenario scenario = new Scenario(1, 3, 1);
    exhaustLeadersDisk(scenario);

    assertThat(submitPollCommand(scenario, "a", createClaim()).outcome())
        .as("outcome of a claim beside no refused result")
        .isEqualTo(Outcome.NOT_FOUND);
  }

  @Test
  @ExpectedFailure(message = "outcome of the repeat")
  void keyedRepeatGetsItsResultOnAnExhaustedDisk() {
    Scenario scenario = new Scenario(1, 3, 1);
    Request update = Requests.addressToSlot(Padding.setVariable(scenario.createRegister(), 1));
    assertThat(submitWithKey(scenario, "a", update).outcome()).isEqualTo(Outcome.OK);
    exhaustLeadersDisk(scenario);

    assertThat(submitWithKey(scenario, "a", update).outcome())
        .as("outcome of the repeat")
        .isEqualTo(Outcome.OK);
  }

  /** The refusal does not depend on whether the results would fill the disk. */
  @Test
  @ExpectedFailure(message = "outcome of a result that fits")
  void largeResultThatFitsAnExhaustedDiskIsAccepted() {
    Scenario scenario = new Scenario(1, 3, 1);
    long jobKey = createJob(scenario);
    SimulatedStateStorage state = scenario.getFollowers(1).getFirst().getDisk().getState();
    state.setCapacityBytes(state.getUsedBytes() + MachineDisk.MIN_FREE_BYTES / 4);
    announceDisks(scenario);

    assertThat(completeJob(scenario, jobKey, 2_000))
        .as("outcome of a result that fits")
        .isEqualTo(Outcome.OK);
  }

  private static StorePollResult.Builder createClaim() {
    return StorePollResult.newBuilder().setClaim(PollClaim.newBuilder().setDurationMillis(10_000));
  }

  private static SimulatedStateStorage exhaustLeadersDisk(Scenario scenario) {
    SimulatedStateStorage state = scenario.getLeader(1).getDisk().getState();
    state.setCapacityBytes(state.getUsedBytes() + MachineDisk.MIN_FREE_BYTES / 4);
    announceDisks(scenario);
    return state;
  }

  /** Returns the keys of the jobs whose completion was refused. */
  private static List<Long> completeJobsOnFullDisks(Scenario scenario, List<Machine> machines) {
    List<Long> jobKeys = Stream.generate(() -> createJob(scenario)).limit(JOB_COUNT).toList();
    for (Machine machine : machines) {
      SimulatedStateStorage state = machine.getDisk().getState();
      state.setCapacityBytes(state.getUsedBytes() + MachineDisk.MIN_FREE_BYTES * 3 / 4);
    }
    scenario.runForMillis(3_000);
    List<Long> refusedJobKeys = new ArrayList<>();
    for (long jobKey : jobKeys) {
      if (completeJob(scenario, jobKey) == Outcome.OVERLOADED) {
        refusedJobKeys.add(jobKey);
      }
      announceDisks(scenario);
    }
    return refusedJobKeys;
  }

  /** Runs for 500 ms, with the samples of a real node's monitoring. */
  private static void announceDisks(Scenario scenario) {
    for (int sample = 0; sample < 2; sample++) {
      scenario.cluster.getRunningNodes().forEach(RunningNode::announceEngines);
      scenario.runForMillis(250);
    }
  }

  private static Outcome completeJob(Scenario scenario, long jobKey) {
    return completeJob(scenario, jobKey, PADDING_BYTES);
  }

  private static Outcome completeJob(Scenario scenario, long jobKey, int paddingBytes) {
    ObjectNode variables =
        Commands.createVariables("").put("receipt", Padding.createText(jobKey, paddingBytes));
    Request.Builder completion = Commands.completeJob(jobKey, 0);
    completion.getCompleteJobBuilder().setVariables(ByteString.copyFromUtf8(variables.toString()));
    return scenario.callGateway(scenario.getLeader(1), completion).outcome();
  }

  private static CallResult submitPollCommand(
      Scenario scenario, String key, StorePollResult.Builder command) {
    Request request = Request.newBuilder().setStorePollResult(command.setJobType("work")).build();
    return submitWithKey(scenario, key, request);
  }

  private static CallResult submitWithKey(Scenario scenario, String key, Request request) {
    List<CallResult> results = new ArrayList<>();
    StockWorkerModel.callGateway(
        scenario.getLeader(1),
        gateway -> gateway.submitRequest(request, 20_000, key, results::add));
    return scenario.waitForResult(results);
  }

  private static long createJob(Scenario scenario) {
    CallResult creation = scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0));
    Request.Builder query =
        Commands.getInstance(creation.response().getInstance().getInstanceKey());
    return scenario
        .callGateway(scenario.getLeader(1), query)
        .response()
        .getInstance()
        .getActiveElementsList()
        .getLast()
        .getJobKey();
  }

  private Scenario startFilledCluster(int nodeCount, int partitionCount, int usedPercent) {
    Scenario scenario = new Scenario(1, nodeCount, partitionCount);
    IntStream.range(0, REGISTER_COUNT).forEach(_ -> registerKeys.add(scenario.createRegister()));
    return fillDisks(scenario, usedPercent);
  }

  /** The last slot, which a resize moves first, holds all registers. */
  private Scenario startClusterWithLargeSlot(int partitionCount) {
    // As with the defaults, a move takes several seconds to use up the minimum of free space.
    ClusterSettings settings =
        ClusterSettings.createDefault(3, partitionCount)
            .withMoveBytesPerSecond(MachineDisk.MIN_FREE_BYTES / 2);
    Scenario scenario = new Scenario(1, settings);
    for (int index = 0; index < REGISTER_COUNT; index++) {
      registerKeys.add(scenario.createRegister(scenario.getLeader(1), Slots.COUNT - 1));
    }
    return fillDisks(scenario, 70);
  }

  private Scenario fillDisks(Scenario scenario, int usedPercent) {
    for (int index = 0; index < REGISTER_COUNT; index++) {
      scenario.writeRegister(scenario.getLeader(1), registerKeys.get(index), index);
      writePadding(scenario, registerKeys.get(index));
    }
    scenario.runForMillis(1_000);
    for (Machine machine : scenario.cluster.getMachines()) {
      SimulatedStateStorage state = machine.getDisk().getState();
      state.setCapacityBytes(state.getUsedBytes() * 100 / usedPercent);
    }
    scenario.runForMillis(3_000);
    return scenario;
  }

  private static void writePadding(Scenario scenario, long key) {
    ObjectNode variables =
        Commands.createVariables("padded")
            .put("padding", Padding.createText(scenario.scheduler.getNowNanos(), PADDING_BYTES));
    assertThat(
            scenario
                .callGateway(scenario.getLeader(1), Commands.setVariables(key, variables))
                .outcome())
        .isEqualTo(Outcome.OK);
  }

  private static ControlResponse requestResize(Scenario scenario, int partitionCount) {
    ControlResponse response =
        scenario.submitOperation(
            ControlRequest.newBuilder()
                .setResize(ControlRequest.Resize.newBuilder().setPartitionCount(partitionCount)));
    scenario.runForMillis(100);
    return response;
  }

  private void verifyRegisters(Scenario scenario) {
    for (int index = 0; index < REGISTER_COUNT; index++) {
      assertThat(scenario.readRegister(scenario.getLeader(0), registerKeys.get(index)))
          .isEqualTo(index);
    }
  }
}
