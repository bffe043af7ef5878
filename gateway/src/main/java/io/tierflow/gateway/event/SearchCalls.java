package io.tierflow.gateway.event;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.SearchAnswer;
import io.tierflow.protocol.schema.SearchQuery;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Carries searches from a gateway to the node of the index. Confined to the loop of its context.
 */
public final class SearchCalls {
  private static final int MAX_PENDING_COUNT = 256;

  private record PendingCall(int nodeId, EventLoop.Timer timer, Consumer<SearchAnswer> callback) {}

  private final LoopContext context;
  private final Supplier<Metadata> metadata;
  private final Map<Long, PendingCall> callsByQueryId = new LinkedHashMap<>();
  private BiConsumer<SearchQuery, Consumer<SearchAnswer>> index =
      (_, callback) -> callback.accept(createFailure(503, "The node of the index has none"));

  public SearchCalls(LoopContext context, Supplier<Metadata> metadata) {
    this.context = context;
    this.metadata = metadata;
  }

  public static SearchAnswer createFailure(int httpStatus, String cause) {
    return SearchAnswer.newBuilder()
        .setHttpStatus(httpStatus)
        .setBody(ByteString.copyFromUtf8(cause))
        .build();
  }

  public static boolean isIndexEnabled(HistorySettings settings) {
    return settings.getLevel() != Level.LEVEL_UNSPECIFIED && settings.getIndexMaxBytes() > 0;
  }

  /** {@code localIndex} must not block. It may answer on any thread. */
  public void setIndex(BiConsumer<SearchQuery, Consumer<SearchAnswer>> localIndex) {
    index = localIndex;
  }

  /** Calls {@code callback} once. */
  public void submitQuery(SearchQuery query, long timeoutMillis, Consumer<SearchAnswer> callback) {
    HistorySettings settings = metadata.get().getHistory().getSettings();
    int nodeId = settings.getIndexNodeId();
    if (metadata.get().hasHistory() && !isIndexEnabled(settings)) {
      callback.accept(
          createFailure(
              400, "This search needs the index, which is off. See 'tierflow history status'"));
    } else if (!metadata.get().hasHistory() || isDown(nodeId)) {
      callback.accept(createUnreachable(nodeId));
    } else if (callsByQueryId.size() >= MAX_PENDING_COUNT) {
      callback.accept(createFailure(503, "Too many searches wait for the index. Retry later"));
    } else {
      long queryId = context.random().nextLong();
      EventLoop.Timer timer =
          context.loop().schedule(MILLISECONDS.toNanos(timeoutMillis), () -> failCall(queryId));
      callsByQueryId.put(queryId, new PendingCall(nodeId, timer, callback));
      context
          .network()
          .send(
              nodeId,
              Envelope.newBuilder().setSearchQuery(query.toBuilder().setQueryId(queryId)).build());
    }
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
        503, "Node " + nodeId + " has the index, and does not answer. Retry later");
  }
}
