package io.tierflow.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ConfigurationsTest {
  private static final int NODE_COUNT = 7;
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void quorumValueMatchesNaiveReference() {
    for (int i = 0; i < 20_000; i++) {
      Configuration configuration =
          Configuration.newBuilder()
              .addAllVoters(selectVoters())
              .addAllOutgoingVoters(random.nextBoolean() ? selectVoters() : List.of())
              .build();
      long[] values = random.longs(NODE_COUNT, 0, 6).toArray();
      long expected =
          LongStream.range(0, 6)
              .filter(value -> isQuorum(configuration, id -> values[id.getNodeId()] >= value))
              .max()
              .orElse(0);
      assertThat(Configurations.getQuorumValue(configuration, id -> values[id.getNodeId()]))
          .isEqualTo(expected);
      Predicate<ReplicaId> isSupporter = id -> values[id.getNodeId()] % 2 == 0;
      assertThat(Configurations.hasQuorum(configuration, isSupporter))
          .isEqualTo(isQuorum(configuration, isSupporter));
    }
  }

  @Test
  void demotedVoterStaysInTheSettledAssignment() {
    List<ReplicaId> all = List.of(createId(0, 1), createId(1, 1), createId(2, 1));
    List<ReplicaId> voters = all.subList(0, 2);
    List<ReplicaId> demoted = all.subList(2, 3);
    List<ReplicaId> replaced = List.of(all.get(0), all.get(2), createId(3, 2));

    for (Configuration configuration :
        List.of(
            createConfiguration(1, all, demoted, all),
            createConfiguration(1, all, demoted, List.of()),
            createConfiguration(1, all, List.of(), voters),
            createConfiguration(2, replaced, demoted, voters))) {
      Assignment settled = Configurations.toSettledAssignment(configuration);
      assertThat(settled.getEpoch()).isEqualTo(1);
      assertThat(settled.getReplicasList()).containsExactlyElementsOf(all);
    }
  }

  private static Configuration createConfiguration(
      long epoch, List<ReplicaId> members, List<ReplicaId> demoted, List<ReplicaId> outgoing) {
    return Configurations.setMembers(Configuration.newBuilder().setEpoch(epoch), members, demoted)
        .addAllOutgoingVoters(outgoing)
        .setOutgoingEpoch(outgoing.isEmpty() ? 0 : 1)
        .build();
  }

  private static ReplicaId createId(int nodeId, long epoch) {
    return ReplicaId.newBuilder().setNodeId(nodeId).setEpoch(epoch).build();
  }

  private List<ReplicaId> selectVoters() {
    return IntStream.range(0, NODE_COUNT)
        .filter(_ -> random.nextBoolean())
        .mapToObj(nodeId -> ReplicaId.newBuilder().setNodeId(nodeId).build())
        .toList();
  }

  private static boolean isQuorum(Configuration configuration, Predicate<ReplicaId> isSupporter) {
    List<ReplicaId> outgoing = configuration.getOutgoingVotersList();
    return isMajority(configuration.getVotersList(), isSupporter)
        && (outgoing.isEmpty() || isMajority(outgoing, isSupporter));
  }

  private static boolean isMajority(List<ReplicaId> voters, Predicate<ReplicaId> isSupporter) {
    return 2 * voters.stream().filter(isSupporter).count() > voters.size();
  }
}
