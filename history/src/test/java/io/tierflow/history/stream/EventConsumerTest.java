package io.tierflow.history.stream;

import static io.tierflow.history.testing.RunningConsumer.NAME;
import static io.tierflow.history.testing.RunningConsumer.TIMING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.history.testing.FakeCluster;
import io.tierflow.history.testing.RunningConsumer;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.Resolved;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventConsumerTest {
  private final FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
  private final RecordingSink sink = new RecordingSink();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deliversEveryEventInOrderAcrossFailuresAndRestarts(long seed) throws Exception {
    Random random = new Random(seed);
    sink.random = new Random(seed);
    sink.failurePercent = 30;
    cluster.setBreakPercent(5);
    for (int round = 0; round < 6; round++) {
      cluster.runCheckpoints(4);
      int writeCount = sink.writeCount.get() + random.nextInt(4);
      try (RunningConsumer consumer = new RunningConsumer(cluster, () -> sink)) {
        consumer.waitUntil(() -> sink.writeCount.get() >= writeCount);
      }
      long checkpoint = cluster.getAcknowledgedCursor(NAME).getCheckpoint();
      assertThat(sink.events)
          .containsAll(
              cluster.getEvents().stream()
                  .filter(event -> event.getCheckpoint() <= checkpoint)
                  .toList());
    }
    copyAllEvents(cluster);
    RunningConsumer.assertDelivered(sink.events, cluster.getEvents());
  }

  @Test
  void resumesAfterTheAcknowledgedCursor() throws Exception {
    cluster.runCheckpoints(3);
    copyAllEvents(cluster);
    cluster.runCheckpoints(3);
    copyAllEvents(cluster);
    assertThat(sink.events).containsExactlyInAnyOrderElementsOf(cluster.getEvents());
  }

  @Test
  void prefersTheCursorOfTheSink() throws Exception {
    cluster.runCheckpoints(3);
    copyAllEvents(cluster);
    sink.events.clear();
    sink.cursor = Cursor.getDefaultInstance();
    cluster.runCheckpoints(1);
    copyAllEvents(cluster);
    assertThat(sink.events).containsExactlyInAnyOrderElementsOf(cluster.getEvents());
  }

  @Test
  void passesAGapToTheSink() throws Exception {
    cluster.runCheckpoints(2);
    copyAllEvents(cluster);
    cluster.runCheckpoints(3);
    cluster.expireEvents();
    cluster.runCheckpoints(1);
    copyAllEvents(cluster);
    assertThat(sink.gaps)
        .extracting(Gap::getCause)
        .containsExactly(Gap.Cause.NEW_CONSUMER, Gap.Cause.EXPIRED);
    assertThat(sink.gaps.getLast().getCursor().getCheckpoint()).isEqualTo(5);
    assertThat(sink.events).extracting(Event::getCheckpoint).containsOnly(1L, 2L, 6L);
  }

  @Test
  void endsAtAPermanentFailure() {
    sink.cursor = Cursor.newBuilder().setClusterId(99).build();
    assertThatThrownBy(new EventConsumer(NAME, cluster, () -> sink, TIMING)::copyEvents)
        .isInstanceOf(PermanentFailureException.class);
    assertThat(sink.closeCount).isEqualTo(1);
  }

  @Test
  void replacesASilentStream() throws Exception {
    cluster.runCheckpoints(2);
    copyAllEvents(createSourceWithFirstStream(() -> null));
    RunningConsumer.assertDelivered(sink.events, cluster.getEvents());
  }

  @Test
  void advancesOnStreamsThatAreShorterThanTheLinger() throws Exception {
    cluster.runCheckpoints(4);
    cluster.setBreakPercent(5);
    Duration hour = Duration.ofHours(1);
    var timing = new EventConsumer.Timing(hour, TIMING.maxBackoff(), hour);
    try (var consumer = new RunningConsumer(new EventConsumer(NAME, cluster, () -> sink, timing))) {
      consumer.waitUntilAcknowledged(cluster);
    }
    RunningConsumer.assertDelivered(sink.events, cluster.getEvents());
  }

  @Test
  void boundsTheSizeOfABatch() throws Exception {
    ReadResponse response =
        ReadResponse.newBuilder()
            .addEvents(Event.newBuilder().setProcessId("x".repeat(1 << 20)))
            .build();
    Duration hour = Duration.ofHours(1);
    EventSource source = createSourceWithFirstStream(() -> response);
    try (var consumer =
        new RunningConsumer(
            new EventConsumer(
                NAME, source, () -> sink, new EventConsumer.Timing(hour, hour, hour)))) {
      consumer.waitUntil(() -> sink.writeCount.get() > 0);
    }
    assertThat(sink.maxBatchSize).isEqualTo(2);
  }

  @Test
  void acknowledgesNoCursorThatIsOnlyStaged() throws Exception {
    cluster.runCheckpoints(2);
    ReadResponse response =
        ReadResponse.newBuilder()
            .addEvents(Event.newBuilder().setProcessId("x".repeat(1 << 20)))
            .setResolved(Resolved.newBuilder().setCursor(cluster.getLastCursor()))
            .build();
    Duration hour = Duration.ofHours(1);
    EventSource source = createSourceWithFirstStream(() -> response);
    try (var consumer =
        new RunningConsumer(
            new EventConsumer(
                NAME, source, () -> sink, new EventConsumer.Timing(hour, hour, hour)))) {
      consumer.waitUntil(() -> sink.writeCount.get() > 2);
    }
    assertThat(cluster.getAcknowledgedCursor(NAME)).isNotEqualTo(cluster.getLastCursor());
  }

  private void copyAllEvents(EventSource source) throws InterruptedException {
    try (RunningConsumer consumer = new RunningConsumer(source, () -> sink)) {
      consumer.waitUntilAcknowledged(cluster);
    }
  }

  private EventSource createSourceWithFirstStream(Supplier<ReadResponse> responses) {
    AtomicInteger streamCount = new AtomicInteger();
    return new EventSource() {
      @Override
      public EventStream openStream(ReadRequest request) {
        if (streamCount.getAndIncrement() > 0) {
          return cluster.openStream(request);
        }
        return new EventStream() {
          @Override
          public ReadResponse pollResponse(Duration timeout) throws InterruptedException {
            Thread.sleep(1);
            return responses.get();
          }

          @Override
          public void close() {}
        };
      }

      @Override
      public void sendAcknowledgement(AcknowledgeRequest request) {
        cluster.sendAcknowledgement(request);
      }
    };
  }

  /** Fails in the middle of some batches. Tests read its lists only while no consumer runs. */
  private static final class RecordingSink implements EventSink {
    final List<Event> events = new ArrayList<>();
    final List<Gap> gaps = new ArrayList<>();
    final AtomicInteger writeCount = new AtomicInteger();
    Random random = new Random(0);
    int failurePercent;
    int closeCount;
    int maxBatchSize;
    Cursor cursor;

    @Override
    public Cursor getCursor() {
      return cursor;
    }

    @Override
    public void writeResponses(List<ReadResponse> responses) throws IOException {
      maxBatchSize = Math.max(maxBatchSize, responses.size());
      writeCount.incrementAndGet();
      int failureIndex =
          random.nextInt(100) < failurePercent ? random.nextInt(responses.size()) : -1;
      for (int index = 0; index < responses.size(); index++) {
        if (index == failureIndex) {
          throw new IOException("The sink has failed");
        }
        if (responses.get(index).hasGap()) {
          gaps.add(responses.get(index).getGap());
        }
        events.addAll(responses.get(index).getEventsList());
      }
    }

    @Override
    public void close() {
      closeCount++;
    }
  }
}
