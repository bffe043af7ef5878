package io.tierflow.engine.state.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.state.SlotRecords;
import io.tierflow.engine.state.instance.SpillMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The record of one correlation key: its channels, its start locks and one embedded instance. */
public final class Mailbox {
  private static final int MAX_INLINE_CHANNELS = 6;

  private static final int HEADER_BYTES = 32;

  private static final SpillMap.Layout<Mailbox, Channel> CHANNELS =
      new SpillMap.Layout<>(
          MAX_INLINE_CHANNELS,
          (mailbox, channel) -> mailbox.getChannelId(channel.getName()),
          Mailbox::createChannelKey,
          Mailbox::decodeChannel,
          (_, channel, writer) -> channel.saveChannel(writer));

  /** Writes an instance directly to its mailbox's record, which saves a copy. */
  public interface InstanceEncoder {
    void encodeInstance(RecordWriter writer);
  }

  private final SlotRecords state;
  private final String correlationKey;
  private final ByteString storageKey;
  private final RecordSection stored;
  private final boolean hadStartLock;
  private long instanceKey;
  private RecordSection instanceSection;
  private @Nullable InstanceEncoder instanceEncoder;

  /** Decoded on first use, because a step of the instance alone needs no channel. */
  private final RecordSection channelSection;

  /** Null for a key without locks, until one is taken. */
  private @Nullable ProcessMap<StartLock> startLocks;

  private @Nullable SpillMap<Mailbox, Channel> channels;

  /** The names that this transaction has used. A name's index is its id in {@link #channels}. */
  private final List<String> channelNames = new ArrayList<>(2);

  /** {@code storageKey} is the result of {@link #createStorageKey}. */
  public Mailbox(SlotRecords state, String correlationKey, ByteString storageKey) {
    this.state = state;
    this.correlationKey = correlationKey;
    this.storageKey = storageKey;
    state.getBudget().chargeRead();
    ByteString bytes = state.getTransaction().get(storageKey);
    this.stored = bytes == null ? RecordSection.EMPTY : RecordSection.of(bytes);
    RecordReader reader = new RecordReader(stored);
    this.instanceKey = reader.readKey();
    this.instanceSection = reader.readSection();
    this.channelSection = reader.readSection();
    // Version 1 stored only the process ids of the locks.
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      getStartLocks().addEntry(new StartLock(reader.readString()));
    }
    if (!stored.isEmpty() && reader.hasRemaining()) {
      startLocks = decodeStartLocks(reader);
    }
    this.hadStartLock = startLocks != null;
  }

  public static ByteString createStorageKey(int slot, String correlationKey) {
    return RecordKind.MAILBOX.startKey(slot).addString(correlationKey).build();
  }

  public String getCorrelationKey() {
    return correlationKey;
  }

  /** Returns the key of the embedded instance, or 0. */
  public long getInstanceKey() {
    return instanceKey;
  }

  /** Returns the channel, which is empty if it has no record. */
  public Channel getChannel(String name) {
    int id = getChannelId(name);
    Channel channel = getChannels().findEntry(id);
    if (channel == null) {
      channel = new Channel(state, this, name, new RecordReader(RecordSection.EMPTY));
      getChannels().addEntry(id, channel);
    }
    channel.completeUpgrade();
    return channel;
  }

  public @Nullable Channel findChannel(String name) {
    return getChannels().findEntry(getChannelId(name));
  }

  /** Returns the inline channels and the spilled ones that this transaction has used. */
  public Collection<Channel> getInlineChannels() {
    return getChannels().getLoadedEntries();
  }

  /** Returns whether a later transaction may have to read a channel from a record of its own. */
  public boolean maySpillChannels() {
    return getChannels().maySpill();
  }

  public boolean hasSpilledChannels() {
    return getChannels().getSize() > getInlineChannels().size();
  }

  /** Reads the embedded instance from a record of the kind {@link RecordKind#MAILBOX}. */
  public static RecordSection parseInstanceSection(ByteString mailboxRecord) {
    RecordReader reader = new RecordReader(RecordSection.of(mailboxRecord));
    reader.readKey();
    return reader.readSection();
  }

  /** Reads the name from a record of the kind {@link RecordKind#CHANNEL}. */
  public static String parseChannelName(ByteString channelRecord) {
    return new RecordReader(RecordSection.of(channelRecord)).readString();
  }

  /** Returns the channels that this transaction may have changed. */
  public List<Channel> getLoadedChannels() {
    return channels == null ? List.of() : channels.getLoadedEntries();
  }

  public boolean hasStartLocks() {
    return startLocks != null;
  }

  public @Nullable StartLock findStartLock(String processId) {
    return startLocks == null ? null : startLocks.findEntry(processId);
  }

  public Collection<StartLock> loadStartLocks() {
    return startLocks == null ? List.of() : startLocks.loadAllEntries().listValues();
  }

  public boolean isStartLocked(String processId) {
    StartLock lock = findStartLock(processId);
    return lock != null && lock.isHeld();
  }

  /** Takes the lock, which must be free, for the instance that a message starts. */
  public void lockStart(String processId, long messageKey) {
    StartLock lock = findStartLock(processId);
    if (lock == null) {
      lock = new StartLock(processId);
      getStartLocks().addEntry(lock);
    }
    lock.acquire(messageKey);
  }

  public void removeStartLock(StartLock lock) {
    getStartLocks().removeEntry(lock.getProcessId());
  }

  /** Returns whether an ended instance may be stored that waits for a successor with this key. */
  public boolean mayHavePredecessor() {
    return hadStartLock;
  }

  /** Starts the key of a record that belongs to this correlation key. */
  public KeyBuilder startKey(RecordKind kind) {
    return state.startKey(kind).addString(correlationKey);
  }

  public RecordSection getInstanceSection() {
    return instanceSection;
  }

  /** Replaces the embedded instance by a new one, or by none if {@code key} is 0. */
  public void embedInstance(long key) {
    instanceKey = key;
    instanceSection = RecordSection.EMPTY;
  }

  /** Makes {@link #saveMailbox} write the embedded instance anew. */
  public void setInstanceEncoder(InstanceEncoder encoder) {
    instanceEncoder = encoder;
  }

  public void saveMailbox() {
    RecordWriter writer = RecordWriter.createTemporary(state.getTransaction().getFeatureLevel());
    writer.writeKey(instanceKey);
    if (instanceEncoder == null) {
      writer.writeSection(instanceSection);
    } else {
      RecordWriter section = writer.beginSection(instanceKey);
      instanceEncoder.encodeInstance(section);
      writer.endSection(section);
    }
    boolean hasChannels = saveChannels(writer);
    if (startLocks != null && startLocks.isEmpty()) {
      // Saving the map deletes its pages.
      startLocks.saveEntries(
          new RecordWriter(state.getTransaction().getFeatureLevel(), HEADER_BYTES));
      startLocks = null;
    }
    if (instanceKey == 0 && !hasChannels && startLocks == null) {
      if (!stored.isEmpty()) {
        state.getTransaction().delete(storageKey);
      }
      return;
    }

    writer.writeStrings(List.of());
    if (startLocks != null) {
      startLocks.saveEntries(writer);
    }
    RecordSection updated = writer.toSection();
    if (!updated.hasSameBytes(stored)) {
      state.getTransaction().put(storageKey, updated.copyToByteString());
    }
  }

  /** Returns whether the mailbox has a channel. */
  private boolean saveChannels(RecordWriter writer) {
    SpillMap<Mailbox, Channel> loaded = channels;
    if (loaded == null) {
      writer.writeSection(channelSection);
      return !channelSection.isEmpty();
    }
    for (int index = loaded.getLoadedEntries().size() - 1; index >= 0; index--) {
      Channel channel = loaded.getLoadedEntries().get(index);
      if (channel.removeUnusedState()) {
        // Saving it deletes the records of the subscribers that it has just lost.
        channel.saveChannel(
            new RecordWriter(state.getTransaction().getFeatureLevel(), HEADER_BYTES));
        loaded.removeEntry(getChannelId(channel.getName()));
      }
    }
    boolean isEmpty = loaded.getSize() == 0;
    RecordWriter section = writer.beginSection(0);
    loaded.saveEntries(section);
    if (isEmpty) {
      writer.discardSection(section);
    } else {
      writer.endSection(section);
    }
    return !isEmpty;
  }

  /** Decodes a record of the kind {@link RecordKind#CHANNEL}, for its inline subscribers. */
  public Collection<Subscriber> parseInlineSubscribers(ByteString channelRecord) {
    return decodeChannel(new RecordReader(RecordSection.of(channelRecord))).getLoadedSubscribers();
  }

  private ProcessMap<StartLock> getStartLocks() {
    if (startLocks == null) {
      startLocks = decodeStartLocks(new RecordReader(RecordSection.EMPTY));
    }
    return startLocks;
  }

  private ProcessMap<StartLock> decodeStartLocks(RecordReader reader) {
    return new ProcessMap<>(
        state,
        StartLock.LAYOUT,
        page -> startKey(RecordKind.START_LOCK_PAGE).addLong(page).build(),
        reader);
  }

  private Channel decodeChannel(RecordReader reader) {
    return new Channel(state, this, reader.readName(), reader);
  }

  private int getChannelId(String name) {
    int id = channelNames.indexOf(name);
    if (id < 0) {
      id = channelNames.size();
      channelNames.add(name);
    }
    return id;
  }

  private ByteString createChannelKey(long id) {
    return startKey(RecordKind.CHANNEL).addString(channelNames.get((int) id)).build();
  }

  private SpillMap<Mailbox, Channel> getChannels() {
    if (channels == null) {
      channels = new SpillMap<>(state, this, CHANNELS, new RecordReader(channelSection));
    }
    return channels;
  }
}
