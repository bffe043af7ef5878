package io.tierflow.node.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tierflow.gateway.event.SearchCalls;
import io.tierflow.history.search.Entity;
import io.tierflow.history.search.IndexPosition;
import io.tierflow.history.search.SearchException;
import io.tierflow.history.search.SearchException.Reason;
import io.tierflow.history.search.Searches;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.SearchAnswer;
import io.tierflow.protocol.schema.SearchAnswer.Status;
import io.tierflow.protocol.schema.SearchQuery;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the gateways' searches from one index. Thread-safe.
 *
 * @param checkpoints see {@link CheckpointReader#readCheckpoint}
 */
record IndexSearches(
    Searches searches,
    IndexFreshness freshness,
    Supplier<Future<Long>> checkpoints,
    Writer writer,
    Executor pool,
    Duration timeout) {
  /** What searches ask of the index's writer. An export's does nothing. */
  interface Writer {
    /** Runs {@code callback} once the index has all that {@code slot} has committed, if ever. */
    default void refreshSlot(int slot, Runnable callback) {}

    /** A read that began at {@code startNanos} has found the index damaged. */
    default void reportDamage(long startNanos, Exception failure) {}
  }

  private static final Logger LOG = LoggerFactory.getLogger(IndexSearches.class);

  /** An answer shares its connection with the Raft groups. */
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  private static final long MIN_RETRY_MILLIS = 50;
  private static final long MAX_RETRY_MILLIS = 500;

  private static final Set<String> OPEN_STATES =
      Set.of("ACTIVE", "CREATED", "CREATING", "ASSIGNING", "UPDATING", "COMPLETING");

  void submitQuery(SearchQuery query, Consumer<SearchAnswer> callback) {
    new Call(query, callback).submitAttempt();
  }

  /** Returns why searches are refused, or "". Blocks. */
  String findRefusal() {
    long startNanos = System.nanoTime();
    try {
      var _ = searches.withPositionCheck(freshness::requireCurrentIndex).summarizeIndex(0);
      return "";
    } catch (SearchException e) {
      reportIfDamage(startNanos, e);
      return e.getMessage() + (e.getCause() == null ? "" : ": " + e.getCause().getMessage());
    }
  }

  private void reportIfDamage(long startNanos, SearchException failure) {
    if (SqliteDatabase.isDamage(failure)) {
      writer.reportDamage(startNanos, failure);
    }
  }

  /**
   * A key is answered with NOT_FOUND only if the index has every event that its slot had when the
   * call began. Until then, and while the index lacks an end that the engine has, the call waits.
   * Its attempts do not overlap.
   */
  private final class Call {
    private final SearchQuery query;
    private final Consumer<SearchAnswer> callback;
    private final long deadlineNanos = System.nanoTime() + timeout.toNanos();
    private @Nullable Future<Long> requiredCheckpoint;
    private volatile boolean isSlotRefreshed;
    private boolean hasRequiredEvents;
    private long retryMillis = MIN_RETRY_MILLIS;

    Call(SearchQuery query, Consumer<SearchAnswer> callback) {
      this.query = query;
      this.callback = callback;
    }

    void submitAttempt() {
      try {
        pool.execute(this::runAttempt);
      } catch (RejectedExecutionException e) {
        callback.accept(SearchCalls.TOO_MANY_SEARCHES);
      }
    }

    private void runAttempt() {
      long startNanos = System.nanoTime();
      if (startNanos - deadlineNanos > 0) {
        // Its caller is about to give up, and it would delay the searches behind it.
        callback.accept(SearchCalls.TOO_MANY_SEARCHES);
        return;
      }
      try {
        callback.accept(computeAnswer());
      } catch (SearchException e) {
        reportIfDamage(startNanos, e);
        onRefusal(e);
      } catch (RuntimeException | LinkageError e) {
        LOG.error("A search has failed", e);
        callback.accept(SearchCalls.createFailure(Status.INTERNAL, "The search has failed: " + e));
      }
    }

    private SearchAnswer computeAnswer() {
      hasRequiredEvents = isSlotRefreshed;
      ObjectNode result = searchIndex(searches.withPositionCheck(this::checkPosition), query);
      if (needsEnd() && OPEN_STATES.contains(result.path("state").asText())) {
        throw new SearchException(
            Reason.PENDING, "The index does not have its end yet. Retry later", null);
      }
      ByteString json = ByteString.copyFromUtf8(result.toString());
      return json.size() <= MAX_ANSWER_BYTES
          ? SearchAnswer.newBuilder().setBody(json).build()
          : SearchCalls.createFailure(
              Status.INVALID_REQUEST,
              "The answer exceeds " + MAX_ANSWER_BYTES + " bytes. Lower page.limit");
    }

    /** An end is final, so its age does not matter. */
    private void checkPosition(IndexPosition position) {
      if (needsEnd()) {
        freshness.requireSameHistory(position);
      } else {
        freshness.requireCurrentIndex(position);
      }
      hasRequiredEvents |=
          requiredCheckpoint != null
              && requiredCheckpoint.state() == Future.State.SUCCESS
              && position.cursor().getCheckpoint() >= requiredCheckpoint.resultNow();
    }

    private boolean needsEnd() {
      return query.getKind() == SearchQuery.Kind.GET_ENDED_ITEM;
    }

    private void onRefusal(SearchException refusal) {
      Reason reason = refusal.getReason();
      boolean isUncertain = reason == Reason.NOT_FOUND && !hasRequiredEvents;
      long retryNanos = System.nanoTime() + MILLISECONDS.toNanos(retryMillis + MAX_RETRY_MILLIS);
      if ((isUncertain || (reason == Reason.PENDING && needsEnd()))
          && retryNanos - deadlineNanos < 0) {
        scheduleAttempt();
      } else if (isUncertain) {
        callback.accept(
            SearchCalls.createFailure(
                Status.UNAVAILABLE, "The index does not have the latest changes yet. Retry later"));
      } else {
        callback.accept(
            SearchCalls.createFailure(
                reason == Reason.PENDING ? Status.UNAVAILABLE : Status.valueOf(reason.name()),
                String.valueOf(refusal.getMessage())));
      }
    }

    private void scheduleAttempt() {
      if (requiredCheckpoint == null || requiredCheckpoint.state() == Future.State.FAILED) {
        requiredCheckpoint = checkpoints.get();
      }
      long delayMillis = retryMillis;
      retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
      CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();
      var _ = wakeUp.thenRun(this::submitAttempt);
      // A variable's key is a hash, and has no slot.
      if (!isSlotRefreshed && query.getEntity() != SearchQuery.Entity.VARIABLE) {
        writer.refreshSlot(
            Keys.getSlot(query.getKey()),
            () -> {
              isSlotRefreshed = true;
              wakeUp.complete(true);
            });
      }
      var _ = wakeUp.completeOnTimeout(false, delayMillis, MILLISECONDS);
    }
  }

  private static ObjectNode searchIndex(Searches searches, SearchQuery query) {
    Entity entity = Entity.valueOf(query.getEntity().name());
    return switch (query.getKind()) {
      case SEARCH_ITEMS -> searches.searchItems(entity, query.getBody().toByteArray());
      case GET_ITEM, GET_ENDED_ITEM -> searches.getItem(entity, query.getKey());
      case COUNT_DEFINITION_ELEMENTS ->
          searches.countDefinitionElements(query.getKey(), query.getBody().toByteArray());
      case COUNT_INSTANCE_ELEMENTS -> searches.countInstanceElements(query.getKey());
      case SEARCH_CALL_TREE ->
          searches.searchCallTree(entity, query.getKey(), query.getBody().toByteArray());
      case COUNT_BY_PROCESS -> searches.countRunningInstances(false, query.getBody().toByteArray());
      case COUNT_BY_VERSION -> searches.countRunningInstances(true, query.getBody().toByteArray());
      case READ_FILE, UNRECOGNIZED ->
          throw new IllegalArgumentException("The kind of search is unknown");
    };
  }
}
