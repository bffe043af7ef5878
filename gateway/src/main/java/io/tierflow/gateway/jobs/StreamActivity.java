package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.WorkerMix;
import java.util.EnumMap;
import java.util.Map;

/** How much of their workers' capacity the streams of a subscription may be using. */
final class StreamActivity {
  /** A job keeps its permit until the answer to its result has reached the handler. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(500);

  /** The most jobs that a stream holds or accepts. Each level includes the lower ones. */
  enum Level {
    CLOSED,
    NO_JOB,
    ONE_JOB,
    SEVERAL_JOBS
  }

  private final Map<Level, ActiveNames> namesByLevel = new EnumMap<>(Level.class);
  private final ActiveNames busyNames;
  private final JobHost host;

  StreamActivity(JobHost host) {
    this.host = host;
    busyNames = new ActiveNames(host);
  }

  /** Returns whether the level of {@code stream} has changed. */
  boolean updateStream(StreamWorker stream) {
    Level previous = stream.countedLevel;
    stream.countedLevel = stream.getLevel();
    if (previous == stream.countedLevel) {
      return false;
    }
    for (Level level : Level.values()) {
      int difference = countLevel(stream.countedLevel, level) - countLevel(previous, level);
      getNames(level).changeActivity(stream.nameBit, difference);
    }
    return true;
  }

  void recordJobStart(StreamWorker stream) {
    busyNames.changeActivity(stream.nameBit, 1);
  }

  void recordJobEnd(StreamWorker stream) {
    busyNames.changeActivity(stream.nameBit, -1);
    busyNames.retainName(stream.nameBit, LINGER_NANOS);
    getNames(Level.NO_JOB).retainName(stream.nameBit, LINGER_NANOS);
    getNames(Level.ONE_JOB).retainName(stream.nameBit, LINGER_NANOS);
  }

  /** Only {@code exclusivePollerNames} are reported as busy, or each job would cost a demand. */
  void describeWorkers(WorkerMix.Builder mix, long exclusivePollerNames) {
    mix.setBusyStreamerNames(busyNames.getNames() & exclusivePollerNames)
        .setStreamerNames(getNames(Level.NO_JOB).getNames())
        .setActiveStreamerNames(getNames(Level.ONE_JOB).getNames())
        .setConcurrentStreamerNames(getNames(Level.SEVERAL_JOBS).getNames());
  }

  private ActiveNames getNames(Level level) {
    return namesByLevel.computeIfAbsent(level, _ -> new ActiveNames(host));
  }

  private static int countLevel(Level actual, Level minimum) {
    return actual.compareTo(minimum) >= 0 ? 1 : 0;
  }
}
