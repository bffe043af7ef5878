package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.definition.DefinitionCache;
import io.tierflow.engine.schema.ChannelRef;
import io.tierflow.engine.schema.ElementRef;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.KeyRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.VariableListener;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.protocol.Keys;
import io.tierflow.runtime.SmallMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The instances and mailboxes that one transaction has loaded. Callers change them in memory, and
 * {@link #saveChanges} writes each changed record once.
 */
public final class WorkflowState extends SlotRecords {
  private final SmallMap<String, Mailbox> mailboxes = new SmallMap<>();
  private final SmallMap<Long, Instance> instances = new SmallMap<>();

  private @Nullable VariableListener variableListener;

  public WorkflowState(Transaction transaction, DefinitionCache cache) {
    super(transaction, cache);
  }

  /** Applies to the instances that are loaded or created from now on. */
  public void setVariableListener(VariableListener listener) {
    variableListener = listener;
  }

  /** Returns the mailbox of a key in this slot, which is empty if it has no record. */
  public Mailbox getMailbox(String correlationKey) {
    Mailbox mailbox = mailboxes.findValue(correlationKey);
    return mailbox == null
        ? loadMailbox(correlationKey, createMailboxKey(correlationKey))
        : mailbox;
  }

  /**
   * Loads the first mailbox of the transaction. Returns false if the transaction has missed it and
   * must return at once. See {@link Transaction#tryLoad}.
   */
  public boolean tryLoadMailbox(String correlationKey) {
    ByteString storageKey = createMailboxKey(correlationKey);
    boolean isLoaded = getTransaction().tryLoad(storageKey);
    if (isLoaded) {
      loadMailbox(correlationKey, storageKey);
    }
    return isLoaded;
  }

  public Channel getChannel(ChannelRef ref) {
    return getMailbox(ref.getCorrelationKey()).getChannel(ref.getName());
  }

  /** Counts the instances in memory, with those that this transaction ended. */
  public int getLoadedInstanceCount() {
    return instances.getSize();
  }

  /** The instances are in the order in which they were loaded or created. */
  public Instance getLoadedInstance(int index) {
    return instances.getValue(index);
  }

  /** Returns the channels that are in memory. */
  public List<Channel> getLoadedChannels() {
    List<Channel> channels = new ArrayList<>(mailboxes.getSize());
    for (int index = 0; index < mailboxes.getSize(); index++) {
      channels.addAll(mailboxes.getValue(index).getLoadedChannels());
    }
    return channels;
  }

  /**
   * Creates an instance with an activating root element.
   *
   * @param placementKey a correlation key of this slot, or the empty string
   */
  public Instance createInstance(Definition definition, String placementKey) {
    long key = Instance.generateInstanceKey(getTransaction());
    Mailbox mailbox = placementKey.isEmpty() ? null : getMailbox(placementKey);
    return addInstance(Instance.create(this, key, definition, mailbox));
  }

  /** Returns the instance, which may have ended, or null. */
  public @Nullable Instance findInstance(InstanceRef ref) {
    return findInstance(ref.getInstanceKey(), ref.getMailboxKey());
  }

  /** The parameters are the fields of an {@link InstanceRef}. */
  public @Nullable Instance findInstance(long key, String mailboxKey) {
    Instance instance = instances.findValue(key);
    if (instance != null) {
      return instance;
    }
    if (!mailboxKey.isEmpty()) {
      // An ended instance that waits for its successor has left the mailbox.
      Mailbox mailbox = getMailbox(mailboxKey);
      Instance embedded = loadEmbedded(key, mailbox);
      return embedded == null && mailbox.mayHavePredecessor() ? readKeyRecord(key) : embedded;
    }
    for (int index = 0; index < mailboxes.getSize(); index++) {
      Mailbox mailbox = mailboxes.getValue(index);
      if (mailbox.getInstanceKey() == key) {
        return loadEmbedded(key, mailbox);
      }
    }
    return readKeyRecord(key);
  }

  public @Nullable Element findElement(ElementRef ref) {
    Instance instance = findInstance(ref.getInstance());
    return instance == null ? null : instance.findElement(ref.getElementKey());
  }

  /** Returns the element that a client names by {@code key}, or null unless it is live. */
  public @Nullable Element findLiveElement(long key) {
    Instance instance = findInstanceOfKey(key);
    Element element = instance == null ? null : instance.findElement(key);
    return element != null && element.isLive() ? element : null;
  }

  /** Returns the instance to which a key that a client sent belongs or belonged, or null. */
  public @Nullable Instance findInstanceOfKey(long key) {
    if (Keys.getSlot(key) != getTransaction().getSlot()) {
      return null;
    }
    for (int index = 0; index < instances.getSize(); index++) {
      Instance loaded = instances.getValue(index);
      if (loaded.isInKeyBlock(key) || loaded.hasLoadedElement(key)) {
        return loaded;
      }
    }
    long blockStart = Instance.getBlockStart(key);
    if (blockStart == key) {
      return readKeyRecord(key);
    }
    getTransaction().prefetchKey(RecordKind.PUBLIC_KEY.createKey(key));
    Instance instance = readKeyRecord(blockStart);
    return instance != null && instance.isInKeyBlock(key) ? instance : readKeyRecord(key);
  }

  /** Writes all changes. No object of this transaction may change afterwards. */
  public void saveChanges() {
    for (int index = 0; index < instances.getSize(); index++) {
      instances.getValue(index).saveInstance();
    }
    for (int index = 0; index < mailboxes.getSize(); index++) {
      mailboxes.getValue(index).saveMailbox();
    }
    saveNewRecords();
  }

  private ByteString createMailboxKey(String correlationKey) {
    return Mailbox.createStorageKey(getTransaction().getSlot(), correlationKey);
  }

  private Mailbox loadMailbox(String correlationKey, ByteString storageKey) {
    Mailbox mailbox = new Mailbox(this, correlationKey, storageKey);
    mailboxes.addEntry(correlationKey, mailbox);
    return mailbox;
  }

  private @Nullable Instance readKeyRecord(long key) {
    getBudget().chargeRead();
    KeyRecord record = readRecord(RecordKind.PUBLIC_KEY.createKey(key), KeyRecord.parser());
    if (record == null) {
      return null;
    }
    if (record.hasRef()) {
      return findInstance(record.getRef());
    }
    Instance loaded = instances.findValue(key);
    return loaded == null
        ? addInstance(new Instance(this, key, RecordSection.of(record.getInstance()), null))
        : loaded;
  }

  private @Nullable Instance loadEmbedded(long key, Mailbox mailbox) {
    if (mailbox.getInstanceKey() != key) {
      return null;
    }

    return addInstance(new Instance(this, key, mailbox.getInstanceSection(), mailbox));
  }

  private Instance addInstance(Instance instance) {
    instance.setVariableListener(variableListener);
    instances.addEntry(instance.getKey(), instance);
    return instance;
  }
}
