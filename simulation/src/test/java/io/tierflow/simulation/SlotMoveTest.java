package io.tierflow.simulation;

import static io.tierflow.simulation.SlotMoveScenario.SOURCE_ID;
import static io.tierflow.simulation.SlotMoveScenario.TARGET_ID;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.workload.Workload.CaseType;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills each leader at each step of one move. Meanwhile the moving slots receive writes, reads,
 * messages with TTL 0 from and to other slots, and a deployment, and calls wait for their results.
 */
@Tag("simulation")
class SlotMoveTest {
  enum Step {
    ORDER(envelope -> announcesPhase(envelope, SlotMove.Phase.MOVING)),
    FIRST_CHUNK(envelope -> envelope.getHandoff().hasChunk()),
    STAGING(envelope -> proposesRangeDeletion(envelope, TARGET_ID)),
    FIRST_ACK(envelope -> envelope.getHandoff().hasAck()),
    RELEASE_PROPOSAL(envelope -> proposesNewOwner(envelope, SOURCE_ID)),
    LAST_CHUNK(SlotMoveScenario.LAST_CHUNK),
    ACQUISITION_PROPOSAL(envelope -> proposesNewOwner(envelope, TARGET_ID)),
    LAST_ACK(envelope -> envelope.getHandoff().getAck().getFinished()),
    ACQUISITION_REPORT(envelope -> reportsStep(envelope, MoveReport.Step.ACQUIRED)),
    NEW_OWNER_RECORDED(envelope -> announcesPhase(envelope, SlotMove.Phase.COMPLETED)),
    DELETION_PROPOSAL(envelope -> proposesRangeDeletion(envelope, SOURCE_ID)),
    DELETION_REPORT(envelope -> reportsStep(envelope, MoveReport.Step.CLEARED));

    private final Predicate<Envelope> trigger;

    Step(Predicate<Envelope> trigger) {
      this.trigger = trigger;
    }
  }

  static Stream<Arguments> listFaults() {
    return Stream.of(Step.values())
        .flatMap(step ->
            Stream.of(SOURCE_ID, TARGET_ID, Scenario.CONTROL_GROUP_ID)
                .map(groupId -> Arguments.of(step, groupId)));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void moveSurvivesTheDeathOfALeader(Step step, int groupId) {
    SlotMoveScenario move = new SlotMoveScenario(step.ordinal() * 3L + groupId).startClients();
    move.resizeUntil(step.trigger);

    Machine victim = move.scenario.getLeader(groupId);
    victim.stop((step.ordinal() + groupId) % 2 == 0 ? Termination.KILL : Termination.POWER_LOSS);
    move.scenario.scheduler.schedule(Duration.ofSeconds(1), victim::start);
    move.scenario.workload.startCase(CaseType.DEPLOYMENT);

    move.completeMoveAndVerify();
  }

  private static boolean announcesPhase(Envelope envelope, SlotMove.Phase phase) {
    return envelope.getControl().getUpdate().getDeltasList().stream()
        .flatMap(delta -> delta.getChanged().getMovesList().stream())
        .anyMatch(move -> move.getPhase() == phase);
  }

  private static boolean reportsStep(Envelope envelope, MoveReport.Step step) {
    return envelope.getControl().getHeartbeat().getReportsList().stream()
        .flatMap(report -> report.getReport().getMovesList().stream())
        .anyMatch(move -> move.getStep() == step);
  }

  private static boolean proposesRangeDeletion(Envelope envelope, int partitionId) {
    ByteString startKey = StorageKeys.getPrefix(SlotMoveScenario.MOVING_SLOTS.getStart());
    return getProposedMutations(envelope, partitionId)
        .anyMatch(mutation -> mutation.hasRangeEnd() && mutation.getKey().equals(startKey));
  }

  private static boolean proposesNewOwner(Envelope envelope, int partitionId) {
    ByteString directoryKey =
        StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("s"));
    return getProposedMutations(envelope, partitionId)
        .filter(mutation -> mutation.getKey().equals(directoryKey))
        .map(mutation -> parseMessage(SlotDirectoryRecord.parser(), mutation.getValue()))
        .flatMap(directory -> directory.getEntriesList().stream())
        .anyMatch(entry -> entry.getAssignment().getPartitionId() == TARGET_ID);
  }

  private static Stream<Mutation> getProposedMutations(Envelope envelope, int partitionId) {
    return envelope.getRaft().getAppend().getEntriesList().stream()
        .filter(_ -> envelope.getRaft().getGroupId() == partitionId)
        .map(entry -> parseMessage(MutationBatch.parser(), entry.getMutations()))
        .flatMap(batch -> batch.getMutationsList().stream());
  }

  private static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
