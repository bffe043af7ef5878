package io.tierflow.simulation;

import static io.tierflow.simulation.BackupCutTest.readValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A point has a prefix of the writes that one client makes through different gateways. */
@Tag("simulation")
class OrderedCutTest {
  private static final ClusterSettings THREE_NODES =
      ClusterSettings.createDefault(3, 3).withReplicationFactor(1);
  private static final ClusterSettings ONE_NODE =
      ClusterSettings.createDefault(1, 2).withReplicationFactor(1);

  private final Scenario scenario = new Scenario(1, THREE_NODES);
  private final ArchiveScenario archive = new ArchiveScenario(scenario);

  /** Neither shares its node with the control leader, or its gateway with the other. */
  private final List<Register> registers =
      IntStream.rangeClosed(1, 3)
          .filter(partitionId -> scenario.getLeader(partitionId) != scenario.getLeader(0))
          .mapToObj(this::createRegister)
          .toList();

  private final Register early = registers.get(0);
  private final Register late = registers.get(1);
  private int value;

  private record Register(Machine gateway, long instanceKey) {}

  @ParameterizedTest
  @ValueSource(ints = {20, 200, 900})
  void archivedPointHasAPrefixOfTheWritesBesideASlowLink(int delayMillis) {
    archive.startArchive();
    delayControlMessages(delayMillis, _ -> true);
    long sequence = archive.getChain().getSequence();

    writeUntil(() -> archive.getChain().getSequence() >= sequence + 4);
    archive.restoreInto(ONE_NODE, 0);

    assertPrefix();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 200, 900})
  void backupHasAPrefixOfTheWritesIfOnlyTheMetadataIsLate(int delayMillis) {
    delayControlMessages(delayMillis, envelope -> envelope.getControl().hasUpdate());
    String id = archive.backups.startBackup(BackupScenario.SETTINGS);
    scenario.runForMillis(100);

    writeUntil(() -> archive.backups.getRunningBackup().getId().isEmpty());
    archive.backups.restoreInto(ONE_NODE, archive.backups.waitForCompletion(id));

    assertPrefix();
  }

  @Test
  void cutWhoseNoticeIsLostIsReplaced() {
    archive.startArchive();
    SimulatedNetwork.Filter loss =
        scenario.dropMessages(envelope -> envelope.getControl().hasCutNotice());
    scenario.runForMillis(2_000);
    long sequence = archive.getChain().getSequence();

    scenario.runForMillis(5_000);
    assertThat(archive.getChain().getSequence()).isEqualTo(sequence);

    scenario.network.removeFilter(loss);
    archive.waitForPoint();
    assertThat(archive.getChain().getGapReason()).isEmpty();
  }

  @Test
  void slowLinkDelaysNoWriteOfAnotherPartition() {
    archive.startArchive();
    delayControlMessages(900, _ -> true);

    assertThat(Collections.max(measureWrites(Duration.ofSeconds(8))))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void slowMetadataLeavesMostOfTheTimeForWrites() {
    archive.startArchive();
    scenario.network.addFilter((_, _, envelope) ->
        envelope.getControl().hasUpdate()
            ? Duration.ofMillis(900).toNanos()
            : SimulatedNetwork.Filter.PASS);
    long sequence = archive.getChain().getSequence();

    Duration pauses =
        measureWrites(Duration.ofSeconds(20)).stream()
            .filter(duration -> duration.toMillis() > 100)
            .reduce(Duration.ZERO, Duration::plus);

    assertThat(pauses).isLessThan(Duration.ofSeconds(8));
    assertThat(archive.getChain().getSequence()).isGreaterThan(sequence + 3);
  }

  @Test
  void pauseEndsWithoutTheControlLeader() {
    archive.startArchive();
    List<Envelope> notices = recordMessages(scenario, e -> e.getControl().hasCutNotice());
    archive.primary.waitUntil("a notice", () -> !notices.isEmpty(), Duration.ofSeconds(5));
    scenario.runForMillis(20);

    scenario.getLeader(0).stop(Termination.POWER_LOSS);

    assertThat(Collections.max(measureWrites(Duration.ofSeconds(2))))
        .isBetween(Duration.ofMillis(200), Duration.ofMillis(300));
  }

  @Test
  void levelFourCutsWithoutNotices() {
    Scenario old =
        new Scenario(1, THREE_NODES, VersionRange.newBuilder().setMin(4).setMax(4).build());
    List<Envelope> gated =
        recordMessages(
            old,
            envelope ->
                envelope.getControl().hasCutNotice()
                    || envelope.getControl().getHeartbeat().hasSentNanos());

    new ArchiveScenario(old).startArchive();

    assertThat(gated).isEmpty();
  }

  private Register createRegister(int partitionId) {
    Machine gateway = scenario.getLeader(partitionId);
    return new Register(
        gateway, scenario.createRegister(gateway, (2 * partitionId - 1) * Slots.COUNT / 6));
  }

  private void delayControlMessages(int delayMillis, Predicate<Envelope> condition) {
    scenario.network.addFilter((_, toNodeId, envelope) ->
        toNodeId == late.gateway().getNodeId() && envelope.hasControl() && condition.test(envelope)
            ? Duration.ofMillis(delayMillis).toNanos()
            : SimulatedNetwork.Filter.PASS);
  }

  private static List<Envelope> recordMessages(Scenario observed, Predicate<Envelope> condition) {
    List<Envelope> envelopes = new ArrayList<>();
    observed.network.addFilter((_, _, envelope) -> {
      if (condition.test(envelope)) {
        envelopes.add(envelope);
      }
      return SimulatedNetwork.Filter.PASS;
    });
    return envelopes;
  }

  private void writeUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(++value).as("writes before the point").isLessThan(20_000);
      registers.forEach(
          register -> scenario.writeRegister(register.gateway(), register.instanceKey(), value));
    }
  }

  private List<Duration> measureWrites(Duration duration) {
    long endNanos = getNowNanos() + duration.toNanos();
    List<Duration> durations = new ArrayList<>();
    while (getNowNanos() < endNanos) {
      long startNanos = getNowNanos();
      scenario.writeRegister(early.gateway(), early.instanceKey(), ++value);
      durations.add(Duration.ofNanos(getNowNanos() - startNanos));
    }
    return durations;
  }

  private long getNowNanos() {
    return archive.primary.getScheduler().getNowNanos();
  }

  private void assertPrefix() {
    int lateValue = readValue(archive.backups, late.instanceKey());
    assertThat(lateValue).isPositive();
    assertThat(readValue(archive.backups, early.instanceKey()))
        .as("the earlier write")
        .isBetween(lateValue, lateValue + 1);
  }
}
