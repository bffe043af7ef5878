package io.tierflow.cli;

import static io.tierflow.cli.ClientOptions.INSTANCE_KEY;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description = "Lists and counts running and ended instances, the newest first.")
final class InstanceListCommand implements Callable<Integer> {
  private static final String PARTIAL_OPTION = "allowPartialResults";

  @Mixin PageOptions page = new PageOptions();
  @Mixin ClientOptions client = new ClientOptions();

  @Option(names = "--process", paramLabel = "ID", description = "Only of this process.")
  @Nullable String processId;

  @Option(names = "--state", paramLabel = "STATE", description = "active, completed or terminated.")
  @Nullable String state;

  @Option(names = "--element", paramLabel = "ID", description = "Only those at this element now.")
  @Nullable String elementId;

  @Option(
      names = "--correlation-key",
      paramLabel = "KEY",
      description = "Only those that were created with this main correlation key.")
  @Nullable String correlationKey;

  @Option(names = "--business-id", paramLabel = "ID", description = "Only those with this id.")
  @Nullable String businessId;

  @Option(names = "--incident", description = "Only those with an open incident.")
  boolean needsIncident;

  @Override
  public Integer call() throws IOException {
    ObjectNode search = page.createSearch();
    search.putArray("sort").addObject().put("field", "startDate").put("order", "DESC");
    search
        .putObject("filter")
        .put("processDefinitionId", processId)
        .put("state", state == null ? null : state.toUpperCase(Locale.ROOT))
        .put("elementId", elementId)
        .put("elementInstanceState", elementId == null ? null : "ACTIVE")
        .put("correlationKey", correlationKey)
        .put("businessId", businessId)
        .put("hasIncident", needsIncident ? Boolean.TRUE : null);
    JsonNode result = searchInstances(search);
    long totalCount = result.at("/page/totalItems").asLong();
    if (!client.printsJson && totalCount == result.path("items").size()) {
      result.withObjectProperty("page").remove("endCursor");
    }
    client.printPage(result, InstanceListCommand::formatInstance, "No instance matches");
    client.printNote(
        "%,d in all, as of %s".formatted(totalCount, result.at("/index/completeUntil").asText()));
    listOmissions(result).forEach(client::printNote);
    return 0;
  }

  /** The command names what the index lacks. A node of 0.4.0 would refuse the option. */
  private JsonNode searchInstances(ObjectNode search) throws IOException {
    try {
      return client.runQuery("SearchInstances", search);
    } catch (CommandException refusal) {
      if (!String.valueOf(refusal.getMessage()).contains(PARTIAL_OPTION)) {
        throw refusal;
      }
      return client.runQuery("SearchInstances", search.put(PARTIAL_OPTION, true));
    }
  }

  /** Returns a sentence for each kind of history that the index's {@code page} lacks. */
  static List<String> listOmissions(JsonNode page) {
    List<String> sentences = new ArrayList<>();
    if (page.at("/index/hasGap").asBoolean()) {
      sentences.add("The index has missed events, so it lacks some ended instances");
    }
    JsonNode truncationTime = page.at("/index/truncatedUntil");
    if (truncationTime.isTextual()) {
      sentences.add("The index has deleted what ended until " + truncationTime.asText());
    }
    return sentences;
  }

  static String formatInstance(JsonNode instance) {
    return "%s %s v%s %s, started %s%s%s%s%s"
        .formatted(
            instance.path(INSTANCE_KEY).asText(),
            instance.path("processDefinitionId").asText(),
            instance.path("processDefinitionVersion"),
            instance.path("state").asText(),
            instance.path("startDate").asText(),
            formatIfPresent(", ended ", instance.path("endDate")),
            formatIfPresent(", key ", instance.path("correlationKey")),
            formatIfPresent(", business id ", instance.path("businessId")),
            instance.path("hasIncident").asBoolean() ? ", has an incident" : "");
  }

  private static String formatIfPresent(String label, JsonNode value) {
    return value.isTextual() ? label + value.asText() : "";
  }
}
