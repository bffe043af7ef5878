package io.tierflow.engine.outbox;

import com.google.protobuf.ByteString;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.protocol.StorageKeys;

/** The properties of an entry that the {@link Outbox} acts on. */
final class OutboxRecords {
  static final long NO_BOUND = Long.MAX_VALUE;

  private OutboxRecords() {}

  static long getBoundMillis(OutboxRecord record) {
    return record.hasPurgeBoundMillis() ? record.getPurgeBoundMillis() : NO_BOUND;
  }

  static boolean hasThrower(OutboxRecord record) {
    return record.getCommand().getSignal().hasThrower();
  }

  static boolean isSignalOpen(OutboxRecord record) {
    SlotCommand command = record.getCommand();
    return command.hasOpen() && command.getSubscription().getName().equals(Channel.SIGNAL_NAME);
  }

  static int getSlot(ByteString key) {
    return StorageKeys.getSlotOrNamespace(key);
  }
}
