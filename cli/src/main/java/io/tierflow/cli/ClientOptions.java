package io.tierflow.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.StringValue;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyRequest;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The connection and the output of the commands that use the client API: a picocli mixin. */
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
public final class ClientOptions {
  static final long CALL_TIMEOUT_MILLIS = 30_000;
  static final String INSTANCE_KEY = "processInstanceKey";

  /** Keeps every digit of the numbers in variables. */
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print one JSON object.")
  boolean printsJson;

  static ObjectNode createObject() {
    return JSON.createObjectNode();
  }

  public static JsonNode parseJson(String text) throws JsonProcessingException {
    return JSON.readTree(text);
  }

  <Q, R> R callGateway(MethodDescriptor<Q, R> method, Q request) {
    return callGateway(method, request, CALL_TIMEOUT_MILLIS);
  }

  /** Sends the request to only one node, because a repeat after a lost response is a duplicate. */
  <Q, R> R callGateway(MethodDescriptor<Q, R> method, Q request, long timeoutMillis) {
    // The JVM decodes arguments by the locale, and a damaged correlation key would match nothing.
    if (command.commandLine().getParseResult().originalArgs().toString().contains("\uFFFD")) {
      throw new CommandException(
          "An argument is not valid in the locale's encoding. Pass UTF-8 and set LC_ALL=C.UTF-8");
    }
    try (AdminClient client = connection.openClient()) {
      String address =
          client
              .queryAnyNode(GatewayGrpc.getTopologyMethod(), TopologyRequest.getDefaultInstance())
              .address();
      return client.callNode(address, method, request, timeoutMillis);
    }
  }

  /** Calls a method of tierflow.v1.Query. */
  JsonNode runQuery(String methodName, Object request) throws JsonProcessingException {
    var marshaller = ProtoUtils.marshaller(StringValue.getDefaultInstance());
    MethodDescriptor<StringValue, StringValue> method =
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("tierflow.v1.Query/" + methodName)
            .build();
    return parseJson(callGateway(method, StringValue.of(request.toString())).getValue());
  }

  /** Keeps users' text from driving a terminal. */
  static String replaceControlCharacters(String line) {
    return line.replaceAll("\\p{Cc}", " ");
  }

  void printResult(JsonNode json, List<String> lines) {
    PrintWriter output = command.commandLine().getOut();
    if (printsJson) {
      output.println(json);
    } else {
      lines.forEach(line -> output.println(replaceControlCharacters(line)));
    }
    output.flush();
  }

  /** Prints the items of a search, and the cursor of its next page. */
  void printPage(JsonNode page, Function<JsonNode, String> formatItem, String emptyText) {
    List<String> lines = new ArrayList<>();
    page.path("items").forEach(item -> lines.add(formatItem.apply(item)));
    JsonNode endCursor = page.path("page").path("endCursor");
    if (endCursor.isTextual()) {
      lines.add("For the next page, add --after " + endCursor.asText());
    }
    printResult(page, lines.isEmpty() ? List.of(emptyText) : lines);
  }

  void printWarning(String text) {
    command.commandLine().getErr().println("Warning: " + replaceControlCharacters(text));
  }

  /** Writes to standard error, so that a script can still parse the result. */
  void printNote(String text) {
    command.commandLine().getErr().println("Note: " + text);
  }
}
