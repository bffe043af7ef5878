package io.tierflow.engine.execution.message;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.Subscription;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An instance takes the buffered messages of several keys in the order of their publication times.
 * That costs a round trip per message, so the items of a parallel multi-instance, which are
 * concurrent, do not wait for each other unless one can end the others by the completion condition.
 */
public final class KeyOrder {
  private static final int MIN_FEATURE_LEVEL = 5;

  private KeyOrder() {}

  /**
   * Returns the undrained subscriptions for other keys whose older messages precede those of {@code
   * subscription}, or null if all do. In a concurrent item, they are those that can end its wait.
   */
  public static @Nullable List<Subscription> listRivals(
      Instance instance, Subscription subscription) {
    if (instance.getState().getTransaction().getFeatureLevel() < MIN_FEATURE_LEVEL) {
      return List.of();
    }
    Element owner = requireNonNull(instance.findElement(subscription.getElementKey()));
    List<Element> scopes = new ArrayList<>(List.of(owner));
    while (!scopes.getLast().isRoot()) {
      scopes.add(scopes.getLast().getParent());
    }
    if (owner.hasLiveChildren() || scopes.stream().noneMatch(KeyOrder::hasConcurrentItems)) {
      return null;
    }
    return scopes.stream()
        .flatMap(scope -> scope.listSubscriptionKeys().stream())
        .map(key -> requireNonNull(instance.findSubscription(key)))
        .filter(other -> !other.isDrained() && other.isForMessages())
        .filter(other -> !other.getCorrelationKey().equals(subscription.getCorrelationKey()))
        .toList();
  }

  private static boolean hasConcurrentItems(Element scope) {
    return scope.getNode() instanceof MultiInstanceBody body
        && !body.getLoop().sequential()
        && body.getLoop().completionCondition() == null;
  }
}
