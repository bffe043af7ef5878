package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.schema.PageRun;
import io.tierflow.runtime.KeyRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The buffered messages of a channel in publication order, in four tiers.
 *
 * <ol>
 *   <li>The tail is part of the channel's record and costs no mutation of its own.
 *   <li>A full tail becomes a page record. The channel keeps a summary with fingerprints, so a page
 *       costs one put and one delete, and deduplication reads nothing.
 *   <li>Beyond a fixed number of summaries, a page is indexed: it gets dedup records and an expiry
 *       task, which keeps the channel's record small however many messages there are.
 *   <li>Once many pages are indexed, further ones form {@link PageRuns}, which expire as a whole.
 * </ol>
 */
public final class MessageLog {
  private static final int PAGE_BITS = 8;
  private static final long FIRST_POSITION = 1L << PAGE_BITS;
  private static final int MAX_TAIL_BYTES = 800;
  private static final int MAX_SUMMARY_COUNT = 24;
  private static final int MAX_SKIPPED_PAGES = 8;
  private static final int EXPIRED_PAGES_PER_TASK = 32;
  private static final int PREFETCHED_PAGE_COUNT = 8;
  private static final int RECENT_PAGE_COUNT = 16;

  /** The point deletes of a shorter run cost less than its two range deletions. */
  private static final int MIN_RANGE_DELETED_PAGE_COUNT = 64;

  private final WorkflowState state;
  private final Channel channel;

  /** The retained messages of the last page. */
  private final List<BufferedMessage> tail;

  /** Earlier pages that are deduplicated by fingerprint and purged on a later publish. */
  private final List<PageSummary> summaries = new ArrayList<>();

  private final PageRuns runs;
  private final Map<Long, List<BufferedMessage>> loadedPages = new HashMap<>();
  private final TimeToLiveRestarts restarts = new TimeToLiveRestarts();

  /** A position is the page number times 256 plus the index in the page. 0 means none. */
  private long endPosition;

  /** The position after the preceding page's last message, where a cursor need not read it. */
  private long sealedEndPosition;

  /** No message in an earlier page expires later. */
  private long maxPageExpiryMillis;

  /** Earlier pages beyond the limit of summaries, each with dedup records and an expiry task. */
  private int indexedPageCount;

  private long firstIndexedPage;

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

  MessageLog(WorkflowState state, Channel channel, RecordReader reader) {
    this.state = state;
    this.runs = new PageRuns(channel.getAttributes());
    this.channel = channel;
    this.endPosition = FIRST_POSITION + reader.readLong();
    this.sealedEndPosition = reader.readLong();
    this.maxPageExpiryMillis = reader.readLong();
    this.indexedPageCount = reader.readInt();
    this.firstIndexedPage = reader.readLong();
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      summaries.add(PageSummary.decode(reader));
    }
    this.tail = BufferedMessage.decodeList(reader);
    if (reader.getVersion() >= 2) {
      restarts.decode(reader);
      restarts.applyRestarts(tail);
    }
  }

  public boolean isEmpty() {
    return tail.isEmpty() && !hasPages();
  }

  /** Returns the position of the next message. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Returns a time at which every retained message has expired. */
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
    long timeMillis = computePurgeTimeMillis(tail);
    for (PageSummary summary : summaries) {
      timeMillis = Math.max(timeMillis, summary.purgeTimeMillis);
    }
    return timeMillis;
  }

  /** Returns the size of the summarized pages, each rounded down. */
  public long getSummarizedKibibytes() {
    long total = 0;
    for (PageSummary summary : summaries) {
      total += summary.sizeKibibytes;
    }
    return total;
  }

  /** Appends a message. At most one page's worth may be appended before {@link #sealFullTail}. */
  public void appendMessage(long key, BufferedMessage message) {
    message.key = key;
    message.position = endPosition++;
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
      for (BufferedMessage message : readPage(page)) {
        if (message.getPosition() < position) {
          continue;
        }
        if (filter.test(message)) {
          return new SearchResult(message, message.getPosition(), skippedExpiryMillis);
        }
        skippedExpiryMillis = Math.max(skippedExpiryMillis, message.getExpiryMillis());
      }
      position = Math.min(getEndPosition(), (page + 1) << PAGE_BITS);
      if (!state.getBudget().allowsDelivery()) {
        break;
      }
    }
    return new SearchResult(null, position, skippedExpiryMillis);
  }

  /** Returns the first message at or after {@code startPosition}, whatever the budget. */
  public @Nullable BufferedMessage findMessage(long startPosition) {
    SearchResult result = searchMessages(startPosition, _ -> true);
    while (result.message() == null && result.position() < endPosition) {
      result = searchMessages(result.position(), _ -> true);
    }
    return result.message();
  }

  /** Makes the TTLs of the messages from {@code start} to {@code end} exclusive count from now. */
  public void restartTimeToLive(long start, long end, long nowMillis) {
    BufferedMessage first = findMessage(start);
    long maxDelayMillis = first == null ? 0 : nowMillis - first.getPublishTimeMillis();
    if (maxDelayMillis == 0) {
      return;
    }
    restarts.addRestart(start, end, nowMillis);
    restarts.applyRestarts(tail);
    loadedPages.values().forEach(restarts::applyRestarts);
    if (start < sealedEndPosition) {
      maxPageExpiryMillis += maxDelayMillis;
      runs.postponePurge(start >>> PAGE_BITS, maxDelayMillis);
      summaries.replaceAll(summary ->
          summary.page >= start >>> PAGE_BITS ? summary.postponePurge(maxDelayMillis) : summary);
    }
  }

  /** Returns messages that include all those with the message id or request id of {@code probe}. */
  public List<BufferedMessage> findDuplicateCandidates(BufferedMessage probe) {
    List<BufferedMessage> candidates = new ArrayList<>(tail);
    if (!hasPages()) {
      return candidates;
    }
    List<ByteString> tokens = probe.getTokens();
    for (ByteString token : tokens) {
      int fingerprint = BufferedMessage.computeFingerprint(token);
      for (PageSummary summary : summaries) {
        if (summary.containsFingerprint(fingerprint)) {
          candidates.addAll(readPage(summary.page));
        }
      }
    }
    List<ByteString> dedupKeys = new ArrayList<>();
    for (ByteString token : tokens) {
      if (indexedPageCount > 0) {
        dedupKeys.add(createDedupKey(token));
      }
      for (PageRun run : runs.getRuns()) {
        dedupKeys.add(createDedupKey(run, token));
      }
    }
    for (ByteString dedupKey : dedupKeys) {
      state.getTransaction().prefetchKey(dedupKey);
    }
    for (ByteString dedupKey : dedupKeys) {
      ByteString pageNumber = state.getTransaction().get(dedupKey);
      if (pageNumber != null) {
        candidates.addAll(readPage(KeyBuilder.readLastLong(pageNumber)));
      }
    }
    return candidates;
  }

  /** Returns the message of a request if it is in one of the last few pages. */
  public @Nullable BufferedMessage findRecentMessage(ByteString requestId) {
    long minPage = Math.max(findRetainedPage(0), getTailPage() - RECENT_PAGE_COUNT);
    for (long page = getTailPage(); page >= minPage; page--) {
      for (BufferedMessage message : readPage(page)) {
        if (message.getRequestId().equals(requestId)) {
          return message;
        }
      }
    }
    return null;
  }

  /** Removes the tail's messages and the summarized pages with a purge time before the limit. */
  public void purgeMessages(long limitMillis) {
    for (int index = tail.size() - 1; index >= 0; index--) {
      if (tail.get(index).getPurgeTimeMillis() < limitMillis) {
        tail.remove(index);
      }
    }
    for (Iterator<PageSummary> iterator = summaries.iterator(); iterator.hasNext(); ) {
      PageSummary summary = iterator.next();
      if (summary.purgeTimeMillis < limitMillis) {
        deletePage(summary.page);
        iterator.remove();
      }
    }
  }

  /**
   * Returns what {@link #purgeMessages} removes from the pages that reach {@code startPosition}.
   */
  public List<BufferedMessage> listPurgeable(long startPosition, long limitMillis) {
    List<BufferedMessage> messages = new ArrayList<>();
    for (PageSummary summary : summaries) {
      if (summary.purgeTimeMillis < limitMillis && summary.page >= startPosition >>> PAGE_BITS) {
        messages.addAll(readPage(summary.page));
      }
    }
    tail.stream().filter(next -> next.getPurgeTimeMillis() < limitMillis).forEach(messages::add);
    return messages;
  }

  /** Removes the message at {@code position}, if it is retained. */
  public void removeMessage(long position) {
    long page = position >>> PAGE_BITS;
    List<BufferedMessage> messages = page == getTailPage() ? tail : new ArrayList<>(readPage(page));
    if (messages.removeIf(message -> message.getPosition() == position) && page != getTailPage()) {
      putPage(page, messages);
    }
  }

  /** Deletes the page if its purge time is before the limit and returns 0, or else that time. */
  public long expireIndexedPage(long page, long limitMillis) {
    List<BufferedMessage> messages = readPage(page);
    long purgeTimeMillis = computePurgeTimeMillis(messages);
    if (purgeTimeMillis >= limitMillis) {
      return purgeTimeMillis;
    }
    Transaction transaction = state.getTransaction();
    List<ByteString> dedupKeys = getTokens(messages).stream().map(this::createDedupKey).toList();
    dedupKeys.forEach(transaction::prefetchKey);
    for (ByteString dedupKey : dedupKeys) {
      // A later message may have reused the expired message id.
      if (encodePageNumber(page).equals(transaction.get(dedupKey))) {
        transaction.delete(dedupKey);
      }
    }
    deletePage(page);
    indexedPageCount--;
    for (int step = 0; step < MAX_SKIPPED_PAGES && indexedPageCount > 0; step++) {
      if (!readPage(firstIndexedPage).isEmpty()) {
        break;
      }
      firstIndexedPage++;
    }
    return 0;
  }

  /**
   * Deletes a run whose purge time is before the limit, as far as the budget allows. Returns 0 if
   * it is gone, or else its purge time.
   *
   * @param minReportedPosition {@code onPurged} gets at least the messages from this position on
   */
  public long expireRun(
      long id,
      long limitMillis,
      long minReportedPosition,
      Consumer<List<BufferedMessage>> onPurged) {
    PageRun run = runs.getRun(id);
    if (run.getPurgeTimeMillis() >= limitMillis) {
      return run.getPurgeTimeMillis();
    }
    Transaction transaction = state.getTransaction();
    long page = run.getFirstPage();
    if (PageRuns.getPageCount(run) >= MIN_RANGE_DELETED_PAGE_COUNT
        && run.getEndPage() <= minReportedPosition >>> PAGE_BITS) {
      KeyRange dedupRange = channel.startKey(RecordKind.RUN_DEDUP).addLong(id).buildRange();
      transaction.deleteRange(dedupRange.start(), dedupRange.end());
      transaction.deleteRange(createPageKey(page), createPageKey(run.getEndPage()));
      page = run.getEndPage();
    }
    long endPage = Math.min(run.getEndPage(), page + EXPIRED_PAGES_PER_TASK);
    LongStream.range(page, endPage).forEach(next -> transaction.prefetchKey(createPageKey(next)));
    while (page < endPage && (page == run.getFirstPage() || state.getBudget().allowsDelivery())) {
      List<BufferedMessage> messages = readPage(page);
      getTokens(messages).forEach(token -> transaction.delete(createDedupKey(run, token)));
      onPurged.accept(messages);
      deletePage(page++);
    }
    runs.removePagesBefore(id, page);
    return page == run.getEndPage() ? 0 : run.getPurgeTimeMillis();
  }

  /** Moves the tail to a page record if it is full. Returns the task that the page needs. */
  public @Nullable ExpiryTask sealFullTail() {
    int tailBytes = BufferedMessage.estimateSizeBytes(tail);
    long page = getTailPage();
    // The last index stays unused, so that the end position is always in the tail's page.
    if (tailBytes <= MAX_TAIL_BYTES && (getEndPosition() + 1) >>> PAGE_BITS == page) {
      return null;
    }
    Transaction transaction = state.getTransaction();
    List<BufferedMessage> messages = List.copyOf(tail);
    long purgeTimeMillis = computePurgeTimeMillis(messages);
    maxPageExpiryMillis = getMaxExpiryMillis();
    sealedEndPosition = endPosition;
    endPosition = (page + 1) << PAGE_BITS;
    tail.clear();
    int sizeBytes = putPage(page, messages);
    long nowMillis = transaction.getTimeMillis();
    PageRun extended = runs.tryExtendRun(page, purgeTimeMillis, nowMillis);
    if (extended != null) {
      putDedupRecords(extended, page, messages);
      return null;
    }
    // Each run costs every publish a lookup, which only its range deletions can repay.
    if (runs.hasCapacity()
        && Math.max(indexedPageCount, runs.getMaxPageCount()) >= MIN_RANGE_DELETED_PAGE_COUNT) {
      PageRun run = runs.startRun(transaction.generateKey(), page, purgeTimeMillis, nowMillis);
      putDedupRecords(run, page, messages);
      return new ExpiryTask(true, run.getId(), run.getMaxPurgeTimeMillis());
    }
    if (summaries.size() < MAX_SUMMARY_COUNT) {
      List<ByteString> tokens = getTokens(messages);
      int[] fingerprints = new int[tokens.size()];
      Arrays.setAll(fingerprints, index -> BufferedMessage.computeFingerprint(tokens.get(index)));
      summaries.add(new PageSummary(page, purgeTimeMillis, sizeBytes / 1024, fingerprints));
      return null;
    }
    getTokens(messages).forEach(id -> transaction.put(createDedupKey(id), encodePageNumber(page)));
    if (indexedPageCount == 0) {
      firstIndexedPage = page;
    }
    indexedPageCount++;
    return new ExpiryTask(false, page, purgeTimeMillis);
  }

  /** Returns a position at or before the first retained message. */
  long getFirstPosition() {
    long page = findRetainedPage(0);
    return page == getTailPage() && !tail.isEmpty()
        ? tail.getFirst().getPosition()
        : page << PAGE_BITS;
  }

  void saveLog(RecordWriter writer) {
    writer.writeLong(endPosition - FIRST_POSITION);
    writer.writeLong(sealedEndPosition);
    writer.writeLong(maxPageExpiryMillis);
    writer.writeLong(indexedPageCount);
    writer.writeLong(firstIndexedPage);
    writer.writeLong(summaries.size());
    for (PageSummary summary : summaries) {
      summary.encode(writer);
    }
    BufferedMessage.encodeList(tail, writer);
    if (!restarts.isEmpty()) {
      restarts.removeRestartsBefore(isEmpty() ? endPosition : getFirstPosition());
    }
    restarts.encode(writer);
  }

  private boolean hasPages() {
    return !summaries.isEmpty() || indexedPageCount > 0 || !runs.isEmpty();
  }

  private void putDedupRecords(PageRun run, long page, List<BufferedMessage> messages) {
    ByteString pageNumber = encodePageNumber(page);
    for (ByteString token : getTokens(messages)) {
      state.getTransaction().put(createDedupKey(run, token), pageNumber);
    }
  }

  private long getTailPage() {
    return getEndPosition() >>> PAGE_BITS;
  }

  /** Returns the first page at or after {@code minPage} that may hold messages. */
  private long findRetainedPage(long minPage) {
    long page = indexedPageCount > 0 ? Math.max(minPage, firstIndexedPage) : getTailPage();
    page = Math.min(page, runs.findPage(minPage));
    for (PageSummary summary : summaries) {
      if (summary.page >= minPage) {
        return Math.min(page, summary.page);
      }
    }
    return page;
  }

  /** A consumer that is behind would otherwise repeat its transaction for each page. */
  private void prefetchPagesAfter(long page) {
    if (page == getTailPage() || loadedPages.containsKey(page)) {
      return;
    }
    long next = findRetainedPage(page + 1);
    for (int count = 0; count < PREFETCHED_PAGE_COUNT && next < getTailPage(); count++) {
      state.getTransaction().prefetchKey(createPageKey(next));
      next = findRetainedPage(next + 1);
    }
  }

  public List<BufferedMessage> readPage(long page) {
    return page == getTailPage() ? tail : loadedPages.computeIfAbsent(page, this::loadPage);
  }

  private List<BufferedMessage> loadPage(long page) {
    state.getBudget().chargeRead();
    ByteString stored = state.getTransaction().get(createPageKey(page));
    if (stored == null) {
      return List.of();
    }
    List<BufferedMessage> messages =
        BufferedMessage.decodeList(new RecordReader(RecordSection.copyFrom(stored)));
    restarts.applyRestarts(messages);
    return messages;
  }

  /** Returns the size of the page's record in bytes. */
  private int putPage(long page, List<BufferedMessage> messages) {
    RecordWriter writer = new RecordWriter(BufferedMessage.estimateSizeBytes(messages));
    BufferedMessage.encodeList(messages, writer);
    ByteString bytes = writer.toSection().asByteString();
    state.getTransaction().put(createPageKey(page), bytes);
    loadedPages.put(page, messages);
    return bytes.size();
  }

  private void deletePage(long page) {
    state.getTransaction().delete(createPageKey(page));
    loadedPages.put(page, List.of());
  }

  private static long computePurgeTimeMillis(List<BufferedMessage> messages) {
    long timeMillis = 0;
    for (BufferedMessage message : messages) {
      timeMillis = Math.max(timeMillis, message.getPurgeTimeMillis());
    }
    return timeMillis;
  }

  private static List<ByteString> getTokens(List<BufferedMessage> messages) {
    List<ByteString> tokens = new ArrayList<>();
    messages.forEach(message -> tokens.addAll(message.getTokens()));
    return tokens;
  }

  private static ByteString encodePageNumber(long page) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(page).array());
  }

  private ByteString createPageKey(long page) {
    return channel.startKey(RecordKind.MESSAGE_PAGE).addLong(page).build();
  }

  private ByteString createDedupKey(PageRun run, ByteString token) {
    KeyBuilder key = channel.startKey(RecordKind.RUN_DEDUP).addLong(run.getId());
    return key.addBytes(token.toByteArray()).build();
  }

  private ByteString createDedupKey(ByteString token) {
    return channel.startKey(RecordKind.MESSAGE_DEDUP).addBytes(token.toByteArray()).build();
  }
}
