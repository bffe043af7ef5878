package io.tierflow.engine.state.instance;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.JobTask;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.KeyRecord;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.schema.TreeNode;
import io.tierflow.engine.state.SlotRecords;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Mailbox;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A root process instance with its element tree, which includes called instances. It is stored in
 * the mailbox of its placement key if that was free at creation, and otherwise under its own key.
 * An ended instance that waits for its successor is stored under its own key, without elements.
 */
public final class Instance extends InstanceHeader implements Mailbox.InstanceEncoder {
  /**
   * An instance's key starts an aligned block of this many keys. A job with a key from the block
   * resolves through the instance's key record, and needs none of its own. Later jobs get their
   * keys from further blocks, which have one key record each.
   */
  private static final int KEY_BLOCK_SIZE = 64;

  private static final int MAX_INLINE_ELEMENTS = 16;
  private static final int MAX_INLINE_SUBSCRIPTIONS = 8;
  private static final int MAX_SEARCHED_ELEMENTS = 256;
  private static final int SPARE_BYTES = 96;
  private static final int PREFETCH_KEY_COUNT = 128;

  private static final SpillMap.Layout<Instance, Element> ELEMENTS =
      new SpillMap.Layout<>(
          MAX_INLINE_ELEMENTS,
          (_, element) -> element.getKey(),
          (_, key) -> RecordKind.ELEMENT.createKey(key),
          (instance, reader) -> new Element(instance, StoredElement.decode(reader), false),
          (_, element, writer) -> element.saveElement(writer));
  private static final SpillMap.Layout<Instance, Subscription> SUBSCRIPTIONS =
      new SpillMap.Layout<>(
          MAX_INLINE_SUBSCRIPTIONS,
          (_, subscription) -> subscription.getKey(),
          (_, key) -> RecordKind.SUBSCRIPTION.createKey(key),
          (instance, reader) -> Subscription.decode(reader, instance.getMailboxKey()),
          (instance, subscription, writer) ->
              subscription.encode(writer, instance.getMailboxKey()));

  private final SlotRecords state;
  private final long key;
  private final RecordSection stored;

  private final @Nullable Mailbox embeddingMailbox;
  private final SpillMap<Instance, Element> elements;
  private final SpillMap<Instance, Subscription> subscriptions;

  private final List<Long> retiredIncidentKeys = new ArrayList<>(0);
  private boolean hasEnded;
  private boolean isNondeterministic;

  /** These are null until this transaction uses them. */
  private @Nullable MinimumTree lateTimers;

  private @Nullable BufferedBounds bufferedBounds;
  private @Nullable DrainingKeys drainingKeys;

  /** A key of the previous block may belong to a removal that no client may see yet. */
  private boolean mayHideRemoval;

  /** The aligned block of keys that was prefetched last. */
  private long prefetchedBlockStart;

  private @Nullable VariableListener variableListener;

  public Instance(
      SlotRecords state, long key, RecordSection stored, @Nullable Mailbox embeddingMailbox) {
    RecordReader reader = new RecordReader(stored, key);
    super(reader);
    this.state = state;
    this.key = key;
    this.stored = stored;
    this.embeddingMailbox = embeddingMailbox;

    removeExpiredCompletions(state.getTransaction().getTimeMillis());
    mayHideRemoval =
        getAttributes().getUndrainedSubscriptionCount() > 0 || getAttributes().hasStepQueue();
    this.elements = new SpillMap<>(state, this, ELEMENTS, reader);
    this.subscriptions = new SpillMap<>(state, this, SUBSCRIPTIONS, reader);
    if (reader.getVersion() < 4 && getAttributes().getUndrainedSubscriptionCount() > 0) {
      getDrainingKeys().migrateVersion3(getLoadedSubscriptions());
    }
  }

  /** The elements' own keys are relative to the unknown instance key, and therefore invalid. */
  public static List<StoredElement> parseInlineElements(RecordSection stored) {
    RecordReader reader = new RecordReader(stored);
    InstanceHeader _ = new InstanceHeader(reader);
    int inlineCount = reader.readInt();
    return Stream.generate(() -> StoredElement.decode(reader)).limit(inlineCount).toList();
  }

  /** Reserves a block of keys and returns its first. */
  public static long generateInstanceKey(Transaction transaction) {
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

  public static Instance create(
      SlotRecords state, long key, Definition definition, @Nullable Mailbox mailbox) {
    Mailbox embedding = mailbox != null && mailbox.getInstanceKey() == 0 ? mailbox : null;
    Instance instance = new Instance(state, key, RecordSection.EMPTY, embedding);
    if (embedding != null) {
      embedding.embedInstance(key);
      instance.indexKey(key);
    } else if (mailbox != null) {
      instance.editAttributes().setIndexedPlacementKey(mailbox.getCorrelationKey());
      state.getTransaction().put(instance.createPlacementKey(), ByteString.EMPTY);
    }
    instance.getClock().startAt(state.getTransaction().getTimeMillis());
    instance.addElement(key, 0).initializeProcess(definition);
    return instance;
  }

  public long getKey() {
    return key;
  }

  public InstanceClock getClock() {
    return new InstanceClock(this, state.getTransaction().getTimeMillis());
  }

  /**
   * Returns the elements with a timer whose index entry is not at its position in the order of
   * timers, because it was due when its wait began. Each has its first such timer's event time, and
   * that timer's date as rank.
   */
  public MinimumTree getLateTimers() {
    if (lateTimers == null) {
      lateTimers =
          createTree(getAttributes().getLateTimers(), InstanceAttributes.LATE_TIMERS_FIELD_NUMBER);
    }
    return lateTimers;
  }

  public boolean hasLateTimers() {
    return lateTimers == null ? getAttributes().hasLateTimers() : lateTimers.getSize() > 0;
  }

  public BufferedBounds getBufferedBounds() {
    if (bufferedBounds == null) {
      MinimumTree tree =
          createTree(
              getAttributes().getBufferedBounds(), InstanceAttributes.BUFFERED_BOUNDS_FIELD_NUMBER);
      bufferedBounds = new BufferedBounds(editAttributes(), tree);
    }
    return bufferedBounds;
  }

  public boolean mayHaveBufferedBounds() {
    return bufferedBounds != null || getAttributes().hasBufferedBounds();
  }

  public DrainingKeys getDrainingKeys() {
    if (drainingKeys == null) {
      drainingKeys = new DrainingKeys(state, key, editAttributes());
    }
    return drainingKeys;
  }

  public InstanceRef getRef() {
    return InstanceRef.newBuilder().setInstanceKey(key).setMailboxKey(getMailboxKey()).build();
  }

  /** Returns the main key at the start, or else the placement key, or else the empty string. */
  public String findMainKey() {
    if (!getAttributes().getMainKey().isEmpty()) {
      return getAttributes().getMainKey();
    }
    // Below feature level 5, only the root's first subscription has such a key. See MainKeys.
    List<Long> keys = getElementCount() == 0 ? List.of() : getRoot().listSubscriptionKeys();
    Subscription first = keys.isEmpty() ? null : findSubscription(keys.getFirst());
    return first != null && first.getName().equals(Channel.MAIN_KEY_NAME)
        ? first.getCorrelationKey()
        : getPlacementKey();
  }

  /** Returns the correlation key that placed the instance, or the empty string. */
  public String getPlacementKey() {
    return embeddingMailbox == null
        ? getAttributes().getIndexedPlacementKey()
        : embeddingMailbox.getCorrelationKey();
  }

  public boolean isInKeyBlock(long publicKey) {
    long blockStart = getBlockStart(publicKey);
    return blockStart == key
        || (blockStart != 0
            && (blockStart == getAttributes().getJobKeyBlock()
                || blockStart == getAttributes().getPreviousJobKeyBlock()));
  }

  /** Returns whether the job keys are used up, and {@link #startKeyBlock} is possible. */
  public boolean needsKeyBlock() {
    return isKeyBlockUsedUp()
        && areAllElementsLoaded()
        && (getAttributes().getPreviousJobKeyBlock() == 0 || !mayHideRemoval);
  }

  /** The old cluster may have given the rest of a restored block to jobs that the backup lacks. */
  private boolean isKeyBlockUsedUp() {
    return usedBlockKeyCount == KEY_BLOCK_SIZE - 1
        || state.getTransaction().precedesRestore(getJobKeyBlock());
  }

  private long getJobKeyBlock() {
    return getAttributes().getJobKeyBlock() == 0 ? key : getAttributes().getJobKeyBlock();
  }

  /** The keys of the previous block no longer resolve, except for those of its stored elements. */
  public void startKeyBlock() {
    long releasedBlock = getAttributes().getPreviousJobKeyBlock();
    editAttributes()
        .setPreviousJobKeyBlock(getAttributes().getJobKeyBlock())
        .setJobKeyBlock(generateInstanceKey(state.getTransaction()));
    usedBlockKeyCount = 0;
    // The block that is now the previous one may have lost a job in this transaction.
    mayHideRemoval = true;
    indexKey(getAttributes().getJobKeyBlock());
    if (releasedBlock != 0) {
      state.getTransaction().delete(RecordKind.PUBLIC_KEY.createKey(releasedBlock));
      for (Element element : elements.getLoadedEntries()) {
        if (getBlockStart(element.getKey()) == releasedBlock) {
          element.indexKey();
        }
      }
    }
  }

  public Element getRoot() {
    return getElement(key);
  }

  /** A spilled element's record does not name its instance, so only a key record can tell that. */
  public boolean hasLoadedElement(long elementKey) {
    return elements.isLoaded(elementKey);
  }

  /** {@code elementKey} must not belong to another instance. */
  public @Nullable Element findElement(long elementKey) {
    return elements.findEntry(elementKey);
  }

  boolean isElementLoaded(long elementKey) {
    return elements.isLoaded(elementKey);
  }

  public int getElementCount() {
    return elements.getSize();
  }

  /** Returns a live view of the inline elements and the spilled ones that this transaction used. */
  public List<Element> getLoadedElements() {
    return elements.getLoadedEntries();
  }

  /**
   * Loads the elements that may have a due timer. Returns false if the instance has too many
   * elements to search them.
   */
  public boolean tryLoadDueElements() {
    if (hasUnsearchableTimers(state.getTransaction().getTimeMillis())) {
      return false;
    }
    if (mayHaveUnloadedTimers(state.getTransaction().getTimeMillis())) {
      getRoot().loadDescendants();
    }
    return true;
  }

  /** Loads all elements, unless the instance has too many to search them. */
  public void loadSearchableElements() {
    if (getElementCount() <= MAX_SEARCHED_ELEMENTS && !areAllElementsLoaded()) {
      getRoot().loadDescendants();
    }
  }

  /** Loads all elements and their subscriptions. */
  public void loadSubscriptions() {
    getRoot().loadDescendants();
    List<Long> keys =
        getLoadedElements().stream().flatMap(each -> each.listSubscriptionKeys().stream()).toList();
    keys.forEach(subscriptions::prefetchEntry);
    keys.forEach(subscriptions::findEntry);
  }

  /** Returns whether only the index can tell which timers are due by {@code millis}. */
  public boolean hasUnsearchableTimers(long millis) {
    return getElementCount() > MAX_SEARCHED_ELEMENTS && mayHaveUnloadedTimers(millis);
  }

  private boolean mayHaveUnloadedTimers(long millis) {
    return !areAllElementsLoaded() && getAttributes().getTimerBoundMillis() <= millis;
  }

  public boolean areAllElementsLoaded() {
    return elements.getSize() == elements.getLoadedEntries().size();
  }

  public @Nullable Subscription findSubscription(long subscriptionKey) {
    return subscriptions.findEntry(subscriptionKey);
  }

  public void addSubscription(Subscription subscription) {
    subscriptions.addEntry(subscription.getKey(), subscription);
    countUndrained(subscription, 1);
  }

  public void markDrained(Subscription subscription) {
    countUndrained(subscription, -1);
    subscription.isDrained = true;
  }

  public void removeSubscription(Subscription subscription) {
    subscriptions.removeEntry(subscription.getKey());
    countUndrained(subscription, -1);
  }

  /** Returns the inline subscriptions and the spilled ones that this transaction has used. */
  public Collection<Subscription> getLoadedSubscriptions() {
    return subscriptions.getLoadedEntries();
  }

  /** Notes the end of an incident, whose key has no key record. */
  public void retireIncidentKey(long incidentKey) {
    retiredIncidentKeys.add(incidentKey);
  }

  /**
   * Keeps the keys of removed elements and incidents resolvable until the instance is settled, so
   * that a command for one waits instead of showing the removal.
   */
  public void saveRetiredKeys(boolean isSettled) {
    if (!isSettled && !retiredIncidentKeys.isEmpty()) {
      retiredIncidentKeys.forEach(this::indexKey);
      editAttributes().addAllRetiredKeys(retiredIncidentKeys);
    } else if (isSettled && getAttributes().getRetiredKeysCount() > 0) {
      for (long retiredKey : getAttributes().getRetiredKeysList()) {
        state.getTransaction().delete(RecordKind.PUBLIC_KEY.createKey(retiredKey));
      }
      editAttributes().clearRetiredKeys();
    }
  }

  /** Returns whether this transaction created the instance. */
  public boolean isNew() {
    return stored.isEmpty();
  }

  /** Returns whether this transaction's steps have read the clock or drawn a random number. */
  public boolean isNondeterministic() {
    return isNondeterministic;
  }

  void recordVariableChange(Element scope, String name) {
    if (getAttributes().getFiredEventsCount() > 0) {
      getClock().recordVariableChange(scope);
    }
    if (scope.getDefinition().process().affectsWaitsBehindTimers(name)) {
      markAnnouncementsOutdated();
    }
    recordScopeChange(scope);
  }

  /** Makes the timers announce their waits again, once no steps remain. */
  public void markAnnouncementsOutdated() {
    if (state.getTransaction().getFeatureLevel() >= 5) {
      editAttributes().setHasOutdatedAnnouncements(true);
    }
  }

  void markNondeterministic() {
    isNondeterministic = true;
  }

  public void setVariableListener(@Nullable VariableListener listener) {
    variableListener = listener;
  }

  @Nullable VariableListener getVariableListener() {
    return variableListener;
  }

  public SlotRecords getState() {
    return state;
  }

  Element getElement(long elementKey) {
    Element element = findElement(elementKey);
    if (element == null) {
      throw new IllegalStateException("Instance " + key + " lacks element " + elementKey);
    }
    return element;
  }

  /**
   * Makes the next miss load the elements, and optionally the subscriptions, whose keys are near
   * {@code elementKey}. Elements that were created together have such keys, and following their
   * links would otherwise cost one round of reads each.
   */
  void prefetchElements(long elementKey, boolean includesSubscriptions) {
    long blockStart = elementKey & -PREFETCH_KEY_COUNT;
    if (blockStart == prefetchedBlockStart || getElementCount() <= MAX_INLINE_ELEMENTS) {
      return;
    }
    prefetchedBlockStart = blockStart;
    for (long nearKey = blockStart; nearKey < blockStart + PREFETCH_KEY_COUNT; nearKey++) {
      state.getTransaction().prefetchKey(RecordKind.ELEMENT.createKey(nearKey));
      if (includesSubscriptions) {
        state.getTransaction().prefetchKey(RecordKind.SUBSCRIPTION.createKey(nearKey));
      }
    }
  }

  long generateElementKey(FlowNode node) {
    if (node instanceof JobTask && !isKeyBlockUsedUp()) {
      return getJobKeyBlock() + ++usedBlockKeyCount;
    }
    return state.getTransaction().generateKey();
  }

  Element addElement(long elementKey, int index) {
    StoredElement element = new StoredElement();
    element.key = elementKey;
    element.index = index;
    Element added = new Element(this, element, true);
    elements.addEntry(elementKey, added);
    return added;
  }

  void removeElement(long elementKey) {
    elements.removeEntry(elementKey);
    if (elementKey != key) {
      mayHideRemoval |= getBlockStart(elementKey) == getAttributes().getPreviousJobKeyBlock();
      return;
    }
    hasEnded = true;
    if (getAttributes().getJobKeyBlock() != 0) {
      editAttributes().addRetiredKeys(getAttributes().getJobKeyBlock());
    }
    if (getAttributes().getPreviousJobKeyBlock() != 0) {
      editAttributes().addRetiredKeys(getAttributes().getPreviousJobKeyBlock());
    }
    state.getTransaction().delete(RecordKind.PUBLIC_KEY.createKey(key));
    if (embeddingMailbox != null) {
      embeddingMailbox.embedInstance(0);
    } else if (!getAttributes().getIndexedPlacementKey().isEmpty()) {
      state.getTransaction().delete(createPlacementKey());
    }
  }

  /** Makes {@code publicKey} resolve to this instance. */
  void indexKey(long publicKey) {
    putKeyRecord(publicKey, KeyRecord.newBuilder().setRef(getRef()));
  }

  public void saveInstance() {
    // Saving the elements invalidates their count.
    boolean hadEnded = getElementCount() == 0;
    updateTimerBound();
    saveTrees();
    HeldCloses.spillCloses(this);
    if (drainingKeys != null || getAttributes().getDrainingKeysCount() > 0) {
      getDrainingKeys().saveEntries();
    }
    if (embeddingMailbox != null && !hasEnded && !hadEnded) {
      embeddingMailbox.setInstanceEncoder(this);
      return;
    }
    RecordWriter writer =
        new RecordWriter(
            state.getTransaction().getFeatureLevel(), stored.length + SPARE_BYTES, key);
    encodeInstance(writer);
    RecordSection updated = writer.toSection();
    if (hasEnded) {
      if (getAttributes().hasSuccession()) {
        putKeyRecord(key, KeyRecord.newBuilder().setInstance(updated.asByteString()));
      }
    } else if (hadEnded && !getAttributes().hasSuccession()) {
      state.getTransaction().delete(RecordKind.PUBLIC_KEY.createKey(key));

    } else if (!updated.hasSameBytes(stored)) {
      putKeyRecord(key, KeyRecord.newBuilder().setInstance(updated.asByteString()));
    }
  }

  /** Also writes the records of the spilled elements and of the variables. */
  @Override
  public void encodeInstance(RecordWriter writer) {
    encodeHeader(writer);
    elements.saveEntries(writer);
    subscriptions.saveEntries(writer);
  }

  private void updateTimerBound() {
    if (!elements.maySpill()) {
      if (getAttributes().getTimerBoundMillis() != 0) {
        editAttributes().clearTimerBoundMillis();
      }
      return;
    }
    long boundMillis =
        areAllElementsLoaded() ? Long.MAX_VALUE : getAttributes().getTimerBoundMillis();
    for (Element element : elements.getLoadedEntries()) {
      for (TimerRecord timer : element.getDetails().getTimersList()) {
        boundMillis = Math.min(boundMillis, timer.getDueMillis());
      }
    }
    editAttributes().setTimerBoundMillis(boundMillis);
  }

  private MinimumTree createTree(TreeNode root, int treeId) {
    return new MinimumTree(
        state,
        root,
        nodeId ->
            state
                .startKey(RecordKind.TREE_NODE)
                .addLong(key)
                .addLong(treeId)
                .addLong(nodeId)
                .build());
  }

  private void saveTrees() {
    if (lateTimers != null) {
      editAttributes().setLateTimers(lateTimers.saveNodes());
      if (lateTimers.getSize() == 0) {
        editAttributes().clearLateTimers();
      }
    }
    if (bufferedBounds != null) {
      bufferedBounds.saveBounds();
    }
  }

  private void countUndrained(Subscription subscription, int delta) {
    if (!subscription.isDrained) {
      editAttributes()
          .setUndrainedSubscriptionCount(getAttributes().getUndrainedSubscriptionCount() + delta);
      if (delta < 0 && mayHaveBufferedBounds()) {
        getBufferedBounds().removeBound(subscription);
      }
      if (subscription.isCounted) {
        getDrainingKeys().removeSubscription(subscription);
      }
    }
  }

  private String getMailboxKey() {
    return embeddingMailbox == null ? "" : embeddingMailbox.getCorrelationKey();
  }

  private void putKeyRecord(long publicKey, KeyRecord.Builder keyRecord) {
    ByteString storageKey = RecordKind.PUBLIC_KEY.createKey(publicKey);
    state.getTransaction().put(storageKey, keyRecord.build().toByteString());
  }

  private ByteString createPlacementKey() {
    return state
        .startKey(RecordKind.PLACED_INSTANCE)
        .addString(getAttributes().getIndexedPlacementKey())
        .addLong(key)
        .build();
  }
}
