package io.tierflow.gateway.jobs;

import org.jspecify.annotations.Nullable;

/** One set of a {@code WorkerMix}. A name is in it while it has an activity, or is retained. */
final class ActiveNames {
  private static final class Activity {
    int count;
    long retainedUntilNanos = Long.MIN_VALUE;
  }

  private final JobHost host;

  /** By the index of the name's bit. In a hash map, most of these keys would collide. */
  private final @Nullable Activity[] activities = new Activity[Long.SIZE];

  /** The bits that have an activity. */
  private long names;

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
    int index = Long.numberOfTrailingZeros(nameBit);
    Activity activity = activities[index];
    if (activity == null) {
      activity = new Activity();
      activities[index] = activity;
      names |= nameBit;
    }
    return activity;
  }

  long getNames() {
    long nowNanos = host.getNanos();
    for (long remaining = names; remaining != 0; remaining &= remaining - 1) {
      long nameBit = Long.lowestOneBit(remaining);
      Activity activity = getActivity(nameBit);
      if (activity.count == 0 && nowNanos >= activity.retainedUntilNanos) {
        activities[Long.numberOfTrailingZeros(nameBit)] = null;
        names &= ~nameBit;
      }
    }
    return names;
  }
}
