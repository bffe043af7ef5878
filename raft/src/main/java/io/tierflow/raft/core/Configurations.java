package io.tierflow.raft.core;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.ReplicaId;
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

  /** Returns the outgoing voters of a joint configuration, and otherwise its voters. */
  public static Assignment toSettledAssignment(Configuration configuration) {
    boolean joint = isJoint(configuration);
    return Assignment.newBuilder()
        .setEpoch(joint ? configuration.getOutgoingEpoch() : configuration.getEpoch())
        .addAllReplicas(
            joint ? configuration.getOutgoingVotersList() : configuration.getVotersList())
        .build();
  }

  static boolean isJoint(Configuration configuration) {
    return configuration.getOutgoingVotersCount() > 0;
  }

  /** Orders by epoch and step. A joint configuration precedes the final one of its step. */
  static boolean isNewer(Configuration configuration, Configuration other) {
    if (configuration.getEpoch() != other.getEpoch()) {
      return configuration.getEpoch() > other.getEpoch();
    }
    return configuration.getStep() != other.getStep()
        ? configuration.getStep() > other.getStep()
        : isJoint(other) && !isJoint(configuration);
  }

  public static Configuration selectNewer(Configuration first, Configuration second) {
    return isNewer(second, first) ? second : first;
  }

  public static boolean isVoter(Configuration configuration, ReplicaId replica) {
    return configuration.getVotersList().contains(replica)
        || configuration.getOutgoingVotersList().contains(replica);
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
