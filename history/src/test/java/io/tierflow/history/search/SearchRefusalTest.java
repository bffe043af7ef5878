package io.tierflow.history.search;

import static io.tierflow.history.search.HistoryModel.INSTANCE_KEY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.history.search.SearchException.Reason;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.protocol.event.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests are written with single quotes, which stand for double ones. */
class SearchRefusalTest {
  @TempDir static Path directory;
  private static IndexFixture lowest;
  private static IndexFixture mixed;

  @BeforeAll
  static void createIndexes() throws InterruptedException {
    lowest = IndexFixture.createIndex(directory.resolve("lowest"), Level.INSTANCES);
    mixed = IndexFixture.createIndex(directory.resolve("mixed"), Level.INSTANCES, Level.VARIABLES);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          [] | The body must be an object
          {} {} | not valid JSON
          {'filter': {'state': 'ACTIVE', 'state': 'COMPLETED'}} | Duplicate field
          {'query': {}} | The field query is not supported
          {'filter': []} | filter must be an object
          {'filter': {'incidentErrorHashCode': 1}} | filter.incidentErrorHashCode is not supported
          {'filter': {'state) OR (1': 'ACTIVE'}} | is not supported
          {'filter': {'$or': [{'$or': [{}]}]}} | filter.$or[0].$or is not supported
          {'filter': {'state': 'active'}} | must be one of [ACTIVE, COMPLETED, TERMINATED]
          {'filter': {'state': {'$regex': 'A.*'}}} | filter.state.$regex is not supported
          {'filter': {'state': {}}} | needs an operator
          {'filter': {'state': {'$in': [], '$notIn': []}}} | needs an operator
          {'filter': {'state': {'$in': 'ACTIVE'}}} | must be an array
          {'filter': {'state': {'$in': [null]}}} | must be a string
          {'filter': {'state': {'$exists': 'yes'}}} | must be a boolean
          {'filter': {'businessId': {'$gt': 'a'}}} | filter.businessId.$gt is not supported
          {'filter': {'businessId': 5}} | must be a string
          {'filter': {'businessId': '\\ud83d'}} | unpaired
          {'filter': {'businessId': {'$like': '*\\u0001'}}} | U+0000 to U+0002
          {'filter': {'processInstanceKey': {'$like': '1*'}}} | is not supported
          {'filter': {'processInstanceKey': '1 OR 1=1'}} | must be a 64-bit integer
          {'filter': {'processInstanceKey': 1.5}} | must be a 64-bit integer
          {'filter': {'startDate': '2030-01-01'}} | must be a time with an offset
          {'filter': {'startDate': '+999999999-01-01T00:00:00Z'}} | must be a time with an offset
          {'filter': {'hasIncident': 'true'}} | must be a boolean
          {'filter': {'tags': 'a'}} | must be an array
          {'filter': {'variables': [{'value': '1'}]}} | filter.variables[0].name is missing
          {'filter': {'variables': [{'name': 'a'}]}} | filter.variables[0].value is missing
          {'sort': [{'field': 'tags'}]} | sort[0].field is not a field that can be sorted
          {'sort': [{'field': 'start_time; --'}]} | sort[0].field is not a field that can be sorted
          {'sort': [{'field': 'state', 'order': 'DESC; --'}]} | must be ASC or DESC
          {'page': {'limit': 1001}} | page.limit must be an integer from 0 to 1000
          {'page': {'from': -1}} | page.from must be an integer
          {'page': {'after': '?'}} | page.after must be a cursor
          {'page': {'before': 'W10='}} | page.before must be a cursor
          {'page': {'after': 'W10=', 'from': 1}} | only one of from, after and before
          {'page': {'after': 'W10=', 'before': 'W10='}} | only one of from, after and before
          """)
  void refusesWhatItCannotApply(String request, String message) {
    assertRefused(
        () -> runSearch(mixed, Entity.PROCESS_INSTANCE, request), Reason.INVALID_REQUEST, message);
  }

  @Test
  void refusesRequestsBeyondItsLimits() {
    List<List<String>> cases =
        List.of(
            List.of(" ".repeat(300_000), "exceeds 262144 bytes"),
            List.of("[".repeat(1000), "nesting depth"),
            List.of(
                "{'filter': {'businessId': '" + "ü".repeat(4097) + "'}}", "longer than 8192 bytes"),
            List.of(
                "{'filter': {'$or': " + Collections.nCopies(201, "{}") + "}}",
                "more than 200 conditions"),
            List.of(
                "{'filter': {'processInstanceKey': {'$in': "
                    + Collections.nCopies(10_001, 1)
                    + "}}}",
                "more than 10000 values"),
            List.of(
                "{'sort': " + Collections.nCopies(9, "{'field': 'state'}") + "}",
                "more than 8 fields"));
    cases.forEach(pair -> refusesWhatItCannotApply(pair.getFirst(), pair.getLast()));
  }

  @Test
  void refusesACursorOfAnotherSort() {
    String cursor =
        runSearch(mixed, Entity.PROCESS_INSTANCE, "{'sort': [{'field': 'startDate'}]}")
            .at("/page/endCursor")
            .asText();
    refusesWhatItCannotApply(
        "{'sort': [{'field': 'endDate'}], 'page': {'after': '" + cursor + "'}}",
        "with the same sort");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ELEMENT_INSTANCE | {} | elements
          JOB | {} | elements
          VARIABLE | {} | variables
          PROCESS_INSTANCE | {'filter': {'elementId': 'customs'}} | elements
          PROCESS_INSTANCE | {'filter': {'$or': [{'hasRetriesLeft': true}]}} | elements
          PROCESS_INSTANCE | {'filter': {'variables': [{'name': 'a', 'value': '1'}]}} | variables
          USER_TASK | {'filter': {'localVariables': [{'name': 'a', 'value': '1'}]}} | variables
          """)
  void refusesOrNamesWhatALowerLevelOmits(Entity entity, String request, String level) {
    assertRefused(
        () -> runSearch(lowest, entity, request), Reason.INVALID_REQUEST, "level `" + level + "`");
    assertRefused(
        () -> runSearch(mixed, entity, request), Reason.INVALID_REQUEST, "\"depot\", \"shipment\"");
    String option = request.equals("{}") ? "" : ",";
    JsonNode partial =
        runSearch(mixed, entity, "{'allowPartialResults': true" + option + request.substring(1));
    assertThat(partial.at("/page/hasMoreTotalItems").asBoolean()).isTrue();
    assertThat(partial.at("/index/omittedProcessDefinitionIds"))
        .extracting(JsonNode::asText)
        .containsExactly("depot", "shipment");
  }

  @Test
  void judgesTheLevelByTheInstanceThatAFilterNames() {
    for (JsonNode instance : mixed.model().findItems(Entity.PROCESS_INSTANCE, _ -> true)) {
      JsonNode key = instance.get(INSTANCE_KEY);
      String request = "{'filter': {'processInstanceKey': " + key + "}}";
      if (mixed
          .model()
          .findItems(Entity.VARIABLE, item -> item.get(INSTANCE_KEY).equals(key))
          .isEmpty()) {
        assertRefused(
            () -> runSearch(mixed, Entity.VARIABLE, request), Reason.INVALID_REQUEST, "level");
      } else {
        assertThat(
                runSearch(mixed, Entity.VARIABLE, request).at("/index/omittedProcessDefinitionIds"))
            .isEmpty();
      }
    }
  }

  @Test
  void omitsNoInstanceOfAStateThatTheFilterExcludes() {
    for (JsonNode instance : lowest.model().findItems(Entity.PROCESS_INSTANCE, _ -> true)) {
      String request =
          "{'filter': {'processInstanceKey': %s, 'state': {'$neq': %s}, 'variables': [{'name': 'a', 'value': '1'}]}}"
              .formatted(instance.get(INSTANCE_KEY), instance.get("state"));
      assertThat(
              runSearch(lowest, Entity.PROCESS_INSTANCE, request)
                  .at("/index/omittedProcessDefinitionIds"))
          .isEmpty();
    }
  }

  @Test
  void refusesOrMarksTheCountsOfEndedElementsBesideALowerLevel() {
    byte[] ended = "{\"filter\":{\"state\":\"COMPLETED\"}}".getBytes(UTF_8);
    for (IndexFixture index : List.of(lowest, mixed)) {
      assertRefused(
          () -> index.searches().countDefinitionElements(1, ended),
          Reason.INVALID_REQUEST,
          "allowPartialResults");
      JsonNode answer = index.searches().countDefinitionElements(1, new byte[0]);
      assertThat(answer.at("/page/hasMoreTotalItems").asBoolean()).isTrue();
    }
  }

  @Test
  void describesTheCoverageOfAnAnswer() {
    JsonNode index = lowest.searches().countDefinitionElements(1, new byte[0]).get("index");
    assertThat(index.toString().replace('"', '\''))
        .isEqualTo(
            "{'completeUntil':'%s','truncatedUntil':null,'hasGap':false,'omittedProcessDefinitionIds':['shipment']}",
            HistoryModel.formatTime(true, lowest.timeMillis()));
  }

  @Test
  void reportsAnUnknownKeyAndAMissingDatabase() {
    assertRefused(
        () -> lowest.searches().getItem(Entity.USER_TASK, 5),
        Reason.NOT_FOUND,
        "no user task with the key 5");
    Searches missing =
        new Searches(new SqliteDatabase(directory.resolve("missing")), Duration.ofMinutes(1));
    assertRefused(() -> missing.getItem(Entity.USER_TASK, 5), Reason.UNAVAILABLE, "cannot be read");
  }

  private static JsonNode runSearch(IndexFixture index, Entity entity, String request) {
    return index.searches().searchItems(entity, request.replace('\'', '"').getBytes(UTF_8));
  }

  private static void assertRefused(ThrowingCallable call, Reason reason, String message) {
    assertThatThrownBy(call)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            SearchException.class, failure -> assertThat(failure.getReason()).isEqualTo(reason));
  }
}
