package io.tierflow.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.history.stream.EventSink;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.Resolved;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each write is that of a new process, which has only the file. */
class TrackedSinkTest {
  @TempDir Path directory;

  @Test
  void restartedExportReportsItsCursorAndTheLastEventOfEachSlot() throws Exception {
    writeResponse(createResponse(5, "0001a", "0002a", "0001c"));
    writeResponse(createResponse(6, "0001b", "0003a"));

    assertContent(6, "0001c", "0002a", "0003a");
  }

  @Test
  void remembersItsGreatestCheckpointAcrossARestore() throws Exception {
    writeResponse(createResponse(9, "0001a"));
    writeResponse(createResponse(4, "0001a").setGap(createRestore()));

    assertThat(new StateFile(getFile()).describeContent().getMaxWrittenCheckpoint()).isEqualTo(9);
  }

  @Test
  void failedWriteRecordsItsEventsButNeitherItsCursorNorItsGap() throws Exception {
    writeResponse(createResponse(5, "0001a"));
    OutputStream closed = OutputStream.nullOutputStream();
    closed.close();

    for (ReadResponse.Builder response :
        List.of(createResponse(6, "0002a"), createResponse(4, "0003a").setGap(createRestore()))) {
      assertThatThrownBy(() -> openSink(closed).writeResponses(List.of(response.build())))
          .hasMessageContaining("The output failed");
    }

    assertContent(5, "0001a", "0002a");
  }

  @Test
  void runningExportDropsWhatANewStreamRepeatsUntilAGap() throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    EventSink.Factory sinks = TrackedSink.createFactory(() -> new JsonLinesSink(output), getFile());

    for (ReadResponse.Builder response :
        List.of(
            createResponse(5, "0001a", "0002a"),
            createResponse(5, "0002a", "0001a", "0001b"),
            createResponse(4, "0001a").setGap(createRestore()))) {
      sinks.openSink().writeResponses(List.of(response.build()));
    }

    assertThat(ExportedJson.parseEvents(output.toString(UTF_8).lines().toList()))
        .extracting(Event::getId)
        .containsExactly("0001a", "0002a", "0001b", "0001a");
  }

  @Test
  void restoreDiscardsTheIds() throws Exception {
    writeResponse(createResponse(5, "0001c", "0002a"));
    writeResponse(createResponse(4, "0001a").setGap(createRestore()));

    assertContent(4, "0001a");
  }

  @Test
  void ignoresTheIncompleteChangeOfAKilledProcess() throws Exception {
    writeResponse(createResponse(5, "0001a"));
    writeResponse(createResponse(5, "0002a"));
    byte[] content = Files.readAllBytes(getFile());
    Files.write(getFile(), Arrays.copyOf(content, content.length - 1));

    assertContent(5, "0001a");
  }

  @Test
  void ignoresTheZerosThatAPowerLossLeaves() throws Exception {
    writeResponse(createResponse(5, "0001a"));
    Files.write(getFile(), new byte[40], StandardOpenOption.APPEND);

    assertContent(5, "0001a");
  }

  private void assertContent(long checkpoint, String... eventIds) throws IOException {
    ReadRequest.Builder request = ReadRequest.newBuilder();
    openSink(OutputStream.nullOutputStream()).describeContent(request);
    assertThat(request.getLastCursor()).isEqualTo(createCursor(checkpoint));
    assertThat(request.getLastEventIdsList()).containsExactlyInAnyOrder(eventIds);
  }

  private void writeResponse(ReadResponse.Builder response) throws Exception {
    openSink(OutputStream.nullOutputStream()).writeResponses(List.of(response.build()));
  }

  private EventSink openSink(OutputStream output) throws IOException {
    return TrackedSink.createFactory(() -> new JsonLinesSink(output), getFile()).openSink();
  }

  private Path getFile() {
    return directory.resolve("exports/audit");
  }

  private static ReadResponse.Builder createResponse(long checkpoint, String... eventIds) {
    ReadResponse.Builder response =
        ReadResponse.newBuilder()
            .setResolved(Resolved.newBuilder().setCursor(createCursor(checkpoint)));
    Arrays.stream(eventIds).forEach(id -> response.addEvents(Event.newBuilder().setId(id)));
    return response;
  }

  private static Gap.Builder createRestore() {
    return Gap.newBuilder().setCause(Gap.Cause.RESTORED).setCursor(createCursor(3));
  }

  private static Cursor createCursor(long checkpoint) {
    return Cursor.newBuilder().setClusterId(7).setCheckpoint(checkpoint).build();
  }
}
