package io.tierflow.raft.api;

import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.List;

/**
 * The state of one local replica, for operators and metrics.
 *
 * @param leaderNodeId {@link #NO_LEADER} if the leader of {@code term} is unknown or suspected
 * @param configuration the newest one in the log
 * @param voters the voters of {@code configuration}; of both sets if it is joint
 * @param requiredNodeIds the other nodes without which that configuration has no quorum
 * @param awaitedNodeIds the nodes on whose answers or logs the votes of this replica still depend
 * @param awaitsRecord whether this is the group's only replica, and needs {@link
 *     MetadataConfirmation}
 * @param hasLostEntries whether it is known to lack entries that it once had
 * @param isStoreUnreadable whether a read of its store has failed, and no snapshot has replaced it
 * @param electionCount the elections that this replica has started since it was opened, without
 *     pre-votes
 */
public record ReplicaStatus(
    int groupId,
    Role role,
    long term,
    int leaderNodeId,
    long commitIndex,
    long appliedIndex,
    long lastIndex,
    Configuration configuration,
    List<ReplicaId> voters,
    List<Integer> requiredNodeIds,
    boolean admitted,
    List<Integer> awaitedNodeIds,
    boolean awaitsRecord,
    boolean hasLostEntries,
    boolean isStoreUnreadable,
    long electionCount,
    CatchUpStatus catchUp) {
  public static final int NO_LEADER = -1;
}
