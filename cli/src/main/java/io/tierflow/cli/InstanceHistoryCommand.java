package io.tierflow.cli;

import static io.tierflow.cli.ClientOptions.INSTANCE_KEY;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = "Shows what happened to a running or ended instance, in the order of time.")
final class InstanceHistoryCommand implements Callable<Integer> {
  private static final int PAGE_SIZE = 1000;

  private record Line(String time, String text) {}

  @Mixin ClientOptions client = new ClientOptions();

  @Parameters(paramLabel = "KEY", description = "The instance's key.")
  long instanceKey;

  @Override
  public Integer call() throws IOException {
    JsonNode page = searchPage("SearchInstances", "startDate", null);
    JsonNode instance = page.path("items").path(0);
    if (instance.isMissingNode()) {
      List<String> sentences = new ArrayList<>(InstanceListCommand.listOmissions(page));
      sentences.addFirst(
          "The index has no instance with the key %d. A new one takes a second to appear"
              .formatted(instanceKey));
      throw new CommandException(String.join(". ", sentences));
    }
    boolean hasPath = !instance.path("historyLevel").asText().equals("INSTANCES");
    ObjectNode history = ClientOptions.createObject();
    history.set("instance", instance);
    history.set(
        "elements", hasPath ? searchAll("SearchElements", "startDate") : history.arrayNode());
    history.set("incidents", searchAll("SearchIncidents", "creationTime"));
    history.set("operations", searchAll("SearchOperations", "time"));
    List<String> lines = new ArrayList<>(List.of(InstanceListCommand.formatInstance(instance)));
    listLines(history).forEach(line -> lines.add(line.time() + " " + line.text()));
    client.printResult(history, lines);
    if (!hasPath) {
      client.printNote(
          "Its level is 'instances', which records no path. See 'tierflow history set --level'");
    }
    if (instance.path("isHistoryCut").asBoolean()) {
      client.printNote("A part of this history was deleted, or never recorded");
    }
    return 0;
  }

  private static List<Line> listLines(JsonNode history) {
    List<Line> lines = new ArrayList<>();
    for (JsonNode element : history.path("elements")) {
      lines.add(
          new Line(
              element.path("startDate").asText("(unknown time)"),
              "%s (%s) %s %s"
                  .formatted(
                      element.path("elementId").asText(),
                      element.path("type").asText(),
                      element.path("state").asText(),
                      element.path("endDate").asText(""))
                  .strip()));
    }
    for (JsonNode incident : history.path("incidents")) {
      lines.add(
          new Line(
              incident.path("creationTime").asText(), IncidentCommand.formatIncident(incident)));
      if (incident.path("resolutionTime").isTextual()) {
        lines.add(
            new Line(
                incident.path("resolutionTime").asText(),
                "Incident " + incident.path("incidentKey").asText() + " ended"));
      }
    }
    for (JsonNode operation : history.path("operations")) {
      lines.add(new Line(operation.path("time").asText(), operation.path("type").asText()));
    }
    lines.sort(Comparator.comparing(Line::time));
    return lines;
  }

  private ArrayNode searchAll(String methodName, String sortField) throws IOException {
    ArrayNode items = ClientOptions.createObject().arrayNode();
    JsonNode page = null;
    do {
      page =
          searchPage(
              methodName, sortField, page == null ? null : page.at("/page/endCursor").asText());
      page.path("items").forEach(items::add);
    } while (page.path("items").size() == PAGE_SIZE);
    return items;
  }

  private JsonNode searchPage(String methodName, String sortField, @Nullable String cursor)
      throws IOException {
    ObjectNode search = PageOptions.createSearch(cursor, PAGE_SIZE);
    search.putObject("filter").put(INSTANCE_KEY, Long.toString(instanceKey));
    search.putArray("sort").addObject().put("field", sortField);
    return client.runQuery(methodName, search);
  }
}
