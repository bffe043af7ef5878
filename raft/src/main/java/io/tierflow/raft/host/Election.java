package io.tierflow.raft.host;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.VoteRequest;
import io.tierflow.protocol.schema.RaftMessage.VoteResponse;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.Role;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspects leaders, campaigns and votes. Followers campaign in rank order, and the pre-vote settles
 * a tie, so that a failover needs no random delay. See journal/failure-detection.md.
 */
final class Election {
  private static final Logger LOG = LoggerFactory.getLogger(Election.class);
  private static final long RANK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long FAST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long SLOW_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long COLD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_BACKOFF_EXPONENT = 4;

  /** The ticks of two nodes are not aligned, so the other follower may time out this much later. */
  private static final int STICKINESS_MARGIN_TICKS = 2;

  private final Replica replica;
  private final ReplicaLog log;
  private final EventLoop loop;
  private final long timeoutNanos;

  /**
   * The voters that granted the current pre-vote or vote. The own vote counts once it is synced.
   */
  private final List<ReplicaId> grantingVoters = new ArrayList<>();

  /**
   * Starts or repeats a campaign. Null while the replica leads or waits for the election timeout.
   */
  private EventLoop.@Nullable Timer timer;

  private String campaignReason = "no leader is known";
  private long ticksSinceLeaderContact;
  private long fastRetryEndNanos;
  private long preVoteStartNanos;
  private long candidacyEndNanos;
  private long deferralEndNanos;
  private long nextYieldNanos;
  private int consecutiveElectionCount;
  private long electionCount;
  private int unsyncedVoteCount;

  Election(Replica replica, ReplicaLog log, HostServices host) {
    this.replica = replica;
    this.log = log;
    this.loop = host.context.loop();
    this.timeoutNanos = TimeUnit.MILLISECONDS.toNanos(host.settings.electionTimeoutMillis());
  }

  long getElectionCount() {
    return electionCount;
  }

  /** Call only while the replica does not lead. */
  void onTick() {
    if (++ticksSinceLeaderContact < replica.host.ticker.getElectionTicks() || timer != null) {
      return;
    }
    if (replica.getLeaderId() != null) {
      suspectLeader("no leader message arrived within the election timeout");
    } else if (replica.canCampaign()) {
      scheduleCampaign(getRankDelayNanos());
    }
  }

  /** The replica has received a message from the leader of its term, or has become that leader. */
  void onLeaderContact() {
    restartTimeout();
    consecutiveElectionCount = 0;
    deferralEndNanos = 0;
    nextYieldNanos = 0;
  }

  /** Abandons any campaign until a full election timeout has passed. */
  void restartTimeout() {
    ticksSinceLeaderContact = 0;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** Drops stickiness and campaigns in rank order. Requires the follower role. */
  void suspectLeader(String reason) {
    if (replica.getLeaderId() != null) {
      LOG.info("{} suspects the leader of term {}: {}", replica, replica.getTerm(), reason);
    }
    campaignReason = reason;
    fastRetryEndNanos = loop.getMonotonicNanos() + timeoutNanos / 2;
    scheduleCampaign(getRankDelayNanos());
    replica.becomeFollower(reason);
  }

  /** After a start, the other voters leave one election timeout to the first in rank. */
  void campaignIfFirstInRank() {
    if (replica.getRole() == Role.FOLLOWER
        && replica.getLeaderId() == null
        && getRank(replica.id) == 0) {
      suspectLeader("no leader is known");
    }
  }

  private int getRank(ReplicaId voter) {
    return Configurations.getAllVoters(replica.getConfiguration()).indexOf(voter);
  }

  /** The suspected leader does not count as a voter of better rank. A cold node ranks last. */
  private long getRankDelayNanos() {
    return (replica.host.preferredLeaderThrottle.isCold() ? COLD_DELAY_NANOS : 0)
        + RANK_DELAY_NANOS
            * Configurations.getAllVoters(replica.getConfiguration()).stream()
                .takeWhile(voter -> !voter.equals(replica.id))
                .filter(voter -> !voter.equals(replica.getLeaderId()))
                .count();
  }

  private void scheduleCampaign(long delayNanos) {
    if (timer != null) {
      timer.cancel();
    }
    timer = loop.schedule(delayNanos, this::continueCampaign);
  }

  private void continueCampaign() {
    timer = null;
    long nowNanos = loop.getMonotonicNanos();
    if (replica.getRole() == Role.CANDIDATE && nowNanos < candidacyEndNanos) {
      requestVotes();
    } else if (!replica.canCampaign()) {
      replica.becomeFollower("it cannot campaign");
    } else {
      if (replica.getRole() != Role.PRE_CANDIDATE) {
        preVoteStartNanos = nowNanos;
        grantingVoters.clear();
        replica.becomeCandidate(Role.PRE_CANDIDATE);
      }
      requestVotes();
      addGrantingVoter(replica.id);
    }
  }

  private void requestVotes() {
    LogPosition position = log.getLastPosition();
    VoteRequest request =
        VoteRequest.newBuilder()
            .setPreVote(replica.getRole() == Role.PRE_CANDIDATE)
            .setLastIndex(position.index())
            .setLastTerm(position.term())
            .setConfiguration(replica.getConfiguration())
            .build();
    for (ReplicaId voter : Configurations.getAllVoters(replica.getConfiguration())) {
      if (!voter.equals(replica.id) && !grantingVoters.contains(voter)) {
        replica.host.sendMessage(replica.createMessage(voter).setVoteRequest(request));
      }
    }
    boolean isFast = request.getPreVote() && loop.getMonotonicNanos() < fastRetryEndNanos;
    // The jitter only ends a repeated collision of candidates that cannot reach each other.
    scheduleCampaign(
        isFast
            ? FAST_RETRY_NANOS
            : SLOW_RETRY_NANOS + replica.host.context.random().nextLong(RANK_DELAY_NANOS));
  }

  /**
   * The requests leave in parallel with the sync of the own vote, so an election waits for one
   * sync.
   */
  void startElection(String reason) {
    long term = replica.getTerm() + 1;
    LOG.info("{} starts an election for term {}: {}", replica, term, reason);
    replica.adoptTerm(term, reason);
    replica.becomeCandidate(Role.CANDIDATE);
    electionCount++;
    // The backoff lets an election finish on disks whose syncs take longer than the timeout.
    candidacyEndNanos =
        loop.getMonotonicNanos()
            + ((timeoutNanos / 2) << Math.min(consecutiveElectionCount++, MAX_BACKOFF_EXPONENT));
    grantingVoters.clear();
    log.saveVote(replica.id);
    replica.runAfterSync(() -> {
      if (replica.getTerm() == term && replica.getRole() == Role.CANDIDATE) {
        addGrantingVoter(replica.id);
      }
    });
    requestVotes();
  }

  private void addGrantingVoter(ReplicaId voter) {
    if (!grantingVoters.contains(voter)) {
      grantingVoters.add(voter);
    }
    if (!grantingVoters.contains(replica.id)
        || !Configurations.hasQuorum(replica.getConfiguration(), grantingVoters::contains)) {
      return;
    }
    if (replica.getRole() == Role.CANDIDATE) {
      replica.becomeLeader();
    } else if (replica.canCampaign()) {
      startElection(campaignReason);
    }
  }

  void onVoteResponse(ReplicaId voter, VoteResponse response) {
    replica.host.peerClocks.recordSample(voter.getNodeId(), response.getWallClockMillis());
    Role expectedRole = response.getPreVote() ? Role.PRE_CANDIDATE : Role.CANDIDATE;
    // An earlier incarnation may have campaigned in this term with a term record that it then lost.
    if (replica.getRole() != expectedRole
        || response.getRequestTerm() != replica.getTerm()
        || response.getCandidateIncarnation() != replica.incarnation) {
      return;
    }
    if (response.getGranted()) {
      addGrantingVoter(voter);
    } else if (expectedRole == Role.CANDIDATE && consecutiveElectionCount == 1) {
      // Probably a split vote: the next pre-vote follows at the next retry.
      candidacyEndNanos = 0;
    }
  }

  /** For a real vote, the replica has already adopted a higher term of {@code message}. */
  void onVoteRequest(RaftMessage message) {
    VoteRequest request = message.getVoteRequest();
    replica.admission.recordConfiguration(request.getConfiguration());
    LogPosition position = new LogPosition(request.getLastTerm(), request.getLastIndex());
    if (message.getTerm() < replica.getTerm() || hasLiveLeader()) {
      sendVoteResponse(message, false);
    } else if (position.isBehind(log.getLastPosition())) {
      sendVoteResponse(message, false);
      campaignWithLongerLog(request.getPreVote());
    } else if (request.getPreVote()) {
      sendVoteResponse(message, decidePreVote(message, position));
    } else if (replica.admission.permitsVote(message.getTerm(), position)
        && isVoteAvailable(message.getSender())) {
      grantVote(message);
    } else {
      sendVoteResponse(message, false);
    }
  }

  /** A repeated request causes no further sync. */
  private void grantVote(RaftMessage request) {
    replica.becomeFollower("it voted");
    restartTimeout();
    deferralEndNanos = loop.getMonotonicNanos() + SLOW_RETRY_NANOS;
    if (!log.getHardState().hasVote()) {
      log.saveVote(request.getSender());
      unsyncedVoteCount++;
      replica.runAfterSync(() -> {
        unsyncedVoteCount--;
        sendVoteResponse(request, true);
      });
    } else if (unsyncedVoteCount == 0) {
      sendVoteResponse(request, true);
    }
  }

  private boolean isVoteAvailable(ReplicaId candidate) {
    return !log.getHardState().hasVote() || log.getHardState().getVote().equals(candidate);
  }

  private boolean hasLiveLeader() {
    return replica.getLeaderId() != null
        && ticksSinceLeaderContact
            < replica.host.ticker.getElectionTicks() - STICKINESS_MARGIN_TICKS;
  }

  /** The candidate cannot get this vote, so the rank delay would only prolong the outage. */
  private void campaignWithLongerLog(boolean isPreVote) {
    if (replica.getRole() == Role.FOLLOWER
        && loop.getMonotonicNanos() >= deferralEndNanos
        && replica.canCampaign()) {
      suspectLeader("a candidate has a shorter log");
      // A real candidate may still win with the other votes.
      deferCampaign(isPreVote ? 0 : 2 * RANK_DELAY_NANOS);
    }
  }

  /**
   * Of two concurrent pre-candidates with equal logs, the better rank refuses and the other yields.
   * Both reactions are limited in time, since the favored one may be unable to reach a quorum.
   */
  private boolean decidePreVote(RaftMessage message, LogPosition position) {
    long nowNanos = loop.getMonotonicNanos();
    boolean winsTie =
        replica.getRole() == Role.PRE_CANDIDATE
            && nowNanos - preVoteStartNanos < timeoutNanos / 2
            && position.equals(log.getLastPosition())
            && getRank(replica.id) < getRank(message.getSender());
    if (winsTie || !replica.admission.permitsVote(message.getTerm() + 1, position)) {
      return false;
    }
    if (nowNanos >= nextYieldNanos && replica.getRole() != Role.CANDIDATE) {
      nextYieldNanos = nowNanos + timeoutNanos;
      replica.becomeFollower("it granted a pre-vote");
      deferCampaign(SLOW_RETRY_NANOS + getRankDelayNanos());
    }
    return true;
  }

  private void deferCampaign(long delayNanos) {
    deferralEndNanos = loop.getMonotonicNanos() + delayNanos;
    scheduleCampaign(delayNanos);
  }

  private void sendVoteResponse(RaftMessage request, boolean granted) {
    replica.host.sendMessage(
        replica
            .createMessage(request.getSender())
            .setVoteResponse(
                VoteResponse.newBuilder()
                    .setPreVote(request.getVoteRequest().getPreVote())
                    .setGranted(granted)
                    .setRequestTerm(request.getTerm())
                    .setCandidateIncarnation(request.getIncarnation())
                    .setWallClockMillis(loop.getWallClockMillis())));
  }
}
