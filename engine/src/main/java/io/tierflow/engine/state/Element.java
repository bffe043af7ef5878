package io.tierflow.engine.state;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.schema.ElementRecord;
import io.tierflow.engine.schema.ElementRef;
import org.jspecify.annotations.Nullable;

/** An element instance: a token or a scope in the tree of an {@link Instance}. */
public final class Element {
  private final Instance instance;
  private final ElementRecord.Builder record;
  private @Nullable Element parent;
  private @Nullable Definition definition;
  private @Nullable VariableScope variables;
  private boolean isRemoved;

  Element(Instance instance, ElementRecord.Builder record) {
    this.instance = instance;
    this.record = record;
  }

  public long getKey() {
    return record.getKey();
  }

  public Instance getInstance() {
    return instance;
  }

  /** Returns the mutable state. The tree links and the variables belong to this class. */
  public ElementRecord.Builder getRecord() {
    return record;
  }

  public ElementRef getRef() {
    return ElementRef.newBuilder().setInstance(instance.getRef()).setElementKey(getKey()).build();
  }

  public boolean isRoot() {
    return record.getParentKey() == 0;
  }

  /** Returns whether this is the root or a called process. */
  public boolean isProcess() {
    return record.getIndex() == 0;
  }

  /** Returns the enclosing element. Must not be called on the root. */
  public Element getParent() {
    if (parent == null) {
      parent = instance.getElement(record.getParentKey());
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

  public Definition getDefinition() {
    if (definition == null) {
      definition =
          isProcess()
              ? instance.getState().getDefinitions().getDefinition(record.getDefinitionKey())
              : getParent().getDefinition();
    }
    return definition;
  }

  public FlowNode getNode() {
    return getDefinition().getNode(record.getIndex());
  }

  public VariableScope getVariables() {
    if (variables == null) {
      variables = new VariableScope(this);
    }
    return variables;
  }

  public boolean isRemoved() {
    return isRemoved;
  }

  public boolean isTerminating() {
    return record.getState() == ElementRecord.State.TERMINATING;
  }

  /**
   * Returns false once this element or an ancestor is terminated. Removing a large subtree takes
   * several transactions, during which its elements must not react to anything.
   */
  public boolean isLive() {
    for (Element scope = this; !scope.isRemoved && !scope.isTerminating(); ) {
      if (scope.isRoot()) {
        return true;
      }
      if (scope.getKey() < scope.getParent().record.getTerminatedBelowKey()) {
        return false;
      }
      scope = scope.getParent();
    }
    return false;
  }

  public boolean hasChildren() {
    return record.getFirstChildKey() != 0;
  }

  public @Nullable Element findFirstChild() {
    return hasChildren() ? instance.getElement(record.getFirstChildKey()) : null;
  }

  public @Nullable Element findNextSibling() {
    return record.getNextKey() == 0 ? null : instance.getElement(record.getNextKey());
  }

  /** Appends an activating child for {@code node}. */
  public Element addChild(FlowNode node) {
    long childKey = instance.getState().getTransaction().generateKey();
    Element child = instance.addElement(childKey, node.getIndex());
    long lastKey = record.getLastChildKey();
    child.parent = this;
    child.record.setParentKey(getKey()).setPreviousKey(lastKey);
    if (lastKey == 0) {
      record.setFirstChildKey(childKey);
    } else {
      instance.getElement(lastKey).record.setNextKey(childKey);
    }
    record.setLastChildKey(childKey);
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
    if (!record.getIndexed() && !isRoot()) {
      record.setIndexed(true);
      instance.indexKey(getKey());
    }
  }

  /** Removes this childless element and its variables. Removing the root ends the instance. */
  public void remove() {
    if (!isRoot()) {
      unlinkFromParent();
    }
    if (variables != null || !record.getVariables().isEmpty() || record.getHasColdVariables()) {
      getVariables().deleteRecords();
    }
    if (record.getIndexed()) {
      instance.getState().getTransaction().delete(RecordKind.PUBLIC_KEY.createKey(getKey()));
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
    record
        .setDefinitionKey(processDefinition.getKey())
        .setStartTimeMillis(instance.getState().getTransaction().getTimeMillis());
  }

  ElementRecord save() {
    if (variables != null) {
      variables.save();
    }
    return record.build();
  }

  private void unlinkFromParent() {
    long previousKey = record.getPreviousKey();
    long nextKey = record.getNextKey();
    if (previousKey == 0) {
      getParent().record.setFirstChildKey(nextKey);
    } else {
      instance.getElement(previousKey).record.setNextKey(nextKey);
    }
    if (nextKey == 0) {
      getParent().record.setLastChildKey(previousKey);
    } else {
      instance.getElement(nextKey).record.setPreviousKey(previousKey);
    }
  }
}
