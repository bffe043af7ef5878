package io.tierflow.engine.state;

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
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The instances and mailboxes that one transaction has loaded. Callers change them in memory, and
 * {@link #saveChanges} writes each changed record once.
 */
public final class WorkflowState extends SlotRecords {
  private final Map<String, Mailbox> mailboxes = new LinkedHashMap<>(2);
  private final Map<Long, Instance> instances = new LinkedHashMap<>(2);

  /** The values of {@link #instances}, over which each step iterates several times. */
  private final List<Instance> loadedInstances = new ArrayList<>(1);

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
    Mailbox mailbox = mailboxes.get(correlationKey);
    if (mailbox == null) {
      mailbox = new Mailbox(this, correlationKey);
      mailboxes.put(correlationKey, mailbox);
    }
    return mailbox;
  }

  public Channel getChannel(ChannelRef ref) {
    return getMailbox(ref.getCorrelationKey()).getChannel(ref.getName());
  }

  /** Returns a live view of the instances in memory, with those that this transaction ended. */
  public Collection<Instance> getLoadedInstances() {
    return loadedInstances;
  }

  /** Returns the channels that are in memory. */
  public List<Channel> getLoadedChannels() {
    List<Channel> channels = new ArrayList<>();
    for (Mailbox mailbox : mailboxes.values()) {
      channels.addAll(mailbox.getLoadedChannels());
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
    long key = ref.getInstanceKey();
    Instance instance = instances.get(key);
    if (instance != null) {
      return instance;
    }
    if (!ref.getMailboxKey().isEmpty()) {
      // An ended instance that waits for its successor has left the mailbox.
      Mailbox mailbox = getMailbox(ref.getMailboxKey());
      Instance embedded = loadEmbedded(key, mailbox);
      return embedded == null && mailbox.mayHavePredecessor() ? readKeyRecord(key) : embedded;
    }
    for (Mailbox mailbox : mailboxes.values()) {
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
    for (Instance loaded : loadedInstances) {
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
    loadedInstances.forEach(Instance::saveInstance);
    mailboxes.values().forEach(Mailbox::saveMailbox);
    saveNewRecords();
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
    Instance loaded = instances.get(key);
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
    instances.put(instance.getKey(), instance);
    loadedInstances.add(instance);
    instance.setVariableListener(variableListener);
    return instance;
  }
}
