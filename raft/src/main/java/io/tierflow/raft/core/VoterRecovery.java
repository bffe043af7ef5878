package io.tierflow.raft.core;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.RaftMessage.AdmissionAnswer;
import io.tierflow.protocol.schema.RaftMessage.AdmissionQuery;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.MetadataConfirmation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica out of elections and quorums until it has recovered the terms and entries that it
 * may have acknowledged before a rollback of its disk. See journal/admission.md.
 *
 * <p>The replica queries all other voters and all announced learners in rounds, until the same
 * incarnations have answered in two consecutive ones. It then votes only in terms above the highest
 * reported one, and only for a log that is as up to date as the best reported one.
 *
 * <p>A quorum of {@link Vouchers} for the node's freshness token replaces those rounds.
 *
 * <p>Where no other voter has to know what followed this disk, the cluster's record replaces it:
 * for a group's only replica, and if every quorum contains an absent voter.
 *
 * <p>In an arbitrated configuration, the record also shows whether demoted replicas may have taken
 * part in an election. Unless it excludes that, they must answer too. See journal/arbiter.md.
 */
final class VoterRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(VoterRecovery.class);

  private static final long FIRST_WARNING_MILLIS = 2_000;
  private static final long WARNING_INTERVAL_MILLIS = 30_000;

  private final ReplicaState replica;
  private final RoleMachine roles;
  private final ReplicaLog log;
  private final PeerTokens peerTokens;
  private final Vouchers vouchers;

  /**
   * The last answer of each voter in the current round. Cleared once the replica is admitted and
   * its own log is as up to date as all of them.
   */
  private final Map<ReplicaId, AdmissionAnswer> answers = new LinkedHashMap<>();

  /**
   * The incarnations that answered in the previous round. If they answer again, no disk was damaged
   * in between, so the answers cover one instant. Otherwise an entry could have moved from a voter
   * that answers after its rollback to one that has answered before its catch-up.
   */
  private final Map<ReplicaId, Long> previousIncarnations = new HashMap<>();

  private Configuration reportedCommitted;
  private long reportedCommitTerm;

  /** A later report replaces an earlier one, whose configurations may have been overwritten. */
  private final Map<ReplicaId, List<Configuration>> uncommittedByReporter = new LinkedHashMap<>();

  private final long startTerm;
  private MetadataConfirmation evidence = MetadataConfirmation.NONE;
  private int round = 1;
  private boolean admitted;
  private long waitingTicks;

  /** An earlier incarnation may have voted in any term up to this one. */
  private long highestForbiddenTerm;

  VoterRecovery(ReplicaState replica, RoleMachine roles, PeerTokens peerTokens, boolean admitted) {
    this.replica = replica;
    this.roles = roles;
    this.peerTokens = peerTokens;
    vouchers = new Vouchers(replica.id, peerTokens);
    this.log = replica.log;
    this.admitted = admitted;
    reportedCommitted = log.getHardState().getSuccessor();
    startTerm = replica.getTerm();
    if (admitted) {
      revokeUnverifiedTokens();
    }
  }

  boolean isAdmitted() {
    return admitted;
  }

  /**
   * Whether this replica may vote in {@code term} for a candidate whose log ends at {@code
   * position}.
   */
  boolean permitsVote(long term, LogPosition position) {
    return admitted && term > highestForbiddenTerm && !isBehindAnswers(position);
  }

  private boolean isBehindAnswers(LogPosition position) {
    return !answers.isEmpty() && !getVotersAheadOf(position).isEmpty();
  }

  private List<ReplicaId> getVotersAheadOf(LogPosition position) {
    return answers.entrySet().stream()
        .filter(entry -> position.isBehind(getPosition(entry.getValue())))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static LogPosition getPosition(AdmissionAnswer answer) {
    return new LogPosition(answer.getLastTerm(), answer.getLastIndex());
  }

  /**
   * An admitted replica still depends on the voters that reported a longer log than its own, until
   * a leader has replicated its log to it.
   */
  List<Integer> getAwaitedNodeIds() {
    if (!admitted) {
      return Configurations.getNodeIds(getAwaitedReplicas());
    }
    return roles.getLeaderId() == null
        ? Configurations.getNodeIds(getVotersAheadOf(log.getLastPosition()))
        : List.of();
  }

  boolean isOnlyReplica() {
    return getPossibleConfigurations().stream()
        .anyMatch(configuration ->
            Configurations.getAllMembers(configuration).equals(List.of(replica.id)));
  }

  boolean awaitsRecord() {
    return !admitted && evidence == MetadataConfirmation.NONE && isOnlyReplica();
  }

  /**
   * A voter's log is empty, or on another disk, only after the loss of its own. Admission does not
   * restore the entries: until they arrive, the answers stand in for them.
   */
  boolean hasLostEntries() {
    if (admitted && !isBehindAnswers(log.getLastPosition())) {
      return false;
    }
    if (isResumedWithoutEntries()) {
      return true;
    }
    return isPossibleVoter()
        && (isEmpty(replica.id)
            || answers.values().stream()
                .anyMatch(answer -> answer.getAskerStoredIndex() > log.getLastIndex()));
  }

  private boolean isResumedWithoutEntries() {
    return replica.id.getDiskId() != replica.conditions.getDiskId()
        && !log.getHardState().getHasRecoveredEntries();
  }

  /** The mark follows the entries in the log, so no crash preserves it without them. */
  void onCaughtUp() {
    if (isResumedWithoutEntries() && !hasLostEntries()) {
      log.saveRecoveredEntries();
      replica.output.requestFlush();
    }
  }

  void onRecordConfirmed(MetadataConfirmation newEvidence) {
    if (newEvidence.compareTo(evidence) > 0) {
      evidence = newEvidence;
      sendQueries();
    }
  }

  Configuration getNewestCommitted() {
    return Configurations.selectNewer(log.getConfigurations().getCommitted(), reportedCommitted);
  }

  void recordCommittedConfiguration(Configuration configuration) {
    reportedCommitted = Configurations.selectNewer(reportedCommitted, configuration);
  }

  /** Returns the newest committed configuration, and all that may follow it. */
  private List<Configuration> getPossibleConfigurations() {
    List<Configuration> uncommitted =
        Stream.concat(
                log.getConfigurations().getUncommitted().stream(),
                uncommittedByReporter.values().stream().flatMap(List::stream))
            .toList();
    // The metadata reports the commit of an epoch, but only a log has that epoch's demotion.
    Configuration committed =
        uncommitted.stream()
            .filter(configuration ->
                Configurations.beginsEpoch(configuration, getNewestCommitted().getEpoch()))
            .reduce(getNewestCommitted(), Configurations::selectNewer);
    Stream<Configuration> successors =
        uncommitted.stream()
            .filter(configuration -> Configurations.isNewer(configuration, committed));
    return Stream.concat(Stream.of(committed), successors).toList();
  }

  /** A learner has nothing to be admitted to. A demoted replica may be promoted at any time. */
  private boolean isPossibleVoter() {
    return getPossibleConfigurations().stream()
        .anyMatch(
            configuration -> Configurations.getAllMembers(configuration).contains(replica.id));
  }

  /** Returns the replicas that may hold a vote or an acknowledgement of an earlier incarnation. */
  private List<ReplicaId> getRequiredReplicas() {
    if (!isPossibleVoter()) {
      return List.of();
    }
    if (hasWitnessInEveryQuorum()) {
      return answers.keySet().stream().filter(this::isWitness).toList();
    }
    if (replica.includesDemoted && hasAnswerFromEveryQuorum()) {
      return answers.keySet().stream().filter(this::hasReportedEntries).toList();
    }
    return Stream.concat(
            getPossibleConfigurations().stream().flatMap(this::streamRequiredReplicas),
            isOnlyReplica() || isBlockedByAbsence() ? streamRecordedReplicas() : Stream.empty())
        .distinct()
        .filter(member -> !member.equals(replica.id))
        .toList();
  }

  /** The group may have promoted any of these without a report. */
  private Stream<ReplicaId> streamRecordedReplicas() {
    return Stream.concat(
            replica.record.getSupersededList().stream(),
            replica.record.getTarget().getReplicasList().stream())
        .filter(member ->
            member.getNodeId() != replica.id.getNodeId()
                && member.getEpoch() > getNewestCommitted().getEpoch());
  }

  /** A sole voter may have promoted any demoted replica, and no other voter can report that. */
  private Stream<ReplicaId> streamRequiredReplicas(Configuration configuration) {
    boolean isSoleVoter = Configurations.hasQuorum(configuration, replica.id::equals);
    List<ReplicaId> members =
        isSoleVoter || isBlockedByAbsence()
            ? Configurations.getAllMembers(configuration)
            : Configurations.getAllVoters(configuration);
    List<ReplicaId> takeoverVoters =
        Configurations.isArbitrated(configuration) && !excludesTakeover()
            ? Configurations.getAllVoters(Configurations.includeDemoted(configuration))
            : List.of();
    return Stream.of(members, configuration.getAnnouncedList(), takeoverVoters)
        .flatMap(List::stream);
  }

  /**
   * Whether the known configurations reflect each takeover in which an earlier incarnation may have
   * had a part. An uncommitted entry of a later term does not show that: a replica that has the
   * takeover's configuration can still overwrite it.
   */
  private boolean excludesTakeover() {
    return evidence == MetadataConfirmation.CONTROL_QUORUM
        && replica.record.getTakeoverTerm() <= Math.max(log.getCommitTerm(), reportedCommitTerm);
  }

  /**
   * A demoted replica need not wait for a lost voter, if no takeover and no promotion can have made
   * a quorum depend on it. The witnesses would know of a promotion.
   */
  private boolean hasWitnessInEveryQuorum() {
    return excludesTakeover()
        && getPossibleConfigurations().stream()
            .allMatch(configuration ->
                Configurations.isAdmissibleByWitnesses(configuration, replica.id)
                    && Configurations.blocksEveryQuorum(configuration, this::isWitness));
  }

  /** In a group of five, a voter that has not caught up may be a second old disk. */
  private boolean isWitness(ReplicaId member) {
    AdmissionAnswer answer = answers.get(member);
    return answer != null && answer.getIsCurrent() && !answer.getAbsent();
  }

  /**
   * After {@code continue-without}, a demoted replica cannot wait for the lost voter. Every leader
   * and every commit has needed one of the voters that have answered.
   */
  private boolean hasAnswerFromEveryQuorum() {
    List<Configuration> configurations = getPossibleConfigurations();
    return configurations.stream()
            .anyMatch(configuration -> Configurations.isDemoted(configuration, replica.id))
        && configurations.stream()
            .allMatch(configuration ->
                Configurations.blocksEveryQuorum(configuration, this::hasReportedEntries));
  }

  private boolean hasReportedEntries(ReplicaId member) {
    return answers.containsKey(member) && !isEmpty(member);
  }

  private List<ReplicaId> getAwaitedReplicas() {
    return getRequiredReplicas().stream()
        .filter(member -> !hasAnswered(member) || isInEmptyQuorum(member))
        .toList();
  }

  /**
   * Whether this replica and {@code member} belong to a quorum in which no log has an entry. That
   * quorum may have continued without the other voters, so their answers may be outdated.
   */
  private boolean isInEmptyQuorum(ReplicaId member) {
    return isEmpty(replica.id)
        && isEmpty(member)
        && getPossibleConfigurations().stream()
            .anyMatch(configuration -> Configurations.hasQuorum(configuration, this::isEmpty));
  }

  private boolean isEmpty(ReplicaId member) {
    if (member.equals(replica.id)) {
      return log.getLastIndex() == 0;
    }
    AdmissionAnswer answer = answers.get(member);
    return answer != null && (answer.getAbsent() || answer.getEmpty());
  }

  /**
   * Where every quorum contains an absent replica, no other one need know what followed. An old
   * disk would take a removed and wiped node for a partner that has lost nothing.
   */
  private boolean hasAnswered(ReplicaId member) {
    return answers.containsKey(member)
        && !(isAbsent(member)
            && isVoterInAnyConfiguration(member)
            && isBlockedByAbsence()
            && !isIntactByRecord());
  }

  private boolean isVoterInAnyConfiguration(ReplicaId member) {
    return getPossibleConfigurations().stream()
        .anyMatch(configuration -> Configurations.isVoter(configuration, member));
  }

  private boolean isBlockedByAbsence() {
    return getPossibleConfigurations().stream()
        .anyMatch(configuration ->
            configuration.getVotersCount() > 0
                && Configurations.blocksEveryQuorum(configuration, this::isAbsent));
  }

  /**
   * The current record shows that the absent voters were still replicas when they lost their disks.
   * If they and this one are half of the replicas, the limit of damaged disks excludes this one.
   */
  private boolean isIntactByRecord() {
    List<ReplicaId> recorded = replica.record.getCommitted().getReplicasList();
    List<ReplicaId> absent =
        answers.keySet().stream()
            .filter(this::isAbsent)
            .filter(this::isVoterInAnyConfiguration)
            .toList();
    return evidence == MetadataConfirmation.CONTROL_QUORUM
        && startTerm >= replica.record.getLeaderTerm()
        && recorded.containsAll(absent)
        && absent.size() == (recorded.size() - 1) / 2;
  }

  private boolean isAbsent(ReplicaId member) {
    return answers.getOrDefault(member, AdmissionAnswer.getDefaultInstance()).getAbsent();
  }

  /** A demoted replica may know a later configuration, in which an awaited one is demoted. */
  private List<ReplicaId> getQueriedReplicas() {
    Stream<ReplicaId> members =
        getPossibleConfigurations().stream()
            .flatMap(configuration -> configuration.getMembersList().stream());
    return Stream.concat(getRequiredReplicas().stream(), members)
        .distinct()
        .filter(member -> !member.equals(replica.id))
        .toList();
  }

  void onTick() {
    if (!admitted) {
      sendQueries();
      logLongWait();
    } else if (!isBehindAnswers(log.getLastPosition())) {
      answers.clear();
      peerTokens.onCaughtUpTick();
    } else {
      if (hasReportedConfigurations()) {
        peerTokens.requestMissingTokens();
      }
      if (roles.getLeaderId() == null) {
        // The best reported log may have lost an unsynced tail, which no candidate would then have.
        answers.keySet().forEach(this::sendQuery);
        logLongWait();
      }
    }
  }

  /** No other entry affects the records of tokens, so those need not await the catch-up. */
  private boolean hasReportedConfigurations() {
    return log.getConfigurations().isLatestCommitted()
        && answers.values().stream()
            .allMatch(answer -> answer.getLatest().equals(replica.getConfiguration()));
  }

  /**
   * A replica that has answered may since have learned that an awaited one is no longer required.
   */
  void sendQueries() {
    advanceRound();
    if (!admitted && isPossibleVoter()) {
      getQueriedReplicas().forEach(this::sendQuery);
    }
  }

  private void sendQuery(ReplicaId voter) {
    replica.output.sendMessage(
        replica
            .createMessage(voter)
            .setAdmissionQuery(
                AdmissionQuery.newBuilder()
                    .setRound(round)
                    .setTokenId(replica.conditions.getTokenId())));
  }

  private void logLongWait() {
    List<Integer> nodeIds = getAwaitedNodeIds();

    if ((!nodeIds.isEmpty() || awaitsRecord())
        && ++waitingTicks % replica.settings.toTicks(WARNING_INTERVAL_MILLIS)
            == replica.settings.toTicks(FIRST_WARNING_MILLIS)) {
      LOG.warn(
          "{} awaits admission by {}. Start the nodes that are down. If none can return, run"
              + " `tierflow cluster confirm --disks`, which loses data if a disk was restored from a copy",
          replica,
          awaitsRecord() ? "the cluster's record" : "nodes " + nodeIds);
    }
  }

  /** Returns this replica's state, without the fields that identify the query. */
  AdmissionAnswer.Builder createAnswer() {
    AdmissionAnswer.Builder answer =
        AdmissionAnswer.newBuilder()
            .setCommitted(getNewestCommitted())
            .setCommitTerm(log.getCommitTerm())
            .setIsCurrent(admitted && !isBehindAnswers(log.getLastPosition()))
            .setIncarnation(replica.incarnation)
            .setEmpty(isEmpty(replica.id))
            .addAllKnownTokens(peerTokens.listKnownTokens())
            .setIsCorroborated(admitted || vouchers.hasQuorum(getPossibleConfigurations()))
            .setLatest(replica.getConfiguration())
            .addAllUncommitted(log.getConfigurations().getUncommitted());
    // A learner cannot campaign, so its log must not become the minimum for candidates.
    if (replica.isVoter()) {
      answer.setLastIndex(log.getLastIndex()).setLastTerm(log.getLastPosition().term());
    }
    return answer;
  }

  /** The replica has already adopted the term of the answer. */
  void onAnswer(ReplicaId voter, AdmissionAnswer answer) {
    if (answer.getAskerIncarnation() != replica.incarnation || answer.getRound() != round) {
      return;
    }
    if (admitted) {
      refreshAnswer(voter, answer);
      return;
    }
    boolean wasAwaiting = !getAwaitedReplicas().isEmpty();
    answers.put(voter, answer);
    recordCommittedConfiguration(answer.getCommitted());
    reportedCommitTerm = Math.max(reportedCommitTerm, answer.getCommitTerm());
    uncommittedByReporter.put(voter, answer.getUncommittedList());
    vouchers.onAnswer(voter, answer);
    if (isPossibleVoter() && vouchers.hasCorroboratedQuorum(getPossibleConfigurations())) {
      answers.clear();
      completeAdmission("a quorum knows its freshness token");
    } else if (wasAwaiting && getAwaitedReplicas().isEmpty()) {
      sendQueries();
    }
  }

  /** A restarted voter may have lost its entries after it had passed them to another one. */
  private void refreshAnswer(ReplicaId voter, AdmissionAnswer answer) {
    AdmissionAnswer earlier = answers.get(voter);
    if (earlier != null
        && !isFromPreviousIncarnation(voter, answer)
        && getPosition(answer).isBehind(getPosition(earlier))
        && isBehindAnswers(log.getLastPosition())) {
      LOG.info("{} repeats its admission: node {} has lost entries", replica, voter.getNodeId());
      admitted = false;
      answers.clear();
      startRound();
    } else {
      answers.replace(voter, answer);
    }
  }

  private boolean isFromPreviousIncarnation(ReplicaId voter, AdmissionAnswer answer) {
    return Objects.equals(previousIncarnations.get(voter), answer.getIncarnation());
  }

  private void startRound() {
    round++;
    previousIncarnations.clear();
    answers.forEach((voter, answer) -> previousIncarnations.put(voter, answer.getIncarnation()));
    answers.clear();
  }

  private void advanceRound() {
    while (!admitted && isPossibleVoter() && !awaitsRecord() && getAwaitedReplicas().isEmpty()) {
      if (getRequiredReplicas().stream()
          .allMatch(
              voter -> isFromPreviousIncarnation(voter, requireNonNull(answers.get(voter))))) {
        answers.keySet().retainAll(getRequiredReplicas());
        admitReplica("all other voters answered");
      } else {
        startRound();
      }
    }
  }

  /** {@code configuration} is in the log of some replica, and may or may not be committed. */
  void admitIfPromoted(Configuration configuration) {
    if (configuration.getPromotedIncarnationsList().contains(replica.incarnation)) {
      // This incarnation was a learner until then, so it has lost no vote or acknowledgement.
      admitWithoutAnswers("its running incarnation was promoted");
    }
  }

  /** A candidate's configuration may be the only one that shows this replica to be a voter. */
  void onVoteRequest(ReplicaId candidate, Configuration configuration) {
    admitIfPromoted(configuration);
    if (!admitted && !isPossibleVoter()) {
      uncommittedByReporter.put(candidate, List.of(configuration));
    }
  }

  /** The disk is not an old copy, so no reported log can hold an entry that this one has lost. */
  void confirmDisk() {
    if (!admitted && hasLostEntries()) {
      admitReplica("an operator accepted the loss of entries");
      return;
    }
    answers.clear();
    admitWithoutAnswers("an operator confirmed the disk");
  }

  private void admitWithoutAnswers(String reason) {
    if (!admitted) {
      answers.clear();
      admitReplica(reason);
    }
  }

  private void admitReplica(String reason) {
    revokeUnverifiedTokens();
    completeAdmission(reason);
  }

  /** An old disk may hold records that were revoked after the copy was made. */
  private void revokeUnverifiedTokens() {
    peerTokens.revokeTokens(_ -> true);
  }

  private void completeAdmission(String reason) {
    admitted = true;
    highestForbiddenTerm = replica.getTerm();
    uncommittedByReporter.clear();
    LOG.info("{} is admitted in term {}: {}", replica, highestForbiddenTerm, reason);
  }
}
