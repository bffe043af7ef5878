package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Request;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues states of earlier releases. In one, emptied pages have hidden messages, as in {@link
 * MessageStoreTest#emptiedPageHidesNoLaterMessage}. In another, large messages block their keys.
 */
class StoredMessageTest {
  private static final List<Integer> TEN_VALUES = IntStream.range(0, 10).boxed().toList();

  private Properties fixture;
  private MemoryCluster cluster;
  private MessageClient messages;

  @Test
  void waitingInstanceGetsTheHiddenMessagesThatItHasPassed() throws IOException {
    loadFixture("hidden-messages-0.2.0");
    messages.publishRange("passed", 10, 11, 0, 1);
    cluster.runFor(1_000);

    assertThat(getSeenValues("passed")).containsExactly(6, 7, 8, 9, 10, 0, 1, 2, 3, 4, 5);
    assertThat(messages.getSeenValues(messages.createReceiver("other", "remote", "passed", 100)))
        .filteredOn(value -> value < 100)
        .containsExactlyInAnyOrderElementsOf(TEN_VALUES);
  }

  @Test
  void hiddenMessagesThatNoConsumerHasPassedKeepTheirOrder() throws IOException {
    loadFixture("hidden-messages-0.2.0");
    long instanceKey = messages.createReceiver("process", "remote", "buffered", 100);
    cluster.runFor(1_000);

    assertThat(messages.getSeenValues(instanceKey)).isEqualTo(TEN_VALUES);
  }

  @Test
  void hiddenTailIsDelivered() throws IOException {
    loadFixture("hidden-messages-0.2.0");
    messages.listMessages("tail");
    cluster.runFor(1_000);
    messages.publishRange("tail", 3, 4, 0, 1);

    assertThat(getSeenValues("tail")).containsExactly(0, 1, 2, 3);
  }

  @Test
  void firstPageOfASearchIsEnoughToDeliverAHiddenTail() throws IOException {
    loadFixture("hidden-messages-0.2.0");
    Request.Builder search =
        messages.client().startRequest(Slots.getSlotOfCorrelationKey("tail")).clearRequestId();
    search.getListMessagesBuilder().setCorrelationKey("tail");

    messages.client().sendAndExpectOk(search);
    cluster.runFor(1_000);

    assertThat(getSeenValues("tail")).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @CsvSource({"passed,10", "buffered,10", "tail,3"})
  void pagesOfTheFirstSearchListEachHiddenMessageOnce(String key, int messageCount)
      throws IOException {
    loadFixture("hidden-messages-0.2.0");

    assertThat(messages.listMessages(key))
        .map(MessageClient::getValue)
        .filteredOn(value -> value < 100)
        .containsExactlyInAnyOrderElementsOf(TEN_VALUES.subList(0, messageCount));
  }

  @Test
  void repairedKeysLeaveNoRecord() throws IOException {
    loadFixture("hidden-messages-0.2.0");
    for (String key : List.of("passed", "tail")) {
      messages.client().cancelInstance(Long.parseLong(fixture.getProperty("instance." + key)));
    }

    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600_000})
  void keysWithLargePagesWorkAgain(int delayMillis) throws IOException {
    loadFixture("large-pages-0.2.0");
    cluster.advanceTime(delayMillis);
    cluster.runFor(100);
    for (String key : List.of("run", "summarized")) {
      messages
          .client()
          .sendAndExpectOk(messages.createRequest(key, 1, MessageClient.HOUR_MILLIS, 1, "same"));
      long instanceKey = messages.createReceiver("process", "remote", key, 100);

      assertThat(messages.getSeenValues(instanceKey)).containsExactly(0, 1);
      assertThat(messages.listMessages(key)).hasSize(2);
      messages.client().cancelInstance(instanceKey);
    }

    cluster.assertNoRecordRemains();
    assertThat(cluster.maxUnreservedPageBytes).isLessThan(1 << 20);
  }

  /**
   * Release 0.1.0 acknowledged two messages without a TTL, for consecutive waits in another slot.
   */
  @Test
  void undeliveredMessagesWithoutTtlReachConsecutiveWaits() throws IOException {
    loadFixture("undelivered-messages-0.1.0");
    cluster.maxDelayMillis = 30;
    cluster.advanceTime(5_000);
    cluster.runFor(3_000);

    long instanceKey = Long.parseLong(fixture.getProperty("instance.waiting"));
    assertThat(messages.client().getActiveElementIds(instanceKey)).containsExactly("idle");
  }

  private List<Integer> getSeenValues(String key) {
    return messages.getSeenValues(Long.parseLong(fixture.getProperty("instance." + key)));
  }

  static Properties readFixture(String name) throws IOException {
    Properties properties = new Properties();
    try (InputStream input =
        new GZIPInputStream(StoredMessageTest.class.getResourceAsStream(name + ".properties.gz"))) {
      properties.load(input);
    }
    return properties;
  }

  private void loadFixture(String name) throws IOException {
    fixture = readFixture(name);
    cluster = StoredOutboxTest.loadCluster(fixture, 1);
    messages = new MessageClient(new TestClient(cluster));
    // The fixture's requests had the first ids.
    IntStream.range(0, 10_000).forEach(_ -> messages.client().startRequest(0));
  }
}
