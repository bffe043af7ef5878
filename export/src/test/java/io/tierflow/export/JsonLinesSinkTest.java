package io.tierflow.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.history.stream.EventConsumer;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.history.testing.RunningConsumer;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.Variable;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesSinkTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "{}\n", "{}\n{\"id\": \"2"})
  void firstEventGetsALineOfItsOwn(String content, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("events.jsonl"), content);
    ReadResponse response =
        ReadResponse.newBuilder().addEvents(Event.newBuilder().setId("3")).build();

    try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
      new JsonLinesSink(output).endPartialLine(file).writeResponses(List.of(response));
    }

    assertThat(Files.readAllLines(file))
        .hasSize((int) content.lines().count() + 1)
        .last()
        .asString()
        .startsWith("{\"id\":\"3\"");
  }

  @Test
  void writesAndFlushesOneLinePerGapOrEvent() throws IOException {
    Gap.Builder gap =
        Gap.newBuilder()
            .setCause(Gap.Cause.EXPIRED)
            .setCursor(Cursor.newBuilder().setClusterId(-1).setCheckpoint(7));
    Event.Builder event =
        Event.newBuilder()
            .setId("a")
            .setInstanceKey(Long.MAX_VALUE)
            .setVariable(Variable.newBuilder().setName("größe\n").setValue("[1]"));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new JsonLinesSink(new BufferedOutputStream(output))
        .writeResponses(List.of(ReadResponse.newBuilder().setGap(gap).addEvents(event).build()));
    assertThat(output.toString(UTF_8))
        .isEqualTo(
            """
            {"gap":{"cause":"EXPIRED","cursor":{"clusterId":"18446744073709551615","checkpoint":"7"}}}
            {"id":"a","instanceKey":"9223372036854775807","variable":{"name":"größe\\n","value":"[1]"}}
            """);
  }

  @Test
  void syncsTheLinesOfACursorBeforeItIsAcknowledged() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.INSTANCES);
    cluster.runCheckpoints(3);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    AtomicReference<String> syncedText = new AtomicReference<>("");

    try (RunningConsumer consumer =
        new RunningConsumer(
            cluster,
            () -> new JsonLinesSink(output, () -> syncedText.set(output.toString(UTF_8))))) {
      consumer.waitUntilAcknowledged(cluster);
    }

    RunningConsumer.assertDelivered(
        ExportedJson.parseEvents(syncedText.get().lines().toList()), cluster.getEvents());
  }

  @Test
  void endsWithoutAnAcknowledgementWhenTheOutputFails() throws IOException {
    FakeCluster cluster = new FakeCluster(1, Level.INSTANCES);
    cluster.runCheckpoints(1);
    OutputStream output = OutputStream.nullOutputStream();
    output.close();
    EventConsumer consumer =
        new EventConsumer("file", cluster, () -> new JsonLinesSink(output), RunningConsumer.TIMING);
    assertThatThrownBy(consumer::copyEvents).isInstanceOf(PermanentFailureException.class);
    assertThat(cluster.getAcknowledgedCursor("file")).isEqualTo(Cursor.getDefaultInstance());
  }
}
