package io.tierflow.storage.log;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Decides how much of the log to keep. It grows past its usual size only while some replica needs
 * the old entries, since a restart reads the whole log. See journal/catch-up.md.
 */
final class LogRetention {
  /** Bounds the index, which takes 12 bytes an entry. */
  private static final long MAX_ENTRY_COUNT = 4 << 20;

  volatile LongSupplier availableBytes = () -> Long.MAX_VALUE / 2;

  private final LogSettings settings;
  private final LogIndex index;
  private final long maxEntryCount;
  private final Map<Integer, Long> retainedIndexesByGroupId = new ConcurrentHashMap<>();

  /** The log exceeds its usual size for the sake of some group's retained index. */
  private volatile boolean extended;

  LogRetention(LogSettings settings, LogIndex index) {
    this(settings, index, MAX_ENTRY_COUNT);
  }

  LogRetention(LogSettings settings, LogIndex index, long maxEntryCount) {
    this.settings = settings;
    this.index = index;
    this.maxEntryCount = maxEntryCount;
  }

  long getUsualBytes() {
    return settings.retentionBytes();
  }

  /** Thread-safe. Returns whether the change may have released a segment. */
  boolean setRetainedIndex(int groupId, long retainedIndex) {
    Long previous = retainedIndexesByGroupId.put(groupId, retainedIndex);
    return extended && (previous == null || previous < retainedIndex);
  }

  /**
   * Call on the writer. Returns the size before compression above which the oldest segment must be
   * deleted.
   */
  long computeLimitBytes() {
    long firstRetainedSequence = findFirstRetainedSequence();
    long logBytes = 0;
    long plainBytes = 0;
    long retainedBytes = 0;
    for (Segment segment : index.getSegments()) {
      logBytes += segment.endOffset;
      plainBytes += segment.getPlainBytes();
      retainedBytes += segment.getSequence() >= firstRetainedSequence ? segment.getPlainBytes() : 0;
    }
    extended = retainedBytes > settings.retentionBytes();
    // No reservation can evict the log, so it takes at most half of the disk's spare space.
    long diskLimitBytes =
        Math.max(2L * settings.segmentBytes(), (logBytes + availableBytes.getAsLong()) / 2);
    long limitBytes =
        Math.min(
            (long)
                (Math.min(diskLimitBytes, settings.maxBytes()) * ((double) plainBytes / logBytes)),
            Math.max(retainedBytes, settings.retentionBytes()));
    return countEntries() > maxEntryCount ? Math.min(limitBytes, plainBytes - 1) : limitBytes;
  }

  private long findFirstRetainedSequence() {
    long sequence = Long.MAX_VALUE;
    for (Map.Entry<Integer, DurableGroup> entry : index.getGroups().entrySet()) {
      DurableGroup group = entry.getValue();
      long firstIndex =
          retainedIndexesByGroupId.getOrDefault(entry.getKey(), group.state.getBaseIndex()) + 1;
      if (group.containsEntry(firstIndex)) {
        sequence = Math.min(sequence, Segment.toSequence(group.getPosition(firstIndex)));
      }
    }
    return sequence;
  }

  private long countEntries() {
    return index.getGroups().values().stream()
        .mapToLong(group -> group.state.getLastIndex() - group.state.getBaseIndex())
        .sum();
  }
}
