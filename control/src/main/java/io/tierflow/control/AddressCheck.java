package io.tierflow.control;

import io.tierflow.control.state.MetadataTable;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.IdentityConflictException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from acting while its settings contradict the recorded addresses: its own cluster
 * address, or an entry of a changed {@code members}. The local metadata may predate a move, so the
 * node asks for a newer version, and exits if none resolves the conflict. An entry with a member's
 * former address is outdated unless the member has moved back, so it is a conflict only until a
 * peer has answered, or for the timeout.
 */
final class AddressCheck {
  private static final Logger LOG = LoggerFactory.getLogger(AddressCheck.class);
  private static final long TIMEOUT_MILLIS = 10_000;

  private final ControlChannel channel;
  private final ClusterBootstrap bootstrap;
  private final Map<Integer, String> configuredAddresses;
  private final Member localMember;

  /** The entries of a changed {@code members} that the metadata contradicts. */
  private final Map<Integer, String> conflictingAddresses = new TreeMap<>();

  /** Empty while there is no conflict. */
  private String conflict = "";

  private boolean isMembersSettingAccepted;
  private long deadlineMillis;
  private boolean hasProbeReply;
  private boolean acceptsFormerAddresses;

  AddressCheck(
      ControlChannel channel,
      ClusterBootstrap bootstrap,
      ControlSettings settings,
      Member localMember) {
    this.channel = channel;
    this.bootstrap = bootstrap;
    this.localMember = localMember;
    configuredAddresses = settings.initialMembers();
  }

  /** Never returns 0. {@code members} must be in id order. */
  static int computeChecksum(Map<Integer, String> members) {
    return members.toString().hashCode() | 1;
  }

  /** The only member of a cluster has no peer that could confuse it with a copy. */
  static boolean isAddressAllowed(Member recorded, Member reported, int memberCount) {
    return memberCount == 1 || recorded.getClusterAddress().equals(reported.getClusterAddress());
  }

  boolean hasConflict() {
    return !conflict.isEmpty();
  }

  /** Returns whether the node may act on {@code metadata}. */
  boolean checkMetadata(Metadata metadata) {
    String found = findConflict(metadata);
    if (conflict.isEmpty() && !found.isEmpty()) {
      deadlineMillis = channel.getNowMillis() + TIMEOUT_MILLIS;
      LOG.warn("Waiting up to {} ms for newer metadata. {}", TIMEOUT_MILLIS, found);
    }
    conflict = found;
    if (found.isEmpty() && !isMembersSettingAccepted) {
      isMembersSettingAccepted = true;
      logOutdatedEntries(metadata);
    }
    return found.isEmpty();
  }

  void onProbeReply() {
    hasProbeReply = true;
  }

  /** Call before {@link #onTick}. Returns whether it has ended a conflict with {@code newest}. */
  boolean tryAcceptFormerAddresses(Metadata newest) {
    if (conflict.isEmpty()
        || acceptsFormerAddresses
        || (!hasProbeReply && channel.getNowMillis() < deadlineMillis)) {
      return false;
    }
    acceptsFormerAddresses = true;
    Map<Integer, String> recordedAddresses = getRecordedAddresses(newest);
    recordedAddresses.keySet().retainAll(conflictingAddresses.keySet());
    recordedAddresses.forEach(channel::setPeerAddress);
    return checkMetadata(newest);
  }

  /**
   * @throws IdentityConflictException if a conflict has lasted for the timeout
   */
  void onTick() {
    if (conflict.isEmpty()) {
      return;
    }
    if (channel.getNowMillis() >= deadlineMillis) {
      throw new IdentityConflictException(conflict);
    }
    conflictingAddresses.forEach((nodeId, address) -> {
      channel.setUnrecordedPeerAddress(nodeId, address);
      bootstrap.sendProbe(nodeId);
    });
    bootstrap.sendProbe(channel.selectPeer());
  }

  private String findConflict(Metadata metadata) {
    conflictingAddresses.clear();
    int nodeId = localMember.getNodeId();
    Member recorded = MetadataTable.MEMBERS.findRow(metadata, nodeId);
    if (recorded == null) {
      return "";
    }
    // An unchanged setting may name the former address of a member that has since moved.
    if (!isMembersSettingAccepted
        && recorded.getDiskId() == localMember.getDiskId()
        && recorded.getMembersChecksum() != 0
        && recorded.getMembersChecksum() != localMember.getMembersChecksum()) {
      for (Member member : metadata.getMembersList()) {
        String configured = configuredAddresses.get(member.getNodeId());
        if (member.getNodeId() != nodeId
            && configured != null
            && !configured.equals(member.getClusterAddress())
            && !(acceptsFormerAddresses
                && member.getFormerClusterAddressesList().contains(configured))) {
          conflictingAddresses.put(member.getNodeId(), configured);
        }
      }
    }
    if (!isAddressAllowed(recorded, localMember, metadata.getMembersCount())) {
      return ("Node %d of cluster %x has the cluster address %s, but this process advertises %s. A"
              + " copy of a data directory cannot run at another address. To move the node, run"
              + " 'tierflow node move --id %d --cluster-address %s' and start it again")
          .formatted(
              nodeId,
              metadata.getClusterId(),
              recorded.getClusterAddress(),
              localMember.getClusterAddress(),
              nodeId,
              localMember.getClusterAddress());
    }
    return conflictingAddresses.isEmpty()
        ? ""
        : ("The setting 'members' was changed to contain %s, but the cluster's members are %s."
                + " Correct the setting, or run 'tierflow node move' first")
            .formatted(conflictingAddresses, getRecordedAddresses(metadata));
  }

  private void logOutdatedEntries(Metadata metadata) {
    Map<Integer, String> recorded = getRecordedAddresses(metadata);
    Map<Integer, String> outdated = new TreeMap<>(configuredAddresses);
    outdated.remove(localMember.getNodeId());
    outdated.entrySet().removeAll(recorded.entrySet());
    if (!outdated.isEmpty()) {
      LOG.warn(
          "The setting 'members' contains {}, but the cluster's members are {}. Only 'tierflow node"
              + " add', 'move' and 'remove' change them; update the setting",
          outdated,
          recorded);
    }
    int nodeId = localMember.getNodeId();
    if (recorded.size() > 1 && configuredAddresses.keySet().equals(Set.of(nodeId))) {
      LOG.warn(
          "The setting 'members' names only this node. With an empty disk, it would create a second"
              + " cluster if no other node contacted it; list the members {}",
          recorded);
    }
  }

  private static Map<Integer, String> getRecordedAddresses(Metadata metadata) {
    Map<Integer, String> addresses = new TreeMap<>();
    metadata
        .getMembersList()
        .forEach(member -> addresses.put(member.getNodeId(), member.getClusterAddress()));
    return addresses;
  }
}
