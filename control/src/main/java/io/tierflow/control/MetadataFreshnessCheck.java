package io.tierflow.control;

import io.tierflow.control.state.Groups;
import io.tierflow.control.state.MetadataTable;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.raft.api.MetadataConfirmation;
import io.tierflow.runtime.FreshnessToken;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds out, once per process, that the node's copy of the metadata is current. A group's only
 * replica has no voter to ask, and waits for this. The only control replica has no quorum to ask
 * either, so it waits for the copies of all other members. The only member cannot know whether the
 * cluster has grown since, so it needs its freshness token, an operator or a standalone cluster.
 */
final class MetadataFreshnessCheck {
  private static final long CALL_TIMEOUT_MILLIS = 5_000;
  private static final long PROBE_INTERVAL_MILLIS = 300;

  private final ControlChannel channel;
  private final MetadataCopy copy;
  private final ClusterBootstrap bootstrap;
  private final CallClient calls;
  private final Member localMember;
  private final FreshnessToken token;
  private final List<Integer> seedIds;
  private final Consumer<MetadataConfirmation> listener;
  private final Set<Integer> answeredIds = new HashSet<>();
  private MetadataConfirmation evidence = MetadataConfirmation.NONE;

  private boolean isCalling;
  private long nextProbeMillis;

  MetadataFreshnessCheck(
      ControlChannel channel,
      MetadataCopy copy,
      ClusterBootstrap bootstrap,
      CallClient calls,
      Member localMember,
      ControlSettings settings,
      FreshnessToken token,
      Consumer<MetadataConfirmation> listener) {
    this.channel = channel;
    this.copy = copy;
    this.bootstrap = bootstrap;
    this.calls = calls;
    this.localMember = localMember;
    this.listener = listener;
    seedIds = List.copyOf(settings.initialMembers().keySet());
    this.token = token;
  }

  private boolean isConfirmed() {
    return evidence == MetadataConfirmation.CONTROL_QUORUM;
  }

  /** The node's copy has already taken any newer version from the reply. */
  void onProbeReply(int nodeId) {
    answeredIds.add(nodeId);
  }

  void advanceCheck() {
    if (evidence == MetadataConfirmation.NONE && copy.isInitialized()) {
      checkMembers();
    }
    if (!isConfirmed() && !isCalling && isDiskRecorded()) {
      isCalling = true;
      calls.submitRequest(
          ControlRequest.newBuilder()
              .setGetStatus(ControlRequest.GetStatus.getDefaultInstance())
              .build(),
          CALL_TIMEOUT_MILLIS,
          this::onResponse);
    }
  }

  private void onResponse(ControlResponse response) {
    isCalling = false;
    if (response.getStatus() == ControlResponse.Status.OK && isDiskRecorded()) {
      reportEvidence(MetadataConfirmation.CONTROL_QUORUM);
    }
  }

  private boolean isDiskRecorded() {
    Member recorded = MetadataTable.MEMBERS.findRow(copy.getPublished(), localMember.getNodeId());
    return recorded != null && recorded.getDiskId() == localMember.getDiskId();
  }

  private void checkMembers() {
    Metadata newest = copy.getNewest();
    if (newest.getIndex() > 0
        && !Groups.isHostedBy(newest.getGroups(Groups.CONTROL_GROUP_ID), localMember.getNodeId())) {
      return;
    }
    List<Integer> memberIds =
        newest.getIndex() == 0
            ? seedIds
            : newest.getMembersList().stream().map(Member::getNodeId).toList();
    List<Integer> awaitedIds =
        memberIds.stream()
            .filter(nodeId -> nodeId != localMember.getNodeId() && !answeredIds.contains(nodeId))
            .toList();
    // A stored version with a damaged deployment is published only once the control group serves.
    boolean hasPendingVersion =
        newest.getIndex() > Math.max(copy.getLoadedIndex(), copy.getPublished().getIndex());
    boolean mayHaveGrown =
        memberIds.size() == 1
            && !token.isMetadataCurrent()
            && newest.getMembersList().stream().noneMatch(Member::getIsStandalone);
    if (awaitedIds.isEmpty() && !mayHaveGrown && !hasPendingVersion) {
      reportEvidence(MetadataConfirmation.ALL_MEMBERS);
    } else if (channel.getNowMillis() >= nextProbeMillis) {
      nextProbeMillis = channel.getNowMillis() + PROBE_INTERVAL_MILLIS;
      awaitedIds.forEach(bootstrap::sendProbe);
    }
  }

  private void reportEvidence(MetadataConfirmation newEvidence) {
    token.markMetadataCurrent();
    evidence = newEvidence;
    listener.accept(evidence);
  }
}
