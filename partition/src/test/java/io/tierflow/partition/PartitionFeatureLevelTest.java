package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tierflow.partition.commit.PartitionCounters;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.PartitionHeader;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionFeatureLevelTest {
  private final PartitionFixture fixture = new PartitionFixture(1);

  @Test
  void storesTheLevelOfTheMetadataWithTheFirstWriteThatUsesIt() throws Exception {
    assertThat(writeAndGetLevel()).isEqualTo(4);
    assertThat(readStoredLevel()).isEqualTo(4);

    fixture.publishFeatureLevel(5);

    assertThat(writeAndGetLevel()).isEqualTo(5);
    assertThat(readStoredLevel()).isEqualTo(5);
  }

  /** The header stops it even if its own copy of the metadata is outdated. */
  @Test
  void aLeaderWhoseBuildLacksTheStoredLevelStartsNoEngine() throws Exception {
    int newerLevel = FeatureLevels.SUPPORTED.getMax() + 1;
    fixture.publishFeatureLevel(newerLevel);
    writeAndGetLevel();
    fixture.publishFeatureLevel(4);

    assertThatThrownBy(
            () -> {
              fixture.startNewTerm(1);
              fixture.scheduler.runFor(Duration.ofSeconds(1));
            })
        .hasStackTraceContaining("a partition at feature level " + newerLevel);
  }

  @Test
  void deletesTheUnusedDictionariesOfAnEarlierRelease() {
    ByteString key = ByteString.fromHex("ff01640001");
    Mutation.Builder put =
        Mutation.newBuilder().setKey(key).setValue(ByteString.copyFromUtf8("a variable"));
    fixture
        .sessions
        .get(1)
        .store
        .write(List.of(MutationBatch.newBuilder().addMutations(put).build()));

    fixture.startNewTerm(1);
    fixture.scheduler.runFor(Duration.ofMinutes(1));

    assertThat(fixture.sessions.get(1).store.get(key)).as("the unused dictionary").isNull();
  }

  @Test
  void reportsTheBusyTimeOfTheEngineFromLevel5() {
    assertThat(runSlowCommands().getBusyMicrosPerSecond()).isZero();

    fixture.publishFeatureLevel(5);
    GroupReport report = runSlowCommands();

    assertThat(report.getCommandsPerSecond()).isPositive();
    assertThat((double) report.getBusyMicrosPerSecond() / report.getCommandsPerSecond())
        .isBetween(950.0, 1_050.0);
  }

  private GroupReport runSlowCommands() {
    for (int count = 0; count < 300; count++) {
      fixture.sendMessage(1, 0, "slow", "key");
      fixture.scheduler.runFor(Duration.ofMillis(10));
    }
    return fixture.getReport(1);
  }

  private long writeAndGetLevel() {
    long level = fixture.awaitResponse(fixture.sendMessage(1, 0, "level", "key")).getKey();
    fixture.scheduler.runFor(Duration.ofMillis(100));
    return level;
  }

  private int readStoredLevel() throws Exception {
    return PartitionHeader.parseFrom(
            fixture.sessions.get(1).store.get(PartitionCounters.STORAGE_KEY))
        .getFeatureLevel();
  }
}
