package io.tierflow.export;

import static io.tierflow.history.testing.RunningConsumer.NAME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.history.testing.RunningConsumer;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
@Timeout(300)
class KafkaSinkTest {
  private static KafkaServer server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = new KafkaServer(directory);
  }

  @AfterAll
  static void stopServer() throws InterruptedException {
    server.killServer();
  }

  @Test
  void deliversEveryEventInOrderAcrossACrashOfTheBroker() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.setBreakPercent(1);
    EventSink.Factory sinks =
        KafkaSink.createFactory(
            "events", Map.of("bootstrap.servers", server.getAddress(), "max.block.ms", "300"));
    try (RunningConsumer consumer = new RunningConsumer(cluster, sinks)) {
      cluster.runCheckpoints(5);
      consumer.waitUntilAcknowledged(cluster);
      cluster.runCheckpoints(20);
      server.killServer();
      cluster.runCheckpoints(5);
    }
    // A process that starts during the outage fails and retries.
    AtomicInteger attemptCount = new AtomicInteger();
    EventSink.Factory countedSinks =
        () -> {
          attemptCount.incrementAndGet();
          return sinks.openSink();
        };
    try (RunningConsumer consumer = new RunningConsumer(cluster, countedSinks)) {
      consumer.waitUntil(() -> attemptCount.get() >= 3);
      assertThat(cluster.getAcknowledgedCursor(NAME)).isNotEqualTo(cluster.getLastCursor());
      server.startServer();
      consumer.waitUntilAcknowledged(cluster);

      // One that is connected waits in its write.
      cluster.setBreakPercent(0);
      cluster.runCheckpoints(20);
      server.killServer();
      cluster.runCheckpoints(5);
      server.startServer();
      consumer.waitUntilAcknowledged(cluster);
    }

    List<ConsumerRecord<String, String>> records = readRecords("events");
    RunningConsumer.assertDelivered(
        ExportedJson.parseEvents(records.stream().map(ConsumerRecord::value).toList()),
        cluster.getEvents());
    for (var record : records) {
      assertThat(record.offset() > 0 || ExportedJson.isGap(record.value()))
          .as("a partition starts with the gap")
          .isTrue();
      if (!ExportedJson.isGap(record.value())) {
        Event event = ExportedJson.parseEvent(record.value());
        assertThat(record.key()).isEqualTo(Long.toString(event.getRootInstanceKey()));
        assertThat(record.headers().lastHeader("id").value())
            .asString(UTF_8)
            .isEqualTo(event.getId());
      }
    }
  }

  @Test
  void sendsNothingAfterARecordThatKafkaRefuses() throws Exception {
    Event small = Event.newBuilder().setId("before").build();
    Event large = Event.newBuilder().setProcessId("x".repeat(2 << 20)).build();
    Event later = Event.newBuilder().setId("after").build();
    try (EventSink sink =
        KafkaSink.createFactory("refusal", Map.of("bootstrap.servers", server.getAddress()))
            .openSink()) {
      sink.writeResponses(List.of(ReadResponse.newBuilder().addEvents(small).build()));
      assertThatThrownBy(() ->
              sink.writeResponses(
                  List.of(ReadResponse.newBuilder().addEvents(large).addEvents(later).build())))
          .isInstanceOf(PermanentFailureException.class)
          .hasMessageContaining("max.request.size");
    }
    assertThat(readRecords("refusal"))
        .extracting(ConsumerRecord::value)
        .containsExactly("{\"id\":\"before\"}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gapPrecedesTheUseOfAnAddedPartition(boolean restarts) throws Exception {
    String topic = "growth-" + restarts;
    EventSink.Factory sinks = createRefreshingFactory(topic);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", server.getAddress()));
        EventSink first = sinks.openSink()) {
      admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
      first.writeResponses(createEvents());
      admin
          .createPartitions(Map.of(topic, NewPartitions.increaseTo(KafkaServer.PARTITION_COUNT)))
          .all()
          .get();
      while (readRecords(topic).stream().allMatch(record -> record.partition() == 0)) {
        try (EventSink second = sinks.openSink()) {
          (restarts ? second : first).writeResponses(createEvents());
        }
      }
    }

    assertThat(readRecords(topic))
        .filteredOn(record -> record.value().contains("REPARTITIONED"))
        .hasSize(KafkaServer.PARTITION_COUNT)
        .allMatch(record -> record.partition() == 0 || record.offset() == 0);
  }

  @Test
  void failsAWriteToAPartitionThatNoLongerExists() throws Exception {
    String topic = "recreated";
    EventSink.Factory sinks =
        KafkaSink.createFactory(topic, Map.of("bootstrap.servers", server.getAddress()));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", server.getAddress()));
        EventSink sink = sinks.openSink()) {
      admin.createTopics(List.of(new NewTopic(topic, 12, (short) 1))).all().get();
      sink.writeResponses(createEvents());
      admin.deleteTopics(List.of(topic)).all().get();
      while (admin.listTopics().names().get().contains(topic)) {
        Thread.sleep(10);
      }

      assertThatThrownBy(() -> sink.writeResponses(createEvents())).isInstanceOf(IOException.class);
    }
    try (EventSink sink = sinks.openSink()) {
      sink.writeResponses(createEvents());
    }
    assertThat(readRecords(topic)).extracting(ConsumerRecord::key).contains("1", "20", "40");
  }

  private static EventSink.Factory createRefreshingFactory(String topic) {
    return KafkaSink.createFactory(
        topic, Map.of("bootstrap.servers", server.getAddress(), "metadata.max.age.ms", "100"));
  }

  private static List<ReadResponse> createEvents() {
    ReadResponse.Builder response = ReadResponse.newBuilder();
    IntStream.rangeClosed(1, 40)
        .forEach(key -> response.addEventsBuilder().setRootInstanceKey(key));
    return List.of(response.build());
  }

  @Test
  void refusesSettingsThatAreInvalidOrBreakTheOrder() {
    assertThatThrownBy(() -> KafkaSink.createFactory("events", Map.of("acks", "1")))
        .hasMessageContaining("acks cannot be changed");
    assertThatThrownBy(
            KafkaSink.createFactory(
                    "events", Map.of("bootstrap.servers", server.getAddress(), "linger.ms", "soon"))
                ::openSink)
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("linger.ms");
  }

  @Test
  void namesTheCauseOfAWrongSecuritySettingWithoutAPassword() {
    assertThatThrownBy(() -> openSecureSink("SSL", "ssl.truststore.location", "/absent.p12"))
        .hasMessageContaining("/absent.p12");
    assertThatThrownBy(() -> openSecureSink("SASL_SSL", "sasl.jaas.config", "Module hunter2;"))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("sasl.jaas.config")
        .hasMessageNotContaining("hunter2");
  }

  private static EventSink openSecureSink(String protocol, String name, String value)
      throws IOException {
    Map<String, String> settings =
        Map.of(
            "bootstrap.servers",
            server.getAddress(),
            "acks",
            "all",
            "security.protocol",
            protocol,
            name,
            value);
    return KafkaSink.createFactory("events", settings).openSink();
  }

  private static List<ConsumerRecord<String, String>> readRecords(String topic) {
    List<TopicPartition> partitions =
        IntStream.range(0, KafkaServer.PARTITION_COUNT)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", server.getAddress()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      long recordCount =
          consumer.endOffsets(partitions).values().stream().mapToLong(Long::longValue).sum();
      while (records.size() < recordCount) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
    }
    return records;
  }
}
