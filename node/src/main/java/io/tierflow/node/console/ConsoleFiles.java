package io.tierflow.node.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Serves a fixed list of class path resources, so that no request names a file. */
public final class ConsoleFiles {
  private static final List<String> ASSET_NAMES =
      List.of(
          "api.js",
          "batch-actions.js",
          "batches.js",
          "cluster.js",
          "console.css",
          "diagram.js",
          "dialog.js",
          "dom.js",
          "icon.svg",
          "incidents.js",
          "instance-actions.js",
          "instance.js",
          "instances.js",
          "login.js",
          "main.js",
          "models.js",
          "processes.js",
          "repair-forms.js",
          "router.js",
          "search.js",
          "timeline.js",
          "traffic.js",
          "views.js",
          "widgets.js",
          "vendor/LICENSES.txt");

  private static final Map<String, String> MEDIA_TYPE_BY_EXTENSION =
      Map.of(
          "css",
          "text/css",
          "html",
          "text/html",
          "js",
          "text/javascript",
          "json",
          "application/json",
          "svg",
          "image/svg+xml",
          "txt",
          "text/plain");

  private ConsoleFiles() {}

  public static List<HttpRoute> createRoutes(@Nullable ConsoleLogin login) throws IOException {
    String policy = createPagePolicy(login);
    List<HttpRoute> routes = new ArrayList<>();
    routes.add(createRoute("/", "index.html", readFiles("index.html"), policy));
    routes.add(createFrame());
    routes.add(createAsset("login.json", new ObjectMapper().writeValueAsString(login), policy));
    for (String name : ASSET_NAMES) {
      routes.add(createAsset(name, readFiles(name), policy));
    }
    return routes;
  }

  /** Trusted Types make the browser refuse every API that would parse a string as markup. */
  private static String createPagePolicy(@Nullable ConsoleLogin login) {
    return "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
        + " frame-src 'self'; connect-src 'self'"
        + (login == null ? "" : " " + login.issuer().resolve("/"))
        + "; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
        + " require-trusted-types-for 'script'";
  }

  /** The diagram's frame is one document: its origin is opaque, so this server would refuse it. */
  private static HttpRoute createFrame() throws IOException {
    String styles = readFiles("vendor/diagram-js.css", "vendor/bpmn-js.css", "frame.css");
    String scripts =
        readFiles(
            "vendor/bpmn-navigated-viewer.production.min.js",
            "vendor/bpmn-auto-layout.min.js",
            "frame.js");
    return createAsset(
        "frame.html",
        readFiles("frame.html")
            .replace("SCRIPTS", scripts)
            .replaceFirst("STYLES", Matcher.quoteReplacement(styles)),
        "sandbox allow-scripts allow-popups allow-popups-to-escape-sandbox; default-src 'none';"
            + " script-src 'sha256-%s'; style-src 'unsafe-inline'; img-src data:;"
                .formatted(computeDigest(scripts))
            + " base-uri 'none'; form-action 'none'; frame-ancestors 'self'");
  }

  /** A browser hashes an inline script after it has turned each CR LF into LF. */
  private static String readFiles(String... names) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String name : names) {
      try (InputStream input =
          Objects.requireNonNull(ConsoleFiles.class.getResourceAsStream(name))) {
        new String(input.readAllBytes(), UTF_8).lines().forEach(lines::add);
      }
    }
    return String.join("\n", lines);
  }

  private static String computeDigest(String text) {
    return Base64.getEncoder().encodeToString(Hashing.sha256().hashString(text, UTF_8).asBytes());
  }

  private static HttpRoute createAsset(String name, String content, String policy) {
    return createRoute("/assets/" + name, name, content, policy);
  }

  private static HttpRoute createRoute(String path, String name, String content, String policy) {
    String tag = '"' + computeDigest(policy + content) + '"';
    Map<String, String> headers =
        Map.of(
            "content-security-policy",
            policy,
            "referrer-policy",
            "no-referrer",
            "cache-control",
            "no-cache",
            "etag",
            tag);
    String mediaType = MEDIA_TYPE_BY_EXTENSION.get(Files.getFileExtension(name));
    HttpReply reply =
        new HttpReply(200, mediaType + "; charset=utf-8", content.getBytes(UTF_8), headers);
    HttpReply unchanged = new HttpReply(304, "", new byte[0], headers);
    return new HttpRoute(
        "GET",
        path,
        call -> call.respond(tag.equals(call.getHeader("if-none-match")) ? unchanged : reply));
  }
}
