package io.tierflow.control;

import io.tierflow.control.placement.Membership;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks members up and down, and records their disks and addresses. Timeouts are counted in the
 * leader's ticks from the start of its term, so neither a failover nor a pause of the leader makes
 * a node time out. The downtime of a member continues from its record. Nothing here touches a
 * leader record.
 */
final class MemberMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(MemberMonitor.class);
  private static final long HEARTBEAT_TIMEOUT_MILLIS = 3_000;

  /** A live node sees the reset too, and sends a heartbeat at once. */
  private static final long RESET_TIMEOUT_MILLIS = 1_250;

  /** The downtime is recorded in this many steps, so a failover loses at most one. */
  private static final int DOWNTIME_STEP_COUNT = 60;

  private final ClusterState state;
  private final ControlChannel channel;
  private final long replacementDelayMillis;
  private final Map<Integer, Long> millisSinceHeartbeatByNode = new HashMap<>();
  private final Set<Integer> heardNodeIds = new HashSet<>();
  private final Map<Integer, Long> challengeByNode = new HashMap<>();

  MemberMonitor(ClusterState state, ControlChannel channel, long replacementDelayMillis) {
    this.state = state;
    this.channel = channel;
    this.replacementDelayMillis = replacementDelayMillis;
    for (Member member : state.getMembers()) {
      if (member.getState() == Member.State.DOWN) {
        millisSinceHeartbeatByNode.put(
            member.getNodeId(), HEARTBEAT_TIMEOUT_MILLIS + member.getDowntimeMillis());
      }
    }
  }

  long getChallenge(int nodeId) {
    return challengeByNode.computeIfAbsent(nodeId, _ -> channel.createNonce());
  }

  /**
   * Returns whether the challenge is the current one, and if so replaces it. Only a live process
   * learns the next one, so a delayed message of a node's earlier process cannot undo a change that
   * its successor made.
   */
  boolean consumeChallenge(int nodeId, long challenge) {
    return challengeByNode.remove(nodeId, challenge);
  }

  /** Returns whether the member's disk changed. */
  boolean onHeartbeat(int nodeId, ControlMessage.Heartbeat heartbeat) {
    Member member = state.findMember(nodeId);
    if (member == null
        || heartbeat.getIsDiskStalled()
        || !AddressCheck.isAddressAllowed(
            member, heartbeat.getMember(), state.getMembers().size())) {
      return false;
    }
    boolean keepsProcessId =
        heartbeat.getMember().getProcessId() == 0
            && heartbeat.getMember().getDiskId() == member.getDiskId();
    Member reported =
        heartbeat.getMember().toBuilder()
            .setProcessId((keepsProcessId ? member : heartbeat.getMember()).getProcessId())
            .setNodeId(nodeId)
            .setIsStandalone(
                member.getIsStandalone()
                    || (heartbeat.getMember().getIsStandalone() && state.getMembers().size() == 1))
            .setState(member.getState())
            .addAllFormerClusterAddresses(member.getFormerClusterAddressesList())
            .setIntent(member.getIntent())
            .setKeepsZoneSpread(member.getKeepsZoneSpread())
            .setDowntimeMillis(member.getDowntimeMillis())
            .build();
    if (!reported.equals(member) && !consumeChallenge(nodeId, heartbeat.getChallenge())) {
      return false;
    }
    millisSinceHeartbeatByNode.remove(nodeId);
    heardNodeIds.add(nodeId);
    state.putMember(
        reported.toBuilder()
            .setState(Membership.getLiveState(member))
            .clearDowntimeMillis()
            .build());
    boolean diskChanged = reported.getDiskId() != member.getDiskId();
    if (diskChanged || member.getState() == Member.State.DOWN) {
      LOG.info("Node {} is up{}", nodeId, diskChanged ? " with a new disk" : "");
    }
    return diskChanged;
  }

  void onConnectionReset(int nodeId) {
    millisSinceHeartbeatByNode.merge(
        nodeId, HEARTBEAT_TIMEOUT_MILLIS - RESET_TIMEOUT_MILLIS, Math::max);
  }

  void onTick(long tickMillis) {
    for (Member member : List.copyOf(state.getMembers())) {
      long millisSinceHeartbeat =
          millisSinceHeartbeatByNode.merge(member.getNodeId(), tickMillis, Long::sum);
      if (millisSinceHeartbeat > HEARTBEAT_TIMEOUT_MILLIS
          && member.getState() != Member.State.DOWN) {
        LOG.warn("Node {} is down", member.getNodeId());
        state.putMember(member.toBuilder().setState(Member.State.DOWN).build());
      } else if (member.getState() == Member.State.DOWN) {
        recordDowntime(member, millisSinceHeartbeat - HEARTBEAT_TIMEOUT_MILLIS);
      }
    }
  }

  private void recordDowntime(Member member, long downtimeMillis) {
    long nextStepMillis = member.getDowntimeMillis() + replacementDelayMillis / DOWNTIME_STEP_COUNT;
    if (downtimeMillis >= Math.min(nextStepMillis, replacementDelayMillis)) {
      state.putMember(
          member.toBuilder()
              .setDowntimeMillis(Math.min(downtimeMillis, replacementDelayMillis))
              .build());
    }
  }

  /** Returns the members that have sent no heartbeat in this term, or whose next one is overdue. */
  Set<Integer> getSuspectedNodeIds() {
    return state.getMembers().stream()
        .map(Member::getNodeId)
        .filter(nodeId ->
            !heardNodeIds.contains(nodeId)
                || millisSinceHeartbeatByNode.getOrDefault(nodeId, 0L)
                    >= HEARTBEAT_TIMEOUT_MILLIS - RESET_TIMEOUT_MILLIS)
        .collect(Collectors.toSet());
  }

  boolean isNodeDead(int nodeId) {
    return !state.isNodeUp(nodeId)
        && millisSinceHeartbeatByNode.getOrDefault(nodeId, 0L) - HEARTBEAT_TIMEOUT_MILLIS
            >= replacementDelayMillis;
  }
}
