package io.tierflow.gateway.connections;

import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Groups connections by their client's address, in the order of addition. Not thread-safe. */
final class ConnectionsByAddress {
  private static final class Group {
    final long sequence;
    final SequencedSet<ClientConnection> connections = new LinkedHashSet<>();

    Group(long sequence) {
      this.sequence = sequence;
    }
  }

  private final Map<InetAddress, Group> groupByAddress = new HashMap<>();

  /** The largest first, and of equal ones the oldest. A group leaves while its size changes. */
  private final NavigableSet<Group> groupsBySize =
      new TreeSet<>(
          Comparator.comparingInt((Group group) -> -group.connections.size())
              .thenComparingLong(group -> group.sequence));

  private long nextSequence;
  private int count;

  int getCount() {
    return count;
  }

  int getCount(InetAddress address) {
    Group group = groupByAddress.get(address);
    return group == null ? 0 : group.connections.size();
  }

  /** Returns the oldest connection of the address that has the most, or null if there is none. */
  @Nullable ClientConnection findOldestOfLargestGroup() {
    return groupsBySize.isEmpty() ? null : groupsBySize.first().connections.getFirst();
  }

  void addConnection(ClientConnection connection) {
    Group group =
        groupByAddress.computeIfAbsent(connection.address, _ -> new Group(nextSequence++));
    groupsBySize.remove(group);
    group.connections.add(connection);
    groupsBySize.add(group);
    count++;
  }

  /** Does nothing if {@code connection} is absent. */
  void removeConnection(ClientConnection connection) {
    Group group = groupByAddress.get(connection.address);
    if (group == null || !group.connections.contains(connection)) {
      return;
    }
    groupsBySize.remove(group);
    group.connections.remove(connection);
    count--;
    if (group.connections.isEmpty()) {
      groupByAddress.remove(connection.address);
    } else {
      groupsBySize.add(group);
    }
  }
}
