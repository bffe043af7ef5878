package io.tierflow.control;

import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.raft.api.ArbiterScope;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the terms in which a partition's demoted replicas may vote, so that a voter which loses
 * its disk still learns of it. An instance sends one node's requests. See journal/arbiter.md.
 */
public final class Arbiter {
  private static final Logger LOG = LoggerFactory.getLogger(Arbiter.class);

  /** In a smaller cluster, the two failures that need a takeover also stop the control group. */
  private static final int MIN_MEMBER_COUNT = 5;

  /** It is short, because a grant that arrives after the demoted replica has failed only harms. */
  private static final long CALL_TIMEOUT_MILLIS = 1_000;

  private final CallClient calls;
  private final Set<Integer> pendingGroupIds = new HashSet<>();

  Arbiter(CallClient calls) {
    this.calls = calls;
  }

  /**
   * A node that is recorded as down shows that the control group has outlived that failure.
   * Otherwise a demotion must not make restarts depend on the control group.
   */
  public static ArbiterScope createScope(Metadata metadata) {
    if (metadata.getMembersCount() < MIN_MEMBER_COUNT) {
      return ArbiterScope.NONE;
    }
    Set<Integer> downNodeIds =
        metadata.getMembersList().stream()
            .filter(member -> member.getState() == Member.State.DOWN)
            .map(Member::getNodeId)
            .collect(Collectors.toSet());
    return (groupId, nodeId) -> groupId != Groups.CONTROL_GROUP_ID && downNodeIds.contains(nodeId);
  }

  /** The grant arrives with the metadata. The replica repeats the request until then. */
  public void requestTakeover(int groupId, long term) {
    if (pendingGroupIds.add(groupId)) {
      calls.submitRequest(
          ControlRequest.newBuilder()
              .setGrantTakeover(
                  ControlRequest.GrantTakeover.newBuilder().setGroupId(groupId).setTerm(term))
              .build(),
          CALL_TIMEOUT_MILLIS,
          _ -> pendingGroupIds.remove(groupId));
    }
  }

  /** Any number of candidates may use a grant: their quorums are majorities of all replicas. */
  static void grantTakeover(ClusterState state, ControlRequest.GrantTakeover request)
      throws RefusalException {
    Group group = state.findGroup(request.getGroupId());
    if (group == null || !Groups.isLivePartition(group)) {
      throw new RefusalException("group %d is no live partition".formatted(request.getGroupId()));
    }
    if (request.getTerm() > group.getTakeoverTerm()) {
      LOG.info(
          "The demoted replicas of group {} may vote up to term {}",
          group.getGroupId(),
          request.getTerm());
      state.putGroup(group.toBuilder().setTakeoverTerm(request.getTerm()).build());
    }
  }
}
