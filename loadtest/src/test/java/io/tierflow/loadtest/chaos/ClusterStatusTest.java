package io.tierflow.loadtest.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  private static final String HEALTHY =
      """
      {"control": {"leader": 0, "term": 3, "replicas": [0, 1, 2]},
       "nodes": [{"id": 0, "state": "UP"}, {"id": 3, "state": "UP"}],
       "partitions": [{"id": 1, "replicas": [3, 4, 5], "recordedLeader": 3, "recordedTerm": 7,
                       "engines": [{"node": 3, "term": 7}]}],
       "operations": []}\
      """;

  @Test
  void requiresExactlyTheRecordedEngine() throws IOException {
    String engine = "{\"node\": 3, \"term\": 7}";

    assertThat(ClusterStatus.parseJson(HEALTHY).isHealthy()).isTrue();
    assertThat(ClusterStatus.parseJson(HEALTHY).hasMatchingLeaders(List.of(3))).isFalse();
    for (String engines : List.of("", "{\"node\": 3, \"term\": 8}", engine + "," + engine)) {
      assertThat(ClusterStatus.parseJson(HEALTHY.replace(engine, engines)).isHealthy()).isFalse();
    }
  }

  @Test
  void ignoresALeaderlessPartitionThatWasCreatedAfterTheFault() throws IOException {
    ClusterStatus before = ClusterStatus.parseJson(HEALTHY);
    ClusterStatus after =
        ClusterStatus.parseJson(
            HEALTHY.replace("\"partitions\": [", "\"partitions\": [{\"id\": 2}, "));

    assertThat(after.hasMatchingLeaders(List.of())).isFalse();
    assertThat(after.retainPartitionsOf(before).hasMatchingLeaders(List.of())).isTrue();
    assertThat(after.retainPartitionsOf(before).hasMatchingLeaders(List.of(3))).isFalse();
  }

  @Test
  void choosesVictimsThatLeaveEveryQuorum() throws IOException {
    ClusterStatus status = ClusterStatus.parseJson(HEALTHY);

    assertThat(status.findBusiestLeader(status.getNodeIds())).isEqualTo(3);
    assertThat(status.keepsQuorumsWithout(List.of(0, 3))).isTrue();
    assertThat(status.keepsQuorumsWithout(List.of(0, 1))).isFalse();
    assertThat(status.keepsQuorumsWithout(List.of(3, 4))).isFalse();
  }
}
