package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import io.tierflow.engine.schema.ChannelRecord;
import io.tierflow.engine.schema.MailboxRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** The record of one correlation key: its channels, its start locks and one embedded instance. */
public final class Mailbox {
  private static final int MAX_INLINE_CHANNELS = 6;

  private final WorkflowState state;
  private final String correlationKey;
  private final ByteString storageKey;
  private final ByteString storedBytes;
  private final MailboxRecord.Builder record;
  private final SpillMap<String, ChannelRecord, Channel> channels;

  Mailbox(WorkflowState state, String correlationKey) {
    this.state = state;
    this.correlationKey = correlationKey;
    this.storageKey = createStorageKey(state.getTransaction().getSlot(), correlationKey);
    state.getBudget().chargeRead();
    this.storedBytes =
        Objects.requireNonNullElse(state.getTransaction().get(storageKey), ByteString.EMPTY);
    MailboxRecord stored = Records.parse(MailboxRecord.parser(), storedBytes);
    this.record = stored.toBuilder().clearChannels();
    this.channels =
        new SpillMap<>(
            state,
            new SpillMap.Layout<>(
                MAX_INLINE_CHANNELS,
                Channel::getName,
                name -> startKey(RecordKind.CHANNEL).addString(name).build(),
                channel -> new Channel(state, this, channel),
                Channel::save,
                bytes -> Records.parse(ChannelRecord.parser(), bytes),
                ChannelRecord::toByteString),
            stored.getChannelsList(),
            stored.getSpilledChannelCount());
  }

  public static ByteString createStorageKey(int slot, String correlationKey) {
    return RecordKind.MAILBOX.startKey(slot).addString(correlationKey).build();
  }

  public String getCorrelationKey() {
    return correlationKey;
  }

  /** Returns the key of the embedded instance, or 0. */
  public long getInstanceKey() {
    return record.getInstanceKey();
  }

  /** Returns the channel, which is empty if it has no record. */
  public Channel getChannel(String name) {
    Channel channel = channels.find(name);
    if (channel == null) {
      channel = new Channel(state, this, ChannelRecord.newBuilder().setName(name).build());
      channels.add(name, channel);
    }
    return channel;
  }

  /** Returns the inline channels and those that this transaction has used. */
  public Collection<Channel> getLoadedChannels() {
    return channels.getLoadedEntries();
  }

  public boolean isStartLocked(String processId) {
    return record.getLockedProcessIdsList().contains(processId);
  }

  public void lockStart(String processId) {
    record.addLockedProcessIds(processId);
  }

  public void unlockStart(String processId) {
    List<String> remaining = new ArrayList<>(record.getLockedProcessIdsList());
    remaining.remove(processId);
    record.clearLockedProcessIds().addAllLockedProcessIds(remaining);
  }

  /** Starts the key of a record that belongs to this correlation key. */
  public KeyBuilder startKey(RecordKind kind) {
    return state.startKey(kind).addString(correlationKey);
  }

  ByteString getInstanceBytes() {
    return record.getInstance();
  }

  void embedInstance(long instanceKey, ByteString bytes) {
    record.setInstanceKey(instanceKey).setInstance(bytes);
  }

  void save() {
    for (Channel channel : List.copyOf(channels.getLoadedEntries())) {
      if (channel.removeUnusedState()) {
        // Saving it deletes the records of the subscribers that it has just lost.
        channel.save();
        channels.remove(channel.getName());
      }
    }
    record.addAllChannels(channels.save()).setSpilledChannelCount(channels.getSpilledCount());
    ByteString bytes = record.build().toByteString();
    if (bytes.equals(storedBytes)) {
      return;
    }
    if (bytes.isEmpty()) {
      state.getTransaction().delete(storageKey);
    } else {
      state.getTransaction().put(storageKey, bytes);
    }
  }
}
