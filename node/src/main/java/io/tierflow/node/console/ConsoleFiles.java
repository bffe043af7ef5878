package io.tierflow.node.console;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Serves a fixed list of class path resources, so that no request names a file. */
public final class ConsoleFiles {
  private static final List<String> SCRIPT_NAMES =
      List.of(
          "main.js", "api.js", "login.js", "dom.js", "cluster.js", "traffic.js", "instances.js");

  private ConsoleFiles() {}

  public static List<HttpRoute> createRoutes(@Nullable ConsoleLogin login) throws IOException {
    Map<String, String> headers = createHeaders(login);
    List<HttpRoute> routes = new ArrayList<>();
    routes.add(createRoute("/", readFile("index.html"), "text/html", headers));
    routes.add(createRoute("/assets/console.css", readFile("console.css"), "text/css", headers));
    routes.add(createRoute("/assets/icon.svg", readFile("icon.svg"), "image/svg+xml", headers));
    for (String name : SCRIPT_NAMES) {
      routes.add(createRoute("/assets/" + name, readFile(name), "text/javascript", headers));
    }
    byte[] loginJson = new ObjectMapper().writeValueAsBytes(login);
    routes.add(createRoute("/assets/login.json", loginJson, "application/json", headers));
    return routes;
  }

  /** Trusted Types make the browser refuse every API that would parse a string as markup. */
  private static Map<String, String> createHeaders(@Nullable ConsoleLogin login) {
    return Map.of(
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'"
            + (login == null ? "" : " " + login.issuer().resolve("/"))
            + "; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'",
        "referrer-policy",
        "no-referrer",
        "cache-control",
        "no-cache");
  }

  private static byte[] readFile(String name) throws IOException {
    try (InputStream input = Objects.requireNonNull(ConsoleFiles.class.getResourceAsStream(name))) {
      return input.readAllBytes();
    }
  }

  private static HttpRoute createRoute(
      String path, byte[] content, String mediaType, Map<String, String> headers) {
    HttpReply reply = new HttpReply(200, mediaType + "; charset=utf-8", content, headers);
    return new HttpRoute("GET", path, call -> call.respond(reply));
  }
}
