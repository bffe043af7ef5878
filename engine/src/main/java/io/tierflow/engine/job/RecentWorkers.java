package io.tierflow.engine.job;

import io.tierflow.protocol.WorkerMixes;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.WorkerMix;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The workers of one job type that no gateway reports any more. A worker may pause between its
 * polls, and keeps its stream's jobs when that stream's node is lost.
 */
final class RecentWorkers {
  private static final int MAX_SET_COUNT = 16;

  private record SetId(long timeoutMillis, int variablesHash, boolean isStreaming) {
    SetId(JobSubscription subscription, boolean isStreaming) {
      this(
          subscription.getTimeoutMillis(),
          subscription.getFetchVariablesList().hashCode(),
          isStreaming);
    }
  }

  private static final class NameSet {
    long names;

    /** By the index of a name's bit. */
    final long[] seenMillis = new long[Long.SIZE];
  }

  private final SequencedMap<SetId, NameSet> sets = new LinkedHashMap<>();

  /** Call when the mix of {@code subscription} is about to be replaced. */
  void addPollers(JobSubscription subscription, long nowMillis) {
    addNames(new SetId(subscription, false), subscription.getMix().getPollerNames(), nowMillis);
  }

  /** Call when {@code subscription} has disappeared. */
  void addAllWorkers(JobSubscription subscription, long nowMillis) {
    addPollers(subscription, nowMillis);
    addNames(new SetId(subscription, true), subscription.getMix().getStreamerNames(), nowMillis);
  }

  WorkerMix.Builder describeWorkers(JobSubscription subscription) {
    return WorkerMix.newBuilder()
        .setPollerNames(getNames(new SetId(subscription, false)))
        .setStreamerNames(getNames(new SetId(subscription, true)));
  }

  /** Returns whether a name was removed. */
  boolean removeOutdatedNames(long nowMillis) {
    boolean hasChanged = false;
    for (Map.Entry<SetId, NameSet> entry : sets.entrySet()) {
      NameSet set = entry.getValue();
      for (long rest = set.names; rest != 0; rest &= rest - 1) {
        long idleMillis = nowMillis - set.seenMillis[Long.numberOfTrailingZeros(rest)];
        if (!WorkerMixes.mayPollAgain(idleMillis, entry.getKey().timeoutMillis())) {
          set.names &= ~Long.lowestOneBit(rest);
          hasChanged = true;
        }
      }
    }
    sets.values().removeIf(set -> set.names == 0);
    return hasChanged;
  }

  private long getNames(SetId id) {
    NameSet set = sets.get(id);
    return set == null ? 0 : set.names;
  }

  private void addNames(SetId id, long names, long nowMillis) {
    if (names == 0) {
      return;
    }
    NameSet set = sets.computeIfAbsent(id, _ -> new NameSet());
    sets.putLast(id, set);
    set.names |= names;
    for (long rest = names; rest != 0; rest &= rest - 1) {
      set.seenMillis[Long.numberOfTrailingZeros(rest)] = nowMillis;
    }
    if (sets.size() > MAX_SET_COUNT) {
      sets.pollFirstEntry();
    }
  }
}
