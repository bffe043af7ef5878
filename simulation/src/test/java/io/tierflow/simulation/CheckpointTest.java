package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.SimulatedNetwork.Filter;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.invariant.CausalOrderInvariant;
import io.tierflow.simulation.invariant.CausalOrderInvariant.Write;
import io.tierflow.simulation.workload.CaseFactory;
import io.tierflow.simulation.workload.CausalChainCase;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The scripted tests let one node alone receive new metadata, so that a new checkpoint can reach
 * the others only through the channel under test. The invariants then check the cuts.
 */
@Tag("simulation")
class CheckpointTest {
  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final Predicate<Envelope> CHUNK = envelope -> envelope.getHandoff().hasChunk();

  private final CausalOrderInvariant invariant = new CausalOrderInvariant();

  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    new SeedRunner(seed ->
        RandomSimulation.runSeed(
            seed,
            List.of(FaultType.RESIZE, FaultType.LINK_DELAY, FaultType.MESSAGE_TYPE_DELAY),
            new CaseFactory[] {new CausalChainCase.Factory()},
            Workload.PROCESS_IDS))
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-4")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  @Test
  void slotCommandCarriesTheCheckpoint() {
    Scenario scenario = new Scenario(1, 9, 2);
    scenario.cluster.addObserver(invariant);
    Machine gateway = findOtherMachine(scenario);
    String key = findKey(1);
    long instanceKey =
        scenario
            .createInSlot(gateway, Commands.createCollector("id", key), Slots.COUNT - 1)
            .getInstanceKey();
    String marker = invariant.createMarker();
    raiseCheckpointOnlyIn(scenario, 1);

    SlotMoveScenario.requireOk(scenario.callGateway(gateway, Commands.publishValue(key, marker)));

    verifyChain(
        scenario,
        new Write(marker, Slots.getSlotOfCorrelationKey(key)),
        new Write(marker, Keys.getSlot(instanceKey)));
  }

  @Test
  void gatewayCarriesTheCheckpointFromAResponseToARequest() {
    Scenario scenario = new Scenario(1, 9, 2);
    scenario.cluster.addObserver(invariant);
    Machine gateway = findOtherMachine(scenario);
    raiseCheckpointOnlyIn(scenario, 1);
    Write cause = new Write(invariant.createMarker(), 0);
    Write effect = new Write(invariant.createMarker(), Slots.COUNT - 1);

    for (Write write : List.of(cause, effect)) {
      scenario.createInSlot(gateway, Commands.createRegister(write.marker()), write.slot());
    }

    verifyChain(scenario, cause, effect);
  }

  @ParameterizedTest
  @ValueSource(ints = {SlotMoveScenario.SOURCE_ID, SlotMoveScenario.TARGET_ID})
  void handoffCarriesTheCheckpointFrom(int partitionId) {
    SlotMoveScenario move = new SlotMoveScenario(1);
    Scenario scenario = move.scenario;
    move.createMovingRegister();
    Filter chunkFilter = scenario.dropMessages(CHUNK);
    move.resizeUntil(CHUNK);
    Filter metadataFilter = raiseCheckpointOnlyIn(scenario, partitionId);
    List<Envelope> lastAcks =
        move.recordMessages(envelope -> envelope.getHandoff().getAck().getFinished());

    scenario.network.removeFilter(chunkFilter);
    move.waitForEvent("the acquisition", () -> !lastAcks.isEmpty());
    scenario.network.removeFilter(metadataFilter);

    move.waitForOwner(SlotMoveScenario.TARGET_ID);
    move.cancelResize();
    waitForCuts(scenario);
  }

  @Test
  void acknowledgementCarriesACheckpointThatArrivesBeforeItsChunkIsProposed() {
    SlotMoveScenario move = new SlotMoveScenario(1);
    Scenario scenario = move.scenario;
    move.createMovingRegister();
    List<Envelope> chunks = move.recordMessages(CHUNK);
    Filter chunkFilter = scenario.dropMessages(CHUNK);
    move.resizeUntil(CHUNK);
    Filter metadataFilter = raiseCheckpointOnlyIn(scenario, Groups.CONTROL_GROUP_ID);
    long checkpoint = scenario.cluster.getNewestMetadata().getCheckpoint();
    List<Envelope> acks = move.recordMessages(envelope -> envelope.getHandoff().hasAck());
    Machine source = scenario.getLeader(SlotMoveScenario.SOURCE_ID);
    Machine target = scenario.getLeader(SlotMoveScenario.TARGET_ID);
    Envelope chunk = chunks.getFirst();
    assertThat(chunk.getCheckpoint()).isLessThan(checkpoint);

    // Both arrive in one iteration of the event loop, and so before the entry's proposal.
    scenario.deliverMessage(source, target, chunk);
    scenario.deliverMessage(source, target, chunk.toBuilder().setCheckpoint(checkpoint).build());
    move.waitForEvent("an acknowledgement", () -> !acks.isEmpty());

    assertThat(acks.getFirst().getCheckpoint()).isEqualTo(checkpoint);
    List.of(chunkFilter, metadataFilter).forEach(scenario.network::removeFilter);
    move.waitForOwner(SlotMoveScenario.TARGET_ID);
    move.cancelResize();
    waitForCuts(scenario);
  }

  @Test
  void metadataCarriesTheCheckpointToDeploymentsAndRetirements() {
    SlotMoveScenario move = new SlotMoveScenario(1);
    move.createMovingRegister();
    waitForCuts(move.scenario);
    move.scenario.submitOperation(Commands.deployModels(List.of("signal-throw"), "").toBuilder());
    move.createMovingRegister();
    move.resizeUntil(CHUNK);
    move.waitForOwner(SlotMoveScenario.TARGET_ID);

    move.moveSlotsBack();

    waitForCuts(move.scenario);
  }

  /** The purge watermark needs these entries without checkpoints too. */
  @Test
  void idleClusterWritesOneEntryPerGroupAndCheckpoint() {
    Scenario scenario = new Scenario(1, 3, 8);
    scenario.cluster.runFor(INTERVAL.multipliedBy(4));
    long firstCheckpoint = scenario.cluster.getNewestMetadata().getCheckpoint();
    long firstEntryCount = countEntries(scenario);

    scenario.cluster.runFor(INTERVAL.multipliedBy(20));

    assertThat(scenario.cluster.getNewestMetadata().getCheckpoint() - firstCheckpoint)
        .isBetween(19L, 20L);
    assertThat(countEntries(scenario) - firstEntryCount)
        .isLessThanOrEqualTo(21L * scenario.cluster.getActiveGroups().size());
  }

  /** Returns the filter that keeps the metadata from all nodes but the partition's leader. */
  private static Filter raiseCheckpointOnlyIn(Scenario scenario, int partitionId) {
    assertThat(List.of(scenario.getLeader(0), scenario.getLeader(1), scenario.getLeader(2)))
        .doesNotHaveDuplicates();
    RunningNode leader = scenario.getLeader(partitionId).getNode();
    Filter filter =
        (_, toNodeId, envelope) ->
            toNodeId != leader.getNodeId()
                    && (envelope.getControl().hasUpdate() || envelope.getControl().hasProbeReply())
                ? Filter.DROP
                : Filter.PASS;
    scenario.network.addFilter(filter);
    scenario.runForMillis(100);
    long checkpoint = scenario.cluster.getNewestMetadata().getCheckpoint();
    scenario.cluster.waitUntil(
        "the checkpoint",
        () -> leader.core().getMetadata().getCheckpoint() > checkpoint,
        Scenario.TIMEOUT);
    scenario.runForMillis(100);
    return filter;
  }

  private void verifyChain(Scenario scenario, Write cause, Write effect) {
    List<Write> chain = List.of(cause, effect);
    scenario.cluster.waitUntil("the stores", () -> invariant.hasApplied(chain), Scenario.TIMEOUT);
    assertThat(invariant.getCheckpoint(cause))
        .isEqualTo(scenario.cluster.getNewestMetadata().getCheckpoint());
    invariant.verifyChain(chain);
  }

  /** Waits until the cuts of everything so far have been checked. */
  private static void waitForCuts(Scenario scenario) {
    int cutCount = scenario.cluster.getCheckedCutCount();
    scenario.cluster.waitUntil(
        "the cuts", () -> scenario.cluster.getCheckedCutCount() >= cutCount + 3, Scenario.TIMEOUT);
  }

  private static long countEntries(Scenario scenario) {
    return scenario.cluster.getMachine(0).getNode().getReplicas().stream()
        .mapToLong(ReplicaStatus::lastIndex)
        .sum();
  }

  private static Machine findOtherMachine(Scenario scenario) {
    List<Machine> leaders =
        List.of(scenario.getLeader(0), scenario.getLeader(1), scenario.getLeader(2));
    return scenario.cluster.getMachines().stream()
        .filter(machine -> !leaders.contains(machine))
        .findFirst()
        .orElseThrow();
  }

  /** Returns a correlation key in one of two partitions. */
  private static String findKey(int partitionId) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> 1 + Slots.getSlotOfCorrelationKey(key) / (Slots.COUNT / 2) == partitionId)
        .findFirst()
        .orElseThrow();
  }
}
