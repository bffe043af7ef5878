package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.state.WorkBudget;
import java.io.IOException;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues loops that the work budget of release 0.2.0 has interrupted: a parallel and a
 * sequential multi-instance and a cycle, each after seven different numbers of steps. Each doubles
 * 40 items, and then waits for the message "scan" with its own name as the key.
 */
class StoredLoopTest {
  private static final String INSTANCE_PREFIX = "instance.";

  @ParameterizedTest
  @ValueSource(ints = {1, WorkBudget.DEFAULT_LIMIT})
  void interruptedLoopsGiveEachResultOnceBeforeTheNextMessage(int workLimit) throws IOException {
    Properties fixture = StoredMessageTest.readFixture("loops-0.2.0");
    MemoryCluster cluster = StoredOutboxTest.loadCluster(fixture, 1);
    cluster.workLimit = workLimit;
    TestClient client = new TestClient(cluster);
    // The fixture's requests had the first ids.
    IntStream.range(0, 1_000).forEach(_ -> client.startRequest(0));
    List<String> names =
        fixture.stringPropertyNames().stream()
            .filter(name -> name.startsWith(INSTANCE_PREFIX))
            .sorted()
            .toList();
    assertThat(names).hasSize(21);
    assertThat(cluster.countRecords()).containsEntry(RecordKind.STEP_QUEUE_PAGE, names.size());
    String expected =
        IntStream.range(0, 40)
            .mapToObj(item -> Integer.toString(2 * item))
            .collect(Collectors.joining(",", "[", "]"));

    for (String name : names) {
      long key = Long.parseLong(fixture.getProperty(name));
      assertThat(client.getVariables(key)).as(name).containsEntry("results", expected);
      client.publishMessage("scan", name.substring(INSTANCE_PREFIX.length()), 0, "{}");
      assertThat(client.isRunning(key)).as(name).isFalse();
    }
    cluster.assertNoRecordRemains();
  }
}
