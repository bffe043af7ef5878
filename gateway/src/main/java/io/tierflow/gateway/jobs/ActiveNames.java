package io.tierflow.gateway.jobs;

import java.util.HashMap;
import java.util.Map;

/** One set of a {@code WorkerMix}. A name is in it while it has an activity, or is retained. */
final class ActiveNames {
  private static final class Activity {
    int count;
    long retainedUntilNanos = Long.MIN_VALUE;
  }

  private final JobHost host;
  private final Map<Long, Activity> activitiesByNameBit = new HashMap<>();

  ActiveNames(JobHost host) {
    this.host = host;
  }

  void changeActivity(long nameBit, int difference) {
    getActivity(nameBit).count += difference;
  }

  void retainName(long nameBit, long durationNanos) {
    getActivity(nameBit).retainedUntilNanos = host.getNanos() + durationNanos;
  }

  private Activity getActivity(long nameBit) {
    return activitiesByNameBit.computeIfAbsent(nameBit, _ -> new Activity());
  }

  long getNames() {
    long nowNanos = host.getNanos();
    activitiesByNameBit
        .values()
        .removeIf(activity -> activity.count == 0 && nowNanos >= activity.retainedUntilNanos);
    long names = 0;
    for (long nameBit : activitiesByNameBit.keySet()) {
      names |= nameBit;
    }
    return names;
  }
}
