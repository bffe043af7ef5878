package io.tierflow.raft.core;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Quorum arithmetic and queries on simple and joint configurations. */
public final class Configurations {
  private Configurations() {}

  public static Configuration fromAssignment(Assignment assignment) {
    return Configuration.newBuilder()
        .setEpoch(assignment.getEpoch())
        .addAllVoters(assignment.getReplicasList())
        .build();
  }

  /**
   * Returns the members before the change of a joint configuration, and otherwise its members. The
   * control group deletes a replica that is missing here, so neither a demotion nor the promotion
   * that ends it may change the result.
   */
  public static Assignment toSettledAssignment(Configuration configuration) {
    List<ReplicaId> members = getRankedMembers(configuration);
    if (!isJoint(configuration)) {
      return Assignment.newBuilder()
          .setEpoch(configuration.getEpoch())
          .addAllReplicas(members)
          .build();
    }
    // An incoming member with an identity from before the change is no learner, but was demoted.
    long epoch = configuration.getOutgoingEpoch();
    Stream<ReplicaId> earlierMembers =
        members.stream().filter(member -> member.getEpoch() <= epoch);
    return Assignment.newBuilder()
        .setEpoch(epoch)
        .addAllReplicas(
            Stream.concat(configuration.getOutgoingVotersList().stream(), earlierMembers)
                .distinct()
                .toList())
        .build();
  }

  static boolean isJoint(Configuration configuration) {
    return configuration.getOutgoingVotersCount() > 0;
  }

  /**
   * Orders by epoch and step. A joint configuration precedes the final one of its step. The result
   * of {@link #fromAssignment} lacks any demotion, so it precedes a final one that has one.
   */
  public static boolean isNewer(Configuration configuration, Configuration other) {
    if (configuration.getEpoch() != other.getEpoch()) {
      return configuration.getEpoch() > other.getEpoch();
    }
    if (configuration.getStep() != other.getStep()) {
      return configuration.getStep() > other.getStep();
    }
    return !isJoint(configuration)
        && (isJoint(other)
            || (beginsEpoch(other, configuration.getEpoch())
                && configuration.getMembersCount() > other.getMembersCount()));
  }

  /** A committed joint configuration determines this one, so all logs that have it agree on it. */
  static boolean beginsEpoch(Configuration configuration, long epoch) {
    return configuration.getEpoch() == epoch
        && configuration.getStep() == 0
        && !isJoint(configuration);
  }

  public static Configuration selectNewer(Configuration first, Configuration second) {
    return isNewer(second, first) ? second : first;
  }

  public static boolean isVoter(Configuration configuration, ReplicaId replica) {
    return configuration.getVotersList().contains(replica)
        || configuration.getOutgoingVotersList().contains(replica);
  }

  /** Returns the voters of both sets, and the demoted replicas. */
  public static List<ReplicaId> getAllMembers(Configuration configuration) {
    return Stream.concat(
            getAllVoters(configuration).stream(), configuration.getMembersList().stream())
        .distinct()
        .toList();
  }

  static List<ReplicaId> getDemoted(Configuration configuration) {
    return configuration.getMembersList().stream()
        .filter(member -> !configuration.getVotersList().contains(member))
        .toList();
  }

  /** Sets the voters of {@code configuration} to {@code members} without {@code demoted}. */
  static Configuration.Builder setMembers(
      Configuration.Builder configuration, List<ReplicaId> members, List<ReplicaId> demoted) {
    List<ReplicaId> voters = members.stream().filter(member -> !demoted.contains(member)).toList();
    configuration.clearVoters().addAllVoters(voters).clearMembers();
    return voters.size() < members.size() ? configuration.addAllMembers(members) : configuration;
  }

  /** Returns the voters of the incoming set and the demoted replicas, in rank order. */
  static List<ReplicaId> getRankedMembers(Configuration configuration) {
    return configuration.getMembersCount() > 0
        ? configuration.getMembersList()
        : configuration.getVotersList();
  }

  /** Whether every quorum contains {@code replica}. */
  static boolean isInEveryQuorum(Configuration configuration, ReplicaId replica) {
    return isVoter(configuration, replica) && blocksEveryQuorum(configuration, replica::equals);
  }

  /** Whether every quorum contains a voter that satisfies {@code isMissing}. */
  static boolean blocksEveryQuorum(Configuration configuration, Predicate<ReplicaId> isMissing) {
    return !hasQuorum(configuration, isMissing.negate());
  }

  /**
   * Demotes node {@code nodeId} in each set with an even number of voters. A majority of the others
   * is half of such a set and intersects all its quorums, so it loses no entry and repeats no term.
   */
  static Configuration excludeFromEvenSets(Configuration configuration, int nodeId) {
    Configuration.Builder next = configuration.toBuilder();
    List<ReplicaId> excluded = findInEvenSet(configuration.getVotersList(), nodeId);
    setMembers(
        next,
        getRankedMembers(configuration),
        Stream.concat(getDemoted(configuration).stream(), excluded.stream()).toList());
    List<ReplicaId> outgoing = new ArrayList<>(configuration.getOutgoingVotersList());
    outgoing.removeAll(findInEvenSet(outgoing, nodeId));
    next.clearOutgoingVoters().addAllOutgoingVoters(outgoing);
    return next.build().equals(configuration)
        ? configuration
        : next.setStep(configuration.getStep() + 1).clearAnnounced().build();
  }

  private static List<ReplicaId> findInEvenSet(List<ReplicaId> voters, int nodeId) {
    return getNodeIds(voters).size() == voters.size() && voters.size() % 2 == 0
        ? voters.stream().filter(voter -> voter.getNodeId() == nodeId).toList()
        : List.of();
  }

  /** Returns the voters of both sets in rank order, the outgoing ones last. */
  public static List<ReplicaId> getAllVoters(Configuration configuration) {
    if (!isJoint(configuration)) {
      return configuration.getVotersList();
    }
    return Stream.concat(
            configuration.getVotersList().stream(), configuration.getOutgoingVotersList().stream())
        .distinct()
        .toList();
  }

  static boolean hasQuorum(Configuration configuration, Predicate<ReplicaId> isSupporter) {
    return getQuorumValue(configuration, voter -> isSupporter.test(voter) ? 1 : 0) == 1;
  }

  /** Returns the highest value that a quorum has reached, or 0 if there is no voter. */
  static long getQuorumValue(Configuration configuration, ToLongFunction<ReplicaId> getValue) {
    long value = getMajorityValue(configuration.getVotersList(), getValue);
    return isJoint(configuration)
        ? Math.min(value, getMajorityValue(configuration.getOutgoingVotersList(), getValue))
        : value;
  }

  private static long getMajorityValue(List<ReplicaId> voters, ToLongFunction<ReplicaId> getValue) {
    if (voters.isEmpty()) {
      return 0;
    }
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = getValue.applyAsLong(voters.get(i));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  public static List<Integer> getNodeIds(List<ReplicaId> replicas) {
    return replicas.stream().map(ReplicaId::getNodeId).distinct().toList();
  }
}
