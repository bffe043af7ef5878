package io.tierflow.history.search;

import static io.tierflow.history.search.HistoryModel.INSTANCE_KEY;
import static io.tierflow.history.search.HistoryModel.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.history.index.IndexHost;
import io.tierflow.history.index.IndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the index in one kind of database with a plain model. -Dhistory.seeds=N runs more. */
public abstract class IndexContract {
  protected static final RetentionLimits NO_LIMITS =
      new RetentionLimits(Duration.ofDays(1000), Long.MAX_VALUE);

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Map<Entity, String> END_NAMES =
      Map.of(
          Entity.PROCESS_INSTANCE, "endDate",
          Entity.ELEMENT_INSTANCE, "endDate",
          Entity.INCIDENT, "resolutionTime",
          Entity.JOB, "endTime",
          Entity.USER_TASK, "completionDate",
          Entity.OPERATION, "time");

  protected Database database;
  IndexHost host = (_, _) -> true;
  private Searches searches;

  /** Returns an empty database. */
  protected abstract Database createDatabase() throws Exception;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("history.seeds", 3));
  }

  @BeforeEach
  void openDatabase() throws Exception {
    database = createDatabase();
    searches = new Searches(database, TIMEOUT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersRandomSearchesLikeTheModel(long seed) throws Exception {
    FakeCluster cluster = new FakeCluster(seed, Level.VARIABLES);
    Random random = new Random(seed);
    for (int round = 0; round < 2; round++) {
      cluster.runCheckpoints(7);
      // Without a gap they must change nothing.
      cluster.takeSnapshots();
      copyEvents(cluster, NO_LIMITS, random);
    }
    assertHasAllEvents(cluster);
    HistoryModel model = new HistoryModel(cluster.getEvents());
    RandomRequests requests = new RandomRequests(random, model);
    ModelSearches expected = new ModelSearches(model);
    for (int index = 0; index < 200; index++) {
      // Each threshold selects other query plans.
      searches = new Searches(database, TIMEOUT, requests.pickItem(List.of(0, 10, 20_000)));
      Entity entity =
          index % 3 == 0 ? Entity.PROCESS_INSTANCE : requests.pickItem(List.of(Entity.values()));
      ObjectNode request = requests.createRequest(entity);
      assertPages(entity, request, expected.searchItems(entity, request), random);
      if (index % 4 == 0) {
        assertCounts(
            expected, 1 + random.nextInt(4), requests.createFilter(Entity.PROCESS_INSTANCE));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void countsRunningInstancesByElementAtEveryLevel(long seed) throws Exception {
    FakeCluster cluster = new FakeCluster(seed, Level.INSTANCES, Level.ELEMENTS, Level.VARIABLES);
    cluster.runCheckpoints(12);
    copyEvents(cluster, NO_LIMITS, new Random(seed));
    assertHasAllEvents(cluster);
  }

  @Test
  void countsRunningInstancesByProcessAndByVersion() throws Exception {
    HistoryModel model = copyRandomRun();
    List<ObjectNode> running =
        model.findItems(Entity.PROCESS_INSTANCE, item -> item.get("endDate").isNull());
    byte[] body =
        "{\"sort\": [{\"field\": \"activeInstancesWithIncidentCount\", \"order\": \"DESC\"}]}"
            .getBytes(UTF_8);

    for (String group : List.of("processDefinitionId", "processDefinitionKey")) {
      JsonNode answer = searches.countRunningInstances(group.endsWith("Key"), body);

      Map<JsonNode, List<ObjectNode>> expected =
          running.stream().collect(groupingBy(item -> item.get(group)));
      assertThat(answer.at("/page/totalItems").asInt()).isEqualTo(expected.size()).isGreaterThan(1);
      assertThat(answer.get("items"))
          .hasSize(expected.size())
          .allSatisfy(item -> {
            List<ObjectNode> instances = expected.get(item.get(group));
            long failedCount =
                instances.stream()
                    .filter(instance -> instance.get("hasIncident").asBoolean())
                    .count();
            assertThat(item.get("activeInstancesWithIncidentCount").asLong())
                .isEqualTo(failedCount);
            assertThat(item.get("activeInstancesWithoutIncidentCount").asLong())
                .isEqualTo(instances.size() - failedCount);
          })
          .map(item -> -item.get("activeInstancesWithIncidentCount").asLong())
          .isSorted();
    }
  }

  @Test
  void findsTheIncidentsOfAnInstanceAndOfThoseThatItCalled() throws Exception {
    HistoryModel model = copyRandomRun();
    Map<JsonNode, JsonNode> parentByKey =
        model.findItems(Entity.PROCESS_INSTANCE, _ -> true).stream()
            .collect(
                toMap(
                    item -> item.get("processInstanceKey"),
                    item -> item.get("parentProcessInstanceKey")));
    int calledCount = 0;

    for (JsonNode key : parentByKey.keySet()) {
      List<ObjectNode> expected =
          model.findItems(
              Entity.INCIDENT,
              item ->
                  Stream.iterate(
                          item.get("processInstanceKey"),
                          parentByKey::containsKey,
                          parentByKey::get)
                      .anyMatch(key::equals));
      assertThat(searches.searchCallTree(Entity.INCIDENT, key.asLong(), new byte[0]).get("items"))
          .containsExactlyInAnyOrderElementsOf(expected);
      calledCount +=
          expected.stream().anyMatch(item -> !item.get("processInstanceKey").equals(key)) ? 1 : 0;
    }

    assertThat(calledCount).isPositive();
    assertThatThrownBy(() -> searches.searchCallTree(Entity.INCIDENT, 1, new byte[0]))
        .hasMessageContaining("no process instance");
  }

  /** Version 0.4.0 counts the bodies of loops, and increments the epoch without leaving it. */
  @Test
  void countsEndedElementsAgainAfterAnOlderWriter() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.runCheckpoints(12);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    try (Session session = new Session(database.openWriter())) {
      session.executeUpdate(
          Sql.formatSql("UPDATE %s SET writer_epoch = writer_epoch + 1", Table.STATUS));
      session.executeUpdate(
          Sql.formatSql(
              "UPDATE %s SET completed_count = completed_count + 1 WHERE definition_key > 0",
              Table.ENDED_ELEMENT_TOTAL));
      session.commitTransaction();
    }

    cluster.runCheckpoints(2);
    copyEvents(cluster, NO_LIMITS, new Random(2));

    assertHasAllEvents(cluster);
    assertCountsEqualItems();
  }

  private HistoryModel copyRandomRun() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.INSTANCES);
    cluster.runCheckpoints(16);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    return new HistoryModel(cluster.getEvents());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repairsGapsFromSnapshots(long seed) throws Exception {
    FakeCluster cluster = new FakeCluster(seed, Level.VARIABLES);
    Random random = new Random(seed);
    for (int round = 0; round < 3; round++) {
      // In the first round, a new index joins a cluster that has running instances.
      cluster.runCheckpoints(3);
      cluster.expireEvents();
      cluster.runCheckpoints(1);
      copyEvents(cluster, NO_LIMITS, random);
      assertThatThrownBy(() -> listItems(Entity.PROCESS_INSTANCE)).hasMessageContaining("loading");
      cluster.takeSnapshots();
      cluster.runCheckpoints(4);
      copyEvents(cluster, NO_LIMITS, random);
      assertHasAllOpenItems(cluster);
    }
    assertThat(runSearch(Entity.JOB, MAPPER.createObjectNode()).at("/index/hasGap").asBoolean())
        .isTrue();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void discardsWhatARestoreHasUndone(long seed) throws Exception {
    FakeCluster lost = new FakeCluster(seed, Level.VARIABLES);
    Random random = new Random(seed);
    lost.runCheckpoints(10);
    copyEvents(lost, NO_LIMITS, random);
    FakeCluster restored = new FakeCluster(seed, Level.VARIABLES);
    restored.runCheckpoints(7);
    restored.finishRestore();
    restored.runCheckpoints(1);
    restored.takeSnapshots();
    restored.runCheckpoints(2);
    copyEvents(restored, NO_LIMITS, random);
    assertHasAllOpenItems(restored);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deletesExactlyTheInstancesThatEndedBeforeTheRetention(long seed) throws Exception {
    FakeCluster cluster = new FakeCluster(seed, Level.VARIABLES);
    cluster.runCheckpoints(16);
    copyEvents(
        cluster, new RetentionLimits(Duration.ofMinutes(1), Long.MAX_VALUE), new Random(seed));
    String expiry = HistoryModel.formatTime(true, cluster.getTimeMillis() - 60_000);
    HistoryModel model = new HistoryModel(cluster.getEvents());
    List<ObjectNode> retained =
        model.findItems(Entity.PROCESS_INSTANCE, item -> endsAfter(item.get("endDate"), expiry));
    assertThat(retained)
        .hasSizeLessThan(model.findItems(Entity.PROCESS_INSTANCE, _ -> true).size());
    assertThat(listItems(Entity.PROCESS_INSTANCE)).containsExactlyElementsOf(retained);
    assertHasAllOpenItems(cluster);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deletesWhatEndedFirstAtTheSizeLimit(long seed) throws Exception {
    FakeCluster cluster = new FakeCluster(seed, Level.VARIABLES);
    cluster.runCheckpoints(30);
    Random random = new Random(seed);
    copyEvents(cluster, NO_LIMITS, random);
    RetentionLimits limits = new RetentionLimits(NO_LIMITS.duration(), measureBytes());
    cluster.runCheckpoints(10);
    copyEvents(cluster, limits, random);
    assertThat(measureBytes()).isLessThanOrEqualTo(limits.maxBytes());
    assertHasAllOpenItems(cluster);
    String horizon =
        runSearch(Entity.JOB, MAPPER.createObjectNode()).at("/index/truncatedUntil").textValue();
    HistoryModel model = new HistoryModel(cluster.getEvents());
    END_NAMES.forEach((entity, endName) ->
        assertThat(listKeys(entity, listItems(entity)))
            .containsAll(
                listKeys(
                    entity,
                    model.findItems(entity, item -> endsAfter(item.get(endName), horizon)))));
    assertThat(listItems(Entity.PROCESS_INSTANCE))
        .anyMatch(item -> item.get("isHistoryCut").asBoolean())
        .anyMatch(item -> !item.get("endDate").isNull());
  }

  @Test
  void stopsWhileRunningInstancesExceedTheSizeLimit() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.runCheckpoints(10);
    RetentionLimits limits = new RetentionLimits(NO_LIMITS.duration(), 5000);
    assertThatThrownBy(() -> copyEvents(cluster, limits, new Random(1)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("full");
    assertThatThrownBy(() -> IndexSink.openSink(database, limits)).hasMessageContaining("full");
    assertThatThrownBy(() -> listItems(Entity.PROCESS_INSTANCE)).hasMessageContaining("full");

    copyEvents(cluster, NO_LIMITS, new Random(1));
    assertHasAllOpenItems(cluster);
  }

  @Test
  void endsTheEarlierOfTwoWriters() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.runCheckpoints(4);
    try (IndexSink earlier = IndexSink.openSink(database, NO_LIMITS)) {
      copyEvents(cluster, NO_LIMITS, new Random(1));
      List<ReadResponse> repeat =
          List.of(cluster.openStream(ReadRequest.getDefaultInstance()).createResponse());
      assertThatThrownBy(() -> earlier.writeResponses(repeat))
          .isInstanceOf(PermanentFailureException.class);
    }
    assertHasAllEvents(cluster);
  }

  @Test
  void refusesAnotherFormatVersion() throws Exception {
    IndexSink.openSink(database, NO_LIMITS).close();
    try (Session session = new Session(database.openWriter())) {
      session.executeUpdate(Sql.formatSql("UPDATE %s SET format_version = 99", Table.STATUS));
      session.commitTransaction();
    }
    assertThatThrownBy(() -> IndexSink.openSink(database, NO_LIMITS))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("99");
  }

  @Test
  void appliesTheLargestFilter() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.runCheckpoints(4);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    ObjectNode condition = MAPPER.createObjectNode().put("name", "weight");
    condition.putObject("value").set("$notIn", MAPPER.valueToTree(Collections.nCopies(99, "none")));
    ObjectNode request = MAPPER.createObjectNode();
    request
        .putObject("filter")
        .set("variables", MAPPER.valueToTree(Collections.nCopies(100, condition)));
    List<ObjectNode> expected =
        new ModelSearches(new HistoryModel(cluster.getEvents()))
            .searchItems(Entity.PROCESS_INSTANCE, request);
    assertThat(expected).isNotEmpty();
    assertThat(runSearch(Entity.PROCESS_INSTANCE, request).get("items"))
        .containsExactlyElementsOf(expected);
  }

  @Test
  void endsAQueryAtItsTimeout() throws Exception {
    IndexSink.openSink(database, NO_LIMITS).close();
    Sql endless =
        Sql.createSql(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n");
    try (Session session = new Session(database.openReader(Duration.ofMillis(50)))) {
      assertThatThrownBy(() -> session.queryValues(endless))
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(database.isTimeout(failure)).isTrue());
    }
  }

  /** Restarts the writer often, each time from its stored cursor, which repeats events. */
  void copyEvents(FakeCluster cluster, RetentionLimits limits, Random random) throws IOException {
    boolean hasAllEvents = false;
    while (!hasAllEvents) {
      try (IndexSink sink = IndexSink.openSink(database, limits, host)) {
        var stream =
            cluster.openStream(ReadRequest.newBuilder().setAfter(sink.getCursor()).build());
        for (int batchCount = 1 + random.nextInt(8); batchCount > 0; batchCount--) {
          List<ReadResponse> batch = new ArrayList<>();
          for (int count = 1 + random.nextInt(4); count > 0; count--) {
            batch.add(stream.createResponse());
          }
          if (random.nextInt(3) == 0) {
            sink.stageResponses(batch);
          } else {
            sink.writeResponses(batch);
          }
        }
        hasAllEvents = sink.getCursor().equals(cluster.getLastCursor());
      }
    }
  }

  protected void assertHasAllEvents(FakeCluster cluster) {
    HistoryModel model = new HistoryModel(cluster.getEvents());
    ModelSearches expected = new ModelSearches(model);
    for (Entity entity : Entity.values()) {
      List<ObjectNode> items = expected.searchItems(entity, MAPPER.createObjectNode());
      assertThat(listItems(entity)).containsExactlyElementsOf(items);
      assertThat(searches.getItem(entity, listKeys(entity, items).getFirst()))
          .isEqualTo(items.getFirst());
    }
    for (int definitionKey = 1; definitionKey <= 4; definitionKey++) {
      assertCounts(expected, definitionKey, MAPPER.createObjectNode());
    }
    for (JsonNode instance : model.findItems(Entity.PROCESS_INSTANCE, _ -> true).subList(0, 10)) {
      JsonNode key = instance.get(INSTANCE_KEY);
      assertThat(searches.countInstanceElements(key.asLong()).get("items"))
          .isEqualTo(
              expected.countByElement(INSTANCE_KEY, key.asText(), MAPPER.createObjectNode()));
    }
    assertHasAllTokens(expected);
  }

  /**
   * Checks what holds whatever gaps and retention have removed: no item is wrong, no open item is
   * missing, an instance with missing items says so, and all counts equal the items.
   */
  void assertHasAllOpenItems(FakeCluster cluster) throws SQLException {
    HistoryModel model = new HistoryModel(cluster.getEvents());
    List<JsonNode> instances = listItems(Entity.PROCESS_INSTANCE);
    List<Long> instanceKeys = listKeys(Entity.PROCESS_INSTANCE, instances);
    List<Long> uncutKeys =
        listKeys(
            Entity.PROCESS_INSTANCE,
            instances.stream().filter(item -> !item.get("isHistoryCut").asBoolean()).toList());
    assertThat(uncutKeys).isNotEmpty();
    for (Entity entity : Entity.values()) {
      List<JsonNode> items = listItems(entity);
      for (JsonNode item : items) {
        ObjectNode expected =
            model.findItem(entity, item.get(ModelSearches.KEY_NAMES.get(entity)).asLong());
        assertThat(instanceKeys).contains(item.get(INSTANCE_KEY).asLong());
        assertThat(expected).as("the original of %s", item).isNotNull();
        if (uncutKeys.contains(item.get(INSTANCE_KEY).asLong())) {
          assertThat(item).isEqualTo(expected);
        } else if (entity != Entity.VARIABLE) {
          List<String> unknownNames =
              List.of("isHistoryCut", "startDate", "creationTime", "lastUpdateTime");
          assertThat(item.<ObjectNode>deepCopy().remove(unknownNames))
              .isEqualTo(expected.deepCopy().remove(unknownNames));
        }
      }
      List<ObjectNode> required =
          model.findItems(
              entity,
              item ->
                  uncutKeys.contains(item.get(INSTANCE_KEY).asLong())
                      || isOpen(model, entity, item));
      assertThat(listKeys(entity, items)).containsAll(listKeys(entity, required));
    }
    assertHasAllTokens(new ModelSearches(model));
    assertCountsEqualItems();
  }

  private static boolean isOpen(HistoryModel model, Entity entity, JsonNode item) {
    if (entity != Entity.VARIABLE) {
      return item.get(END_NAMES.get(entity)).isNull();
    }
    Entity scope =
        item.get("scopeKey").equals(item.get(INSTANCE_KEY))
            ? Entity.PROCESS_INSTANCE
            : Entity.ELEMENT_INSTANCE;
    return isOpen(model, scope, model.findItem(scope, item.get("scopeKey").asLong()));
  }

  private void assertHasAllTokens(ModelSearches expected) {
    for (String elementId : List.of("label", "customs", "wait", "o'clock")) {
      ObjectNode request = MAPPER.createObjectNode();
      request.putObject("filter").put("elementId", elementId).put("elementInstanceState", "ACTIVE");
      JsonNode answer = runSearch(Entity.PROCESS_INSTANCE, request);
      List<Long> keys =
          listKeys(Entity.PROCESS_INSTANCE, expected.searchItems(Entity.PROCESS_INSTANCE, request));
      assertThat(listKeys(Entity.PROCESS_INSTANCE, answer.get("items").valueStream().toList()))
          .isEqualTo(keys);
      assertThat(answer.at("/page/totalItems").asInt()).isEqualTo(keys.size());
    }
  }

  private void assertCountsEqualItems() throws SQLException {
    for (String state : List.of("null", "\"ACTIVE\"", "\"COMPLETED\"", "\"TERMINATED\"")) {
      String request =
          "{\"filter\": {\"state\": "
              + state
              + ", \"startDate\": %s}, \"allowPartialResults\": true}";
      byte[] fromTotals = request.formatted("null").getBytes(UTF_8);
      // This condition matches every instance, but no table of totals can answer it.
      byte[] fromRows = request.formatted("{\"$exists\": true}").getBytes(UTF_8);
      for (int definitionKey = 1; definitionKey <= 4; definitionKey++) {
        assertThat(searches.countDefinitionElements(definitionKey, fromTotals).get("items"))
            .isEqualTo(searches.countDefinitionElements(definitionKey, fromRows).get("items"));
      }
    }
    try (Session session = new Session(database.openReader(TIMEOUT))) {
      assertThat(session.queryNumber(Sql.formatSql("SELECT used_bytes FROM %s", Table.STATUS), 0))
          .isEqualTo(measureBytes());
    }
  }

  long measureBytes() throws SQLException {
    long byteCount = 0;
    try (Session session = new Session(database.openReader(TIMEOUT))) {
      for (Table table : Stream.of(Table.values()).filter(Table::countsBytes).toList()) {
        byteCount +=
            session.queryRows(table, Sql.createSql("")).stream()
                .mapToLong(Row::estimateBytes)
                .sum();
      }
    }
    return byteCount;
  }

  private void assertCounts(ModelSearches expected, int definitionKey, ObjectNode filter) {
    byte[] body =
        MAPPER
            .createObjectNode()
            .put("allowPartialResults", true)
            .set("filter", filter)
            .toString()
            .getBytes(UTF_8);
    assertThat(searches.countDefinitionElements(definitionKey, body).get("items"))
        .as("counts of %s", filter)
        .isEqualTo(expected.countByElement("processDefinitionKey", "" + definitionKey, filter));
  }

  /** Reads a page at a random offset, and the pages after and before it. */
  private void assertPages(
      Entity entity, ObjectNode request, List<ObjectNode> expected, Random random) {
    int limit = 1 + random.nextInt(Math.max(1, expected.size() / 2));
    int start = random.nextInt(Math.max(1, expected.size()));
    request.putObject("page").put("limit", limit).put("from", start);
    JsonNode page = assertPage(entity, request, expected, start, start + limit);
    if (!expected.isEmpty()) {
      request.putObject("page").put("limit", limit).set("after", page.get("endCursor"));
      assertPage(entity, request, expected, start + limit, start + 2 * limit);
      request.putObject("page").put("limit", limit).set("before", page.get("startCursor"));
      assertPage(entity, request, expected, Math.max(0, start - limit), start);
    }
  }

  private JsonNode assertPage(
      Entity entity, JsonNode request, List<ObjectNode> expected, int start, int end) {
    JsonNode answer = runSearch(entity, request);
    assertThat(answer.at("/page/totalItems").asInt())
        .as("total of %s %s", entity, request)
        .isEqualTo(expected.size());
    assertThat(answer.get("items"))
        .as("%s %s", entity, request)
        .containsExactlyElementsOf(
            expected.subList(Math.min(start, expected.size()), Math.min(end, expected.size())));
    return answer.get("page");
  }

  List<JsonNode> listItems(Entity entity) {
    List<JsonNode> items = new ArrayList<>();
    ObjectNode request = MAPPER.createObjectNode().put("allowPartialResults", true);
    JsonNode answer;
    do {
      answer = runSearch(entity, request);
      answer.get("items").forEach(items::add);
      request.putObject("page").set("after", answer.at("/page/endCursor"));
    } while (!answer.get("items").isEmpty());
    assertThat(answer.at("/page/totalItems").asInt()).isEqualTo(items.size());
    return items;
  }

  private JsonNode runSearch(Entity entity, JsonNode request) {
    return searches.searchItems(entity, request.toString().getBytes(UTF_8));
  }

  static List<Long> listKeys(Entity entity, List<? extends JsonNode> items) {
    return items.stream()
        .map(item -> item.get(ModelSearches.KEY_NAMES.get(entity)).asLong())
        .toList();
  }

  private static boolean endsAfter(JsonNode endTime, String time) {
    return endTime.isNull() || endTime.asText().compareTo(time) > 0;
  }
}
