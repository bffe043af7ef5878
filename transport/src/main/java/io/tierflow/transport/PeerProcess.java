package io.tierflow.transport;

import java.security.cert.Certificate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which process is one other node. See journal/node-identity.md.
 *
 * <p>It is the process that last answered this node's own dial to the node's recorded address. What
 * a process that dials in claims about itself proves nothing. The process before it is superseded
 * and never accepted again, so to this node two processes look like one that restarted with an old
 * disk, which admission makes safe. Confined to the network's loop.
 */
final class PeerProcess {
  private final NettyNetwork network;
  private final int nodeId;
  private @Nullable PeerAddress recordedAddress;
  private boolean isAddressFromMetadata;
  private @Nullable PeerAddress verifiedAddress;

  /** 0 while no process is verified. */
  private long incarnation;

  /** Counts the changes of the verified process, which make the dials in progress stale. */
  private long verificationCount;

  private long answerCount;

  /** What the verified process presented to an own dial. Null without TLS or such a dial. */
  private @Nullable Certificate certificate;

  PeerProcess(NettyNetwork network, int nodeId) {
    this.nodeId = nodeId;
    this.network = network;
  }

  /** Returns the address to dial, or null if none is known. */
  @Nullable PeerAddress getAddress() {
    return verifiedAddress != null ? verifiedAddress : recordedAddress;
  }

  /** Returns the address at which a process that advertises {@code claimed} must answer. */
  PeerAddress getRequiredAddress(PeerAddress claimed) {
    // Before a node has joined, it has only the addresses of `members`, which may be outdated.
    return recordedAddress != null && network.hasClusterId() ? recordedAddress : claimed;
  }

  /** Returns whether the metadata or the setting `members` gives the node {@code address}. */
  boolean isKnownAddress(PeerAddress address) {
    return address.equals(recordedAddress);
  }

  long getVerificationCount() {
    return verificationCount;
  }

  /** Counts the dials that any process of the node has answered. */
  long getAnswerCount() {
    return answerCount;
  }

  /** Returns 0 while no process is verified. */
  long getCurrentIncarnation() {
    return isCurrent(incarnation) ? incarnation : 0;
  }

  boolean isCurrent(long candidate) {
    return candidate == incarnation && !network.incarnations.isSuperseded(candidate);
  }

  /**
   * Every holder of a certificate of the CA can learn an incarnation, so one that dials in must
   * also present the certificate that this node has seen at the node's address.
   */
  boolean isCurrentCaller(long candidate, @Nullable Certificate presented) {
    return isCurrent(candidate) && Objects.equals(certificate, presented);
  }

  void setRecordedAddress(PeerAddress address, boolean isFromMetadata) {
    recordedAddress = address;
    isAddressFromMetadata = isFromMetadata;
    discardIfAtOtherAddress();
  }

  private boolean hasRecordedAddress() {
    return isAddressFromMetadata && network.hasClusterId();
  }

  /**
   * Discards a process that was verified at another address than the recorded one, or that has not
   * replaced its predecessor because its address was not recorded then.
   */
  void discardIfAtOtherAddress() {
    if (recordedAddress != null
        && verifiedAddress != null
        && (!recordedAddress.equals(verifiedAddress)
            || (hasRecordedAddress()
                && !network.incarnations.isLastProcess(nodeId, incarnation)))) {
      setProcess(null, 0);
    }
  }

  /** Returns whether the process that answered {@code dial} is now the node's process. */
  boolean acceptAnswer(Dial dial, long answeringIncarnation, @Nullable Certificate presented) {
    answerCount++;
    boolean isAccepted =
        acceptProcess(dial.address(), dial.verificationCount(), answeringIncarnation);
    if (isAccepted && dial.address().equals(verifiedAddress)) {
      certificate = presented;
    }
    return isAccepted;
  }

  /** As {@link #acceptAnswer}, for another node's dial to {@code address}. */
  boolean acceptRelayedAnswer(
      String address, long dialVerificationCount, long answeringIncarnation) {
    return recordedAddress != null
        && recordedAddress.toString().equals(address)
        && acceptProcess(recordedAddress, dialVerificationCount, answeringIncarnation);
  }

  private boolean acceptProcess(
      PeerAddress address, long dialVerificationCount, long answeringIncarnation) {
    if (isCurrent(answeringIncarnation)) {
      return true;
    }
    if (network.incarnations.isSuperseded(answeringIncarnation)
        || dialVerificationCount != verificationCount
        || !address.equals(getRequiredAddress(address))) {
      return false;
    }
    network.incarnations.recordVerified(
        nodeId,
        new Incarnations.VerifiedProcess(address, answeringIncarnation),
        hasRecordedAddress());
    setProcess(address, answeringIncarnation);
    return true;
  }

  private void setProcess(@Nullable PeerAddress address, long newIncarnation) {
    verifiedAddress = address;
    incarnation = newIncarnation;
    certificate = null;
    verificationCount++;
    network.closeStaleConnections();
  }
}
