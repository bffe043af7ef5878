package io.tierflow.node.console;

import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Serves a fixed list of class path resources, so that no request names a file. */
public final class ConsoleFiles {
  private static final List<String> SCRIPT_NAMES =
      List.of("main.js", "api.js", "dom.js", "cluster.js", "traffic.js", "instances.js");

  /** Trusted Types make the browser refuse every API that would parse a string as markup. */
  private static final Map<String, String> HEADERS =
      Map.of(
          "content-security-policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'",
          "referrer-policy",
          "no-referrer",
          "cache-control",
          "no-cache");

  private ConsoleFiles() {}

  public static List<HttpRoute> createRoutes() throws IOException {
    List<HttpRoute> routes = new ArrayList<>();
    routes.add(createRoute("/", "index.html", "text/html"));
    routes.add(createRoute("/assets/console.css", "console.css", "text/css"));
    routes.add(createRoute("/assets/icon.svg", "icon.svg", "image/svg+xml"));
    for (String name : SCRIPT_NAMES) {
      routes.add(createRoute("/assets/" + name, name, "text/javascript"));
    }
    return routes;
  }

  private static HttpRoute createRoute(String path, String name, String mediaType)
      throws IOException {
    try (InputStream input = Objects.requireNonNull(ConsoleFiles.class.getResourceAsStream(name))) {
      HttpReply reply =
          new HttpReply(200, mediaType + "; charset=utf-8", input.readAllBytes(), HEADERS);
      return new HttpRoute("GET", path, call -> call.respond(reply));
    }
  }
}
