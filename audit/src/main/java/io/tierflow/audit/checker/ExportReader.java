package io.tierflow.audit.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.audit.history.HistoryFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Reads the lines of an export like a consumer, and checks what needs no client's record. */
final class ExportReader {
  private static final int KEY_COUNTER_BITS = 49;

  private final Report report;
  private final Map<Long, ExportedInstance> instances = new HashMap<>();
  private final Map<Long, String> lastIdBySlot = new HashMap<>();
  private final Map<String, Integer> lineHashById = new HashMap<>();

  ExportReader(Report report) {
    this.report = report;
  }

  /** Each file is the output of one process, whose kill may have cut its last line. */
  void readFile(Path file) throws IOException {
    // A cut can also split a character, which this charset does not report as malformed.
    try (BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
      for (String line = reader.readLine(), next; line != null; line = next) {
        next = reader.readLine();
        if (next != null || isComplete(line)) {
          applyLine(line);
        }
      }
    }
  }

  private static boolean isComplete(String line) {
    try {
      return HistoryFiles.JSON.readTree(line).isObject();
    } catch (IOException exception) {
      return false;
    }
  }

  void applyLine(String line) throws IOException {
    JsonNode event = HistoryFiles.JSON.readTree(line);
    if (event.has("gap")) {
      // The audit stays far below the limits of the retention.
      report.addCheck(
          Promise.EVENT_ORDER, !event.get("gap").path("cursor").has("checkpoint"), () -> line);
      return;
    }
    String id = event.required("id").asText();
    Integer firstHash = lineHashById.putIfAbsent(id, line.hashCode());
    if (firstHash != null) {
      report.addCheck(
          Promise.EVENT_REPEAT, firstHash == line.hashCode(), () -> "another content: " + line);
      return;
    }
    long instanceKey = event.required("instanceKey").asLong();
    String lastId = lastIdBySlot.put(instanceKey >>> KEY_COUNTER_BITS, id);
    ExportedInstance instance =
        instances.computeIfAbsent(
            instanceKey, _ -> new ExportedInstance(event.required("processId").asText()));
    boolean isValid = instance.applyEvent(event);
    report.addCheck(
        Promise.EVENT_ORDER,
        isValid && (lastId == null || lastId.compareTo(id) < 0),
        () -> "after the id " + lastId + ": " + line + " gives " + instance);
  }

  /** Returns the instances by key. */
  Map<Long, ExportedInstance> finishExport() {
    instances.forEach((key, instance) ->
        report.addCheck(
            Promise.EVENT_ORDER,
            instance.isConsistent(),
            () -> "instance " + key + " has ended incompletely: " + instance));
    return instances;
  }
}
