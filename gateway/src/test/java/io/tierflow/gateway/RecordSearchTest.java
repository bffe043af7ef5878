package io.tierflow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Response;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pages and the counts of the engine's incidents and user tasks. */
@Timeout(120)
class RecordSearchTest {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private ServerFixture fixture;

  @BeforeEach
  void startServer() throws Exception {
    fixture = new ServerFixture();
  }

  @AfterEach
  void stopServer() {
    http.close();
    fixture.close();
  }

  @Test
  void readsOffsetsAndCountsInTheEngine() throws Exception {
    respondWithTasks(Collections.nCopies(7, 1L));

    for (String page : List.of("'from': 3", "'after': '4'")) {
      JsonNode answer = parseBody(sendSearch("user-tasks", "{'page': {'limit': 2, " + page + "}}"));
      assertThat(answer.findValuesAsText("userTaskKey")).containsExactly("4", "5");
      assertThat(answer.at("/page/totalItems").asInt()).isEqualTo(7);
      assertThat(answer.at("/page/hasMoreTotalItems").asBoolean()).isFalse();
    }
    JsonNode beyondEnd = parseBody(sendSearch("user-tasks", "{'page': {'from': 9}}"));
    assertThat(beyondEnd.get("items")).isEmpty();
    assertThat(beyondEnd.at("/page/totalItems").asInt()).isEqualTo(7);
  }

  @Test
  void optionForPartialResultsKeepsASearchInTheEngine() throws Exception {
    respondWithTasks(List.of(1L));

    JsonNode answer = parseBody(sendSearch("user-tasks", "{'allowPartialResults': true}"));

    assertThat(answer.findValuesAsText("userTaskKey")).containsExactly("1");
  }

  @Test
  void reportsThatALargeCountIsALowerBound() throws Exception {
    respondWithTasks(Collections.nCopies(10_001, 1L));

    JsonNode page = parseBody(sendSearch("user-tasks", "{}")).get("page");

    assertThat(page.get("totalItems").asInt()).isEqualTo(10_000);
    assertThat(page.get("hasMoreTotalItems").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'from': 10001", "'from': -1", "'from': 1, 'after': '1'", "'before': '1'"})
  void refusesAPageThatTheEngineCannotRead(String page) throws Exception {
    assertThat(sendSearch("incidents", "{'page': {" + page + "}}"))
        .returns(400, HttpResponse::statusCode);
  }

  @Test
  void sortsUserTasksByCreationDateAcrossPages() throws Exception {
    respondWithTasks(List.of(30L, 10L, 20L, 10L));
    String search = "{'sort': [{'field': 'creationDate', 'order': '%s'}], 'page': {'limit': 3%s}}";

    JsonNode first = parseBody(sendSearch("user-tasks", search.formatted("asc", ", 'from': 0")));
    String after = ", 'after': " + first.path("page").path("endCursor");
    JsonNode second = parseBody(sendSearch("user-tasks", search.formatted("asc", after)));
    JsonNode descending = parseBody(sendSearch("user-tasks", search.formatted("DESC", "")));

    assertThat(first.findValuesAsText("userTaskKey")).containsExactly("2", "4", "3");
    assertThat(second.findValuesAsText("userTaskKey")).containsExactly("1");
    assertThat(second.path("page").path("endCursor").isNull()).isTrue();
    assertThat(descending.findValuesAsText("userTaskKey")).containsExactly("1", "3", "4");
  }

  @Test
  void refusesAnOrderThatItCannotApply() throws Exception {
    respondWithTasks(Collections.nCopies(1_001, 1L));

    assertThat(sendSearch("user-tasks", "{'sort': [{'field': 'creationDate'}]}"))
        .returns(400, HttpResponse::statusCode)
        .extracting(HttpResponse::body)
        .asString()
        .contains("fewer than 1000");
    assertThat(sendSearch("user-tasks", "{'sort': [{'field': 'priority'}]}"))
        .returns(400, HttpResponse::statusCode);
  }

  /** The keys of the tasks count from 1. */
  private void respondWithTasks(List<Long> creationTimesMillis) {
    fixture.cluster.responder =
        request -> {
          Page.Builder page = Page.newBuilder();
          int start = (int) Math.max(0, request.getListUserTasks().getStartKey() - 1);
          int count =
              Math.min(start + request.getListUserTasks().getLimit(), creationTimesMillis.size());
          for (int index = start; index < count; index++) {
            page.addUserTasksBuilder()
                .setUserTaskKey(index + 1)
                .setCreationTimeMillis(creationTimesMillis.get(index));
          }
          return Response.newBuilder()
              .setPage(count < creationTimesMillis.size() ? page.setNextKey(count + 1) : page);
        };
  }

  private HttpResponse<String> sendSearch(String kind, String body) throws Exception {
    URI uri =
        URI.create("http://127.0.0.1:" + fixture.server.getHttpPort() + "/v2/" + kind + "/search");
    return http.send(
        HttpRequest.newBuilder(uri)
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static JsonNode parseBody(HttpResponse<String> response) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return new ObjectMapper().readTree(response.body());
  }
}
