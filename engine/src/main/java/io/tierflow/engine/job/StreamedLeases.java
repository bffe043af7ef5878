package io.tierflow.engine.job;

import io.tierflow.engine.GatewayId;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The leases whose jobs a stream may have delivered. Once their gateway is lost, only these show
 * that a worker still has such a job. A cancelled job counts until its result or its deadline.
 */
final class StreamedLeases {
  private static final int MAX_COUNT = 16_384;

  /** {@code names} is a set of {@code WorkerMix}. */
  record Streams(long typeHash, GatewayId gateway, long names) {}

  /** {@code deadlineMillis} is in calendar time. */
  private record Entry(long deadlineMillis, long jobKey, Streams streams) {}

  private final Map<Long, Entry> entriesByJobKey = new HashMap<>();
  private final NavigableSet<Entry> entries =
      new TreeSet<>(
          Comparator.comparingLong(Entry::deadlineMillis).thenComparingLong(Entry::jobKey));
  private final Map<Long, Map<Streams, Integer>> leaseCountsByTypeHash = new HashMap<>();

  /** Has no effect if the job has an entry, which may be newer than the result of a scan. */
  void addLease(long jobKey, long deadlineMillis, Streams streams) {
    Entry entry = new Entry(deadlineMillis, jobKey, streams);
    if (streams.names() != 0 && entriesByJobKey.putIfAbsent(jobKey, entry) == null) {
      entries.add(entry);
      changeLeaseCount(streams, 1);
      if (entries.size() > MAX_COUNT) {
        removeLease(entries.getFirst().jobKey());
      }
    }
  }

  void removeLease(long jobKey) {
    Entry entry = entriesByJobKey.remove(jobKey);
    if (entry != null) {
      entries.remove(entry);
      changeLeaseCount(entry.streams(), -1);
    }
  }

  void removeExpiredLeases(long timeMillis) {
    while (!entries.isEmpty() && entries.getFirst().deadlineMillis() <= timeMillis) {
      removeLease(entries.getFirst().jobKey());
    }
  }

  void releaseSlots(SlotRange slots) {
    List.copyOf(entriesByJobKey.keySet()).stream()
        .filter(jobKey -> Slots.containsSlot(slots, Keys.getSlot(jobKey)))
        .forEach(this::removeLease);
  }

  /** Returns the workers that may have a job of the type from a gateway that {@code isLost}. */
  long findNames(long typeHash, Predicate<GatewayId> isLost) {
    long names = 0;
    for (Streams streams : leaseCountsByTypeHash.getOrDefault(typeHash, Map.of()).keySet()) {
      names |= isLost.test(streams.gateway()) ? streams.names() : 0;
    }
    return names;
  }

  private void changeLeaseCount(Streams streams, int difference) {
    Map<Streams, Integer> counts =
        leaseCountsByTypeHash.computeIfAbsent(streams.typeHash(), _ -> new HashMap<>());
    if (counts.merge(streams, difference, Integer::sum) == 0) {
      counts.remove(streams);
      leaseCountsByTypeHash.remove(streams.typeHash(), Map.of());
    }
  }
}
