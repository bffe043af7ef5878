package io.tierflow.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.control.state.MetadataTable;
import io.tierflow.protocol.CutNotices;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.RestoreReport;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.runtime.BatchTrigger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Sends the node's identity and its leaders' reports to the control leader: periodically, at once
 * after a change, and at a short interval until the node's own copy of the metadata shows them.
 */
final class HeartbeatSender {
  private static final long INTERVAL_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 200;
  private static final long COALESCE_MILLIS = 10;
  private static final int HEALTH_FEATURE_LEVEL = 5;

  /**
   * @param purgeRound the round that had begun when the group's previous report arrived. A report
   *     comes from another thread, so it may be older than the round at its own arrival.
   */
  private record Entry(
      GroupReport report, long purgeRound, long purgeRoundAtArrival, long arrivalMillis) {}

  private final ControlChannel channel;
  private final MetadataCopy copy;
  private final BatchTrigger trigger;
  private final Map<Integer, Entry> entryByGroup = new TreeMap<>();
  private final ControlMessage.Heartbeat.Builder template = ControlMessage.Heartbeat.newBuilder();
  private long purgeRound;

  /** A lower bound of the monotonic time of that term's leader, less this node's. */
  private long leaderOffsetMillis;

  private long leaderOffsetTerm = -1;
  private long sentMillis = -INTERVAL_MILLIS;
  private boolean awaitingAnswer;
  private boolean isSuspended;
  private boolean isReplicaStorageStalled;
  private NodeHealth health = NodeHealth.HEALTHY;

  HeartbeatSender(ControlChannel channel, MetadataCopy copy, Member localMember) {
    this.channel = channel;
    this.copy = copy;
    template.setMember(localMember);
    trigger =
        new BatchTrigger(
            channel.context.loop(), MILLISECONDS.toNanos(COALESCE_MILLIS), this::sendHeartbeat);
  }

  void requestHeartbeat() {
    trigger.requestRun();
  }

  /** A heartbeat would record the settings of a node that may not act as accepted. */
  void setSuspended(boolean suspended) {
    isSuspended = suspended;
  }

  void setReplicaStorageStalled(boolean isStalled) {
    isReplicaStorageStalled = isStalled;
  }

  void setHealth(NodeHealth newHealth) {
    health = newHealth;
  }

  void setDiskNearlyFull(boolean isNearlyFull) {
    template.getMemberBuilder().setDiskNearlyFull(isNearlyFull);
  }

  /** The disk has caught up with the recorded process, so it lists that one before the report. */
  void reportProcess() {
    copy.storeCatchUp(
        getRecordedMember().getProcessId(),
        () -> {
          template.getMemberBuilder().setProcessId(copy.getProcessId());
          requestHeartbeat();
        });
  }

  /** False once this process has caught up, even before the record shows that. */
  boolean isDiskOutdated() {
    Member recorded = getRecordedMember();
    return template.getMember().getProcessId() == 0
        && recorded.getDiskId() != 0
        && (recorded.getDiskId() != template.getMember().getDiskId()
            || copy.lacksProcess(recorded.getProcessId()));
  }

  private Member getRecordedMember() {
    return Objects.requireNonNullElse(
        MetadataTable.MEMBERS.findRow(copy.getNewest(), channel.context.nodeId()),
        Member.getDefaultInstance());
  }

  void setDiskUsage(long usableBytes, long totalBytes) {
    template.setUsableBytes(usableBytes).setTotalBytes(totalBytes);
  }

  void putReport(GroupReport report) {
    Entry previous = entryByGroup.get(report.getGroupId());
    if (previous != null && ClusterStatistics.isOlder(report, previous.report())) {
      return;
    }
    entryByGroup.put(
        report.getGroupId(),
        new Entry(
            report,
            previous == null ? 0 : previous.purgeRoundAtArrival(),
            purgeRound,
            channel.getNowMillis()));
    if (!isRecorded(report) || (previous != null && hasFinishedStep(previous.report(), report))) {
      requestHeartbeat();
    }
  }

  void removeReport(int groupId) {
    entryByGroup.remove(groupId);
  }

  long getChallenge() {
    return template.getChallenge();
  }

  /** Takes the known leader's answer to a heartbeat. */
  void onAnswer(ControlMessage.Update update) {
    awaitingAnswer = false;
    purgeRound = update.getPurgeRound();
    if (update.hasLeaderMillis()) {
      leaderOffsetMillis = update.getLeaderMillis() - channel.getNowMillis();
      leaderOffsetTerm = update.getTerm();
    }
    if (update.getChallenge() != template.getChallenge()) {
      template.setChallenge(update.getChallenge());
      requestHeartbeat();
    }
  }

  /** Returns whether it sent a heartbeat although earlier ones have no answer. */
  boolean onTick() {
    long elapsedMillis = channel.getNowMillis() - sentMillis;
    boolean due =
        elapsedMillis >= INTERVAL_MILLIS
            || (elapsedMillis >= RETRY_MILLIS
                && (awaitingAnswer
                    || !entryByGroup.values().stream()
                        .map(Entry::report)
                        .allMatch(this::isRecorded)));
    boolean leaderSilent = due && awaitingAnswer;
    if (due) {
      sendHeartbeat();
    }
    return leaderSilent;
  }

  private void sendHeartbeat() {
    if (channel.getClusterId() == 0 || isSuspended) {
      return;
    }
    ControlMessage.Heartbeat.Builder heartbeat =
        template
            .clone()
            .setMetadataIndex(copy.getNewest().getIndex())
            .setIsDiskStalled(isReplicaStorageStalled || copy.isSaveStalled());
    if (copy.getNewest().getFeatureLevel() >= HEALTH_FEATURE_LEVEL) {
      heartbeat.setHealth(health);
      heartbeat.setIgnoredStepMillis(
          Math.max(0, channel.context.loop().getWallClock().getIgnoredStepMillis()));
    }
    if (copy.getNewest().getFeatureLevel() >= CutNotices.FEATURE_LEVEL) {
      heartbeat
          .setSentNanos(channel.context.loop().getMonotonicNanos())
          .setSenderProcessId(copy.getProcessId());
    }
    if (leaderOffsetTerm == channel.getLeader().getTerm()) {
      heartbeat.setMinLeaderMillis(channel.getNowMillis() + leaderOffsetMillis);
    }
    for (Entry entry : entryByGroup.values()) {
      GroupReport.Builder report = entry.report().toBuilder();
      if (report.getTimeMillis() != 0) {
        report.setTimeMillis(
            report.getTimeMillis() + channel.getNowMillis() - entry.arrivalMillis());
      }
      heartbeat.addReportsBuilder().setReport(report).setPurgeRound(entry.purgeRound());
    }
    sentMillis = channel.getNowMillis();
    awaitingAnswer = true;
    channel.sendToLeader(ControlMessage.newBuilder().setHeartbeat(heartbeat));
  }

  /** Returns whether the report would change nothing in the node's copy. */
  private boolean isRecorded(GroupReport report) {
    Metadata metadata = copy.getNewest();
    Group group = MetadataTable.GROUPS.findRow(metadata, report.getGroupId());
    if (group == null || group.getRetired() || report.getTerm() < group.getLeaderTerm()) {
      return true;
    }
    return LeaderRecord.mergeReport(group, group.getLeaderNodeId(), report).equals(group)
        && report.getMovesList().stream()
            .allMatch(moveReport -> {
              SlotMove move = MetadataTable.MOVES.findRow(metadata, moveReport.getEpoch());
              return move == null
                  || Groups.getNextPhase(move, report.getGroupId(), moveReport.getStep())
                      == move.getPhase();
            });
  }

  /** These steps change no metadata by themselves, but the control leader waits for them. */
  private static boolean hasFinishedStep(GroupReport previous, GroupReport report) {
    RestoreReport restore = report.getRestore();
    return !getReleasedEpochs(report).equals(getReleasedEpochs(previous))
        || (!report.getArchive().getPart().isEmpty()
            && !report.getArchive().equals(previous.getArchive()))
        || restore.getIsChecked() != previous.getRestore().getIsChecked()
        || restore.getHasBase() != previous.getRestore().getHasBase()
        || restore.getSequence() != previous.getRestore().getSequence();
  }

  /** A release changes no metadata, but its report has the final size of the move. */
  private static List<Long> getReleasedEpochs(GroupReport report) {
    return report.getMovesList().stream()
        .filter(move -> move.getStep() == MoveReport.Step.RELEASED)
        .map(MoveReport::getEpoch)
        .toList();
  }
}
