package io.tierflow.engine.state.instance;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.JobTask;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.ElementDetailsOrBuilder;
import io.tierflow.engine.schema.ElementRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An element instance: a token or a scope in the tree of an {@link Instance}. */
public final class Element {
  private final Instance instance;
  private final StoredElement stored;
  private final boolean isNew;
  private @Nullable ElementDetailsOrBuilder details;
  private @Nullable DetailsSummary storedFields;
  private @Nullable Element parent;
  private @Nullable Definition definition;
  private @Nullable FlowNode node;
  private @Nullable VariableScope variables;
  private boolean isRemoved;
  private boolean isScheduled;

  /** The key record is written with the element, so one that ends first costs no mutation. */
  private boolean isKeyRecordPending;

  Element(Instance instance, StoredElement stored, boolean isNew) {
    this.isNew = isNew;
    this.instance = instance;
    this.stored = stored;
  }

  public long getKey() {
    return stored.key;
  }

  public Instance getInstance() {
    return instance;
  }

  public ElementState getState() {
    return stored.state;
  }

  public void setState(ElementState state) {
    stored.state = state;
  }

  /** Returns the details for reading. The result may not reflect later edits. */
  public ElementDetailsOrBuilder getDetails() {
    if (details == null) {
      details =
          stored.details.isEmpty()
              ? ElementDetails.getDefaultInstance()
              : Version3TimeMigration.migrateDetails(
                  instance,
                  Records.parseRecord(ElementDetails.parser(), stored.details.asByteString()));
    }
    return details;
  }

  /**
   * Like {@link #getDetails}, for a caller that reads only the field {@code fieldNumber}. It saves
   * parsing details that lack this field.
   */
  public ElementDetailsOrBuilder getDetails(int fieldNumber) {
    return details != null || getStoredFields().mayAffect(fieldNumber)
        ? getDetails()
        : ElementDetails.getDefaultInstance();
  }

  /** Returns false only if the element has no timer that is due by {@code millis}. */
  public boolean mayHaveDueTimer(long millis) {
    return details == null
        ? getStoredFields().mayHaveDueTimer(millis)
        : details.getTimersCount() > 0;
  }

  public boolean hasIncident() {
    return getDetails(ElementDetails.INCIDENT_KEY_FIELD_NUMBER).getIncidentKey() != 0;
  }

  public ElementDetails.Builder editDetails() {
    if (getDetails() instanceof ElementDetails unchanged) {
      details = unchanged.toBuilder();
    }
    return (ElementDetails.Builder) getDetails();
  }

  public ElementRef getRef() {
    return ElementRef.newBuilder().setInstance(instance.getRef()).setElementKey(getKey()).build();
  }

  public boolean isRoot() {
    return stored.parentKey == 0;
  }

  /** Returns whether this is the root or a called process. */
  public boolean isProcess() {
    return stored.index == 0;
  }

  /** Returns the enclosing element. Must not be called on the root. */
  public Element getParent() {
    if (parent == null) {
      parent = instance.getElement(stored.parentKey);
    }
    return parent;
  }

  /** Returns this element if it is a process, and otherwise the nearest enclosing process. */
  public Element getProcess() {
    Element scope = this;
    while (!scope.isProcess()) {
      scope = scope.getParent();
    }
    return scope;
  }

  /** Returns the element that clients see in place of this one: a listener's owner, or itself. */
  public Element getPublicElement() {
    return getNode() instanceof Listener ? getParent() : this;
  }

  /** Returns this element or its listener, if that has the incident, and otherwise null. */
  public @Nullable Element findIncidentHolder(long incidentKey) {
    Element holder = getDetails().getIncidentKey() == incidentKey ? this : findLastLiveChild();
    return holder != null && holder.getDetails().getIncidentKey() == incidentKey ? holder : null;
  }

  public Definition getDefinition() {
    if (definition == null) {
      definition =
          isProcess()
              ? instance.getState().getDefinitions().getDefinition(stored.definitionKey)
              : getParent().getDefinition();
    }
    return definition;
  }

  public FlowNode getNode() {
    if (node == null) {
      node = getDefinition().getNode(stored.index);
    }
    return node;
  }

  /**
   * Returns the process id under which this process takes messages and holds its start lock. A
   * migration keeps it, because channels record per process id which messages were consumed.
   */
  public String getMessageProcessId() {
    String processId =
        getDetails(ElementDetails.MESSAGE_PROCESS_ID_FIELD_NUMBER).getMessageProcessId();
    return processId.isEmpty() ? getDefinition().getProcessId() : processId;
  }

  /**
   * Makes this an instance of {@code targetNode}, without changing the indexes in its details. Each
   * element of the process must have returned its node before the first one migrates.
   */
  public void migrateTo(Definition target, FlowNode targetNode) {
    getVariables().migrateTo(target.process());
    definition = target;
    node = targetNode;
    stored.index = targetNode.getIndex();
    if (isProcess()) {
      stored.definitionKey = target.getKey();
    }
  }

  public VariableScope getVariables() {
    if (variables == null) {
      variables = new VariableScope(this, stored);
    }
    return variables;
  }

  /**
   * Returns the scope in which a lookup from this element starts, which may be an enclosing one.
   */
  public VariableScope getVisibleVariables() {
    Element scope = this;
    while (!scope.isProcess() && !scope.mayHaveVariables()) {
      scope = scope.getParent();
    }
    return scope.getVariables();
  }

  /** Requires that the element has a job. */
  public String getJobHeadersJson() {
    String evaluated = getDetails().getJob().getHeadersJson();
    if (!evaluated.isEmpty()) {
      return evaluated;
    }
    return switch (getNode()) {
      case JobTask task -> task.getJob().headersJson();
      case Listener listener -> listener.getJob().headersJson();
      case ThrowEvent event
          when event.getDefinition() instanceof EventDefinition.MessageJob message ->
          message.job().headersJson();
      default -> throw new IllegalStateException(this + " has no job definition");
    };
  }

  public void addSubscriptionKey(long key) {
    stored.subscriptionKeys =
        Arrays.copyOf(stored.subscriptionKeys, stored.subscriptionKeys.length + 1);
    stored.subscriptionKeys[stored.subscriptionKeys.length - 1] = key;
  }

  /** Returns false if the element had no such subscription. */
  public boolean removeSubscriptionKey(long key) {
    long[] keys = stored.subscriptionKeys;
    stored.subscriptionKeys = Arrays.stream(keys).filter(other -> other != key).toArray();
    return stored.subscriptionKeys.length < keys.length;
  }

  /** Removes and returns the keys of the element's subscriptions. */
  public long[] takeSubscriptionKeys() {
    long[] keys = stored.subscriptionKeys;
    stored.subscriptionKeys = StoredElement.NO_KEYS;
    return keys;
  }

  public List<Long> listSubscriptionKeys() {
    return Arrays.stream(stored.subscriptionKeys).boxed().toList();
  }

  /** Returns whether the part of the step queue that is in memory has this element. */
  public boolean isScheduled() {
    return isScheduled;
  }

  public void setScheduled(boolean isScheduled) {
    this.isScheduled = isScheduled;
  }

  public boolean isRemoved() {
    return isRemoved;
  }

  /**
   * Returns false once this element or an ancestor has ended. Removing a large subtree takes
   * several transactions, during which its elements must not react to anything.
   */
  public boolean isLive() {
    Element scope = this;
    while (!scope.hasEnded()) {
      if (scope.isRoot()) {
        return true;
      }
      scope = scope.getParent();
    }
    return false;
  }

  /** Marks the present children as terminated, in constant time. Later ones are unaffected. */
  public void markChildrenTerminated() {
    stored.childGeneration++;
  }

  /**
   * Ends an element whose descendants are still stored. It becomes its parent's first child, so
   * that the ended children of a scope always precede the live ones.
   */
  public void markEnded() {
    stored.state = ElementState.ENDED;
    if (stored.previousKey != 0) {
      getParent().linkChildren(stored.previousKey, stored.nextKey);
      getParent().linkChildren(getKey(), getParent().stored.firstChildKey);
      getParent().linkChildren(0, getKey());
    }
  }

  public boolean hasLiveChildren() {
    return findLastLiveChild() != null;
  }

  /** Returns the first child, which may have ended. */
  public @Nullable Element findFirstChild() {
    return findLinked(stored.firstChildKey);
  }

  /** The result may have ended. */
  public @Nullable Element findNextSibling() {
    return findLinked(stored.nextKey);
  }

  /** The result may have ended. */
  public @Nullable Element findPreviousSibling() {
    return findLinked(stored.previousKey);
  }

  public @Nullable Element findLastLiveChild() {
    return findLiveBackwards(stored.lastChildKey);
  }

  public @Nullable Element findPreviousLiveSibling() {
    return findLiveBackwards(stored.previousKey);
  }

  /**
   * Returns up to {@code maxCount} live children in the order of their creation: the oldest, or the
   * newest while ended ones precede them.
   */
  public List<Element> listLiveChildren(int maxCount) {
    List<Element> children = new ArrayList<>();
    Element first = findFirstChild();
    boolean isForward = first != null && !first.hasEnded();
    Element child = isForward ? first : findLastLiveChild();
    while (child != null && children.size() < maxCount) {
      if (!child.hasEnded()) {
        children.add(child);
      }
      child.prefetchFollowingElements();
      child = isForward ? findLinked(child.stored.nextKey) : child.findPreviousLiveSibling();
    }
    return isForward ? children : children.reversed();
  }

  /** Prepares a traversal of this element's following siblings and their descendants. */
  public void prefetchFollowingElements() {
    if (stored.nextKey != 0) {
      instance.prefetchElements(stored.nextKey, stored.subscriptionKeys.length > 0);
    }
  }

  /** Adds the key of the first child's record, unless this transaction has that child already. */
  public void collectFirstChildKey(List<ByteString> keys) {
    if (!instance.isElementLoaded(stored.firstChildKey)) {
      addRecordKey(keys, RecordKind.ELEMENT, stored.firstChildKey);
    }
  }

  /** Adds the keys of the records that a migration or termination of this element reads. */
  public void collectRecordKeys(List<ByteString> keys, boolean includesColdVariables) {
    for (long key : stored.subscriptionKeys) {
      addRecordKey(keys, RecordKind.SUBSCRIPTION, key);
    }
    addRecordKey(keys, RecordKind.INCIDENT, getDetails().getIncidentKey());
    addRecordKey(keys, RecordKind.USER_TASK, getDetails().getUserTask() ? getKey() : 0);
    if (includesColdVariables && stored.hasColdVariables) {
      addRecordKey(keys, RecordKind.COLD_VARIABLES, getKey());
    }
  }

  private static void addRecordKey(List<ByteString> keys, RecordKind kind, long key) {
    if (key != 0) {
      keys.add(kind.createKey(key));
    }
  }

  /** Appends an activating child for {@code node}. */
  public Element addChild(FlowNode node) {
    long childKey = instance.generateElementKey(node);
    Element child = instance.addElement(childKey, node.getIndex());
    child.parent = this;
    child.stored.parentKey = getKey();
    child.stored.generation = stored.childGeneration;
    linkChildren(stored.lastChildKey, childKey);
    stored.lastChildKey = childKey;
    return child;
  }

  /** Appends an activating instance of {@code called}. */
  public Element addCalledProcess(Definition called) {
    Element child = addChild(called.process());
    child.initializeProcess(called);
    child.indexKey();
    return child;
  }

  /** Makes the element's key resolvable. Call it before a client can learn the key. */
  public void indexKey() {
    if (!stored.isIndexed && !instance.isInKeyBlock(getKey())) {
      stored.isIndexed = true;
      isKeyRecordPending = true;
    }
  }

  /** Removes this childless element and its variables. Removing the root ends the instance. */
  public void removeElement() {
    if (!isRoot()) {
      getParent().linkChildren(stored.previousKey, stored.nextKey);
      instance.recordScopeChange(getParent());
    }
    if (!stored.variables.isEmpty() || stored.hasColdVariables) {
      getVariables().deleteRecords();
    }
    if (stored.isIndexed && !(isNew && isKeyRecordPending)) {
      if (isKeyRecordPending) {
        instance.indexKey(getKey());
      }
      instance.editAttributes().addRetiredKeys(getKey());
    }
    isRemoved = true;
    instance.removeElement(getKey());
  }

  @Override
  public String toString() {
    return getNode() + " with key " + getKey();
  }

  void initializeProcess(Definition processDefinition) {
    definition = processDefinition;
    stored.definitionKey = processDefinition.getKey();
    editDetails().setStartTimeMillis(instance.getState().getTransaction().getCalendarMillis());
  }

  void loadDescendants() {
    for (Element child = findFirstChild();
        child != null;
        child = findLinked(child.stored.nextKey)) {
      child.prefetchFollowingElements();
      child.loadDescendants();
    }
  }

  /** Returns whether this transaction created the element. */
  boolean isNew() {
    return isNew;
  }

  void saveElement(RecordWriter writer) {
    if (isKeyRecordPending) {
      instance.indexKey(getKey());
    }
    if (variables != null) {
      variables.saveVariables();
    }
    stored.encodeFields(writer);
    if (variables == null) {
      writer.writeSection(stored.variables);
    } else {
      variables.writeInlineVariables(writer);
    }
    if (details instanceof ElementDetails.Builder edited) {
      writer.writeMessage(edited.build());
    } else {
      writer.writeSection(stored.details);
    }
  }

  boolean mayHaveVariables() {
    return variables != null
        || !stored.variables.isEmpty()
        || stored.hasColdVariables
        || getNode() instanceof MultiInstanceBody;
  }

  private DetailsSummary getStoredFields() {
    if (storedFields == null) {
      storedFields = DetailsSummary.scanDetails(stored.details);
    }
    return storedFields;
  }

  /** Returns whether this element has left its parent, whatever became of that. */
  private boolean hasEnded() {
    return isRemoved
        || stored.state == ElementState.ENDED
        || stored.state == ElementState.TERMINATING
        || (!isRoot() && stored.generation < getParent().stored.childGeneration);
  }

  private @Nullable Element findLinked(long key) {
    return key == 0 ? null : instance.getElement(key);
  }

  private @Nullable Element findLiveBackwards(long startKey) {
    Element element = findLinked(startKey);
    while (element != null && element.stored.state == ElementState.TERMINATING) {
      element = findLinked(element.stored.previousKey);
    }
    return element == null || element.hasEnded() ? null : element;
  }

  private void linkChildren(long previousKey, long nextKey) {
    if (previousKey == 0) {
      stored.firstChildKey = nextKey;
    } else {
      instance.getElement(previousKey).stored.nextKey = nextKey;
    }
    if (nextKey == 0) {
      stored.lastChildKey = previousKey;
    } else {
      instance.getElement(nextKey).stored.previousKey = previousKey;
    }
  }
}
