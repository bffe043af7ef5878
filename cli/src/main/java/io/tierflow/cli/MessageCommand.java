package io.tierflow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.tierflow.loadtest.DurationConverter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "message", description = "Publishes or lists messages.")
final class MessageCommand {
  @Command(name = "publish", description = "Publishes a message and prints its key.")
  void publishMessage(
      @Parameters(paramLabel = "NAME", description = "The message's name.") String name,
      @Option(
              names = "--correlation-key",
              paramLabel = "KEY",
              defaultValue = "",
              description = "Default: empty, which is intended for message start events.")
          String correlationKey,
      @Option(
              names = "--ttl",
              paramLabel = "DURATION",
              defaultValue = "1h",
              converter = DurationConverter.class,
              description = "How long the message is buffered. Default: ${DEFAULT-VALUE}.")
          Duration timeToLive,
      @Option(
              names = "--message-id",
              paramLabel = "ID",
              defaultValue = "",
              description = "Refuse the message while one with this name, key and id is buffered.")
          String messageId,
      @Mixin VariableOptions variables,
      @Mixin ClientOptions client)
      throws IOException {
    long messageKey =
        client
            .callGateway(
                GatewayGrpc.getPublishMessageMethod(),
                PublishMessageRequest.newBuilder()
                    .setName(name)
                    .setCorrelationKey(correlationKey)
                    .setTimeToLive(timeToLive.toMillis())
                    .setMessageId(messageId)
                    .setVariables(variables.readVariables())
                    .build())
            .getKey();
    client.printResult(
        ClientOptions.createObject().put("messageKey", Long.toString(messageKey)),
        List.of("Published message " + messageKey));
  }

  @Command(name = "list", description = "Lists one page of a key's unexpired messages.")
  void listMessages(
      @Option(
              names = "--correlation-key",
              paramLabel = "KEY",
              required = true,
              description = "May be empty.")
          String correlationKey,
      @Option(names = "--name", paramLabel = "NAME", description = "Only messages with this name.")
          @Nullable String name,
      @Mixin PageOptions page,
      @Mixin ClientOptions client)
      throws IOException {
    ObjectNode search = page.createSearch();
    search.putObject("filter").put("correlationKey", correlationKey).put("name", name);
    client.printPage(
        client.runQuery("SearchMessages", search),
        MessageCommand::formatMessage,
        "No buffered messages");
  }

  private static String formatMessage(JsonNode message) {
    JsonNode consumers = message.path("consumedBy");
    return "Message %s: %s, %s, expires %s, %s"
        .formatted(
            message.path("messageKey").asText(),
            message.path("name").asText(),
            message.path("state").asText(),
            message.path("expiryDate").asText(),
            consumers.isEmpty() ? "not consumed" : "consumed by " + consumers);
  }
}
