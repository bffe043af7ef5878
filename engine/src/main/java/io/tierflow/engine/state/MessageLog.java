package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.schema.MessageLogRecord;
import io.tierflow.engine.schema.MessagePage;
import io.tierflow.engine.schema.MessageRecord;
import io.tierflow.engine.schema.PageSummary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The buffered messages of a channel in publication order, in three tiers.
 *
 * <ol>
 *   <li>The tail is part of the channel's record and costs no mutation of its own.
 *   <li>A full tail becomes a page record. The channel keeps a summary with fingerprints, so a page
 *       costs one put and one delete, and deduplication reads nothing.
 *   <li>Beyond a fixed number of summaries, a page gets dedup records and an expiry task instead,
 *       which keeps the channel's record small however many messages there are.
 * </ol>
 */
public final class MessageLog {
  private static final int PAGE_BITS = 8;
  private static final long FIRST_POSITION = 1L << PAGE_BITS;
  private static final int MAX_TAIL_BYTES = 800;
  private static final int MAX_SUMMARY_COUNT = 24;
  private static final int MAX_SKIPPED_PAGES = 8;

  private final WorkflowState state;
  private final Function<RecordKind, KeyBuilder> keyPrefix;
  private final MessageLogRecord.Builder record;
  private final List<MessageRecord> tail;
  private final List<PageSummary> summaries;
  private final Map<Long, List<MessageRecord>> loadedPages = new HashMap<>();

  /**
   * The outcome of {@link #search}.
   *
   * @param position that of {@code message}, or else where the search stopped
   * @param skippedExpiryMillis the latest expiry among the messages that were rejected
   */
  public record SearchResult(
      @Nullable MessageRecord message, long position, long skippedExpiryMillis) {}

  /** A page for which the caller must schedule {@link #expireIndexedPage}. */
  public record IndexedPage(long number, long purgeTimeMillis) {}

  MessageLog(
      WorkflowState state, Function<RecordKind, KeyBuilder> keyPrefix, MessageLogRecord stored) {
    this.state = state;
    this.keyPrefix = keyPrefix;
    this.record = stored.toBuilder().clearTail().clearSummaries();
    this.tail = new ArrayList<>(stored.getTailList());
    this.summaries = new ArrayList<>(stored.getSummariesList());
  }

  public boolean isEmpty() {
    return tail.isEmpty() && summaries.isEmpty() && record.getIndexedPageCount() == 0;
  }

  /** Returns the position of the next message. */
  public long getEndPosition() {
    return FIRST_POSITION + record.getEndOffset();
  }

  /** Returns a time at which every retained message has expired. */
  public long getMaxExpiryMillis() {
    long expiryMillis = record.getMaxPageExpiryMillis();
    for (MessageRecord message : tail) {
      expiryMillis = Math.max(expiryMillis, Messages.getExpiryMillis(message));
    }
    return expiryMillis;
  }

  /** Returns the time after which {@link #purge} removes all that it can, or 0 if that is none. */
  public long getPurgeTimeMillis() {
    long timeMillis = computePurgeTimeMillis(tail);
    for (PageSummary summary : summaries) {
      timeMillis = Math.max(timeMillis, summary.getPurgeTimeMillis());
    }
    return timeMillis;
  }

  /** Returns the size of the summarized pages, each rounded down. */
  public long getSummarizedKibibytes() {
    long total = 0;
    for (PageSummary summary : summaries) {
      total += summary.getSizeKibibytes();
    }
    return total;
  }

  /** Appends a message. At most one page's worth may be appended before {@link #sealFullTail}. */
  public MessageRecord append(MessageRecord.Builder message) {
    MessageRecord appended = message.setPosition(getEndPosition()).build();
    tail.add(appended);
    record.setEndOffset(record.getEndOffset() + 1);
    return appended;
  }

  /**
   * Finds the first message at or after {@code startPosition} that {@code filter} accepts. Stops
   * before the end of the log if the budget is spent, but always advances by one page.
   */
  public SearchResult search(long startPosition, Predicate<MessageRecord> filter) {
    boolean isInTail = startPosition >= record.getSealedEndPosition();
    long position = isInTail ? Math.max(startPosition, getTailPage() << PAGE_BITS) : startPosition;
    long skippedExpiryMillis = 0;
    while (position < getEndPosition()) {
      long page = findRetainedPage(position >>> PAGE_BITS);
      for (MessageRecord message : readPage(page)) {
        if (message.getPosition() < position) {
          continue;
        }
        if (filter.test(message)) {
          return new SearchResult(message, message.getPosition(), skippedExpiryMillis);
        }
        skippedExpiryMillis = Math.max(skippedExpiryMillis, Messages.getExpiryMillis(message));
      }
      position = Math.min(getEndPosition(), (page + 1) << PAGE_BITS);
      if (!state.getBudget().allowsDelivery()) {
        break;
      }
    }
    return new SearchResult(null, position, skippedExpiryMillis);
  }

  /** Returns messages that include all those with the message id or request id of {@code probe}. */
  public List<MessageRecord> findDuplicateCandidates(MessageRecord probe) {
    List<MessageRecord> candidates = new ArrayList<>(tail);
    if (summaries.isEmpty() && record.getIndexedPageCount() == 0) {
      return candidates;
    }
    List<ByteString> tokens = Messages.getTokens(probe);
    for (ByteString token : tokens) {
      int fingerprint = Messages.computeFingerprint(token);
      for (PageSummary summary : summaries) {
        if (summary.getFingerprintsList().contains(fingerprint)) {
          candidates.addAll(readPage(summary.getPage()));
        }
      }
    }
    if (record.getIndexedPageCount() > 0) {
      tokens.forEach(token -> state.getTransaction().prefetch(createDedupKey(token)));
      for (ByteString token : tokens) {
        ByteString pageKey = state.getTransaction().get(createDedupKey(token));
        if (pageKey != null) {
          candidates.addAll(readPage(KeyBuilder.readLastLong(pageKey)));
        }
      }
    }
    return candidates;
  }

  /** Removes the tail's messages and the summarized pages with a purge time before the limit. */
  public void purge(long limitMillis) {
    tail.removeIf(message -> Messages.getPurgeTimeMillis(message) < limitMillis);
    for (Iterator<PageSummary> iterator = summaries.iterator(); iterator.hasNext(); ) {
      PageSummary summary = iterator.next();
      if (summary.getPurgeTimeMillis() < limitMillis) {
        deletePage(summary.getPage());
        iterator.remove();
      }
    }
  }

  /** Removes the message at {@code position}, if it is retained. */
  public void removeMessage(long position) {
    long page = position >>> PAGE_BITS;
    List<MessageRecord> messages = page == getTailPage() ? tail : new ArrayList<>(readPage(page));
    if (messages.removeIf(message -> message.getPosition() == position) && page != getTailPage()) {
      putPage(page, messages);
    }
  }

  /** Deletes the page if its purge time is before the limit and returns 0, or else that time. */
  public long expireIndexedPage(long page, long limitMillis) {
    List<MessageRecord> messages = readPage(page);
    long purgeTimeMillis = computePurgeTimeMillis(messages);
    if (purgeTimeMillis >= limitMillis) {
      return purgeTimeMillis;
    }
    Transaction transaction = state.getTransaction();
    List<ByteString> dedupKeys = getTokens(messages).stream().map(this::createDedupKey).toList();
    dedupKeys.forEach(transaction::prefetch);
    for (ByteString dedupKey : dedupKeys) {
      // A later message may have reused the expired message id.
      if (encodePageNumber(page).equals(transaction.get(dedupKey))) {
        transaction.delete(dedupKey);
      }
    }
    deletePage(page);
    record.setIndexedPageCount(record.getIndexedPageCount() - 1);
    for (int step = 0; step < MAX_SKIPPED_PAGES && record.getIndexedPageCount() > 0; step++) {
      if (!readPage(record.getFirstIndexedPage()).isEmpty()) {
        break;
      }
      record.setFirstIndexedPage(record.getFirstIndexedPage() + 1);
    }
    return 0;
  }

  /** Moves the tail to a page record if it is full. Returns the page if it is an indexed one. */
  public @Nullable IndexedPage sealFullTail() {
    int tailBytes = 0;
    for (MessageRecord message : tail) {
      tailBytes += message.getSerializedSize();
    }
    long page = getTailPage();
    // The last index stays unused, so that the end position is always in the tail's page.
    if (tailBytes <= MAX_TAIL_BYTES && (getEndPosition() + 1) >>> PAGE_BITS == page) {
      return null;
    }
    Transaction transaction = state.getTransaction();
    List<MessageRecord> messages = List.copyOf(tail);
    long purgeTimeMillis = computePurgeTimeMillis(messages);
    record.setMaxPageExpiryMillis(getMaxExpiryMillis()).setSealedEndPosition(getEndPosition());
    record.setEndOffset(((page + 1) << PAGE_BITS) - FIRST_POSITION);
    tail.clear();
    int sizeBytes = putPage(page, messages);
    if (summaries.size() < MAX_SUMMARY_COUNT) {
      PageSummary.Builder summary =
          PageSummary.newBuilder()
              .setPage(page)
              .setPurgeTimeMillis(purgeTimeMillis)
              .setSizeKibibytes(sizeBytes / 1024);
      getTokens(messages).forEach(id -> summary.addFingerprints(Messages.computeFingerprint(id)));
      summaries.add(summary.build());
      return null;
    }
    getTokens(messages).forEach(id -> transaction.put(createDedupKey(id), encodePageNumber(page)));
    if (record.getIndexedPageCount() == 0) {
      record.setFirstIndexedPage(page);
    }
    record.setIndexedPageCount(record.getIndexedPageCount() + 1);
    return new IndexedPage(page, purgeTimeMillis);
  }

  /** Returns a position at or before the first retained message. */
  long getFirstPosition() {
    long page = findRetainedPage(0);
    return page == getTailPage() && !tail.isEmpty()
        ? tail.getFirst().getPosition()
        : page << PAGE_BITS;
  }

  MessageLogRecord save() {
    return record.addAllTail(tail).addAllSummaries(summaries).build();
  }

  private long getTailPage() {
    return getEndPosition() >>> PAGE_BITS;
  }

  /** Returns the first page at or after {@code minPage} that may hold messages. */
  private long findRetainedPage(long minPage) {
    long page =
        record.getIndexedPageCount() > 0
            ? Math.max(minPage, record.getFirstIndexedPage())
            : getTailPage();
    for (PageSummary summary : summaries) {
      if (summary.getPage() >= minPage) {
        return Math.min(page, summary.getPage());
      }
    }
    return page;
  }

  private List<MessageRecord> readPage(long page) {
    return page == getTailPage() ? tail : loadedPages.computeIfAbsent(page, this::loadPage);
  }

  private List<MessageRecord> loadPage(long page) {
    state.getBudget().chargeRead();
    MessagePage stored = state.read(createPageKey(page), MessagePage.parser());
    if (stored == null) {
      return List.of();
    }
    state.getBudget().chargeBytes(stored.getSerializedSize());
    return stored.getMessagesList();
  }

  /** Returns the size of the page's record in bytes. */
  private int putPage(long page, List<MessageRecord> messages) {
    ByteString bytes = MessagePage.newBuilder().addAllMessages(messages).build().toByteString();
    state.getTransaction().put(createPageKey(page), bytes);
    loadedPages.put(page, messages);
    return bytes.size();
  }

  private void deletePage(long page) {
    state.getTransaction().delete(createPageKey(page));
    loadedPages.put(page, List.of());
  }

  private static long computePurgeTimeMillis(List<MessageRecord> messages) {
    long timeMillis = 0;
    for (MessageRecord message : messages) {
      timeMillis = Math.max(timeMillis, Messages.getPurgeTimeMillis(message));
    }
    return timeMillis;
  }

  private static List<ByteString> getTokens(List<MessageRecord> messages) {
    List<ByteString> tokens = new ArrayList<>();
    messages.forEach(message -> tokens.addAll(Messages.getTokens(message)));
    return tokens;
  }

  private static ByteString encodePageNumber(long page) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(page).array());
  }

  private ByteString createPageKey(long page) {
    return keyPrefix.apply(RecordKind.MESSAGE_PAGE).addLong(page).build();
  }

  private ByteString createDedupKey(ByteString token) {
    return keyPrefix.apply(RecordKind.MESSAGE_DEDUP).addBytes(token.toByteArray()).build();
  }
}
