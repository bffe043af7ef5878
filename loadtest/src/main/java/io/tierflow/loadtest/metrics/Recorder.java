package io.tierflow.loadtest.metrics;

/** The current window and the timeline of one thread. */
public final class Recorder {
  private final Timeline timeline;
  private WindowStats window = new WindowStats();

  public Recorder(long originNanos) {
    timeline = new Timeline(originNanos);
  }

  public Timeline getTimeline() {
    return timeline;
  }

  /** Starts a new window, and returns the previous one, which still receives its late results. */
  public WindowStats rotateWindow() {
    WindowStats previous = window;
    window = new WindowStats();
    return previous;
  }

  public Timing createTiming(long scheduledNanos) {
    return new Timing(scheduledNanos, window, timeline.getBucket(scheduledNanos));
  }

  /** Counts a message at the time of its acknowledgement. */
  public void recordAcknowledgement() {
    timeline.getBucket(System.nanoTime()).acknowledgementCount++;
  }

  /** Counts a job that has waited for its timeout since {@code sinceEpochMs}. */
  public void recordJobTimeout(long sinceEpochMs) {
    findBucket(sinceEpochMs).timedOutJobCount++;
  }

  /** Counts a job that runs again, after a run that began at {@code sinceEpochMs}. */
  public void recordJobRepetition(long sinceEpochMs) {
    findBucket(sinceEpochMs).repeatedJobCount++;
  }

  private Counters findBucket(long epochMs) {
    long ageNanos = (System.currentTimeMillis() - epochMs) * 1_000_000;
    return timeline.getBucket(System.nanoTime() - ageNanos);
  }
}
