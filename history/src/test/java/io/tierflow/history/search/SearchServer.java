package io.tierflow.history.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Locale;

/** Serves searches under Camunda's paths, for stock clients. */
final class SearchServer implements AutoCloseable {
  private final Searches searches;
  private final HttpServer server;

  SearchServer(Searches searches) throws IOException {
    this.searches = searches;
    this.server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/v2/",
            this::handleCall);
    server.start();
  }

  URI getAddress() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void handleCall(HttpExchange exchange) throws IOException {
    int status = 200;
    JsonNode answer;
    try {
      answer =
          runSearch(
              exchange.getRequestURI().getPath().split("/"),
              exchange.getRequestBody().readAllBytes());
    } catch (SearchException e) {
      status = 400;
      answer =
          HistoryModel.MAPPER
              .createObjectNode()
              .put("status", status)
              .put("detail", e.getMessage());
    }
    byte[] body = answer.toString().getBytes(UTF_8);
    exchange
        .getResponseHeaders()
        .add("Content-Type", status == 200 ? "application/json" : "application/problem+json");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private JsonNode runSearch(String[] segments, byte[] body) {
    if (segments.length > 4) {
      long key = Long.parseLong(segments[3]);
      return segments[2].equals("process-definitions")
          ? searches.countDefinitionElements(key, body)
          : searches.countInstanceElements(key);
    }
    Entity entity =
        Entity.valueOf(segments[2].replaceAll("s$", "").replace('-', '_').toUpperCase(Locale.ROOT));
    return segments[3].equals("search")
        ? searches.searchItems(entity, body)
        : searches.getItem(entity, Long.parseLong(segments[3]));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
