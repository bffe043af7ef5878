package io.tierflow.engine.state.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.state.SlotRecords;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The groups of a channel. If they are in pages, the channel's record summarizes each page, so that
 * only a publication or a purge has to read them all.
 */
public final class SubscriberGroups
    implements ProcessMap.Layout<SubscriberGroup>, ProcessMap.PageOwner {
  /** Above every position of a message. */
  public static final long NO_POSITION = Long.MAX_VALUE;

  private static final int ALL_PAGES = -1;
  private static final long[] NO_SUMMARIES = {};

  private final Channel channel;
  private final ProcessMap<SubscriberGroup> groups;

  /** Per page, the least {@link #getFirstLivePosition(SubscriberGroup)} of its groups. */
  private long[] firstLivePositions = NO_SUMMARIES;

  /** One bit per page with a group that {@linkplain SubscriberGroup#isDelivering is delivering}. */
  private int deliveringPages;

  /** One bit per page with a group whose matching the channel's task has to continue. */
  private int unmatchedPages;

  SubscriberGroups(SlotRecords state, Channel channel, RecordReader reader) {

    this.channel = channel;
    groups = new ProcessMap<>(state, this, this, reader);
    if (groups.isPaged()) {
      deliveringPages = reader.readFixedInt();
      unmatchedPages = reader.readFixedInt();
      firstLivePositions = new long[ProcessMap.PAGE_COUNT];
      for (int page = 0; page < firstLivePositions.length; page++) {
        long position = reader.readLong();
        firstLivePositions[page] = position == 0 ? NO_POSITION : position;
      }
    } else if (channel.getAttributes().getMatchScheduled()) {
      unmatchedPages = ALL_PAGES;
    }
  }

  /** Counts the groups that are in memory, which include all that have changed. */
  public int getLoadedCount() {
    return groups.getLoadedEntries().getSize();
  }

  public SubscriberGroup getLoaded(int index) {
    return groups.getLoadedEntries().getValue(index);
  }

  /** Reads all pages, and returns a copy of the list of groups. */
  public List<SubscriberGroup> loadAll() {
    return groups.loadAllEntries().listValues();
  }

  /** Reads all pages, and returns {@link #getLoadedCount}. */
  public int loadAndCount() {
    return groups.loadAllEntries().getSize();
  }

  void removeLoaded(int index) {
    groups.getLoadedEntries().removeEntry(index);
  }

  @Override
  public ByteString createPageKey(int page) {
    return channel.startKey(RecordKind.GROUP_PAGE).addLong(page).build();
  }

  /** Returns a position from which all messages are live, or {@link #NO_POSITION}. */
  public long getFirstLivePosition() {
    long position = NO_POSITION;
    for (int pages = groups.getUnloadedPages(); pages != 0; pages &= pages - 1) {
      position = Math.min(position, firstLivePositions[Integer.numberOfTrailingZeros(pages)]);
    }
    for (int index = 0; index < getLoadedCount(); index++) {
      SubscriberGroup group = getLoaded(index);
      position = Math.min(position, getFirstLivePosition(group));
    }
    return position;
  }

  /** Returns where the group's unconsumed messages begin that were published for subscribers. */
  public long getUnconsumedLivePosition(SubscriberGroup group) {
    long cursorPosition = group.getCursor().getPosition();
    long livePosition =
        cursorPosition < channel.getLog().getEndPosition() ? channel.getLivePosition(group) : 0;
    return livePosition == 0 ? NO_POSITION : Math.max(cursorPosition, livePosition);
  }

  public boolean isPaged() {
    return groups.isPaged();
  }

  public boolean isAnyDelivering() {
    for (int index = 0; index < getLoadedCount(); index++) {
      SubscriberGroup group = getLoaded(index);
      if (group.isDelivering()) {
        return true;
      }
    }
    return (deliveringPages & groups.getUnloadedPages()) != 0;
  }

  public void markUnmatched(SubscriberGroup group) {
    unmatchedPages |= getPageMask(group);
  }

  /** Returns whether a call of {@link #takeUnmatched} will return {@code group}. */
  public boolean isUnmatched(SubscriberGroup group) {
    return (unmatchedPages & getPageMask(group)) != 0;
  }

  public boolean hasUnmatched() {
    return unmatchedPages != 0;
  }

  /** Returns the groups whose matching is to continue, of one page at most. */
  public List<SubscriberGroup> takeUnmatched() {
    int pageMask = groups.isPaged() ? Integer.lowestOneBit(unmatchedPages) : ALL_PAGES;
    unmatchedPages &= ~pageMask;
    groups.loadPages(pageMask);
    return groups.getLoadedEntries().listValues().stream()
        .filter(group -> (getPageMask(group) & pageMask) != 0)
        .toList();
  }

  @Override
  public String getProcessId(SubscriberGroup group) {
    return group.getProcessId();
  }

  @Override
  public SubscriberGroup decodeEntry(RecordReader reader, boolean isInPage) {
    SubscriberGroup group = SubscriberGroup.decode(reader);
    group.firstOpenPosition = isInPage ? reader.readLong() : 0;
    return group;
  }

  @Override
  public void encodeEntry(SubscriberGroup group, RecordWriter writer, boolean isInPage) {
    channel.getRangePages().spillRanges(group.getCursor());
    group.encode(writer);
    if (isInPage) {
      writer.writeLong(group.getFirstSubscriberKey() == 0 ? 0 : channel.getLivePosition(group));
    }
  }

  @Nullable SubscriberGroup findGroup(String processId) {
    return groups.findEntry(processId);
  }

  SubscriberGroup getGroup(String processId) {
    SubscriberGroup group = groups.findEntry(processId);
    if (group == null) {
      group = new SubscriberGroup(processId);
      groups.addEntry(group);
    }
    return group;
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  /** Reads subscribers, so it must precede saving them. */
  void saveGroups(RecordWriter writer) {
    groups.saveEntries(writer);
    if (!groups.isPaged()) {
      return;
    }
    long[] positions = new long[ProcessMap.PAGE_COUNT];
    int unloadedPages = groups.getUnloadedPages();
    Arrays.setAll(
        positions,
        page -> (unloadedPages & (1 << page)) == 0 ? NO_POSITION : firstLivePositions[page]);
    deliveringPages &= unloadedPages;
    for (int index = 0; index < getLoadedCount(); index++) {
      SubscriberGroup group = getLoaded(index);
      int page = ProcessMap.getPage(group.getProcessId());
      positions[page] = Math.min(positions[page], getFirstLivePosition(group));
      deliveringPages |= group.isDelivering() ? 1 << page : 0;
    }
    writer.writeFixedInt(deliveringPages);
    writer.writeFixedInt(unmatchedPages);
    for (long position : positions) {
      writer.writeLong(position == NO_POSITION ? 0 : position);
    }
  }

  private long getFirstLivePosition(SubscriberGroup group) {
    if (group.isAwaitingStart()) {
      return group.livePosition;
    }
    return group.hasSubscribers() && !channel.isSignal()
        ? getUnconsumedLivePosition(group)
        : NO_POSITION;
  }

  private static int getPageMask(SubscriberGroup group) {
    return 1 << ProcessMap.getPage(group.getProcessId());
  }
}
