package io.tierflow.raft.core;

import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.RaftMessage.AdmissionAnswer;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The replicas that have a record of a starting replica's freshness token. A quorum of them shows
 * that no process on another machine has voted as this replica. See {@link PeerTokens}.
 */
final class Vouchers {
  private final ReplicaId localId;
  private final PeerTokens peerTokens;
  private final Map<ReplicaId, AdmissionAnswer> answerByVoucher = new HashMap<>();

  Vouchers(ReplicaId localId, PeerTokens peerTokens) {
    this.localId = localId;
    this.peerTokens = peerTokens;
  }

  void onAnswer(ReplicaId peer, AdmissionAnswer answer) {
    if (answer.getKnownTokensList().contains(peerTokens.getOwnToken())) {
      answerByVoucher.put(peer, answer);
      peerTokens.adoptRevocations(answer.getKnownTokensList());
    } else {
      answerByVoucher.remove(peer);
    }
  }

  /** {@code configurations} are the newest committed one, and then all that may follow it. */
  boolean hasQuorum(List<Configuration> configurations) {
    return hasQuorumOf(configurations, _ -> true);
  }

  /** In a group of five, a voucher may itself have returned to an old disk and token. */
  boolean hasCorroboratedQuorum(List<Configuration> configurations) {
    return hasQuorumOf(configurations, AdmissionAnswer::getIsCorroborated);
  }

  private boolean hasQuorumOf(
      List<Configuration> configurations, Predicate<AdmissionAnswer> isCounted) {
    // A voucher whose log is behind may have missed its own demotion, and the queries during it.
    List<ReplicaId> voucherIds =
        answerByVoucher.entrySet().stream()
            .filter(entry ->
                isCounted.test(entry.getValue())
                    && !Configurations.isNewer(
                        configurations.getFirst(), entry.getValue().getLatest()))
            .map(Map.Entry::getKey)
            .toList();
    return configurations.stream().allMatch(configuration -> isQuorum(configuration, voucherIds));
  }

  /** The quorum must also exceed the limit of damaged disks, which a sole voter does not. */
  private boolean isQuorum(Configuration configuration, List<ReplicaId> voucherIds) {
    long voterCount =
        voucherIds.stream().filter(id -> Configurations.isVoter(configuration, id)).count();
    return voterCount >= Math.max(1, getMaxDamagedCount(configuration))
        && Configurations.hasQuorum(
            configuration, voter -> voter.equals(localId) || voucherIds.contains(voter));
  }

  /** The fault model: fewer than half of the replicas, demoted ones included. */
  private static int getMaxDamagedCount(Configuration configuration) {
    return (Configurations.getRankedMembers(configuration).size() - 1) / 2;
  }
}
