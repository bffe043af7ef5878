package io.tierflow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.UrlEscapers;
import io.grpc.Status;
import io.tierflow.gateway.connections.CallAccess;
import java.util.Map;

/** A complete response. */
public record HttpReply(int status, String contentType, byte[] body, Map<String, String> headers) {
  public static final HttpReply NO_CONTENT = new HttpReply(204, "", new byte[0], Map.of());

  /** Returns a response with status 200. */
  public static HttpReply createJson(JsonNode body) {
    return new HttpReply(200, "application/json", body.toString().getBytes(UTF_8), Map.of());
  }

  /** Returns an error in the format of RFC 9457, which Zeebe clients parse. */
  public static HttpReply createProblem(int status, String title, String detail, String path) {
    ObjectNode problem =
        JsonNodeFactory.instance
            .objectNode()
            .put("type", "about:blank")
            .put("title", title)
            .put("status", status)
            .put("detail", detail)
            .put("instance", UrlEscapers.urlFragmentEscaper().escape(path));
    return new HttpReply(
        status, "application/problem+json", problem.toString().getBytes(UTF_8), Map.of());
  }

  /** Translates a status of a {@link CallAccess} other than OK. */
  public static HttpReply createAccessRefusal(Status refusal, String path) {
    HttpReply problem =
        createProblem(
            switch (refusal.getCode()) {
              case UNAUTHENTICATED -> 401;
              case PERMISSION_DENIED -> 403;
              default -> 503;
            },
            refusal.getCode().name(),
            String.valueOf(refusal.getDescription()),
            path);
    return new HttpReply(
        problem.status(),
        problem.contentType(),
        problem.body(),
        Map.of("www-authenticate", "Bearer"));
  }
}
