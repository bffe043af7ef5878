package io.tierflow.engine.event;

import io.tierflow.bpmn.model.Listener;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.event.Element.Action;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Gives a loop's body a token while it has no inner instance, as when its input collection has an
 * incident. Otherwise only the inner instances count, because they have the body's id. The body
 * stores whether it has the token, because one that precedes feature level 5 has never had it.
 */
final class LoopTokens {
  private final WorkflowState state;
  private final PendingEvents pending;

  /** The bodies that have not ended, and whose inner instances may have changed. */
  private Set<Element> trackedBodies = Set.of();

  LoopTokens(WorkflowState state, PendingEvents pending) {
    this.state = state;
    this.pending = pending;
  }

  /** Requires an element that is neither a process nor a listener. */
  static boolean hasToken(Element element) {
    return !isBody(element) || element.getDetails().getHasLoopToken();
  }

  void trackElement(Element element, Action action) {
    if (isBody(element.getParent())) {
      addBody(element.getParent());
    }
    if (isBody(element) && action == Action.ACTIVATED) {
      addBody(element);
    }
  }

  /** Call it after the last step of the transaction. An end has removed a body's token. */
  void updateTokens() {
    for (Element body : trackedBodies) {
      if (body.isLive()) {
        Element child = body.findLastLiveChild();
        boolean needsToken = child == null || child.getNode() instanceof Listener;
        if (needsToken != hasToken(body)) {
          body.editDetails().setHasLoopToken(needsToken);
          if (EventRecorder.isCounted(body)) {
            pending.addTokens(body, needsToken ? 1 : -1);
          }
        }
      }
    }
  }

  private void addBody(Element body) {
    if (state.getTransaction().getFeatureLevel() >= 5) {
      trackedBodies = trackedBodies.isEmpty() ? new LinkedHashSet<>(2) : trackedBodies;
      trackedBodies.add(body);
    }
  }

  private static boolean isBody(Element element) {
    return element.getNode() instanceof MultiInstanceBody;
  }
}
