package io.tierflow.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadResponse;
import java.io.UncheckedIOException;
import java.util.List;

/** The exported form: protobuf's standard JSON on one line, in which 64-bit numbers are strings. */
final class EventJson {
  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer().omittingInsignificantWhitespace().sortingMapKeys();

  private EventJson() {}

  /** Uses all cores, because one encodes only about 300,000 events a second. */
  static List<byte[]> encodeEvents(List<Event> events) {
    return events.parallelStream().map(EventJson::encodeMessage).toList();
  }

  /** Returns an object whose only property is {@code gap}, which no event has. */
  static byte[] encodeGap(Gap gap) {
    return encodeMessage(ReadResponse.newBuilder().setGap(gap).build());
  }

  private static byte[] encodeMessage(Message message) {
    try {
      return PRINTER.print(message).getBytes(UTF_8);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
