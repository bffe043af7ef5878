package io.tierflow.engine.state.message;

import io.tierflow.engine.schema.PageRun;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a {@link MessageLog}: consecutive pages that expire together. A run's pages and its
 * dedup records are two key ranges, so its expiry needs neither a read nor a delete per message.
 *
 * <p>A run keeps a page for at most twice the time that the page needs. With one TTL, a busy
 * channel therefore has two runs, and a publish looks its id up in each.
 */
final class PageRuns {
  /** Bounds the lookups of a publish. */
  private static final int MAX_RUN_COUNT = 3;

  private final Channel channel;

  PageRuns(Channel channel) {
    this.channel = channel;
  }

  boolean isEmpty() {
    return channel.getAttributes().getPageRunsCount() == 0;
  }

  List<PageRun> getRuns() {
    return channel.getAttributes().getPageRunsList();
  }

  static long getPageCount(PageRun run) {
    return run.getEndPage() - run.getFirstPage();
  }

  long getMaxPageCount() {
    long maxCount = 0;
    for (PageRun run : getRuns()) {
      maxCount = Math.max(maxCount, getPageCount(run));
    }
    return maxCount;
  }

  /** Adds {@code page} to the last run and returns that, or returns null if it does not fit. */
  @Nullable PageRun tryExtendRun(long page, long purgeTimeMillis, long nowMillis) {
    if (isEmpty() || getRuns().getLast().getEndPage() != page) {
      return null;
    }
    PageRun last = getRuns().getLast();
    if (purgeTimeMillis > last.getMaxPurgeTimeMillis()
        || last.getMaxPurgeTimeMillis() > doubleRetention(purgeTimeMillis, nowMillis)) {
      return null;
    }
    PageRun extended =
        last.toBuilder()
            .setEndPage(page + 1)
            .setPurgeTimeMillis(Math.max(last.getPurgeTimeMillis(), purgeTimeMillis))
            .build();
    channel.editAttributes().setPageRuns(channel.getAttributes().getPageRunsCount() - 1, extended);
    return extended;
  }

  boolean hasCapacity() {
    return channel.getAttributes().getPageRunsCount() < MAX_RUN_COUNT;
  }

  PageRun startRun(long id, long page, long purgeTimeMillis, long nowMillis) {
    PageRun run =
        PageRun.newBuilder()
            .setId(id)
            .setFirstPage(page)
            .setEndPage(page + 1)
            .setPurgeTimeMillis(purgeTimeMillis)
            .setMaxPurgeTimeMillis(doubleRetention(purgeTimeMillis, nowMillis))
            .build();
    channel.editAttributes().addPageRuns(run);
    return run;
  }

  PageRun getRun(long id) {
    return channel.getAttributes().getPageRuns(getIndex(id));
  }

  /** Removes the run's pages before {@code firstPage}, and the run if none remains. */
  void removePagesBefore(long id, long firstPage) {
    int index = getIndex(id);
    PageRun run = channel.getAttributes().getPageRuns(index);
    if (firstPage == run.getEndPage()) {
      channel.editAttributes().removePageRuns(index);
    } else {
      // A page that joined now would delay the expiry of the remaining ones.
      channel
          .editAttributes()
          .setPageRuns(index, run.toBuilder().setFirstPage(firstPage).clearMaxPurgeTimeMillis());
    }
  }

  /** Updates the purge time of each run with a page from {@code firstPage} to {@code lastPage}. */
  void postponePurge(long firstPage, long lastPage, LongUnaryOperator update) {
    for (int index = 0; index < channel.getAttributes().getPageRunsCount(); index++) {
      PageRun run = channel.getAttributes().getPageRuns(index);
      if (run.getEndPage() > firstPage && run.getFirstPage() <= lastPage) {
        channel
            .editAttributes()
            .setPageRuns(
                index,
                run.toBuilder().setPurgeTimeMillis(update.applyAsLong(run.getPurgeTimeMillis())));
      }
    }
  }

  /** Returns the page after the run that contains {@code page}, or else {@code page}. */
  long skipRun(long page) {
    return getRuns().stream()
        .filter(run -> run.getFirstPage() <= page && page < run.getEndPage())
        .mapToLong(PageRun::getEndPage)
        .findFirst()
        .orElse(page);
  }

  /** Returns the first page of any run at or after {@code minPage}, or {@link Long#MAX_VALUE}. */
  long findPage(long minPage) {
    for (int index = 0; index < channel.getAttributes().getPageRunsCount(); index++) {
      PageRun run = channel.getAttributes().getPageRuns(index);
      if (run.getEndPage() > minPage) {
        return Math.max(minPage, run.getFirstPage());
      }
    }
    return Long.MAX_VALUE;
  }

  private int getIndex(long id) {
    int index = 0;
    while (channel.getAttributes().getPageRuns(index).getId() != id) {
      index++;
    }
    return index;
  }

  private static long doubleRetention(long purgeTimeMillis, long nowMillis) {
    return purgeTimeMillis + Math.max(0, purgeTimeMillis - nowMillis);
  }
}
