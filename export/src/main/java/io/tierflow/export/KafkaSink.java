package io.tierflow.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one record per event. Its key is the root instance's, so an instance's events are in one
 * partition, and its header {@code id} is the event's. A gap goes to every partition.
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

  private final KafkaProducer<byte[], byte[]> producer;
  private final String topic;
  private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();

  private KafkaSink(KafkaProducer<byte[], byte[]> producer, String topic) {
    this.producer = producer;
    this.topic = topic;
  }

  /** {@code settings} are those of a Kafka producer, with at least {@code bootstrap.servers}. */
  public static EventSink.Factory createFactory(String topic, Map<String, String> settings) {
    Map<String, Object> allSettings = new HashMap<>(REQUIRED_SETTINGS);
    allSettings.put(ProducerConfig.BATCH_SIZE_CONFIG, 128 << 10);
    for (var setting : settings.entrySet()) {
      if (REQUIRED_SETTINGS.containsKey(setting.getKey())) {
        throw new IllegalArgumentException(
            "The Kafka setting "
                + setting.getKey()
                + " cannot be changed: the order of events depends on it");
      }
      allSettings.put(setting.getKey(), setting.getValue());
    }
    return () -> {
      try {
        return new KafkaSink(
            new KafkaProducer<>(allSettings, new ByteArraySerializer(), new ByteArraySerializer()),
            topic);
      } catch (ConfigException e) {
        throw new PermanentFailureException("A Kafka setting is invalid: " + e.getMessage(), e);
      } catch (KafkaException e) {
        // Also thrown while no broker's name resolves.
        throw new IOException(e.getMessage() + ": " + e.getCause(), e);
      }
    };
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
          for (PartitionInfo partition : producer.partitionsFor(topic)) {
            sendRecord(
                new ProducerRecord<>(
                    topic, partition.partition(), null, EventJson.encodeGap(response.getGap())));
          }
        }
        Iterator<byte[]> values = EventJson.encodeEvents(response.getEventsList()).iterator();
        for (Event event : response.getEventsList()) {
          byte[] key = Long.toString(event.getRootInstanceKey()).getBytes(UTF_8);
          var record = new ProducerRecord<>(topic, key, values.next());
          record.headers().add("id", event.getId().getBytes(UTF_8));
          sendRecord(record);
        }
      }
      producer.flush();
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
      throw new IOException("Kafka failed: " + failure.getMessage(), failure);
    }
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
