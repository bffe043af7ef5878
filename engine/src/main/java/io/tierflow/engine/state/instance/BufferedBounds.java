package io.tierflow.engine.state.instance;

import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.TreeEntry;
import io.tierflow.engine.schema.TreeNode;
import java.util.ArrayList;
import java.util.List;

/**
 * For an instance's undrained subscriptions, lower bounds of the publication times of their
 * remaining buffered messages. A subscription without a bound may have any message.
 *
 * <p>A bound is a time of its channel's clock. All competing instances therefore compare the same
 * values, the earliest message never waits, and their waits form no cycle.
 */
public final class BufferedBounds {
  /** The ranks of the tree's entries. */
  private static final int DEFERRED_UNTIL_FIRST = -1;

  private static final int DEFERRED = 0;

  private static final int NOT_DEFERRED = 1;

  private final InstanceAttributes.Builder attributes;
  private final MinimumTree tree;

  BufferedBounds(InstanceAttributes.Builder attributes, MinimumTree tree) {
    this.attributes = attributes;
    this.tree = tree;
  }

  /** Returns the earliest bound, or 0 unless each undrained subscription has one. */
  public long getFirstMillis() {
    TreeEntry first = tree.findFirst();
    return first == null || tree.getSize() < attributes.getUndrainedSubscriptionCount()
        ? 0
        : first.getMillis();
  }

  /** Returns the bound of {@code subscription}, or 0. */
  public long getMillis(Subscription subscription) {
    TreeEntry entry = tree.findEntry(subscription.getKey());
    return entry == null ? 0 : entry.getMillis();
  }

  /** Returns by how much any bound may be later than the same instant in this slot's time. */
  public long getLeadMillis() {
    return attributes.getBoundLeadMillis();
  }

  public void raiseBound(Subscription subscription, long publishMillis, long leadMillis) {
    if (subscription.isDrained()) {
      return;
    }
    TreeEntry entry = tree.findEntry(subscription.getKey());
    if (entry == null || entry.getMillis() < publishMillis) {
      tree.putEntry(subscription.getKey(), publishMillis, NOT_DEFERRED);
      attributes.setBoundLeadMillis(Math.max(getLeadMillis(), leadMillis));
    }
  }

  /** Notes that the message at the bound of {@code subscription}, if any, has not been applied. */
  public void markDeferred(Subscription subscription) {
    setRank(subscription, DEFERRED);
  }

  /** Like {@link #markDeferred}, for a message that no tolerance lets pass an earlier bound. */
  public void markDeferredUntilFirst(Subscription subscription) {
    setRank(subscription, DEFERRED_UNTIL_FIRST);
  }

  private void setRank(Subscription subscription, int rank) {
    TreeEntry entry = tree.findEntry(subscription.getKey());
    if (entry != null) {
      tree.putEntry(entry.getKey(), entry.getMillis(), rank);
    }
  }

  /**
   * Returns the keys of deferred subscriptions that no bound precedes any more, and unmarks them.
   * It may omit any but the first.
   */
  public List<Long> takeDeferredKeys(long toleranceMillis) {
    long firstMillis = getFirstMillis();
    List<Long> keys = new ArrayList<>(1);
    for (TreeEntry entry : tree.listRootEntries()) {
      if (entry.getRank() != NOT_DEFERRED
          && entry.getMillis()
              <= firstMillis + (entry.getRank() == DEFERRED ? toleranceMillis : 0)) {
        tree.putEntry(entry.getKey(), entry.getMillis(), NOT_DEFERRED);
        keys.add(entry.getKey());
      }
    }
    return keys;
  }

  void removeBound(Subscription subscription) {
    tree.removeEntry(subscription.getKey());
  }

  void saveBounds() {
    TreeNode root = tree.saveNodes();
    if (root.getSize() == 0) {
      attributes.clearBufferedBounds().clearBoundLeadMillis();
    } else {
      attributes.setBufferedBounds(root);
    }
  }
}
