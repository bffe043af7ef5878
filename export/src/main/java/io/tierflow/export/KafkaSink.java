package io.tierflow.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one record per event. Its key is the root instance's, so an instance's events are in one
 * partition, and its header {@code id} is the event's. A gap goes to every partition, so only one
 * that was added since can be empty beside others, and another gap precedes its first event.
 */
public final class KafkaSink implements EventSink {
  /**
   * Without these, a later record could be stored although an earlier one was not. That includes a
   * delivery timeout, after which the producer continues with the next batch.
   */
  private static final Map<String, Object> REQUIRED_SETTINGS =
      Map.of(
          ProducerConfig.ACKS_CONFIG,
          "all",
          ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG,
          true,
          ProducerConfig.RETRIES_CONFIG,
          Integer.MAX_VALUE,
          ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
          Integer.MAX_VALUE,
          ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG,
          false);

  private static final long PARTITION_CHECK_INTERVAL_MILLIS = 1_000;

  private final KafkaProducer<byte[], byte[]> producer;
  private final Map<String, Object> settings;
  private final String topic;
  private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();

  /** The number that the keys are hashed to, or 0 before the first record. */
  private int partitionCount;

  private KafkaSink(Map<String, Object> settings, String topic) {
    this.producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    this.settings = settings;
    this.topic = topic;
  }

  /** {@code settings} are those of a Kafka producer, with at least {@code bootstrap.servers}. */
  public static EventSink.Factory createFactory(String topic, Map<String, String> settings) {
    Map<String, Object> allSettings = new HashMap<>(REQUIRED_SETTINGS);
    allSettings.put(ProducerConfig.BATCH_SIZE_CONFIG, 128 << 10);
    for (var setting : settings.entrySet()) {
      Object required = REQUIRED_SETTINGS.get(setting.getKey());
      if ((required != null && !required.toString().equals(setting.getValue().strip()))
          || setting.getKey().equals(ProducerConfig.TRANSACTIONAL_ID_CONFIG)) {
        throw new IllegalArgumentException(
            "The Kafka setting "
                + setting.getKey()
                + " cannot be changed: the order of events depends on it");
      }
      allSettings.put(setting.getKey(), setting.getValue());
    }
    return () -> {
      try {
        return new KafkaSink(allSettings, topic);
      } catch (ConfigException e) {
        throw new PermanentFailureException("A Kafka setting is invalid: " + e.getMessage(), e);
      } catch (KafkaException e) {
        if (isJaasFailure(e)) {
          // The parser's message can quote a password.
          throw new PermanentFailureException("The Kafka setting sasl.jaas.config is invalid");
        }
        // Also thrown while no broker's name resolves, or an identity provider is down.
        throw new IOException(GrpcEventSource.describeCauses(e), e);
      }
    };
  }

  private static boolean isJaasFailure(KafkaException failure) {
    return Stream.of(Throwables.getRootCause(failure).getStackTrace())
        .anyMatch(frame -> frame.getClassName().endsWith(".JaasConfig"));
  }

  @Override
  public @Nullable Cursor getCursor() {
    return null;
  }

  /** Blocks for as long as the brokers are down. */
  @Override
  public void writeResponses(List<ReadResponse> responses)
      throws IOException, InterruptedException {
    try {
      for (ReadResponse response : responses) {
        if (response.hasGap()) {
          updatePartitionCount();
          sendGap(response.getGap(), 0, partitionCount);
        } else if (response.getEventsCount() > 0) {
          updatePartitionCount();
        }
        Iterator<byte[]> values = EventJson.encodeEvents(response.getEventsList()).iterator();
        for (Event event : response.getEventsList()) {
          byte[] key = Long.toString(event.getRootInstanceKey()).getBytes(UTF_8);
          var record = new ProducerRecord<>(topic, selectPartition(key), key, values.next());
          record.headers().add("id", event.getId().getBytes(UTF_8));
          sendRecord(record);
        }
      }
      flushRecords();
    } catch (InterruptException e) {
      // Kafka has set the thread's flag again, which InterruptedException implies is clear.
      Thread.interrupted();
      throw new InterruptedException();
    } catch (KafkaException | IllegalStateException e) {
      firstFailure.compareAndSet(null, e);
    }
    Exception failure = firstFailure.get();
    if (failure instanceof ApiException && !(failure instanceof RetriableException)) {
      throw new PermanentFailureException(
          "Kafka refuses the topic " + topic + " or a record: " + failure.getMessage(), failure);
    }
    if (failure != null) {
      throw new IOException("Kafka failed: " + GrpcEventSource.describeCauses(failure), failure);
    }
  }

  private void updatePartitionCount() throws IOException, InterruptedException {
    int newCount = producer.partitionsFor(topic).size();
    int oldCount = partitionCount == 0 ? countUsedPartitions(newCount) : partitionCount;
    if (newCount < partitionCount) {
      throw createShrinkFailure();
    }
    partitionCount = newCount;
    if (oldCount > 0 && oldCount < newCount) {
      // The added partitions come last, because a new process recognizes them by being empty.
      Gap gap = Gap.newBuilder().setCause(Gap.Cause.REPARTITIONED).build();
      sendGap(gap, 0, oldCount);
      flushRecords();
      sendGap(gap, oldCount, newCount);
      flushRecords();
    }
  }

  /** Returns the index of the first partition that has never had a record, or {@code count}. */
  private int countUsedPartitions(int count) throws IOException, InterruptedException {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    for (int index = 0; index < count; index++) {
      request.put(new TopicPartition(topic, index), OffsetSpec.latest());
    }
    Admin admin = Admin.create(settings);
    try {
      return admin.listOffsets(request).all().get().entrySet().stream()
          .filter(end -> end.getValue().offset() == 0)
          .mapToInt(end -> end.getKey().partition())
          .min()
          .orElse(count);
    } catch (ExecutionException e) {
      throw new IOException("The offsets of the topic %s are unknown: %s".formatted(topic, e), e);
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  /** It is the producer's own choice, for a number of partitions that changes only with a gap. */
  private @Nullable Integer selectPartition(byte[] key) {
    return settings.containsKey(ProducerConfig.PARTITIONER_CLASS_CONFIG)
        ? null
        : BuiltInPartitioner.partitionForKey(key, partitionCount);
  }

  private void sendGap(Gap gap, int startPartition, int endPartition) {
    for (int partition = startPartition; partition < endPartition; partition++) {
      sendRecord(new ProducerRecord<>(topic, partition, null, EventJson.encodeGap(gap)));
    }
  }

  /** The producer would retry for ever a record whose partition no longer exists. */
  private void flushRecords() throws IOException, InterruptedException {
    Thread flush =
        Thread.ofVirtual()
            .uncaughtExceptionHandler(
                (_, failure) -> firstFailure.compareAndSet(null, new KafkaException(failure)))
            .start(producer::flush);
    while (!flush.join(Duration.ofMillis(PARTITION_CHECK_INTERVAL_MILLIS))) {
      if (producer.partitionsFor(topic).size() < partitionCount) {
        throw createShrinkFailure();
      }
    }
  }

  private IOException createShrinkFailure() {
    return new IOException(
        "The topic %s was created again, with fewer than %d partitions"
            .formatted(topic, partitionCount));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback has the result.
  private void sendRecord(ProducerRecord<byte[], byte[]> record) {
    producer.send(
        record,
        (_, failure) -> {
          // Closing from the callback discards the records that follow the failed one.
          if (failure != null && firstFailure.compareAndSet(null, failure)) {
            close();
          }
        });
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
