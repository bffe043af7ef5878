package io.tierflow.history.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.history.index.FullIndexSink;
import io.tierflow.history.index.IndexFullException;
import io.tierflow.history.index.IndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.history.stream.EventSink;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.UserTask;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an index keeps across gaps, restores and clock errors, in every database. */
public abstract class IndexRecoveryContract extends IndexContract {
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsWhatPrecedesTheCutOfARestore(long seed) throws Exception {
    FakeCluster lost = new FakeCluster(seed, Level.VARIABLES);
    lost.runCheckpoints(10);
    lost.takeSnapshots();
    copyEvents(lost, NO_LIMITS, new Random(seed));
    FakeCluster restored = new FakeCluster(seed, Level.VARIABLES);
    restored.runCheckpoints(7);
    restored.finishRestore();
    restored.takeSnapshots();
    restored.runCheckpoints(2);

    copyEvents(restored, NO_LIMITS, new Random(seed));

    assertHasAllOpenItems(restored);
    assertHasEveryItem(restored);
  }

  /**
   * The index has read beyond the gap's cursor in some slots, through snapshots that it ignored.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void repairsAGapFromSnapshotsThatItHadReadBefore(long seed) throws Exception {
    FakeCluster cluster = new FakeCluster(seed, Level.VARIABLES);
    cluster.runCheckpoints(4);
    copyEvents(cluster, NO_LIMITS, new Random(seed));
    cluster.runCheckpoints(2);
    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS)) {
      var stream = cluster.openStream(ReadRequest.newBuilder().setAfter(sink.getCursor()).build());
      cluster.expireEvents();
      cluster.takeSnapshots();
      cluster.runCheckpoints(2);
      for (int index = 0; index < 40; index++) {
        sink.writeResponses(List.of(stream.createResponse().toBuilder().clearResolved().build()));
      }
    }

    copyEvents(cluster, NO_LIMITS, new Random(seed));

    assertHasAllOpenItems(cluster);
    assertHasEveryItem(cluster);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsWhatOlderInstancesDoBetweenAGapAndTheirSnapshots(long seed) throws Exception {
    FakeCluster cluster = new FakeCluster(seed, Level.VARIABLES);
    cluster.runCheckpoints(4);
    cluster.expireEvents();
    long gapCheckpoint = cluster.getLastCursor().getCheckpoint();
    cluster.runCheckpoints(4);
    cluster.takeSnapshots();
    cluster.runCheckpoints(2);

    copyEvents(cluster, NO_LIMITS, new Random(seed));

    assertHasAllOpenItems(cluster);
    List<Event> events =
        cluster.getEvents().stream()
            .filter(event -> event.getCheckpoint() > gapCheckpoint)
            .toList();
    assertHasKeys(Entity.ELEMENT_INSTANCE, events, event -> event.getElement().getKey());
    assertHasKeys(Entity.JOB, events, event -> event.getJob().getKey());
    assertHasKeys(Entity.INCIDENT, events, event -> event.getIncident().getKey());
    assertHasKeys(Entity.USER_TASK, events, event -> event.getUserTask().getKey());
  }

  /** Instance 2 is migrated from definition 5, which no event describes. */
  @Test
  void completesTheTasksThatPrecedeTheSnapshotOfTheirInstance() throws Exception {
    ReadResponse.Builder response = ReadResponse.newBuilder();
    response.getGapBuilder().getCursorBuilder().setClusterId(1).setCheckpoint(10);
    addEvent(response, 1, 4).getUserTaskBuilder().setKey(11).setState(UserTask.State.COMPLETED);
    addEvent(response, 2, 5).getUserTaskBuilder().setKey(12).setState(UserTask.State.COMPLETED);
    addEvent(response, 1, 4).setIsSnapshot(true).getInstanceBuilder().addTags("urgent");
    addEvent(response, 2, 4).setIsSnapshot(true).getInstanceBuilder();
    response.getResolvedBuilder().setTimeMillis(1).setSnapshotCheckpoint(10);
    response.getResolvedBuilder().getCursorBuilder().setClusterId(1).setCheckpoint(11);

    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS)) {
      sink.writeResponses(List.of(response.build()));
    }

    List<JsonNode> tasks = listItems(Entity.USER_TASK);
    assertThat(listKeys(Entity.USER_TASK, tasks)).containsExactly(11L);
    assertThat(tasks.getFirst().get("tags").toString()).isEqualTo("[\"urgent\"]");
  }

  private static Event.Builder addEvent(
      ReadResponse.Builder response, long instanceKey, long definitionKey) {
    return response
        .addEventsBuilder()
        .setId("event-" + response.getEventsCount())
        .setCheckpoint(11)
        .setInstanceKey(instanceKey)
        .setDefinitionKey(definitionKey);
  }

  private void assertHasKeys(Entity entity, List<Event> events, Function<Event, Long> getKey) {
    assertThat(listKeys(entity, listItems(entity)))
        .containsAll(events.stream().map(getKey).filter(key -> key != 0).toList());
  }

  @Test
  void stepsOfTheClocksDoNotCountTowardTheRetention() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.runCheckpoints(8);
    RetentionLimits limits = new RetentionLimits(Duration.ofMinutes(210), Long.MAX_VALUE);
    copyEvents(cluster, limits, new Random(1));
    int instanceCount = listItems(Entity.PROCESS_INSTANCE).size();

    // The steps to 221, 501 and 502 are elapsed hours. Those to 0 and 220 are corrections.
    for (int offsetHours : List.of(192, 0, 240, 220, 221, 500, 501, 502)) {
      writeResolvedTime(cluster, limits, Duration.ofHours(offsetHours));
      assertThat(listItems(Entity.PROCESS_INSTANCE)).hasSize(instanceCount);
    }
    writeResolvedTime(cluster, limits, Duration.ofHours(503));

    assertThat(listItems(Entity.PROCESS_INSTANCE))
        .hasSizeLessThan(instanceCount)
        .allMatch(item -> item.get("endDate").isNull());
  }

  @Test
  void refusesOrMarksTheSearchesThatAGapAffects() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.runCheckpoints(8);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    String start = HistoryModel.formatTime(true, cluster.getTimeMillis());
    cluster.runCheckpoints(8);
    cluster.expireEvents();
    cluster.takeSnapshots();
    cluster.runCheckpoints(2);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    String end = HistoryModel.formatTime(true, cluster.getTimeMillis());
    cluster.runCheckpoints(4);
    copyEvents(cluster, NO_LIMITS, new Random(1));

    for (String filter :
        List.of(
            "'state':'COMPLETED'",
            "'state':{'$neq':'ACTIVE'}",
            "'endDate':{'$gt':'" + start + "'}")) {
      assertThatThrownBy(() -> searchInstances(filter, false))
          .hasMessageContaining("missed events");
      assertThat(searchInstances(filter, true).at("/page/hasMoreTotalItems").asBoolean()).isTrue();
    }
    assertThat(searchInstances("", false).at("/page/hasMoreTotalItems").asBoolean()).isTrue();
    assertThat(
            searchInstances("'state':'ACTIVE','elementInstanceState':'COMPLETED'", false)
                .at("/page/hasMoreTotalItems")
                .asBoolean())
        .isTrue();
    byte[] earlyTasks =
        ("{\"filter\":{\"completionDate\":{\"$lt\":\"" + start + "\"}}}").getBytes(UTF_8);
    assertThatThrownBy(() ->
            new Searches(database, Duration.ofMinutes(1)).searchItems(Entity.USER_TASK, earlyTasks))
        .hasMessageContaining("missed events");
    JsonNode key = listItems(Entity.PROCESS_INSTANCE).getFirst().get("processInstanceKey");
    for (String filter :
        List.of(
            "'state':'ACTIVE'",
            "'endDate':{'$exists':false}",
            "'endDate':{'$lt':'" + start + "'}",
            "'endDate':{'$gt':'" + end + "'}",
            "'state':'COMPLETED','startDate':{'$gt':'" + end + "'}",
            "'state':'COMPLETED','processInstanceKey':" + key)) {
      assertThat(searchInstances(filter, false).at("/page/hasMoreTotalItems").asBoolean())
          .as(filter)
          .isFalse();
    }
    long endedCount =
        new HistoryModel(cluster.getEvents())
            .findItems(
                Entity.PROCESS_INSTANCE, item -> item.path("endDate").asText("").compareTo(end) > 0)
            .size();
    assertThat(
            searchInstances("'endDate':{'$gt':'" + end + "'}", false)
                .at("/page/totalItems")
                .asLong())
        .isEqualTo(endedCount);
  }

  @Test
  void refusesOrMarksTheCountsOfEndedElementsAfterAGap() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.ELEMENTS);
    cluster.runCheckpoints(8);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    Searches counts = new Searches(database, Duration.ofMinutes(1));
    byte[] ended = "{\"filter\":{\"state\":\"COMPLETED\"}}".getBytes(UTF_8);
    String flagPath = "/page/hasMoreTotalItems";
    assertThat(counts.countDefinitionElements(1, ended).at(flagPath).asText()).isEqualTo("false");

    cluster.runCheckpoints(8);
    cluster.expireEvents();
    cluster.takeSnapshots();
    cluster.runCheckpoints(4);
    copyEvents(cluster, NO_LIMITS, new Random(1));

    assertThatThrownBy(() -> counts.countDefinitionElements(1, ended))
        .hasMessageContaining("missed events");
    assertThat(counts.countDefinitionElements(1, new byte[0]).at(flagPath).asBoolean()).isTrue();
    assertThat(listItems(Entity.PROCESS_INSTANCE))
        .allSatisfy(instance ->
            assertThat(
                    counts
                        .countInstanceElements(instance.get("processInstanceKey").asLong())
                        .at(flagPath))
                .isEqualTo(instance.get("isHistoryCut")))
        .map(instance -> instance.get("isHistoryCut").asBoolean())
        .contains(true, false);
  }

  /** After a rollback, version 0.4.0 subtracts each ended element from its definition's totals. */
  @Test
  void totalsOfADefinitionIncludeTheBodiesOfLoops() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.ELEMENTS);
    cluster.runCheckpoints(12);
    copyEvents(cluster, NO_LIMITS, new Random(1));

    try (Session session = new Session(database.openWriter())) {
      String ended = "SELECT count(*) FROM history_element WHERE state <> 'ACTIVE'";
      String total =
          "SELECT sum(completed_count + terminated_count) FROM history_ended_element_total WHERE definition_key > 0";
      assertThat(
              session.queryNumber(Sql.createSql(ended + " AND type = ?", Table.LOOP_BODY_TYPE), 0))
          .isPositive();
      assertThat(session.queryNumber(Sql.createSql(total), 0))
          .isEqualTo(session.queryNumber(Sql.createSql(ended), 0));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullExportResumesOnceInstancesHaveEndedOrAfterAGap(boolean hasGap) throws Exception {
    EventSink.Factory sinks =
        FullIndexSink.createFactory(database, new RetentionLimits(NO_LIMITS.duration(), 5000));
    try (EventSink sink = sinks.openSink()) {
      assertThatThrownBy(
              () -> sink.writeResponses(List.of(createResponse(Instance.Action.STARTED, 1))))
          .isInstanceOf(IndexFullException.class);
    }
    ReadResponse.Builder next = createResponse(Instance.Action.TERMINATED, 2).toBuilder();
    if (hasGap) {
      next.clearEvents().getGapBuilder().getCursorBuilder().setCheckpoint(2);
      next.getResolvedBuilder().setSnapshotCheckpoint(2);
    }

    try (EventSink sink = sinks.openSink()) {
      assertThat(sink.allowsAcknowledgement()).isFalse();
      sinks.onFailure(catchIOException(() -> sink.writeResponses(List.of(next.build()))));
    }
    try (EventSink sink = sinks.openSink()) {
      assertThat(sink.allowsAcknowledgement()).isTrue();
      sink.writeResponses(List.of(next.build()));
    }

    assertThat(searchInstances("'state':'ACTIVE'", false).get("items")).isEmpty();
  }

  static ReadResponse createResponse(Instance.Action action, long checkpoint) {
    ReadResponse.Builder response = ReadResponse.newBuilder();
    for (int key = 1; key <= 100; key++) {
      response
          .addEventsBuilder()
          .setId("%d-%03d".formatted(checkpoint, key))
          .setCheckpoint(checkpoint)
          .setInstanceKey(key)
          .setInstance(Instance.newBuilder().setAction(action));
    }
    response.getResolvedBuilder().setTimeMillis(1).getCursorBuilder().setCheckpoint(checkpoint);
    return response.build();
  }

  @Test
  void deletesARemovedVariable() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.runCheckpoints(4);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    int variableCount = listItems(Entity.VARIABLE).size();
    Event.Builder removal =
        cluster.getEvents().reversed().stream()
            .filter(Event::hasVariable)
            .findFirst()
            .orElseThrow()
            .toBuilder();
    removal
        .setId(removal.getId().substring(0, 4) + "f".repeat(28))
        .getVariableBuilder()
        .setIsRemoved(true);

    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS)) {
      sink.writeResponses(List.of(ReadResponse.newBuilder().addEvents(removal).build()));
    }

    assertThat(listItems(Entity.VARIABLE)).hasSize(variableCount - 1);
  }

  /** Version 0.4.0 stores only the checkpoint of a gap. */
  @Test
  void datesAGapOfThePreviousRelease() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.INSTANCES);
    cluster.runCheckpoints(4);
    cluster.expireEvents();
    cluster.takeSnapshots();
    cluster.runCheckpoints(8);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    String filter =
        "'endDate':{'$gte':'" + HistoryModel.formatTime(true, cluster.getTimeMillis()) + "'}";
    try (Session session = new Session(database.openWriter())) {
      session.executeUpdate(Sql.formatSql("DROP TABLE %s", Table.GAP));
      session.commitTransaction();
    }
    assertThatThrownBy(() -> searchInstances(filter, false)).hasMessageContaining("unknown time");

    cluster.runCheckpoints(1);
    copyEvents(cluster, NO_LIMITS, new Random(1));

    assertThat(searchInstances(filter, false).at("/page/hasMoreTotalItems").asBoolean()).isFalse();
    assertThatThrownBy(() -> searchInstances("'state':'COMPLETED'", false))
        .hasMessageContaining("until");
  }

  JsonNode searchInstances(String conditions, boolean allowsPartialResults) {
    String body =
        "{'filter':{%s},'allowPartialResults':%s}".formatted(conditions, allowsPartialResults);
    return new Searches(database, Duration.ofMinutes(1))
        .searchItems(Entity.PROCESS_INSTANCE, body.replace('\'', '"').getBytes(UTF_8));
  }

  private void writeResolvedTime(FakeCluster cluster, RetentionLimits limits, Duration offset)
      throws IOException {
    ReadResponse.Builder response = ReadResponse.newBuilder();
    response
        .getResolvedBuilder()
        .setCursor(cluster.getLastCursor())
        .setTimeMillis(cluster.getTimeMillis() + offset.toMillis());
    try (IndexSink sink = IndexSink.openSink(database, limits)) {
      sink.writeResponses(List.of(response.build()));
    }
  }

  /** The tables of 0.4.0 lack the two that were added. */
  @Test
  void storesTheAncestorsOfItsCursorInTablesOfThePreviousRelease() throws Exception {
    IndexSink.openSink(database, NO_LIMITS).close();
    try (Session session = new Session(database.openWriter())) {
      session.executeUpdate(Sql.formatSql("DROP TABLE %s", Table.ANCESTOR));
      session.executeUpdate(Sql.formatSql("DROP TABLE %s", Table.TIME_STEP));
      session.commitTransaction();
    }
    ReadResponse.Builder response = ReadResponse.newBuilder();
    var cursor = response.getGapBuilder().getCursorBuilder().setClusterId(-3).setCheckpoint(30);
    cursor.addAncestorsBuilder().setClusterId(9).setCheckpoint(10);
    cursor.addAncestorsBuilder().setClusterId(-2).setCheckpoint(20);
    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS)) {
      sink.writeResponses(List.of(response.build()));
    }

    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS)) {
      assertThat(sink.getCursor()).isEqualTo(response.getGap().getCursor());
    }
  }

  private void assertHasEveryItem(FakeCluster cluster) {
    HistoryModel model = new HistoryModel(cluster.getEvents());
    for (Entity entity : Entity.values()) {
      assertThat(listKeys(entity, listItems(entity)))
          .containsExactlyInAnyOrderElementsOf(
              listKeys(entity, model.findItems(entity, _ -> true)));
    }
  }
}
