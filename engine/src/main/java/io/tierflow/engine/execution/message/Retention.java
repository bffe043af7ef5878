package io.tierflow.engine.execution.message;

import io.tierflow.engine.execution.EngineServices;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.schema.DueTask;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.MessageLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Purges expired messages. A channel with a subscriber is purged by its next publish, at no extra
 * mutation. Only a channel without one, or with much data, gets a cleanup task.
 */
public final class Retention {
  /** Covers the usual lag of the purge watermark, so that most tasks succeed at once. */
  static final long TASK_DELAY_MILLIS = 10_000;

  private static final long MAX_LINGERING_KIBIBYTES = 32;

  private final FlowContext execution;

  public Retention(FlowContext execution) {
    this.execution = execution;
  }

  /**
   * Must precede any matching in the transaction, whose deliveries the limit does not yet cover.
   */
  void purgeMessages(Channel channel) {
    long limitMillis = getPurgeLimitMillis(channel);
    ExpiredMessages expired = new ExpiredMessages(execution, channel);
    if (!channel.getLog().purgeMessages(limitMillis, getUncountedPosition(channel), expired)) {
      scheduleCleanup(channel, execution.getTimeMillis());
    }
    channel.purgeRanges(limitMillis);

    long recordsUntilMillis = channel.getAttributes().getRequestRecordsUntilMillis();
    if (recordsUntilMillis != 0 && recordsUntilMillis <= execution.getTimeMillis()) {
      channel.editAttributes().clearRequestRecordsUntilMillis();
    }
  }

  public void runCleanup(Channel channel, long dueMillis) {
    if (channel.getAttributes().getCleanupDueMillis() == dueMillis) {
      channel.editAttributes().clearCleanupDueMillis();
      purgeMessages(channel);
    }
  }

  public void expirePage(Channel channel, long page) {
    List<BufferedMessage> messages = channel.getLog().readPage(page);
    long purgeTimeMillis = channel.getLog().expireIndexedPage(page, getPurgeLimitMillis(channel));
    if (purgeTimeMillis == 0) {
      new ExpiredMessages(execution, channel).onPurged(messages);
    } else {
      schedulePageExpiry(channel, page, purgeTimeMillis);
    }
  }

  public void expirePageRun(Channel channel, long id) {
    long limitMillis = getPurgeLimitMillis(channel);

    long purgeTimeMillis =
        channel
            .getLog()
            .expireRun(
                id,
                limitMillis,
                getUncountedPosition(channel),
                new ExpiredMessages(execution, channel));
    if (purgeTimeMillis != 0) {
      scheduleRunExpiry(
          channel,
          id,
          purgeTimeMillis < limitMillis
              ? execution.getTimeMillis()
              : computeDueMillis(purgeTimeMillis));
    }
  }

  /** Seals a full tail and schedules the tasks that the channel needs. */
  public void prepareForSave(Channel channel) {
    MessageLog log = channel.getLog();
    channel.completeUpgrade();
    if (channel.hasNewRepair()) {
      execution.getDueTasks().schedulePageRepair(channel);
      scheduleExpiry(channel, log.sealHiddenTail());
    }
    LiveMessages.releaseHeldMessages(execution, channel);
    UnconfirmedConsumers.removeSettled(execution, channel);
    long expiryMillis = new ExpiredMessages(execution, channel).countExpired();
    scheduleExpiry(channel, log.sealFullTail());

    if (expiryMillis != 0
        && (channel.getAttributes().getCleanupDueMillis() == 0
            || channel.getAttributes().getCleanupDueMillis()
                > expiryMillis + 2 * TASK_DELAY_MILLIS)) {
      scheduleCleanup(channel, expiryMillis + TASK_DELAY_MILLIS);
    }
    if (channel.getAttributes().getCleanupDueMillis() != 0
        || (channel.hasSubscribers() && log.getSummarizedKibibytes() <= MAX_LINGERING_KIBIBYTES)) {
      return;
    }
    long purgeTimeMillis =
        Math.max(log.getPurgeTimeMillis(), channel.getAttributes().getRequestRecordsUntilMillis());
    if (purgeTimeMillis != 0) {
      scheduleCleanup(channel, computeDueMillis(purgeTimeMillis));
    }
  }

  private static long getUncountedPosition(Channel channel) {
    long position = channel.getUnconsumedPosition();
    return position == 0 ? Long.MAX_VALUE : position;
  }

  private void scheduleExpiry(Channel channel, MessageLog.@Nullable ExpiryTask task) {
    if (task != null && task.isRun()) {
      scheduleRunExpiry(channel, task.id(), computeDueMillis(task.purgeTimeMillis()));
    } else if (task != null) {
      // A page without messages has no purge time.
      long purgeTimeMillis =
          task.purgeTimeMillis() == 0 ? execution.getTimeMillis() : task.purgeTimeMillis();
      schedulePageExpiry(channel, task.id(), purgeTimeMillis);
    }
  }

  /** An earlier task of the channel becomes stale. */
  private void scheduleCleanup(Channel channel, long dueMillis) {
    channel.editAttributes().setCleanupDueMillis(dueMillis);
    DueTask.Builder task = DueTask.newBuilder().setCleanup(channel.getRef());
    execution.getDueTasks().scheduleTask(dueMillis, task);
  }

  private void scheduleRunExpiry(Channel channel, long id, long dueMillis) {
    DueTask.Builder task = DueTask.newBuilder().setPageRunExpiry(channel.getRef()).setIndex(id);
    execution.getDueTasks().scheduleTask(dueMillis, task);
  }

  private void schedulePageExpiry(Channel channel, long page, long purgeTimeMillis) {
    DueTask.Builder task = DueTask.newBuilder().setPageExpiry(channel.getRef()).setIndex(page);
    execution.getDueTasks().scheduleTask(computeDueMillis(purgeTimeMillis), task);
  }

  /** While the watermark stands still, each attempt doubles the time since the purge was due. */
  private long computeDueMillis(long purgeTimeMillis) {
    long nowMillis = execution.getTimeMillis();
    long dueMillis = Math.max(purgeTimeMillis, 2 * nowMillis - purgeTimeMillis) + TASK_DELAY_MILLIS;
    return execution.getDueTasks().alignDeletion(dueMillis);
  }

  /**
   * The partition's own bound applies as well, because the watermark may not yet reflect a delivery
   * that has just become pending. A live or unanswered message never expires.
   */
  private long getPurgeLimitMillis(Channel channel) {
    if (channel.getAttributes().getMatchScheduled()
        || channel.getAttributes().getRepairPosition() != 0) {
      return 0;
    }
    EngineServices services = execution.getServices();
    long boundMillis =
        Math.min(
            services.outbox().getPurgeBoundMillis(),
            services.watermark().getWatermarkMillis(execution.getTransaction().getTimeOffset()));
    BufferedMessage firstLive = LiveMessages.findFirstLive(channel);
    long heldMillis =
        firstLive == null ? execution.getTimeMillis() : firstLive.getPublishTimeMillis();
    heldMillis = Math.min(heldMillis, channel.getUnansweredMessages().getFirstStartMillis());
    return Math.min(heldMillis, execution.toSlotTime(boundMillis));
  }
}
