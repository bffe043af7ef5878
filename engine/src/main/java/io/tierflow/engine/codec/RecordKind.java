package io.tierflow.engine.codec;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.UnknownFormatException;
import java.util.Arrays;
import java.util.Objects;

/** The third byte of every storage key of the engine. A code is never reused. */
public enum RecordKind {
  MAILBOX(0x01),
  CHANNEL(0x02),
  SUBSCRIBER(0x03),
  MESSAGE_PAGE(0x04),
  MESSAGE_DEDUP(0x05),
  PLACED_INSTANCE(0x06),
  PENDING_START(0x07),
  DEFERRED_STARTS(0x08),
  BACKLOG_HEADS(0x0B),
  GROUP_PAGE(0x0C),
  START_LOCK_PAGE(0x0D),
  RUN_DEDUP(0x0E),
  RANGE_PAGE(0x0F),
  PUBLIC_KEY(0x10),
  ELEMENT(0x11),
  SUBSCRIPTION(0x12),
  COLD_VARIABLES(0x13),
  LARGE_VARIABLE(0x14),
  LOOP_INPUT(0x15),
  LOOP_OUTPUT(0x16),
  INCIDENT(0x17),
  USER_TASK(0x18),
  RESULT(0x19),
  START_TIMERS(0x1A),
  TREE_NODE(0x1B),
  DRAINING_KEY(0x1C),
  EVENT_PAGE(EventPages.RECORD_KIND),
  STEP_QUEUE_PAGE(0x1E),
  HELD_CLOSES(0x1F),
  // The indexes; see StorageKeys.FIRST_INDEX_KIND.
  THROWN_SIGNAL(0x20),
  BACKLOG(0x21),
  OUTBOX(0x22),
  LEASE(0x23),
  DUE_TASK(0x24),
  REQUEST(0x25),

  CLIENT_REQUEST(0x26),
  SUSPENDED_START(0x27),
  BATCH_TASK(0x28),
  BATCH(0x29),
  BATCH_ITEM(0x2A),
  RESOURCE(0x30),
  DEFINITION(0x31),
  VERSION(0x32),
  LATEST_VERSION(0x33),
  MESSAGE_START(0x34),
  SIGNAL_START(0x35),
  TIMER_START(0x36),
  SEALED_DEFINITION(0x37),
  BINDING(0x38);

  private final int code;

  RecordKind(int code) {
    this.code = code;
  }

  /** Starts a key of this kind in {@code slot}. */
  public KeyBuilder startKey(int slot) {
    return new KeyBuilder(slot, code);
  }

  /** Starts a key of this kind in the definition namespace. */
  public KeyBuilder startDefinitionKey() {
    return startKey(StorageKeys.DEFINITION_NAMESPACE);
  }

  /** Returns the key of this kind that consists of the public key {@code key}, in its slot. */
  public ByteString createKey(long key) {
    return startKey(Keys.getSlot(key)).addLong(key).build();
  }

  /** Throws unless the replicas track the first keys of this kind. */
  public void requireIndex() {
    Objects.checkIndex(code - StorageKeys.FIRST_INDEX_KIND, StorageKeys.INDEX_KIND_COUNT);
  }

  public boolean isKindOf(ByteString key) {
    return code == key.byteAt(2);
  }

  /** Returns the kind of a key that the engine wrote. */
  public static RecordKind getKind(ByteString key) {
    return Arrays.stream(values())
        .filter(kind -> kind.isKindOf(key))
        .findFirst()
        .orElseThrow(() ->
            new UnknownFormatException("a record of kind " + Byte.toUnsignedInt(key.byteAt(2))));
  }
}
