package io.tierflow.engine.state.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.schema.PageRun;
import io.tierflow.engine.state.SlotRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The buffered messages of a channel in publication order, in four tiers.
 *
 * <ol>
 *   <li>The tail is part of the channel's record and costs no mutation of its own.
 *   <li>A full tail becomes a page record. The channel keeps a summary with fingerprints, so a page
 *       costs one put and one delete, and deduplication reads nothing. From feature level 5, a key
 *       with a few messages per TTL has a short page for each.
 *   <li>Beyond a fixed number of summaries, a page is indexed: it gets dedup records and an expiry
 *       task, which keeps the channel's record small however many messages there are.
 *   <li>Once many pages are indexed, further ones form {@link PageRuns}, which expire as a whole.
 * </ol>
 */
public final class MessageLog {
  /** Above every message key. */
  public static final long NO_MESSAGE = Long.MAX_VALUE;

  static final int PAGE_BITS = 8;
  private static final long FIRST_POSITION = 1L << PAGE_BITS;
  private static final int MAX_TAIL_BYTES = 800;

  /** A shorter page costs more in keys and mutations than its rewrites in the tail would. */
  private static final int MAX_SHORT_TAIL_BYTES = 160;

  private static final int MAX_SKIPPED_PAGES = 8;
  private static final int EXPIRED_PAGES_PER_TASK = 32;
  private static final int PREFETCHED_PAGE_COUNT = 8;
  private static final int RECENT_PAGE_COUNT = 16;

  /** Covers a batch of deliveries, so only a mass return adds to {@link TimeToLiveRestarts}. */
  private static final int MAX_REWRITTEN_PAGE_COUNT = 128;

  /** The point deletes of a shorter run cost less than its two range deletions. */
  private static final int MIN_RANGE_DELETED_PAGE_COUNT = 64;

  private final SlotRecords state;
  private final Channel channel;

  /** The retained messages of the last page. */
  private final List<BufferedMessage> tail;

  /** Earlier pages that are deduplicated by fingerprint and purged on a later publish. */
  private final PageSummaries summaries;

  private final PageRuns runs;
  private final MessagePages pages;
  private final DedupRecords dedupRecords;
  private final TimeToLiveRestarts restarts = new TimeToLiveRestarts();

  /** A position is the page number times 256 plus the index in the page. 0 means none. */
  private long endPosition;

  /** The position after the preceding page's last message, where a cursor need not read it. */
  private long sealedEndPosition;

  /** No message in an earlier page expires later. */
  private long maxPageExpiryMillis;

  /** Earlier pages beyond the limit of summaries, each with dedup records and an expiry task. */
  private int indexedPageCount;

  /** At or before every indexed page, except {@link HiddenPages}, and never after the tail. */
  private long firstIndexedPage;

  /** The tail of an older record version that was hidden, until it is written as a page. */
  private List<BufferedMessage> hiddenTail = List.of();

  /**
   * The outcome of {@link #searchMessages}.
   *
   * @param position that of {@code message}, or else where the search stopped
   * @param skippedExpiryMillis the latest expiry among the messages that were rejected
   */
  public record SearchResult(
      @Nullable BufferedMessage message, long position, long skippedExpiryMillis) {}

  /**
   * A task that the caller must schedule.
   *
   * @param id a run's id for {@link #expireRun}, or else a page for {@link #expireIndexedPage}
   */
  public record ExpiryTask(boolean isRun, long id, long purgeTimeMillis) {}

  /** Receives messages that leave the log. */
  public interface PurgeListener {
    void onPurged(List<BufferedMessage> messages);
  }

  MessageLog(SlotRecords state, Channel channel, RecordReader reader) {
    this.state = state;
    this.runs = new PageRuns(channel);
    this.channel = channel;
    this.dedupRecords = new DedupRecords(state.getTransaction(), channel);
    this.pages = new MessagePages(state, channel, restarts, reader);
    this.endPosition = FIRST_POSITION + reader.readLong();
    this.sealedEndPosition = convertSealedEnd(reader.readLong(), reader.getVersion());
    this.maxPageExpiryMillis = reader.readLong();
    this.indexedPageCount = reader.readInt();
    this.firstIndexedPage = reader.readLong();
    this.summaries = new PageSummaries(reader, getTailPage(), maxPageExpiryMillis);
    this.tail = BufferedMessage.decodeList(reader, getTailPage());
    if (reader.getVersion() >= 2) {
      restarts.decode(reader);
      restarts.applyRestarts(tail);
    }
    if (reader.getVersion() < 3 && hasPages()) {
      upgradePages();
    }
  }

  public MessagePages getPages() {
    return pages;
  }

  public boolean isEmpty() {
    return tail.isEmpty() && !hasPages();
  }

  /** Returns the position of the next message. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Returns a time at which the messages before {@code position} have expired, if held or not. */
  public long getExpiryBoundMillis(long position) {
    return channel.getUnansweredMessages().mayContainMessageBefore(position)
        ? Long.MAX_VALUE
        : getMaxExpiryMillis();
  }

  /** Returns a time at which every retained message that is not held has expired. */
  public long getMaxExpiryMillis() {
    long expiryMillis = maxPageExpiryMillis;
    for (BufferedMessage message : tail) {
      expiryMillis = Math.max(expiryMillis, message.getExpiryMillis());
    }
    return expiryMillis;
  }

  /**
   * Returns the time after which {@link #purgeMessages} removes all that it can, or 0 if that is
   * none.
   */
  public long getPurgeTimeMillis() {
    return Math.max(BufferedMessage.computePurgeTimeMillis(tail), summaries.getPurgeTimeMillis());
  }

  /** Returns the size of the summarized pages, each rounded down. */
  public long getSummarizedKibibytes() {
    return summaries.getSizeKibibytes();
  }

  /** Appends a message. At most one page's worth may be appended before {@link #sealFullTail}. */
  public void appendMessage(long key, BufferedMessage message) {
    message.key = key;
    message.position = endPosition++;
    if (!channel.isSignal() && channel.getFirstHeldPosition() == 0) {
      channel.setFirstHeldPosition(message.position);
    }
    tail.add(message);
  }

  /**
   * Finds the first message at or after {@code startPosition} that {@code filter} accepts. Stops
   * before the end of the log if the budget is spent, but always advances by one page.
   */
  public SearchResult searchMessages(long startPosition, Predicate<BufferedMessage> filter) {
    boolean isInTail = startPosition >= sealedEndPosition;
    long position = isInTail ? Math.max(startPosition, getTailPage() << PAGE_BITS) : startPosition;
    long skippedExpiryMillis = 0;
    while (position < getEndPosition()) {
      long page = findRetainedPage(position >>> PAGE_BITS);
      prefetchPagesAfter(page);
      List<BufferedMessage> messages = readPage(page);
      for (int index = 0; index < messages.size(); index++) {
        BufferedMessage message = messages.get(index);
        if (message.getPosition() < position) {
          continue;
        }
        if (filter.test(message)) {
          return new SearchResult(message, message.getPosition(), skippedExpiryMillis);
        }
        long expiryMillis = channel.getUnansweredMessages().getSkippedExpiryMillis(message);
        skippedExpiryMillis = Math.max(skippedExpiryMillis, expiryMillis);
      }
      position = Math.min(getEndPosition(), (page + 1) << PAGE_BITS);
      if (!pages.allowsRead()) {
        break;
      }
    }
    return new SearchResult(null, position, skippedExpiryMillis);
  }

  /** Returns the first message at or after {@code startPosition}, whatever the budget. */
  public @Nullable BufferedMessage findMessage(long startPosition) {
    if (startPosition >= endPosition) {
      return null;
    }
    SearchResult result = searchMessages(startPosition, _ -> true);
    while (result.message() == null && result.position() < endPosition) {
      result = searchMessages(result.position(), _ -> true);
    }
    return result.message();
  }

  /** Makes the TTLs of the messages from {@code start} to {@code end} exclusive count from now. */
  public void restartTimeToLive(long start, long end, long nowMillis) {
    restartMessages(tail, start, end, nowMillis);
    long endPage = Math.min(getTailPage(), Math.ceilDiv(end, 1L << PAGE_BITS));
    long page = start < sealedEndPosition ? findRetainedPage(start >>> PAGE_BITS) : endPage;
    for (int count = 0; page < endPage; count++, page = findRetainedPage(page + 1)) {
      if (count == MAX_REWRITTEN_PAGE_COUNT || pages.mayBeLarge(page)) {
        restartRange(Math.max(start, page << PAGE_BITS), end, nowMillis);
        return;
      }
      prefetchPagesAfter(page);
      List<BufferedMessage> messages = readPage(page);
      if (restartMessages(messages, start, end, nowMillis)) {
        pages.putPage(page, messages);
        long purgeTimeMillis = BufferedMessage.computePurgeTimeMillis(messages);
        postponePurge(page, page, timeMillis -> Math.max(timeMillis, purgeTimeMillis));
      }
    }
  }

  /**
   * The result includes the latest message with the message id or request id of the probe. It is
   * valid until the log changes.
   */
  public List<BufferedMessage> findDuplicateCandidates(BufferedMessage probe) {
    if (!hasPages()) {
      return tail;
    }
    List<BufferedMessage> candidates = new ArrayList<>(tail);
    List<ByteString> tokens = probe.getTokens();
    for (ByteString token : tokens) {
      int fingerprint = BufferedMessage.computeFingerprint(token);
      for (int index = summaries.getCount() - 1; index >= 0; index--) {
        PageSummary summary = summaries.getSummary(index);
        if (summary.containsFingerprint(fingerprint)
            && DedupRecords.getTokens(readPage(summary.page)).contains(token)) {
          candidates.addAll(readPage(summary.page));
          break;
        }
      }
    }
    if (hasIndexedPages() || !runs.isEmpty()) {
      for (long page : dedupRecords.findPages(tokens, hasIndexedPages(), runs.getRuns())) {
        candidates.addAll(readPage(page));
      }
    }
    return candidates;
  }

  /** Returns the message of a request if it is in one of the last few pages. */
  public @Nullable BufferedMessage findRecentMessage(ByteString requestId) {
    long minPage = Math.max(findRetainedPage(0), getTailPage() - RECENT_PAGE_COUNT);
    for (long page = getTailPage(); page >= minPage && pages.hasReadCapacity(); page--) {
      for (BufferedMessage message : readPage(page)) {
        if (message.getRequestId().equals(requestId)) {
          return message;
        }
      }
    }
    return null;
  }

  /**
   * Removes the tail's messages and the summarized pages with a purge time before the limit.
   * Returns false if it has left pages that were too large to read.
   *
   * @param minReportedPosition {@code listener} gets at least the messages from this position on
   */
  public boolean purgeMessages(long limitMillis, long minReportedPosition, PurgeListener listener) {
    for (int index = tail.size() - 1; index >= 0; index--) {
      if (tail.get(index).getPurgeTimeMillis() < limitMillis) {
        listener.onPurged(List.of(tail.remove(index)));
      }
    }
    for (int index = 0; index < summaries.getCount(); index++) {
      PageSummary summary = summaries.getSummary(index);
      if (summary.purgeTimeMillis >= limitMillis) {
        continue;
      }
      if (summary.page >= minReportedPosition >>> PAGE_BITS) {
        if (!pages.hasReadCapacity()) {
          return false;
        }
        listener.onPurged(readPage(summary.page));
      }
      pages.deletePage(
          summary.page, summary.sizeKibibytes >= MessagePages.MAX_INLINE_VARIABLE_KIBIBYTES);
      summaries.removeSummary(index--);
    }
    return true;
  }

  /** Removes the message at {@code position}, if it is retained. */
  public void removeMessage(long position) {
    long page = position >>> PAGE_BITS;
    if (page == getTailPage()) {
      tail.removeIf(message -> message.getPosition() == position);
    } else {
      pages.removeMessage(page, position);
    }
  }

  /** Deletes the page if it is empty or due before the limit, and returns 0, or else when it is. */
  public long expireIndexedPage(long page, long limitMillis) {
    List<BufferedMessage> messages = readPage(page);
    long purgeTimeMillis = BufferedMessage.computePurgeTimeMillis(messages);
    if (!messages.isEmpty() && purgeTimeMillis >= limitMillis) {
      return purgeTimeMillis;
    }
    if (pages.hasRecord(page)) {
      deleteIndexedPage(page);
    }
    for (int step = 0; step < MAX_SKIPPED_PAGES && hasIndexedPages(); step++) {
      long firstPage = firstIndexedPage;
      if (firstPage == getTailPage() || skipUnindexedPage(firstPage) == firstPage) {
        break;
      }
    }
    return 0;
  }

  /**
   * Deletes a run whose purge time is before the limit, as far as the budget allows. Returns 0 if
   * it is gone, or else its purge time.
   *
   * @param minReportedPosition {@code listener} gets at least the messages from this position on
   */
  public long expireRun(
      long id, long limitMillis, long minReportedPosition, PurgeListener listener) {
    PageRun run = runs.getRun(id);
    if (run.getPurgeTimeMillis() >= limitMillis) {
      return run.getPurgeTimeMillis();
    }
    long page = run.getFirstPage();
    if (PageRuns.getPageCount(run) >= MIN_RANGE_DELETED_PAGE_COUNT
        && run.getEndPage() <= minReportedPosition >>> PAGE_BITS) {
      dedupRecords.deleteRun(run);
      pages.deletePages(page, run.getEndPage());
      page = run.getEndPage();
    }
    long endPage = Math.min(run.getEndPage(), page + EXPIRED_PAGES_PER_TASK);
    LongStream.range(page, endPage).forEach(pages::prefetchPage);
    while (page < endPage && (page == run.getFirstPage() || pages.allowsRead())) {
      List<BufferedMessage> messages = readPage(page);
      dedupRecords.deleteRunPage(run, messages);
      listener.onPurged(messages);
      pages.deletePage(page++);
    }
    runs.removePagesBefore(id, page);
    return page == run.getEndPage() ? 0 : run.getPurgeTimeMillis();
  }

  /** Moves the tail to a page record if it is full. Returns the task that the page needs. */
  public @Nullable ExpiryTask sealFullTail() {
    int featureLevel = state.getTransaction().getFeatureLevel();
    int maxTailBytes =
        featureLevel >= 5 && prefersShortPage() ? MAX_SHORT_TAIL_BYTES : MAX_TAIL_BYTES;
    long page = getTailPage();
    // The last index stays unused, so that the end position is always in the tail's page.
    if (BufferedMessage.estimateSizeBytes(tail) <= maxTailBytes
        && (getEndPosition() + 1) >>> PAGE_BITS == page) {
      return null;
    }
    if (featureLevel >= 5 && !hasPages() && channel.getAttributes().getRepairPosition() == 0) {
      pages.assignPrefix();
    }
    List<BufferedMessage> messages = List.copyOf(tail);
    long purgeTimeMillis = BufferedMessage.computePurgeTimeMillis(messages);

    startNextPage();
    int sizeBytes = pages.createPage(page, messages);
    long nowMillis = state.getTransaction().getTimeMillis();
    PageRun extended = runs.tryExtendRun(page, purgeTimeMillis, nowMillis);
    if (extended != null) {
      dedupRecords.putRunPage(extended, page, messages);
      return null;
    }
    // Each run costs every publish a lookup, which only its range deletions can repay.
    if (runs.hasCapacity()
        && Math.max(indexedPageCount, runs.getMaxPageCount()) >= MIN_RANGE_DELETED_PAGE_COUNT) {
      long id = state.getTransaction().generateKey();
      PageRun run = runs.startRun(id, page, purgeTimeMillis, nowMillis);
      dedupRecords.putRunPage(run, page, messages);
      return new ExpiryTask(true, run.getId(), run.getMaxPurgeTimeMillis());
    }
    if (summaries.hasCapacity()) {
      summaries.addPage(page, messages, sizeBytes);
      return null;
    }
    return indexPage(page, messages);
  }

  /** Writes the hidden tail of an older record version, if any, and returns the task it needs. */
  public @Nullable ExpiryTask sealHiddenTail() {
    if (hiddenTail.isEmpty()) {
      return null;
    }
    long page = hiddenTail.getFirst().getPosition() >>> PAGE_BITS;
    List<BufferedMessage> messages = hiddenTail;
    hiddenTail = List.of();
    pages.createPage(page, messages);
    return indexPage(page, messages);
  }

  boolean hasIndexedPages() {
    return indexedPageCount > 0;
  }

  boolean isHidden(long page) {
    return page < firstIndexedPage;
  }

  void revealPages(long firstPage) {
    firstIndexedPage = Math.min(firstIndexedPage, firstPage);
  }

  /**
   * Returns {@code page}, which precedes the tail, if it is indexed, and otherwise the next one
   * that may be. The first indexed page moves along.
   */
  long skipUnindexedPage(long page) {
    long nextPage = runs.skipRun(page);
    if (nextPage == page && (summaries.findPage(page) == page || !pages.hasRecord(page))) {
      nextPage++;
    }
    if (firstIndexedPage >= page && firstIndexedPage < nextPage) {
      firstIndexedPage = nextPage;
    }
    return nextPage;
  }

  void deleteIndexedPage(long page) {
    dedupRecords.deleteIndexedPage(page, readPage(page));
    pages.deletePage(page);
    indexedPageCount--;
  }

  /** Returns a position at or before the first retained message. */
  public long getFirstPosition() {
    long page = findRetainedPage(0);
    return page == getTailPage() && !tail.isEmpty()
        ? tail.getFirst().getPosition()
        : page << PAGE_BITS;
  }

  void saveLog(RecordWriter writer) {
    pages.encodePrefix(writer);
    writer.writeLong(endPosition - FIRST_POSITION);
    writer.writeLong(convertSealedEnd(sealedEndPosition, writer.getVersion()));
    writer.writeLong(maxPageExpiryMillis);
    writer.writeLong(indexedPageCount);
    writer.writeLong(firstIndexedPage);
    summaries.encodeSummaries(writer, getTailPage(), maxPageExpiryMillis);
    BufferedMessage.encodeList(tail, writer, getTailPage());
    if (!restarts.isEmpty()) {
      restarts.removeRestartsBefore(isEmpty() ? endPosition : getFirstPosition());
    }
    restarts.encode(writer);
  }

  /** Encodes or decodes it. From record version 5, it is stored as its distance from the end. */
  private long convertSealedEnd(long value, int version) {
    return version < 5 || value == 0 ? value : endPosition + 1 - value;
  }

  /**
   * Returns whether a message is better written once, as a short page, than again with each later
   * one. That needs a few messages per TTL, which a subscriber takes as they arrive. See
   * journal/bytes-per-message.md.
   */
  private boolean prefersShortPage() {
    return summaries.isRateLow(tail, state.getTransaction().getTimeMillis())
        && !hasIndexedPages()
        && runs.isEmpty()
        && channel.hasSubscribers()
        && !channel.isSignal();
  }

  /** A hidden tail stays hidden, as an indexed page, so that new messages are visible at once. */
  private void upgradePages() {
    channel.editAttributes().setLargePageEnd(getTailPage());
    if (!hasIndexedPages() || channel.isSignal()) {
      return;
    }
    channel.editAttributes().setRepairPosition(FIRST_POSITION);
    if (firstIndexedPage > getTailPage() && !tail.isEmpty()) {
      hiddenTail = List.copyOf(tail);
      pages.addUnwrittenPage(getTailPage(), hiddenTail);
      startNextPage();
    }
    revealPages(getTailPage());
  }

  private void startNextPage() {
    maxPageExpiryMillis = getMaxExpiryMillis();
    sealedEndPosition = endPosition;
    endPosition = (getTailPage() + 1) << PAGE_BITS;
    tail.clear();
  }

  private ExpiryTask indexPage(long page, List<BufferedMessage> messages) {
    dedupRecords.putIndexedPage(page, messages);
    if (indexedPageCount == 0) {
      firstIndexedPage = page;
    }
    indexedPageCount++;
    return new ExpiryTask(false, page, BufferedMessage.computePurgeTimeMillis(messages));
  }

  /** Returns whether an expiry has changed. */
  private boolean restartMessages(
      List<BufferedMessage> messages, long start, long end, long nowMillis) {
    boolean hasChanged = false;
    for (BufferedMessage message : messages) {
      if (message.position >= start
          && message.position < end
          && message.restartTimeToLive(nowMillis)) {
        hasChanged = true;
        if (message.position < sealedEndPosition) {
          maxPageExpiryMillis = Math.max(maxPageExpiryMillis, message.getExpiryMillis());
        }
      }
    }
    return hasChanged;
  }

  /** Restarts TTLs without rewriting pages, so their purge times become upper bounds. */
  private void restartRange(long start, long end, long nowMillis) {
    BufferedMessage first = findMessage(start);
    long maxDelayMillis = first == null ? 0 : nowMillis - first.getPublishTimeMillis();
    if (maxDelayMillis > 0) {
      restarts.addRestart(start, end, nowMillis);
      pages.applyRestarts();
      maxPageExpiryMillis += maxDelayMillis;
      postponePurge(start >>> PAGE_BITS, end >>> PAGE_BITS, millis -> millis + maxDelayMillis);
    }
  }

  private void postponePurge(long firstPage, long lastPage, LongUnaryOperator update) {
    runs.postponePurge(firstPage, lastPage, update);
    summaries.postponePurge(firstPage, lastPage, update);
  }

  private boolean hasPages() {
    return !summaries.isEmpty() || indexedPageCount > 0 || !runs.isEmpty();
  }

  long getTailPage() {
    return getEndPosition() >>> PAGE_BITS;
  }

  /** Returns the first page at or after {@code minPage} that may hold messages. */
  private long findRetainedPage(long minPage) {
    long page = indexedPageCount > 0 ? Math.max(minPage, firstIndexedPage) : getTailPage();
    return Math.min(page, Math.min(runs.findPage(minPage), summaries.findPage(minPage)));
  }

  /** A consumer that is behind would otherwise repeat its transaction for each page. */
  private void prefetchPagesAfter(long page) {
    if (page == getTailPage() || pages.isLoaded(page)) {
      return;
    }
    long next = findRetainedPage(page + 1);
    for (int count = 0; count < PREFETCHED_PAGE_COUNT && next < getTailPage(); count++) {
      pages.prefetchPage(next);
      next = findRetainedPage(next + 1);
    }
  }

  public List<BufferedMessage> readPage(long page) {
    return page == getTailPage() ? tail : pages.readPage(page);
  }
}
