package io.tierflow.export;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.tierflow.protocol.event.Event;
import java.util.List;

/** Reads exported lines as a consumer would. */
final class ExportedJson {
  private ExportedJson() {}

  static boolean isGap(String line) {
    return line.startsWith("{\"gap\":");
  }

  static List<Event> parseEvents(List<String> lines) {
    return lines.stream().filter(line -> !isGap(line)).map(ExportedJson::parseEvent).toList();
  }

  static Event parseEvent(String line) {
    try {
      Event.Builder event = Event.newBuilder();
      JsonFormat.parser().merge(line, event);
      return event.build();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(line, e);
    }
  }
}
