package io.tierflow.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.List;
import java.util.Set;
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

  @Test
  void everyQuorumHasMoreReplicasThanMayLoseTheirDisks() {
    for (int memberCount = 1; memberCount <= NODE_COUNT; memberCount++) {
      List<ReplicaId> members = createMembers(memberCount);
      for (int voterCount = memberCount / 2 + 1; voterCount <= memberCount; voterCount++) {
        Configuration current =
            createConfiguration(1, members, members.subList(voterCount, memberCount), List.of());
        Configuration promotion =
            Configurations.setOutgoing(Configuration.newBuilder().addAllVoters(members), current)
                .build();
        List<ReplicaId> voters = current.getVotersList();
        int expectedSize = Math.max(voterCount / 2, (memberCount - 1) / 2) + 1;
        for (int count = 0; count <= voterCount; count++) {
          List<ReplicaId> supporters = voters.subList(0, count);
          assertThat(Configurations.hasQuorum(current, supporters::contains))
              .isEqualTo(count >= expectedSize);
          if (count < expectedSize) {
            assertThat(
                    Configurations.hasQuorum(
                        promotion, id -> supporters.contains(id) || !voters.contains(id)))
                .isFalse();
          }
        }
      }
    }
  }

  @Test
  void quorumsAfterAnExclusionIntersectAllEarlierOnes() {
    for (int i = 0; i < 2_000; i++) {
      List<ReplicaId> members = createMembers(random.nextInt(1, NODE_COUNT + 1));
      int voterCount = random.nextInt(members.size() / 2 + 1, members.size() + 1);
      Configuration configuration =
          createConfiguration(1, members, members.subList(voterCount, members.size()), List.of());
      Configuration reduced =
          Configurations.excludeLostNodes(
              configuration, Set.copyOf(Configurations.getNodeIds(selectVoters())));

      assertThat(reduced.getVotersList()).isNotEmpty();
      for (int mask = 0; mask < 1 << members.size(); mask++) {
        int supporterMask = mask;
        Predicate<ReplicaId> isSupporter = id -> (supporterMask >> id.getNodeId() & 1) == 1;
        assertThat(
                Configurations.hasQuorum(reduced, isSupporter)
                    && Configurations.hasQuorum(configuration, isSupporter.negate()))
            .isFalse();
      }
    }
  }

  private static List<ReplicaId> createMembers(int count) {
    return IntStream.range(0, count).mapToObj(nodeId -> createId(nodeId, 1)).toList();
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
