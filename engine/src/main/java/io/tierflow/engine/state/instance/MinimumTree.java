package io.tierflow.engine.state.instance;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.schema.TreeEntry;
import io.tierflow.engine.schema.TreeNode;
import io.tierflow.engine.state.SlotRecords;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An instance's map from keys to times, whose earliest entry is known without a read. It is a trie
 * over the low bits of the keys, in which an inner node has the first entry of each child. The root
 * is a field of the instance, so a small map has no record, and a change costs one record per
 * level.
 */
public final class MinimumTree {
  private static final Comparator<TreeEntry> ORDER =
      Comparator.comparingLong(TreeEntry::getMillis)
          .thenComparingLong(TreeEntry::getRank)
          .thenComparingLong(TreeEntry::getKey);

  private static final int DIGIT_BITS = 5;
  private static final int FAN_OUT = 1 << DIGIT_BITS;

  /** A child's id is that of its parent followed by its digit. */
  private static final long ROOT_ID = 1;

  private final SlotRecords state;
  private final TreeNode.Builder root;
  private final LongFunction<ByteString> nodeKeyFactory;
  private final Map<Long, TreeNode.Builder> loadedNodesById = new HashMap<>(0);
  private final Set<Long> changedNodeIds = new LinkedHashSet<>(0);

  MinimumTree(SlotRecords state, TreeNode root, LongFunction<ByteString> nodeKeyFactory) {
    this.state = state;
    this.root = root.toBuilder();
    this.nodeKeyFactory = nodeKeyFactory;
  }

  public int getSize() {
    return root.getSize();
  }

  public @Nullable TreeEntry findFirst() {
    return getSize() == 0 ? null : getFirst(root);
  }

  /** Returns the entries that are known without a read. They include the first. */
  public List<TreeEntry> listRootEntries() {
    return List.copyOf(root.getEntriesList());
  }

  public @Nullable TreeEntry findEntry(long key) {
    TreeNode.Builder node = root;
    long nodeId = ROOT_ID;
    for (int shift = 0; ; shift += DIGIT_BITS) {
      int index = findIndex(node, key, shift);
      if (index < 0) {
        return null;
      }
      if (node.getEntries(index).getKey() == key) {
        return node.getEntries(index);
      }
      nodeId = getChildId(nodeId, key, shift);
      node = loadNode(nodeId, true);
    }
  }

  public void putEntry(long key, long millis, long rank) {
    TreeEntry entry = TreeEntry.newBuilder().setKey(key).setMillis(millis).setRank(rank).build();
    TreeEntry previous = findEntry(key);
    if (!entry.equals(previous)) {
      replaceEntry(root, ROOT_ID, 0, key, entry);
      root.setSize(getSize() + (previous == null ? 1 : 0));
    }
  }

  public void removeEntry(long key) {
    if (findEntry(key) != null) {
      replaceEntry(root, ROOT_ID, 0, key, null);
      root.setSize(getSize() - 1);
    }
  }

  /** Writes the changed nodes, and returns the root. */
  TreeNode saveNodes() {
    for (long nodeId : changedNodeIds) {
      TreeNode.Builder node = requireNonNull(loadedNodesById.get(nodeId));
      if (node.getEntriesCount() == 0) {
        state.getTransaction().delete(nodeKeyFactory.apply(nodeId));
      } else {
        state.getTransaction().put(nodeKeyFactory.apply(nodeId), node.build().toByteString());
      }
    }
    return root.build();
  }

  /** A null {@code entry} removes {@code key}. */
  private void replaceEntry(
      TreeNode.Builder node, long nodeId, int shift, long key, @Nullable TreeEntry entry) {
    int index = findIndex(node, key, shift);
    TreeEntry replacement = entry;
    if (node.getIsInner()) {
      long childId = getChildId(nodeId, key, shift);
      TreeNode.Builder child = loadNode(childId, index >= 0);
      replaceEntry(child, childId, shift + DIGIT_BITS, key, entry);
      changedNodeIds.add(childId);
      replacement = child.getEntriesCount() == 0 ? null : getFirst(child);
    }
    if (index >= 0) {
      node.removeEntries(index);
    }
    if (replacement != null) {
      node.addEntries(replacement);
    }
    if (node.getEntriesCount() == 0) {
      node.clearIsInner();
    } else if (node.getEntriesCount() > FAN_OUT) {
      List<TreeEntry> entries = List.copyOf(node.getEntriesList());
      node.clearEntries().setIsInner(true);
      entries.forEach(moved -> replaceEntry(node, nodeId, shift, moved.getKey(), moved));
    }
  }

  private TreeNode.Builder loadNode(long nodeId, boolean exists) {
    TreeNode.Builder node = loadedNodesById.get(nodeId);
    if (node == null) {
      node = TreeNode.newBuilder();
      if (exists) {
        state.getBudget().chargeRead();
        node.mergeFrom(
            requireNonNull(state.readRecord(nodeKeyFactory.apply(nodeId), TreeNode.parser())));
      }
      loadedNodesById.put(nodeId, node);
    }
    return node;
  }

  /** Returns the index of {@code key} in a leaf, or of its child in an inner node, or -1. */
  private static int findIndex(TreeNode.Builder node, long key, int shift) {
    long mask = node.getIsInner() ? (FAN_OUT - 1L) << shift : -1;
    for (int index = 0; index < node.getEntriesCount(); index++) {
      if (((node.getEntries(index).getKey() ^ key) & mask) == 0) {
        return index;
      }
    }
    return -1;
  }

  private static long getChildId(long nodeId, long key, int shift) {
    return (nodeId << DIGIT_BITS) | ((key >>> shift) & (FAN_OUT - 1));
  }

  private static TreeEntry getFirst(TreeNode.Builder node) {
    return Collections.min(node.getEntriesList(), ORDER);
  }
}
