package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import io.tierflow.engine.schema.ChannelRecord;
import io.tierflow.engine.schema.MailboxRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The record of one correlation key: its channels, its start locks and one embedded instance. */
public final class Mailbox {
  private static final int MAX_INLINE_CHANNELS = 6;

  private final WorkflowState state;
  private final String correlationKey;
  private final ByteString storageKey;
  private final ByteString storedBytes;
  private final MailboxRecord.Builder record;
  private @Nullable SpillMap<String, ByteString, Channel> channels;

  Mailbox(WorkflowState state, String correlationKey) {
    this.state = state;
    this.correlationKey = correlationKey;
    this.storageKey = createStorageKey(state.getTransaction().getSlot(), correlationKey);
    state.getBudget().chargeRead();
    this.storedBytes =
        Objects.requireNonNullElse(state.getTransaction().get(storageKey), ByteString.EMPTY);
    this.record = Records.parse(MailboxRecord.parser(), storedBytes).toBuilder();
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
    Channel channel = getChannels().find(name);
    if (channel == null) {
      channel = new Channel(state, this, ChannelRecord.newBuilder().setName(name).build());
      getChannels().add(name, channel);
    }
    return channel;
  }

  /** Returns the inline channels and the spilled ones that this transaction has used. */
  public Collection<Channel> getInlineChannels() {
    return getChannels().getLoadedEntries();
  }

  /** Returns the channels that this transaction may have changed. */
  Collection<Channel> getLoadedChannels() {
    return channels == null ? List.of() : channels.getLoadedEntries();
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
    if (channels != null) {
      saveChannels(channels);
    }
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

  private void saveChannels(SpillMap<String, ByteString, Channel> loaded) {
    for (Channel channel : List.copyOf(loaded.getLoadedEntries())) {
      if (channel.removeUnusedState()) {
        // Saving it deletes the records of the subscribers that it has just lost.
        channel.save();
        loaded.remove(channel.getName());
      }
    }
    record
        .clearChannels()
        .addAllChannels(loaded.save())
        .setSpilledChannelCount(loaded.getSpilledCount());
  }

  private SpillMap<String, ByteString, Channel> getChannels() {
    if (channels == null) {
      channels =
          new SpillMap<>(
              state,
              new SpillMap.Layout<>(
                  MAX_INLINE_CHANNELS,
                  Channel::getName,
                  name -> startKey(RecordKind.CHANNEL).addString(name).build(),
                  bytes -> new Channel(state, this, Records.parse(ChannelRecord.parser(), bytes)),
                  channel -> channel.save().toByteString(),
                  Function.identity(),
                  Function.identity()),
              record.getChannelsList(),
              record.getSpilledChannelCount());
    }
    return channels;
  }
}
