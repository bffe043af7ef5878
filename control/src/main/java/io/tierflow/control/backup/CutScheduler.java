package io.tierflow.control.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.CutNotices;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.CutNotice;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Announces each cut of a backup or the archive ahead of time, so that the partitions stop adding
 * to it before any has ended it. The cut then has every write that was answered before one of its
 * own writes was sent. See {@link CutNotices}.
 */
public final class CutScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(CutScheduler.class);

  private static final long MIN_LEAD_MILLIS = 250;
  private static final long MAX_LEAD_MILLIS = 4_000;
  private static final long LEAD_DECAY_INTERVAL_MILLIS = 20_000;

  /** Two cuts are at least this many expected pauses apart, so slow ones leave time for work. */
  private static final int PAUSES_PER_INTERVAL = 5;

  /** Two nodes' monotonic clocks drift apart by at most one part in this many. */
  private static final long DRIFT_DIVISOR = 1_000;

  private final CoordinatorContext context;
  private final ClusterState state;
  private final BiConsumer<Integer, CutNotice> sendNotice;
  private final Map<Integer, ClockSample> sampleByNode = new HashMap<>();

  /** From a notice to its cut, and the timeout of the pause. It rises while cuts fail. */
  private long leadMillis = MIN_LEAD_MILLIS;

  private long millisSinceLeadChange;
  private long millisSinceCut = Integer.MAX_VALUE;
  private long tickNanos;

  /** From the last cut to the commit of its end, for which all partitions have paused. */
  private long commitMillis;

  private @Nullable Announcement uncommitted;
  private @Nullable Announcement announcement;

  /** Null unless the current tick has ended an announced checkpoint. */
  private @Nullable OrderedCut tickCut;

  /** The node's monotonic clock had reached {@code nodeNanos} at the local {@code localNanos}. */
  private record ClockSample(long processId, long nodeNanos, long localNanos) {
    long computeMinNodeNanos(long laterLocalNanos) {
      long elapsedNanos = laterLocalNanos - localNanos;
      return nodeNanos + elapsedNanos - Math.abs(elapsedNanos) / DRIFT_DIVISOR;
    }
  }

  private static final class Announcement {
    final long checkpoint;
    final long cutNanos;
    final Map<Integer, Long> termByPartition;
    long remainingMillis;

    Announcement(ClusterState state, long tickNanos, long leadMillis) {
      checkpoint = state.getHeader().getCheckpoint();
      cutNanos = tickNanos + MILLISECONDS.toNanos(leadMillis);
      remainingMillis = leadMillis;
      termByPartition =
          state.getLivePartitions().stream()
              .collect(Collectors.toMap(Group::getGroupId, Group::getLeaderTerm));
    }
  }

  /** A cut, and which partitions have confirmed its pause. */
  final class OrderedCut {
    final BackupManifest description;

    /** Null below {@link CutNotices#FEATURE_LEVEL}. */
    private final @Nullable Announcement announced;

    private final Set<Integer> confirmedIds = new HashSet<>();
    private boolean hasRaisedLead;

    private OrderedCut(@Nullable Announcement announced) {
      this.announced = announced;
      description = context.endCheckpoint().build();
    }

    /** A confirmation outlasts its leader, since a report follows the commit of the cut's end. */
    void recordConfirmation(int partitionId, long noticeTerm) {
      if (noticeTerm == context.session().getTerm()) {
        confirmedIds.add(partitionId);
      }
    }

    /** For a partition that has delivered the cut. On false, a later cut must replace it. */
    boolean acceptDelivery(GroupReport report) {
      int partitionId = report.getGroupId();
      if (announced == null || confirmedIds.contains(partitionId)) {
        return true;
      }
      // No lead helps a new leader, which cannot know when its predecessor last ran commands.
      if (!hasRaisedLead
          && announced.termByPartition.getOrDefault(partitionId, 0L) == report.getTerm()) {
        hasRaisedLead = true;
        leadMillis = Math.min(2 * leadMillis, MAX_LEAD_MILLIS);
        millisSinceLeadChange = 0;
        LOG.info(
            "Partition {} learned of cut {} late, so a later one replaces it, announced {} ms ahead",
            partitionId,
            announced.checkpoint,
            leadMillis);
      }
      return false;
    }
  }

  /** {@code sendNotice} takes a node id. */
  public CutScheduler(CoordinatorContext context, BiConsumer<Integer, CutNotice> sendNotice) {
    this.context = context;
    this.sendNotice = sendNotice;
    state = context.state();
  }

  /** While it is true, any other raise of the checkpoint cancels the cut. */
  public boolean hasAnnouncedCut() {
    return announcement != null && announcement.checkpoint == state.getHeader().getCheckpoint();
  }

  /**
   * @param startNanos precedes the scheduling of the next tick, which is therefore at least {@code
   *     tickMillis} later
   */
  public void onTick(long tickMillis, long startNanos) {
    tickNanos = startNanos;
    tickCut = null;
    millisSinceLeadChange += tickMillis;
    millisSinceCut += tickMillis;
    Announcement current = announcement;
    if (current == null || !hasAnnouncedCut()) {
      announcement = null;
      return;
    }
    current.remainingMillis -= tickMillis;
    if (current.remainingMillis <= 0) {
      announcement = null;
      uncommitted = current;
      millisSinceCut = 0;
      OrderedCut ended = new OrderedCut(current);
      // The raise can skip numbers.
      tickCut = ended.description.getCheckpoint() == current.checkpoint ? ended : null;
    }
  }

  public void onCommitted(long checkpoint) {
    if (uncommitted != null && checkpoint > uncommitted.checkpoint) {
      commitMillis =
          NANOSECONDS.toMillis(context.loop().getMonotonicNanos() - uncommitted.cutNanos);
      uncommitted = null;
    }
  }

  /** Keeps the sample that gives the latest bound, and repeats a notice that may have been lost. */
  public void onHeartbeat(int nodeId, ControlMessage.Heartbeat heartbeat) {
    if (!heartbeat.hasSentNanos()) {
      return;
    }
    long nowNanos = context.loop().getMonotonicNanos();
    sampleByNode.merge(
        nodeId,
        new ClockSample(heartbeat.getSenderProcessId(), heartbeat.getSentNanos(), nowNanos),
        (kept, added) ->
            kept.processId() == added.processId()
                    && kept.computeMinNodeNanos(nowNanos) > added.nodeNanos()
                ? kept
                : added);
    notifyNode(nodeId);
  }

  /** Returns this tick's cut, if it has one. Otherwise the caller repeats the call at each tick. */
  Optional<OrderedCut> requestCut() {
    if (state.getHeader().getFeatureLevel() < CutNotices.FEATURE_LEVEL) {
      return Optional.of(new OrderedCut(null));
    }
    if (tickCut == null) {
      announceCut(0);
    }
    return Optional.ofNullable(tickCut);
  }

  /** Announces a cut that is due in {@code dueMillis}, unless a later tick suffices for that. */
  void announceCut(long dueMillis) {
    // A raised lead shows that some partition needs more than half of it.
    long pauseMillis =
        Math.clamp(commitMillis, leadMillis > MIN_LEAD_MILLIS ? leadMillis / 2 : 0, leadMillis);
    if (Math.max(dueMillis, PAUSES_PER_INTERVAL * pauseMillis - millisSinceCut) > leadMillis
        || hasAnnouncedCut()
        || state.getHeader().getFeatureLevel() < CutNotices.FEATURE_LEVEL) {
      return;
    }
    if (millisSinceLeadChange >= LEAD_DECAY_INTERVAL_MILLIS) {
      leadMillis = Math.max(leadMillis / 2, MIN_LEAD_MILLIS);
      millisSinceLeadChange = 0;
    }
    announcement = new Announcement(state, tickNanos, leadMillis);
    state.getMembers().stream()
        .filter(member -> member.getState() != Member.State.DOWN)
        .forEach(member -> notifyNode(member.getNodeId()));
  }

  private void notifyNode(int nodeId) {
    ClockSample sample = sampleByNode.get(nodeId);
    if (sample == null || announcement == null || !hasAnnouncedCut()) {
      return;
    }
    long pauseNanos = sample.computeMinNodeNanos(announcement.cutNanos);
    sendNotice.accept(
        nodeId,
        CutNotice.newBuilder()
            .setTerm(context.session().getTerm())
            .setCheckpoint(announcement.checkpoint)
            .setProcessId(sample.processId())
            .setPauseNanos(pauseNanos)
            .setResumeNanos(pauseNanos + MILLISECONDS.toNanos(leadMillis))
            .build());
  }
}
