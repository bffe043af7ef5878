package io.tierflow.engine.repair;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.Gateway;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.SequenceFlow;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.schema.IndexCount;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.Limits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Visits the elements of one process instance, up to a number that one transaction can read. */
public final class ElementSearch {
  public static final int MAX_ELEMENT_COUNT = 10_000;

  private static final int MAX_UNPREFETCHED_COUNT = 16;

  /** Around elements that were created apart, a prefetch would load and pin only absent keys. */
  private static final int MAX_PREFETCHED_KEY_DISTANCE = 16;

  private final Element process;

  public ElementSearch(Element process) {
    this.process = process;
  }

  /** Returns the process and its live elements, each after its parent. */
  public List<Element> listLiveElements() throws Rejection {
    return listElements(Element::isLive).stream().filter(Element::isLive).toList();
  }

  /** Returns the live instances of {@code node}. It reads only the scopes that can contain one. */
  public List<Element> listInstances(FlowNode node) throws Rejection {
    List<FlowNode> scopes = listScopes(node);
    boolean isInHandler = isHandler(node) || scopes.stream().anyMatch(ElementSearch::isHandler);
    // A compensation handler runs inside its throw event, which can be in any scope.
    return listElements(
            scope -> scope.isLive() && (isInHandler || scopes.contains(scope.getNode())))
        .stream()
        .filter(element -> element.isLive() && element.getNode().equals(node))
        .toList();
  }

  /** Returns the scopes in which tokens wait at {@code node}. */
  public List<Element> listScopesWithTokensAt(FlowNode node) throws Rejection {
    return node instanceof Gateway
        ? listInstances(requireNonNull(node.getFlowScope())).stream()
            .filter(scope ->
                scope.getDetails().getJoinTokensList().stream()
                    .anyMatch(tokens -> waitsAt(tokens, node)))
            .toList()
        : List.of();
  }

  /** Returns the nodes at which {@code scope} has a token, including the joins where one waits. */
  static Stream<FlowNode> streamPositions(Element scope) {
    return Stream.concat(
        scope.listLiveChildren(MAX_ELEMENT_COUNT).stream().map(Element::getNode),
        scope.getDetails().getJoinTokensList().stream()
            .map(tokens -> scope.getDefinition().process().getElement(tokens.getIndex()))
            .map(flow -> ((SequenceFlow) flow).getTarget()));
  }

  static boolean waitsAt(IndexCount tokens, FlowNode gateway) {
    return gateway.getIncoming().stream().anyMatch(flow -> flow.getIndex() == tokens.getIndex());
  }

  static boolean isHandler(FlowNode node) {
    return node instanceof Activity activity
        && activity.isForCompensation()
        && !(node.getFlowScope() instanceof MultiInstanceBody);
  }

  /** Returns the flow scopes of {@code node}, the process first. */
  static List<FlowNode> listScopes(FlowNode node) {
    List<FlowNode> scopes = new ArrayList<>();
    for (FlowNode scope = node.getFlowScope(); scope != null; scope = scope.getFlowScope()) {
      scopes.addFirst(scope);
    }
    return scopes;
  }

  /**
   * Returns the process, and the children of each returned element that {@code isSearched} selects.
   * It omits the live instances that the process has called.
   */
  List<Element> listElements(Predicate<Element> isSearched) throws Rejection {
    List<Element> elements = new ArrayList<>();
    elements.add(process);
    int levelEndIndex = 0;
    for (int index = 0; index < elements.size(); index++) {
      if (index == levelEndIndex) {
        levelEndIndex = elements.size();
        prefetchFirstChildren(elements.subList(index, levelEndIndex), isSearched);
      }
      Element scope = elements.get(index);
      long previousKey = scope.getKey();
      for (Element child = isSearched.test(scope) ? scope.findFirstChild() : null;
          child != null;
          child = child.findNextSibling()) {
        if (Math.abs(child.getKey() - previousKey) <= MAX_PREFETCHED_KEY_DISTANCE) {
          child.prefetchFollowingElements();
        }
        previousKey = child.getKey();
        if (!child.isProcess() || !child.isLive()) {
          elements.add(child);
          reserveElements(elements.size());
        }
        if (elements.size() > MAX_ELEMENT_COUNT) {
          throw AtomicChange.createInvalidState(
              "it has more than %d active elements, which is the limit of one operation"
                  .formatted(MAX_ELEMENT_COUNT));
        }
      }
    }
    return elements;
  }

  /** A parked command keeps what it has read, so a long search reserves memory for that. */
  private void reserveElements(int elementCount) {
    long byteCount = (long) elementCount * RepairBudget.ENTRY_BYTES;
    if (byteCount % RepairBudget.UNRESERVED_BYTES == 0) {
      getTransaction().reserveMemory(byteCount);
    }
  }

  private void prefetchFirstChildren(List<Element> scopes, Predicate<Element> isSearched) {
    if (isLarge(process)) {
      List<ByteString> keys = new ArrayList<>();
      scopes.stream().filter(isSearched).forEach(scope -> scope.collectFirstChildKey(keys));
      prefetchKeys(keys);
    }
  }

  /**
   * Loads the records of {@code elements} in one round of reads, since each miss repeats a repair.
   */
  public void prefetchRecords(Collection<Element> elements, Predicate<Element> readsColdVariables) {
    if (isLarge(process)) {
      List<ByteString> keys = new ArrayList<>();
      elements.forEach(
          element -> element.collectRecordKeys(keys, readsColdVariables.test(element)));
      prefetchKeys(keys);
    }
  }

  /**
   * Prefetches, within reserved memory, as many of {@code keys} as the transaction may still read.
   * Each record can have megabytes, and no limit covers a prefetch itself.
   */
  private void prefetchKeys(List<ByteString> keys) {
    if (keys.size() <= MAX_UNPREFETCHED_COUNT) {
      return;
    }
    Transaction transaction = getTransaction();
    List<Integer> sizes = transaction.measureRecords(keys);
    long maxByteCount =
        Limits.MAX_TRANSACTION_READ_BYTES - transaction.getWorkMeter().getReadBytes();
    long byteCount = 0;
    int keyCount = 0;
    while (keyCount < keys.size() && byteCount <= maxByteCount) {
      byteCount += sizes.get(keyCount++);
    }
    if (byteCount > RepairBudget.UNRESERVED_BYTES) {
      transaction.reserveMemory(byteCount);
    }
    keys.subList(0, keyCount).forEach(transaction::prefetchKey);
  }

  private Transaction getTransaction() {
    return process.getInstance().getState().getTransaction();
  }

  private static boolean isLarge(Element process) {
    return process.getInstance().getElementCount() > MAX_UNPREFETCHED_COUNT;
  }
}
