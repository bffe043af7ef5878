package io.tierflow.engine.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.JobTask;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.schema.InstanceRecord;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.KeyRecord;
import io.tierflow.engine.schema.SubscriptionRecord;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A root process instance with its element tree, which includes called instances. It is stored in
 * the mailbox of its placement key if that was free at creation, and otherwise under its own key.
 */
public final class Instance {
  /**
   * An instance's key starts an aligned block of this many keys. A job with a key from the block
   * resolves through the instance's key record, and needs none of its own.
   */
  private static final int KEY_BLOCK_SIZE = 64;

  private static final int MAX_INLINE_ELEMENTS = 16;
  private static final int MAX_INLINE_SUBSCRIPTIONS = 8;

  private final WorkflowState state;
  private final long key;
  private final InstanceRecord storedRecord;
  private final InstanceRecord.Builder record;
  private final @Nullable Mailbox embeddingMailbox;
  private final SpillMap<Long, ByteString, Element> elements;
  private final SpillMap<Long, SubscriptionRecord, SubscriptionRecord.Builder> subscriptions;
  private boolean hasEnded;

  Instance(
      WorkflowState state, long key, InstanceRecord stored, @Nullable Mailbox embeddingMailbox) {
    this.state = state;
    this.key = key;
    this.storedRecord = stored;
    this.record = stored.toBuilder().clearElements().clearSubscriptions();
    for (int index = stored.getCompletionsCount() - 1; index >= 0; index--) {
      if (stored.getCompletions(index).getExpiryMillis()
          <= state.getTransaction().getTimeMillis()) {
        record.removeCompletions(index);
      }
    }
    this.embeddingMailbox = embeddingMailbox;
    this.elements =
        new SpillMap<>(
            state,
            new SpillMap.Layout<>(
                MAX_INLINE_ELEMENTS,
                Element::getKey,
                RecordKind.ELEMENT::createKey,
                bytes -> new Element(this, StoredElement.decode(bytes, key)),
                Element::save,
                Function.identity(),
                Function.identity()),
            stored.getElementsList(),
            stored.getSpilledElementCount());
    this.subscriptions =
        new SpillMap<>(
            state,
            new SpillMap.Layout<>(
                MAX_INLINE_SUBSCRIPTIONS,
                SubscriptionRecord.Builder::getKey,
                RecordKind.SUBSCRIPTION::createKey,
                SubscriptionRecord::toBuilder,
                SubscriptionRecord.Builder::build,
                bytes -> Records.parse(SubscriptionRecord.parser(), bytes),
                SubscriptionRecord::toByteString),
            stored.getSubscriptionsList(),
            stored.getSpilledSubscriptionCount());
  }

  /** Reserves a block of keys and returns its first. */
  static long generateInstanceKey(Transaction transaction) {
    long key = transaction.generateKey();
    while (key != getBlockStart(key)) {
      key = transaction.generateKey();
    }
    for (int offset = 1; offset < KEY_BLOCK_SIZE; offset++) {
      transaction.generateKey();
    }
    return key;
  }

  /** Returns the key of the only instance whose block can contain {@code key}. */
  public static long getBlockStart(long key) {
    return key & -KEY_BLOCK_SIZE;
  }

  static Instance create(
      WorkflowState state, long key, Definition definition, @Nullable Mailbox mailbox) {
    Mailbox embedding = mailbox != null && mailbox.getInstanceKey() == 0 ? mailbox : null;
    Instance instance = new Instance(state, key, InstanceRecord.getDefaultInstance(), embedding);
    if (embedding != null) {
      embedding.embedInstance(key, ByteString.EMPTY);
      instance.indexKey(key);
    } else if (mailbox != null) {
      instance.record.setIndexedPlacementKey(mailbox.getCorrelationKey());
      state.getTransaction().put(instance.createPlacementKey(), ByteString.EMPTY);
    }
    instance.addElement(key, 0).initializeProcess(definition);
    return instance;
  }

  public long getKey() {
    return key;
  }

  /** Returns the instance's attributes, without its elements and subscriptions. */
  public InstanceRecord.Builder getRecord() {
    return record;
  }

  public InstanceRef getRef() {
    return InstanceRef.newBuilder()
        .setInstanceKey(key)
        .setMailboxKey(embeddingMailbox == null ? "" : embeddingMailbox.getCorrelationKey())
        .build();
  }

  /** Returns the correlation key that placed the instance, or the empty string. */
  public String getPlacementKey() {
    return embeddingMailbox == null
        ? record.getIndexedPlacementKey()
        : embeddingMailbox.getCorrelationKey();
  }

  public boolean isInKeyBlock(long publicKey) {
    return getBlockStart(publicKey) == key;
  }

  public Element getRoot() {
    return getElement(key);
  }

  public @Nullable Element findElement(long elementKey) {
    return elements.find(elementKey);
  }

  public int getElementCount() {
    return elements.getSize();
  }

  public SubscriptionRecord.@Nullable Builder findSubscription(long subscriptionKey) {
    return subscriptions.find(subscriptionKey);
  }

  public void addSubscription(SubscriptionRecord.Builder subscription) {
    subscriptions.add(subscription.getKey(), subscription);
  }

  public void removeSubscription(long subscriptionKey) {
    subscriptions.remove(subscriptionKey);
  }

  WorkflowState getState() {
    return state;
  }

  Element getElement(long elementKey) {
    return requireNonNull(
        findElement(elementKey), () -> "Instance " + key + " lacks element " + elementKey);
  }

  long generateElementKey(FlowNode node) {
    int offset = record.getUsedBlockKeyCount() + 1;
    if (node instanceof JobTask && offset < KEY_BLOCK_SIZE) {
      record.setUsedBlockKeyCount(offset);
      return key + offset;
    }
    return state.getTransaction().generateKey();
  }

  Element addElement(long elementKey, int index) {
    StoredElement element = new StoredElement();
    element.key = elementKey;
    element.index = index;
    Element added = new Element(this, element);
    elements.add(elementKey, added);
    return added;
  }

  void removeElement(long elementKey) {
    elements.remove(elementKey);
    if (elementKey != key) {
      return;
    }
    hasEnded = true;
    state.getTransaction().delete(RecordKind.PUBLIC_KEY.createKey(key));
    if (embeddingMailbox != null) {
      embeddingMailbox.embedInstance(0, ByteString.EMPTY);
    } else if (!record.getIndexedPlacementKey().isEmpty()) {
      state.getTransaction().delete(createPlacementKey());
    }
  }

  /** Makes {@code publicKey} resolve to this instance. */
  void indexKey(long publicKey) {
    putKeyRecord(publicKey, KeyRecord.newBuilder().setRef(getRef()));
  }

  void save() {
    InstanceRecord updated =
        record
            .addAllElements(elements.save())
            .setSpilledElementCount(elements.getSpilledCount())
            .addAllSubscriptions(subscriptions.save())
            .setSpilledSubscriptionCount(subscriptions.getSpilledCount())
            .build();
    if (hasEnded) {
      return;
    }
    if (embeddingMailbox != null) {
      embeddingMailbox.embedInstance(key, updated.toByteString());
    } else if (!updated.equals(storedRecord)) {
      putKeyRecord(key, KeyRecord.newBuilder().setInstance(updated));
    }
  }

  private void putKeyRecord(long publicKey, KeyRecord.Builder keyRecord) {
    ByteString storageKey = RecordKind.PUBLIC_KEY.createKey(publicKey);
    state.getTransaction().put(storageKey, keyRecord.build().toByteString());
  }

  private ByteString createPlacementKey() {
    return state
        .startKey(RecordKind.PLACED_INSTANCE)
        .addString(record.getIndexedPlacementKey())
        .addLong(key)
        .build();
  }
}
