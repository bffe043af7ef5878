package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.schema.KeyRecord;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.StartSubscriptions;
import io.tierflow.engine.schema.StartTimersRecord;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.StoredElement;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.runtime.KeyValue;
import java.util.function.LongConsumer;

/**
 * Finds the definitions that a stored record needs. A deleted definition is removed once this finds
 * it in no record, so every stored key that is passed to {@link Definitions} must appear here.
 */
public final class DefinitionKeys {
  /** A longer key of this kind belongs to a page of start events. */
  private static final int DEFERRED_STARTS_KEY_BYTES = KeyBuilder.HEADER_BYTES + Long.BYTES;

  private DefinitionKeys() {}

  /** {@code consumer} can receive a key repeatedly, and 0, which no definition has. */
  public static void findKeys(KeyValue record, LongConsumer consumer) {
    ByteString value = record.value();
    switch (RecordKind.getKind(record.key())) {
      case MAILBOX -> findInInstance(Mailbox.parseInstanceSection(value), consumer);
      case PUBLIC_KEY ->
          findInInstance(
              RecordSection.of(Records.parseRecord(KeyRecord.parser(), value).getInstance()),
              consumer);
      case ELEMENT ->
          consumer.accept(
              StoredElement.decode(new RecordReader(RecordSection.of(value))).definitionKey);
      case DEFERRED_STARTS -> {
        if (record.key().size() > DEFERRED_STARTS_KEY_BYTES) {
          Records.parseRecord(StartSubscriptions.parser(), value)
              .getSubscriptionsList()
              .forEach(start -> consumer.accept(start.getDefinitionKey()));
        }
      }
      case THROWN_SIGNAL, OUTBOX -> {
        OutboxRecord entry = Records.parseRecord(OutboxRecord.parser(), value);
        consumer.accept(entry.getCommand().getSignal().getStart().getDefinitionKey());
      }
      case START_TIMERS -> {
        // A record without timers can be outdated, on a partition that has skipped every version
        // with a timer. Its key reaches only hasSameResource, which accepts a removed definition.
        StartTimersRecord timers = Records.parseRecord(StartTimersRecord.parser(), value);
        if (timers.getTimersCount() > 0 || timers.getInvalidEventIndexesCount() > 0) {
          consumer.accept(timers.getDefinitionKey());
        }
      }
      default -> {}
    }
  }

  private static void findInInstance(RecordSection instance, LongConsumer consumer) {
    Instance.parseInlineElements(instance)
        .forEach(element -> consumer.accept(element.definitionKey));
  }
}
