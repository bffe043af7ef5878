package io.tierflow.node.history;

import static io.tierflow.protocol.schema.SearchAnswer.Status.NOT_FOUND;
import static io.tierflow.protocol.schema.SearchAnswer.Status.OK;
import static io.tierflow.protocol.schema.SearchAnswer.Status.UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.history.index.IndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.search.Searches;
import io.tierflow.history.store.Schema;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.SearchAnswer;
import io.tierflow.protocol.schema.SearchQuery;
import io.tierflow.protocol.schema.SearchQuery.Kind;
import io.tierflow.protocol.schema.Timeline;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index answers only what it knows. */
class IndexSearchesTest {
  private static final long KEY = 77;
  private static final long CHECKPOINT_MILLIS = 5_000;

  /** A call has no time to wait for the index, unless the machine is slow. */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);

  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  private final Metadata.Builder metadata =
      Metadata.newBuilder()
          .setClusterId(1)
          .setCheckpoint(10)
          .setCheckpointTimeMillis(1_000_000)
          .addTimelines(Timeline.newBuilder().setId(5));

  private final List<Exception> damages = new ArrayList<>();
  private volatile long elapsedMillis;
  private IndexFreshness freshness = createFreshness(0);

  private Consumer<Runnable> refresher = _ -> {};
  private int eventCount;

  @TempDir Path directory;

  @BeforeEach
  void writeRunningInstance() throws IOException {
    freshness.onMetadata(metadata.build());
    writeEvents(Instance.Action.STARTED);
  }

  @Test
  void refusesSearchesWhileTheIndexIsBehind() throws Exception {
    raiseCheckpoints(4);
    assertThat(searchInstances()).isEqualTo(OK);

    raiseCheckpoints(2);
    assertThat(searchInstances()).isEqualTo(UNAVAILABLE);
    assertThat(createSearches(LONG_TIMEOUT).findRefusal()).contains("is behind");

    writeEvents();
    assertThat(searchInstances()).isEqualTo(OK);
  }

  /** Without them, a search would read all rows, and fail at its timeout. */
  @Test
  void returnsOnlyEndedItemsUntilTheSearchIndexesExist() throws Exception {
    writeEvents(Instance.Action.COMPLETED);
    try (Session session = new Session(new SqliteDatabase(getFile()).openWriter())) {
      assertThat(Schema.dropSearchIndexes(session)).isTrue();
      session.commitTransaction();
    }

    assertThat(searchInstances()).isEqualTo(UNAVAILABLE);
    assertThat(createSearches(LONG_TIMEOUT).findRefusal()).contains("search indexes");
    assertThat(submitQuery(Kind.GET_ENDED_ITEM, KEY, LONG_TIMEOUT).get(1, MINUTES).getStatus())
        .isEqualTo(OK);

    writeEvents();
    assertThat(searchInstances()).isEqualTo(OK);
  }

  @Test
  void answersWithoutAControlLeaderOnlyWhileTheStreamAdvances() throws Exception {
    elapsedMillis += 60_000;
    assertThat(searchInstances()).isEqualTo(UNAVAILABLE);

    writeEventsAt(metadata.getCheckpointTimeMillis() + 59_000);
    assertThat(searchInstances()).isEqualTo(OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldMetadataAfterAPauseOrARestartIsNoProof(boolean isRestart) throws Exception {
    elapsedMillis += 600_000;
    freshness = isRestart ? createFreshness(0) : freshness;
    metadata.setCheckpoint(11).setCheckpointTimeMillis(1_005_000);
    freshness.onMetadata(metadata.build());
    writeEvents();
    assertThat(searchInstances()).isEqualTo(UNAVAILABLE);

    metadata.setCheckpoint(130).setCheckpointTimeMillis(1_600_000);
    freshness.onMetadata(metadata.build());
    assertThat(searchInstances()).isEqualTo(UNAVAILABLE);

    writeEvents();
    assertThat(searchInstances()).isEqualTo(OK);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void wrongClockChangesNoAnswerAfterTheNextCheckpoint(long errorMillis) throws Exception {
    freshness = createFreshness(errorMillis);
    freshness.onMetadata(metadata.build());
    raiseCheckpoints(1);
    writeEvents();
    assertThat(searchInstances()).isEqualTo(OK);

    raiseCheckpoints(6);
    assertThat(searchInstances()).isEqualTo(UNAVAILABLE);
  }

  @Test
  void refusesTheIndexFromBeforeARestore() throws Exception {
    metadata.getHistoryBuilder().setRestoreCheckpoint(10);
    raiseCheckpoints(1);

    assertThat(searchInstances()).isEqualTo(UNAVAILABLE);
  }

  @Test
  void refusesTheIndexFromBeforeTheHistoryWasTurnedOn() throws Exception {
    metadata.getHistoryBuilder().setRestartCheckpoint(10);
    raiseCheckpoints(1);

    assertThat(searchInstances()).isEqualTo(UNAVAILABLE);
  }

  @Test
  void deniesAKeyOnlyWithAllEventsOfItsSlot() throws Exception {
    assertThat(submitQuery(Kind.GET_ITEM, KEY + 1, SHORT_TIMEOUT).get(1, MINUTES).getStatus())
        .isEqualTo(UNAVAILABLE);

    refresher = Runnable::run;
    assertThat(submitQuery(Kind.GET_ITEM, KEY + 1, LONG_TIMEOUT).get(1, MINUTES).getStatus())
        .isEqualTo(NOT_FOUND);
  }

  @Test
  void deniesAKeyOnceAnExportHasPassedTheCall() throws Exception {
    var answer = submitQuery(Kind.GET_ENDED_ITEM, KEY + 1, LONG_TIMEOUT);
    assertThat(answer).isNotDone();

    raiseCheckpoints(1);
    writeEvents();

    assertThat(answer.get(1, MINUTES).getStatus()).isEqualTo(NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkpointFromBeforeAPauseDeniesNoKey(boolean receivesOldMetadata) throws Exception {
    elapsedMillis += 15_000;
    metadata.setCheckpoint(11).setCheckpointTimeMillis(1_005_000);
    writeEvents();
    var answer = submitQuery(Kind.GET_ITEM, KEY + 1, Duration.ofMillis(900));
    if (receivesOldMetadata) {
      elapsedMillis += 10;
      freshness.onMetadata(metadata.build());
    }

    assertThat(answer.get(1, MINUTES).getStatus()).isEqualTo(UNAVAILABLE);
  }

  @Test
  void checkpointThatArrivesAfterASteadyDelayDeniesNoKey() throws Exception {
    elapsedMillis += 1_500;
    raiseCheckpoints(2);
    elapsedMillis += CHECKPOINT_MILLIS - 1_000;
    metadata
        .setCheckpoint(metadata.getCheckpoint() + 1)
        .setCheckpointTimeMillis(metadata.getCheckpointTimeMillis() + CHECKPOINT_MILLIS);
    writeEvents();
    var answer = submitQuery(Kind.GET_ITEM, KEY + 1, Duration.ofMillis(900));

    elapsedMillis += 1_000;
    freshness.onMetadata(metadata.build());

    assertThat(answer.get(1, MINUTES).getStatus()).isEqualTo(UNAVAILABLE);
  }

  @Test
  void waitsForAnEndThatTheEngineRecordsLater() throws Exception {
    refresher = Runnable::run;
    assertThat(submitQuery(Kind.GET_ENDED_ITEM, KEY, SHORT_TIMEOUT).get(1, MINUTES).getStatus())
        .isEqualTo(UNAVAILABLE);
    var answer = submitQuery(Kind.GET_ENDED_ITEM, KEY, LONG_TIMEOUT);

    writeEvents(Instance.Action.TERMINATED);

    assertThat(answer.get(1, MINUTES).getBody().toStringUtf8()).contains("TERMINATED");
    raiseCheckpoints(100);
    assertThat(submitQuery(Kind.GET_ENDED_ITEM, KEY, LONG_TIMEOUT).get(1, MINUTES).getStatus())
        .isEqualTo(OK);
  }

  @Test
  void reportsDamageThatOnlyASearchReads() throws Exception {
    Files.writeString(getFile(), "not a database ".repeat(1_000));

    assertThat(searchInstances()).isEqualTo(UNAVAILABLE);
    assertThat(damages).hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "a filter on an altered value")
  void filterDoesNotMissAnAlteredRow() throws Exception {
    try (Session session = new Session(new SqliteDatabase(getFile()).openWriter())) {
      session.executeUpdate(Sql.createSql("UPDATE history_instance SET business_id = 'altered'"));
      session.commitTransaction();
    }
    CompletableFuture<SearchAnswer> answer = new CompletableFuture<>();
    ByteString body = ByteString.copyFromUtf8("{\"filter\":{\"businessId\":{\"$exists\":false}}}");

    createSearches(LONG_TIMEOUT)
        .submitQuery(SearchQuery.newBuilder().setBody(body).build(), answer::complete);

    assertThat(answer.get(1, MINUTES).getBody().toStringUtf8())
        .as("a filter on an altered value")
        .doesNotContain("\"totalItems\":0");
  }

  private IndexFreshness createFreshness(long clockErrorMillis) {
    return new IndexFreshness(
        () -> MILLISECONDS.toNanos(elapsedMillis),
        () -> 1_000_000 + elapsedMillis + clockErrorMillis);
  }

  private void raiseCheckpoints(int count) {
    for (int index = 0; index < count; index++) {
      elapsedMillis += CHECKPOINT_MILLIS;
      metadata
          .setCheckpoint(metadata.getCheckpoint() + 1)
          .setCheckpointTimeMillis(metadata.getCheckpointTimeMillis() + CHECKPOINT_MILLIS);
      freshness.onMetadata(metadata.build());
    }
  }

  private void writeEvents(Instance.Action... actions) throws IOException {
    writeEventsAt(metadata.getCheckpointTimeMillis(), actions);
  }

  private void writeEventsAt(long timeMillis, Instance.Action... actions) throws IOException {
    ReadResponse.Builder response = ReadResponse.newBuilder();
    for (Instance.Action action : actions) {
      response.addEvents(
          Event.newBuilder()
              .setId("event-" + eventCount++)
              .setInstanceKey(KEY)
              .setTimeMillis(timeMillis)
              .setCheckpoint(metadata.getCheckpoint())
              .setInstance(Instance.newBuilder().setAction(action).setLevel(Level.INSTANCES)));
    }
    response
        .getResolvedBuilder()
        .setTimeMillis(timeMillis)
        .setCursor(Lineage.createCursor(metadata, Lineage.getClosedCheckpoint(metadata)));
    RetentionLimits limits = new RetentionLimits(Duration.ofDays(1), Long.MAX_VALUE);
    try (IndexSink sink = IndexSink.openSink(new SqliteDatabase(getFile()), limits)) {
      sink.writeResponses(List.of(response.build()));
    }
  }

  /** The control leader has {@link #metadata}, which the node may lack. */
  private Future<Long> readCheckpoint() {
    return CompletableFuture.completedFuture(metadata.getCheckpoint());
  }

  private Path getFile() {
    return directory.resolve("index.sqlite");
  }

  private SearchAnswer.Status searchInstances() throws Exception {
    return submitQuery(Kind.SEARCH_ITEMS, 0, LONG_TIMEOUT).get(1, MINUTES).getStatus();
  }

  private CompletableFuture<SearchAnswer> submitQuery(Kind kind, long key, Duration timeout) {
    CompletableFuture<SearchAnswer> answer = new CompletableFuture<>();
    createSearches(timeout)
        .submitQuery(SearchQuery.newBuilder().setKind(kind).setKey(key).build(), answer::complete);
    return answer;
  }

  private IndexSearches createSearches(Duration timeout) {
    IndexSearches.Writer writer =
        new IndexSearches.Writer() {
          @Override
          public void refreshSlot(int slot, Runnable callback) {
            refresher.accept(callback);
          }

          @Override
          public void reportDamage(long startNanos, Exception failure) {
            damages.add(failure);
          }
        };
    Searches searches = new Searches(new SqliteDatabase(getFile()), LONG_TIMEOUT);
    return new IndexSearches(
        searches, freshness, this::readCheckpoint, writer, Runnable::run, timeout);
  }
}
