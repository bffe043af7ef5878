package io.tierflow.engine.repair;

import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.state.instance.Element;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Visits the elements of one process instance, up to a number that one transaction can read. */
public final class ElementSearch {
  public static final int MAX_ELEMENT_COUNT = 10_000;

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
    boolean isHandler = node instanceof Activity activity && activity.isForCompensation();
    // A compensation handler runs inside its throw event, which can be in any scope.
    return listElements(scope -> scope.isLive() && (isHandler || scopes.contains(scope.getNode())))
        .stream()
        .filter(element -> element.isLive() && element.getNode().equals(node))
        .toList();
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
    for (int index = 0; index < elements.size(); index++) {
      Element scope = elements.get(index);
      for (Element child = isSearched.test(scope) ? scope.findFirstChild() : null;
          child != null;
          child = child.findNextSibling()) {
        child.prefetchFollowingElements();
        if (!child.isProcess() || !child.isLive()) {
          elements.add(child);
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
}
