package io.tierflow.raft.core;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.TokenMessage;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.ReplicaToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A voter's durable record of the other replicas' freshness tokens. See journal/freshness-token.md.
 *
 * <p>A recorded token says that its replica was admitted and had caught up with it, and has not
 * queried this voter with another one since. A process on another machine has another token, and
 * needs the answers of all voters, so it revokes all records of its predecessor before it votes.
 */
final class PeerTokens {
  private final ReplicaState replica;
  private final ReplicaLog log;
  private final Map<ReplicaId, Long> queryCountByPeer = new HashMap<>();
  private boolean hasCaughtUp;

  /** The disk itself now holds the entries and the term that the admission has revealed. */
  private boolean isDiskCurrent;

  PeerTokens(ReplicaState replica) {
    this.replica = replica;
    log = replica.log;
  }

  /** Call on each tick at which the replica is admitted, and its log reaches all reported ones. */
  void onCaughtUpTick() {
    if (!hasCaughtUp) {
      hasCaughtUp = true;
      replica.output.runAfterSync(() -> {
        isDiskCurrent = true;
        onCaughtUpTick();
      });
    }
    if (isDiskCurrent) {
      requestMissingTokens();
    }
  }

  /** Requires that the replica is admitted, and has the configurations of all reported logs. */
  void requestMissingTokens() {
    Configurations.getAllVoters(replica.getConfiguration()).forEach(this::requestIfMissing);
  }

  private void requestIfMissing(ReplicaId peer) {
    if (replica.isVoter() && isMissing(peer)) {
      replica.output.sendMessage(
          createMessage(peer).setTokenRequest(createBody(computeNonce(peer))));
    }
  }

  /**
   * Until its promotion has committed, a learner can be admitted again without any query, and a
   * demoted replica by other voters.
   */
  private boolean isMissing(ReplicaId peer) {
    return !peer.equals(replica.id)
        && log.getHardState().getPeerTokensList().stream()
            .noneMatch(token -> token.getReplica().equals(peer))
        && Configurations.getAllMembers(log.getCommittedConfiguration()).contains(peer)
        && Stream.concat(
                Stream.of(log.getCommittedConfiguration()),
                log.getConfigurations().getUncommitted().stream())
            .noneMatch(
                configuration -> Configurations.isAdmissibleByWitnesses(configuration, peer));
  }

  /** Changes with each event that would have revoked the token in a delayed response. */
  private long computeNonce(ReplicaId peer) {
    return replica.incarnation + log.getRevocationCount() + queryCountByPeer.getOrDefault(peer, 0L);
  }

  void onRequest(ReplicaId peer, TokenMessage request) {
    revokeOtherToken(peer, request.getTokenId());
    if (isDiskCurrent) {
      replica.output.sendMessage(
          createMessage(peer).setTokenResponse(createBody(request.getNonce())));
      requestIfMissing(peer);
    }
  }

  void onResponse(ReplicaId peer, TokenMessage response) {
    if (response.getNonce() == computeNonce(peer) && isMissing(peer)) {
      List<ReplicaId> members = Configurations.getAllMembers(replica.getConfiguration());
      revokeTokens(token -> !members.contains(token.getReplica()));
      log.savePeerToken(createToken(peer, response.getTokenId()));
      replica.output.requestFlush();
    }
  }

  /** Returns whether it has revoked a token. */
  boolean onAdmissionQuery(ReplicaId peer, long tokenId) {
    queryCountByPeer.merge(peer, 1L, Long::sum);
    int previousCount = log.getHardState().getPeerTokensCount();
    revokeOtherToken(peer, tokenId);
    return log.getHardState().getPeerTokensCount() < previousCount;
  }

  private void revokeOtherToken(ReplicaId peer, long tokenId) {
    revokeTokens(token -> token.getReplica().equals(peer) && token.getTokenId() != tokenId);
  }

  /** A process of this node on another machine may have made revocations that this disk lacks. */
  void adoptRevocations(List<ReplicaToken> tokensOfVoucher) {
    revokeTokens(token -> !tokensOfVoucher.contains(token));
  }

  void revokeTokens(Predicate<ReplicaToken> isRevoked) {
    if (log.getHardState().getPeerTokensList().stream().anyMatch(isRevoked)) {
      log.revokePeerTokens(isRevoked);
      replica.output.requestFlush();
    }
  }

  ReplicaToken getOwnToken() {
    return createToken(replica.id, replica.conditions.getTokenId());
  }

  List<ReplicaToken> listKnownTokens() {
    return Stream.concat(Stream.of(getOwnToken()), log.getHardState().getPeerTokensList().stream())
        .toList();
  }

  /** It has no term, so that it never deposes a leader. */
  private RaftMessage.Builder createMessage(ReplicaId receiver) {
    return replica.createMessage(receiver).clearTerm();
  }

  private TokenMessage.Builder createBody(long nonce) {
    return TokenMessage.newBuilder().setTokenId(replica.conditions.getTokenId()).setNonce(nonce);
  }

  private static ReplicaToken createToken(ReplicaId id, long tokenId) {
    return ReplicaToken.newBuilder().setReplica(id).setTokenId(tokenId).build();
  }
}
