package io.tierflow.history.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.history.stream.EventConsumer;
import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.EventSource;
import io.tierflow.protocol.event.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A consumer on a thread of its own. */
public final class RunningConsumer implements AutoCloseable {
  public static final String NAME = "warehouse";
  public static final EventConsumer.Timing TIMING =
      new EventConsumer.Timing(Duration.ofMillis(1), Duration.ofMillis(50), Duration.ofMinutes(1));

  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Thread thread;
  private volatile Throwable failure;

  public RunningConsumer(EventSource source, EventSink.Factory sinks) {
    this(new EventConsumer(NAME, source, sinks, TIMING));
  }

  public RunningConsumer(EventConsumer consumer) {
    thread =
        Thread.ofPlatform()
            .start(() -> {
              try {
                consumer.copyEvents();
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              } catch (RuntimeException e) {
                failure = e;
              }
            });
  }

  public void waitUntilAcknowledged(FakeCluster cluster) throws InterruptedException {
    waitUntil(() -> cluster.getAcknowledgedCursor(NAME).equals(cluster.getLastCursor()));
  }

  public void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(failure).isNull();
      assertThat(System.nanoTime() - deadlineNanos).as("time beyond the timeout").isNegative();
      Thread.sleep(5);
    }
  }

  /** Checks that, without repeats, each instance's events are the expected ones in their order. */
  public static void assertDelivered(List<Event> delivered, List<Event> expected) {
    assertThat(groupByInstance(List.copyOf(new LinkedHashSet<>(delivered))))
        .isEqualTo(groupByInstance(expected));
  }

  private static Map<Long, List<Event>> groupByInstance(List<Event> events) {
    Map<Long, List<Event>> groups = new HashMap<>();
    events.forEach(
        event -> groups.computeIfAbsent(event.getInstanceKey(), _ -> new ArrayList<>()).add(event));
    return groups;
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      assertThat(thread.join(TIMEOUT)).as("the consumer has stopped").isTrue();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
