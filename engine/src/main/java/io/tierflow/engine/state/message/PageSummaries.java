package io.tierflow.engine.state.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The summaries of a {@link MessageLog}, in the order of their pages. From record version 5 they
 * are stored in reverse, each relative to the next, which mostly leaves zeros and short intervals.
 */
final class PageSummaries {
  private static final int MAX_COUNT = 24;

  /**
   * A key with more pages per TTL is busy, and saves mutations and summaries by filling each page.
   */
  private static final int MAX_SHORT_PAGE_COUNT = 16;

  private final List<PageSummary> summaries;

  /** The other parameters are those of {@link #encodeSummaries}. */
  PageSummaries(RecordReader reader, long tailPage, long maxExpiryMillis) {
    int count = reader.readInt();
    summaries = new ArrayList<>(count + 1);
    long nextPage = tailPage;
    long nextMillis = maxExpiryMillis;
    for (int index = 0; index < count; index++) {
      PageSummary summary = PageSummary.decode(reader, nextPage, nextMillis);
      summaries.add(summary);
      nextPage = summary.page;
      nextMillis = summary.purgeTimeMillis;
    }
    if (reader.getVersion() >= 5) {
      Collections.reverse(summaries);
    }
  }

  void encodeSummaries(RecordWriter writer, long tailPage, long maxExpiryMillis) {
    int count = summaries.size();
    writer.writeLong(count);
    long nextPage = tailPage;
    long nextMillis = maxExpiryMillis;
    for (int index = 0; index < count; index++) {
      PageSummary summary = summaries.get(writer.getVersion() >= 5 ? count - 1 - index : index);
      summary.encode(writer, nextPage, nextMillis);
      nextPage = summary.page;
      nextMillis = summary.purgeTimeMillis;
    }
  }

  boolean isEmpty() {
    return summaries.isEmpty();
  }

  int getCount() {
    return summaries.size();
  }

  PageSummary getSummary(int index) {
    return summaries.get(index);
  }

  void removeSummary(int index) {
    summaries.remove(index);
  }

  boolean hasCapacity() {
    return summaries.size() < MAX_COUNT;
  }

  /**
   * Returns whether the last message of {@code tail} overlaps an earlier one, and pages at the mean
   * interval so far would be few while it is retained.
   */
  boolean isRateLow(List<BufferedMessage> tail, long nowMillis) {
    int intervalCount = summaries.size() + tail.size() - 1;
    if (tail.isEmpty() || intervalCount == 0 || intervalCount > MAX_SHORT_PAGE_COUNT) {
      return false;
    }
    long firstMillis =
        summaries.isEmpty()
            ? tail.getFirst().getPurgeTimeMillis()
            : summaries.getFirst().purgeTimeMillis;
    long lastMillis = tail.getLast().getPurgeTimeMillis();
    return (lastMillis - firstMillis) / intervalCount
        >= (lastMillis - nowMillis) / MAX_SHORT_PAGE_COUNT;
  }

  /** {@code page} must follow all others. */
  void addPage(long page, List<BufferedMessage> messages, int sizeBytes) {
    List<ByteString> tokens = DedupRecords.getTokens(messages);
    int[] fingerprints = new int[tokens.size()];
    Arrays.setAll(fingerprints, index -> BufferedMessage.computeFingerprint(tokens.get(index)));
    long purgeTimeMillis = BufferedMessage.computePurgeTimeMillis(messages);
    summaries.add(new PageSummary(page, purgeTimeMillis, sizeBytes / 1024, fingerprints));
  }

  /** Returns the first page at or after {@code minPage}, or {@link Long#MAX_VALUE}. */
  long findPage(long minPage) {
    for (int index = 0; index < summaries.size(); index++) {
      if (summaries.get(index).page >= minPage) {
        return summaries.get(index).page;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the latest purge time, or 0. */
  long getPurgeTimeMillis() {
    long timeMillis = 0;
    for (int index = 0; index < summaries.size(); index++) {
      timeMillis = Math.max(timeMillis, summaries.get(index).purgeTimeMillis);
    }
    return timeMillis;
  }

  /** Returns the size of the pages, each rounded down. */
  long getSizeKibibytes() {
    long total = 0;
    for (int index = 0; index < summaries.size(); index++) {
      total += summaries.get(index).sizeKibibytes;
    }
    return total;
  }

  /** Updates the purge times of the pages from {@code firstPage} to {@code lastPage}. */
  void postponePurge(long firstPage, long lastPage, LongUnaryOperator update) {
    summaries.replaceAll(summary ->
        summary.page >= firstPage && summary.page <= lastPage
            ? summary.withPurgeTime(update.applyAsLong(summary.purgeTimeMillis))
            : summary);
  }
}
