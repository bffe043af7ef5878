package io.tierflow.engine.execution.message;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.model.LoopDefinition;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An instance takes the buffered messages of several keys in the order of their publication times.
 * That costs a round trip per message, so the items of a parallel multi-instance, which are
 * concurrent, do not wait for each other unless one can end the others by the completion condition.
 */
public final class KeyOrder {
  static final int MIN_FEATURE_LEVEL = 5;

  /** These bound the reads for one delivery. */
  private static final int MAX_LOADED_SUBSCRIPTION_COUNT = 256;

  private static final int MAX_LOADED_ELEMENT_COUNT = 2_048;

  private KeyOrder() {}

  /**
   * Loads the siblings of {@code subscription} if their bounds are needed. One that is not in
   * memory gets its bound only from a resend, so each message would cost one.
   */
  public static void loadSiblings(Instance instance, Subscription subscription) {
    int undrainedCount = instance.getAttributes().getUndrainedSubscriptionCount();
    if (undrainedCount > 1
        && undrainedCount <= MAX_LOADED_SUBSCRIPTION_COUNT
        && instance.getElementCount() <= MAX_LOADED_ELEMENT_COUNT
        && isSupported(instance)
        && mayEndOtherWaits(listScopes(instance, subscription))
        && mayLackSiblings(instance, subscription)) {
      instance.loadSubscriptions();
    }
  }

  /**
   * Returns the undrained subscriptions for other keys whose older messages precede those of {@code
   * subscription}, or null if all do. In a concurrent item, and in one with too many siblings, they
   * are those that can end its wait.
   */
  public static @Nullable List<Subscription> listRivals(
      Instance instance, Subscription subscription) {
    if (!isSupported(instance)) {
      return List.of();
    }
    List<Element> scopes = listScopes(instance, subscription);
    if (streamParallelLoops(scopes).findAny().isEmpty()
        || (mayEndOtherWaits(scopes) && !mayLackSiblings(instance, subscription))) {
      return null;
    }
    return scopes.stream()
        .flatMap(scope -> scope.listSubscriptionKeys().stream())
        .map(key -> requireNonNull(instance.findSubscription(key)))
        .filter(other -> !other.isDrained() && other.isForMessages())
        .filter(other -> !other.getCorrelationKey().equals(subscription.getCorrelationKey()))
        .toList();
  }

  private static boolean isSupported(Instance instance) {
    return instance.getState().getTransaction().getFeatureLevel() >= MIN_FEATURE_LEVEL;
  }

  /** Returns the subscription's owner, and then its ancestors. */
  private static List<Element> listScopes(Instance instance, Subscription subscription) {
    List<Element> scopes = new ArrayList<>();
    scopes.add(requireNonNull(instance.findElement(subscription.getElementKey())));
    while (!scopes.getLast().isRoot()) {
      scopes.add(scopes.getLast().getParent());
    }
    return scopes;
  }

  private static Stream<LoopDefinition> streamParallelLoops(List<Element> scopes) {
    return scopes.stream()
        .map(Element::getNode)
        .filter(MultiInstanceBody.class::isInstance)
        .map(body -> ((MultiInstanceBody) body).getLoop())
        .filter(loop -> !loop.sequential());
  }

  private static boolean mayEndOtherWaits(List<Element> scopes) {
    return scopes.getFirst().hasLiveChildren()
        || streamParallelLoops(scopes).allMatch(loop -> loop.completionCondition() != null);
  }

  private static boolean mayLackSiblings(Instance instance, Subscription subscription) {
    int loadedCount =
        (int)
            instance.getLoadedSubscriptions().stream().filter(other -> !other.isDrained()).count();
    String key = subscription.getCorrelationKey();
    return loadedCount < instance.getAttributes().getUndrainedSubscriptionCount()
        && (instance.getState().ownsCorrelationKey(key)
            || SiblingOrder.listUndrained(instance, subscription).size()
                < instance.getDrainingKeys().getEntry(key).getUndrainedCount());
  }
}
