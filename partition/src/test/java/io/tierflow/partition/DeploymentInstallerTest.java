package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.SlotMove;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeploymentInstallerTest {
  private static final SlotMove MOVE =
      SlotMove.newBuilder()
          .setEpoch(1)
          .setSlots(Slots.createRange(0, 8))
          .setSourcePartitionId(1)
          .setTargetPartitionId(2)
          .build();

  private static final ByteString STEP_LOG_KEY =
      StorageKeys.getPrefix(StorageKeys.DEFINITION_NAMESPACE);

  @Test
  void aNewLeaderContinuesAtTheStepThatFailedAndWasReported() {
    PartitionFixture fixture = new PartitionFixture(1);
    fixture.publishDeployment(createDeployment(0, "a", "throw", "c"));
    fixture.scheduler.runFor(Duration.ofSeconds(12));
    assertThat(fixture.getReport(1).getDeploymentSequence()).isZero();
    assertThat(fixture.getReport(1).getDeploymentFailure()).contains("planted failure");
    assertThat(readStepLog(fixture, 1)).isEqualTo("a");

    fixture.startNewTerm(1);
    fixture.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(readStepLog(fixture, 1)).isEqualTo("athrowc");
    assertThat(fixture.getReport(1).getDeploymentSequence()).isEqualTo(1);
    assertThat(fixture.getReport(1).getDeploymentFailure()).isEmpty();
  }

  @Test
  void theAcknowledgementAndTheNextDeploymentWaitForTheStartEvents() {
    PartitionFixture fixture = new PartitionFixture(1);
    fixture.isUpdatingStartEvents = true;
    fixture.publishDeployment(createDeployment(0, "a"));
    fixture.publishDeployment(createDeployment(0, "b"));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    fixture.startNewTerm(1);
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(readStepLog(fixture, 1)).isEqualTo("a");
    assertThat(fixture.getReport(1).getDeploymentSequence()).isZero();

    fixture.isUpdatingStartEvents = false;
    fixture.scheduler.runFor(Duration.ofMillis(100));

    assertThat(readStepLog(fixture, 1)).isEqualTo("ab");
    assertThat(fixture.getReport(1).getDeploymentSequence()).isEqualTo(2);
  }

  @Test
  void slotsLeaveOnlyOnceTheirStartEventsAreUpdatedAndTheTargetFollowsTheSource() {
    PartitionFixture fixture = new PartitionFixture(1);
    fixture.isUpdatingStartEvents = true;
    fixture.publishMove(MOVE, SlotMove.Phase.MOVING);
    fixture.publishDeployment(createDeployment(0, "a"));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(fixture.hasReported(1, MOVE, MoveReport.Step.COPYING)).isTrue();
    assertThat(readStepLog(fixture, 2)).isEmpty();

    fixture.isUpdatingStartEvents = false;
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    fixture.publishDeployment(createDeployment(0, "b"));
    fixture.publishDeploymentSequences();
    fixture.awaitReport(2, MOVE, MoveReport.Step.ACQUIRED);

    assertThat(readStepLog(fixture, 1) + readStepLog(fixture, 2)).isEqualTo("aa");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherPartitionInstallsADeploymentWhileTheSlotsHaveNoOwner(boolean hasNewLeaders) {
    PartitionFixture fixture = new PartitionFixture(1);
    fixture.publishMove(MOVE, SlotMove.Phase.MOVING);
    fixture.scheduler.waitUntil(
        "the first acknowledgement",
        () -> fixture.handoffMessages.stream().anyMatch(each -> each.getHandoff().hasAck()),
        Duration.ofSeconds(5));
    fixture.handoffLossProbability = 1;
    fixture.awaitReport(1, MOVE, MoveReport.Step.RELEASED);
    if (hasNewLeaders) {
      List.of(1, 2).forEach(fixture::startNewTerm);
    }

    fixture.publishDeployment(createDeployment(0, "a"));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(readStepLog(fixture, 1) + readStepLog(fixture, 2)).isEmpty();

    fixture.handoffLossProbability = 0;
    fixture.awaitReport(2, MOVE, MoveReport.Step.ACQUIRED);
    fixture.publishMove(MOVE, SlotMove.Phase.COMPLETED);
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(readStepLog(fixture, 1) + readStepLog(fixture, 2)).isEqualTo("aa");
  }

  @Test
  void moveDoesNotHoldAPartlyInstalledDeployment() {
    PartitionFixture fixture = new PartitionFixture(1);
    fixture.publishDeployment(createDeployment(0, "a"));
    fixture.publishDeployment(createDeployment(0, "b", "throw", "c"));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    fixture.publishDeploymentSequences();
    // The copy becomes current while the new leaders scan their start events.
    fixture.isUpdatingStartEvents = true;
    List.of(1, 2).forEach(fixture::startNewTerm);
    fixture.publishMove(MOVE, SlotMove.Phase.MOVING);
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(readStepLog(fixture, 1)).isEqualTo("ab");

    fixture.isUpdatingStartEvents = false;
    fixture.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(readStepLog(fixture, 1)).isEqualTo("abthrowc");
    fixture.publishDeploymentSequences();
    fixture.awaitReport(2, MOVE, MoveReport.Step.ACQUIRED);
  }

  @Test
  void thePartitionsOfALoopHoldOneLargeDeploymentAtATime() {
    PartitionFixture fixture = new PartitionFixture(1);
    fixture.sessions.get(1).setHeld(true);

    fixture.publishDeployment(createDeployment(3 << 20, "a"));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(readStepLog(fixture, 2)).isEmpty();

    fixture.startNewTerm(1);
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(readStepLog(fixture, 1) + readStepLog(fixture, 2)).isEqualTo("aa");
  }

  @Test
  void aRecordThatIsOverwrittenCountsOnceAgainstTheTransactionLimit() {
    PartitionFixture fixture = new PartitionFixture(1);

    fixture.publishDeployment(createDeployment(13 << 20, "a"));
    fixture.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(readStepLog(fixture, 1)).isEqualTo("a");
  }

  private static Deployment.Builder createDeployment(int resourceBytes, String... names) {
    Deployment.Builder deployment = Deployment.newBuilder();
    for (String name : names) {
      deployment.addResourcesBuilder().setName(name).setContentBytes(resourceBytes);
    }
    return deployment;
  }

  private static String readStepLog(PartitionFixture fixture, int partitionId) {
    return Objects.requireNonNullElse(
            fixture.sessions.get(partitionId).store.get(STEP_LOG_KEY), ByteString.EMPTY)
        .toStringUtf8();
  }
}
