package io.tierflow.gateway.event;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Histories;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SearchAnswer;
import io.tierflow.protocol.schema.SearchAnswer.Status;
import io.tierflow.protocol.schema.SearchQuery;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries searches from a gateway to the node of the index. Confined to the loop of its context.
 */
public final class SearchCalls {
  public static final SearchAnswer NO_LOCAL_INDEX =
      createFailure(Status.UNAVAILABLE, "The index is moving to another node. Retry later");

  public static final SearchAnswer TOO_MANY_SEARCHES =
      createFailure(Status.UNAVAILABLE, "Too many searches wait for the index. Retry later");

  private static final int MAX_PENDING_COUNT = 256;

  private record PendingCall(int nodeId, EventLoop.Timer timer, Consumer<SearchAnswer> callback) {}

  private final LoopContext context;
  private final Supplier<Metadata> metadata;
  private final Supplier<@Nullable CallResult> clusterRefusal;
  private final Map<Long, PendingCall> callsByQueryId = new LinkedHashMap<>();
  private BiConsumer<SearchQuery, Consumer<SearchAnswer>> index =
      (_, callback) -> callback.accept(NO_LOCAL_INDEX);

  private volatile @Nullable BiConsumer<SearchQuery, Consumer<SearchAnswer>> externalIndex;

  public SearchCalls(
      LoopContext context,
      Supplier<Metadata> metadata,
      Supplier<@Nullable CallResult> clusterRefusal) {
    this.clusterRefusal = clusterRefusal;
    this.context = context;
    this.metadata = metadata;
  }

  public static SearchAnswer createFailure(Status status, String cause) {
    return SearchAnswer.newBuilder()
        .setStatus(status)
        .setBody(ByteString.copyFromUtf8(cause))
        .build();
  }

  public static CallResult toResult(SearchAnswer answer) {
    Outcome outcome =
        switch (answer.getStatus()) {
          case OK -> Outcome.OK;
          case INVALID_REQUEST -> Outcome.INVALID_ARGUMENT;
          case NOT_FOUND -> Outcome.NOT_FOUND;
          case TIMEOUT -> Outcome.RESULT_TIMEOUT;
          case UNAVAILABLE -> Outcome.UNAVAILABLE;
          case INTERNAL, UNRECOGNIZED -> Outcome.INTERNAL;
        };
    return outcome == Outcome.OK
        ? new CallResult(outcome, Response.newBuilder().setIndexAnswer(answer.getBody()).build())
        : CallResult.createFailure(outcome, answer.getBody().toStringUtf8());
  }

  /** {@code localIndex} must not block. It may answer on any thread. */
  public void setIndex(BiConsumer<SearchQuery, Consumer<SearchAnswer>> localIndex) {
    index = localIndex;
  }

  /** Like {@link #setIndex}, but it answers this gateway's own searches, and no others. */
  public void setExternalIndex(BiConsumer<SearchQuery, Consumer<SearchAnswer>> database) {
    externalIndex = database;
  }

  /** Without a level, the database of an export lacks the new instances. Thread-safe. */
  public boolean hasIndex(HistorySettings settings) {
    return externalIndex == null
        ? Histories.isIndexEnabled(settings)
        : settings.getLevel() != Level.LEVEL_UNSPECIFIED;
  }

  /** Calls {@code callback} once. */
  public void submitQuery(SearchQuery query, long timeoutMillis, Consumer<SearchAnswer> callback) {
    HistorySettings settings = metadata.get().getHistory().getSettings();
    int nodeId = settings.getIndexNodeId();
    var external = externalIndex;
    CallResult refusal = clusterRefusal.get();
    if (Restores.isInProgress(metadata.get().getRestore())) {
      callback.accept(
          createFailure(Status.UNAVAILABLE, "A restore is in progress. Retry after it finishes"));
    } else if (refusal != null) {
      callback.accept(createFailure(Status.UNAVAILABLE, refusal.response().getErrorMessage()));
    } else if (metadata.get().hasHistory() && !hasIndex(settings)) {
      callback.accept(
          createFailure(
              Status.INVALID_REQUEST,
              "This search needs the index, which is off. See 'tierflow history status'"));
    } else if (callsByQueryId.size() >= MAX_PENDING_COUNT) {
      callback.accept(TOO_MANY_SEARCHES);
    } else if (external != null) {
      long queryId = registerCall(context.nodeId(), timeoutMillis, callback);
      external.accept(
          query,
          answer ->
              context
                  .loop()
                  .execute(() -> onAnswer(answer.toBuilder().setQueryId(queryId).build())));
    } else if (!metadata.get().hasHistory() || isDown(nodeId)) {
      callback.accept(createUnreachable(nodeId));
    } else {
      sendQuery(nodeId, query, timeoutMillis, callback);
    }
  }

  /** Asks {@code nodeId}, whichever node has the index. Calls {@code callback} once. */
  public void sendQuery(
      int nodeId, SearchQuery query, long timeoutMillis, Consumer<SearchAnswer> callback) {
    long queryId = registerCall(nodeId, timeoutMillis, callback);
    context
        .network()
        .send(
            nodeId,
            Envelope.newBuilder().setSearchQuery(query.toBuilder().setQueryId(queryId)).build());
  }

  private long registerCall(int nodeId, long timeoutMillis, Consumer<SearchAnswer> callback) {
    long queryId = context.random().nextLong();
    EventLoop.Timer timer =
        context.loop().schedule(MILLISECONDS.toNanos(timeoutMillis), () -> failCall(queryId));
    callsByQueryId.put(queryId, new PendingCall(nodeId, timer, callback));
    return queryId;
  }

  public void onQuery(int fromNodeId, SearchQuery query) {
    long queryId = query.getQueryId();
    index.accept(
        query,
        answer -> {
          Envelope envelope =
              Envelope.newBuilder().setSearchAnswer(answer.toBuilder().setQueryId(queryId)).build();
          context.loop().execute(() -> context.network().send(fromNodeId, envelope));
        });
  }

  public void onAnswer(SearchAnswer answer) {
    PendingCall call = callsByQueryId.remove(answer.getQueryId());
    if (call != null) {
      call.timer().cancel();
      call.callback().accept(answer);
    }
  }

  public void onConnectionReset(int nodeId) {
    callsByQueryId.entrySet().stream()
        .filter(call -> call.getValue().nodeId() == nodeId)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::failCall);
  }

  private void failCall(long queryId) {
    PendingCall call = callsByQueryId.get(queryId);
    if (call != null) {
      onAnswer(createUnreachable(call.nodeId()).toBuilder().setQueryId(queryId).build());
    }
  }

  private boolean isDown(int nodeId) {
    return metadata.get().getMembersList().stream()
        .noneMatch(
            member -> member.getNodeId() == nodeId && member.getState() != Member.State.DOWN);
  }

  private static SearchAnswer createUnreachable(int nodeId) {
    return createFailure(
        Status.UNAVAILABLE, "The index does not answer on node " + nodeId + ". Retry later");
  }
}
