package io.tierflow.node.history;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tierflow.gateway.event.SearchCalls;
import io.tierflow.history.search.Entity;
import io.tierflow.history.search.SearchException;
import io.tierflow.history.search.Searches;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.SearchAnswer;
import io.tierflow.protocol.schema.SearchAnswer.Status;
import io.tierflow.protocol.schema.SearchQuery;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the gateways' searches from one index. Thread-safe. */
record IndexSearches(Searches searches, Refresher refresher, Executor pool) {
  /** See {@link IndexWriter#refreshSlot}. */
  interface Refresher {
    void refreshSlot(int slot, Runnable callback);
  }

  private static final Logger LOG = LoggerFactory.getLogger(IndexSearches.class);

  /** An answer shares its connection with the Raft groups. */
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  private static final Set<String> OPEN_STATES =
      Set.of("ACTIVE", "CREATED", "CREATING", "ASSIGNING", "UPDATING", "COMPLETING");

  /** An item may have ended too recently for the index, so a miss waits for its slot's events. */
  void submitQuery(SearchQuery query, Consumer<SearchAnswer> callback) {
    runQuery(
        query,
        answer -> {
          if (query.getKind() == SearchQuery.Kind.GET_ENDED_ITEM
              && answer.getStatus() == Status.NOT_FOUND) {
            refresher.refreshSlot(Keys.getSlot(query.getKey()), () -> runQuery(query, callback));
          } else {
            callback.accept(answer);
          }
        });
  }

  private void runQuery(SearchQuery query, Consumer<SearchAnswer> callback) {
    try {
      pool.execute(() -> callback.accept(computeAnswer(query)));
    } catch (RejectedExecutionException e) {
      callback.accept(SearchCalls.TOO_MANY_SEARCHES);
    }
  }

  private SearchAnswer computeAnswer(SearchQuery query) {
    try {
      ObjectNode result = searchIndex(query);
      if (query.getKind() == SearchQuery.Kind.GET_ENDED_ITEM
          && OPEN_STATES.contains(result.path("state").asText())) {
        return SearchCalls.createFailure(Status.NOT_FOUND, "The index does not have its end yet");
      }
      ByteString json = ByteString.copyFromUtf8(result.toString());
      return json.size() <= MAX_ANSWER_BYTES
          ? SearchAnswer.newBuilder().setBody(json).build()
          : SearchCalls.createFailure(
              Status.INVALID_REQUEST,
              "The answer exceeds " + MAX_ANSWER_BYTES + " bytes. Lower page.limit");
    } catch (SearchException e) {
      return SearchCalls.createFailure(
          Status.valueOf(e.getReason().name()), String.valueOf(e.getMessage()));
    } catch (RuntimeException | LinkageError e) {
      LOG.error("A search has failed", e);
      return SearchCalls.createFailure(Status.INTERNAL, "The search has failed: " + e);
    }
  }

  private ObjectNode searchIndex(SearchQuery query) {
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
