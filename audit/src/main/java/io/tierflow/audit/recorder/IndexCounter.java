package io.tierflow.audit.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.audit.history.HistoryFiles;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Asks the search index for the number of instances and user tasks, once the load has stopped. */
record IndexCounter(Session session, Gateways gateways, HttpQueries queries) {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String INSTANCES = "/v2/process-instances/search";

  /** Returns the counts by names such as "ledger COMPLETED". */
  Map<String, Long> fetchCounts() throws IOException {
    long deadlineMicros = session.getMicros() + TIMEOUT.toNanos() / 1000;
    // No client waits for an instance whose creation had an unknown outcome. If one never ends, the
    // counts show it.
    Instant stopTime = Instant.now();
    JsonNode page = search(INSTANCES, createFilter("timer", "ACTIVE"), deadlineMicros);
    while ((getTotal(page) > 0 || !isCompleteUntil(page, stopTime))
        && session.getMicros() < deadlineMicros) {
      Session.sleepMillis(500);
      page = search(INSTANCES, createFilter("timer", "ACTIVE"), deadlineMicros);
    }
    Map<String, Long> counts = new TreeMap<>();
    for (String model : List.of("ledger", "timer", "task")) {
      for (String state : List.of("ACTIVE", "COMPLETED", "TERMINATED")) {
        counts.put(
            model + " " + state,
            getTotal(search(INSTANCES, createFilter(model, state), deadlineMicros)));
      }
    }
    for (String state : List.of("CREATED", "COMPLETED")) {
      counts.put(
          "user task " + state,
          getTotal(search("/v2/user-tasks/search", createFilter("task", state), deadlineMicros)));
    }
    Map<String, String> atReview =
        Map.of(
            "processDefinitionId",
            "task-" + session.runId,
            "elementId",
            "review",
            "elementInstanceState",
            "ACTIVE");
    counts.put("task at review", getTotal(search(INSTANCES, atReview, deadlineMicros)));
    return counts;
  }

  private Map<String, String> createFilter(String model, String state) {
    return Map.of("processDefinitionId", model + "-" + session.runId, "state", state);
  }

  private static long getTotal(JsonNode page) {
    return page.required("page").required("totalItems").asLong();
  }

  private static boolean isCompleteUntil(JsonNode page, Instant time) {
    JsonNode completeUntil = page.required("index").required("completeUntil");
    return completeUntil.isTextual() && Instant.parse(completeUntil.asText()).isAfter(time);
  }

  private JsonNode search(String path, Map<String, String> filter, long deadlineMicros)
      throws IOException {
    String body =
        HistoryFiles.JSON.writeValueAsString(Map.of("filter", filter, "page", Map.of("limit", 1)));
    while (true) {
      Optional<HttpResponse<String>> response =
          queries.sendRequest(
              queries
                  .createRequest(gateways.selectGateway(), path)
                  .timeout(Duration.ofSeconds(12))
                  .POST(HttpRequest.BodyPublishers.ofString(body))
                  .build());
      if (response.isPresent() && response.get().statusCode() == 200) {
        return Variables.parseJson(response.get().body());
      }
      if (session.getMicros() > deadlineMicros) {
        throw new IOException(
            "%s %s failed for %s: %s"
                .formatted(path, body, TIMEOUT, response.map(HttpResponse::body)));
      }
      Session.sleepMillis(500);
    }
  }
}
