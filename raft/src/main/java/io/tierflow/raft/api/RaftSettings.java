package io.tierflow.raft.api;

import java.util.function.Consumer;

/**
 * The tunable parameters of all replicas of a host.
 *
 * @param heartbeatIntervalMillis the interval between the heartbeats of a node pair
 * @param electionTimeoutMillis the time without leader contact after which a follower campaigns
 * @param applyIntervalMillis the minimum interval between two hand-offs to the state writer
 * @param preferredLeaderDelayMillis how long the preferred replica must be continuously healthy
 *     before it receives the leadership
 * @param snapshotBytesPerSecond the rate limit of all snapshots that one node sends
 * @param entryCacheBytes the maximum size of each replica's cache of applied entries
 * @param plainRestarts whether a restarted replica trusts its disk and skips admission
 */
public record RaftSettings(
    long heartbeatIntervalMillis,
    long electionTimeoutMillis,
    long applyIntervalMillis,
    long preferredLeaderDelayMillis,
    long snapshotBytesPerSecond,
    long entryCacheBytes,
    // Gain: a restarted replica votes at once, so a group of three serves when one voter is down
    // and a second one restarts. Off because a replica restored from an old copy of its disk can
    // then vote twice in a term or elect a leader that lacks acknowledged entries. Turn it on only
    // if no disk is ever restored, cloned or rolled back. See journal/admission.md.
    boolean plainRestarts) {

  public RaftSettings {
    if (heartbeatIntervalMillis <= 0 || electionTimeoutMillis < 3 * heartbeatIntervalMillis) {
      throw new IllegalArgumentException(
          "heartbeatIntervalMillis (%d) must be positive and at most a third of electionTimeoutMillis (%d)"
              .formatted(heartbeatIntervalMillis, electionTimeoutMillis));
    }
    if (snapshotBytesPerSecond <= 0) {
      throw new IllegalArgumentException(
          "snapshotBytesPerSecond (%d) must be positive".formatted(snapshotBytesPerSecond));
    }
  }

  public static RaftSettings createDefault() {
    return new RaftSettings(50, 450, 15, 5_000, 256 << 20, 1 << 20, false);
  }

  /** Converts a duration to heartbeat intervals, the unit of all failure timeouts. */
  public long toTicks(long durationMillis) {
    return Math.ceilDiv(durationMillis, heartbeatIntervalMillis);
  }

  public long getElectionTicks() {
    return toTicks(electionTimeoutMillis);
  }

  public RaftSettings withTimeouts(long heartbeatIntervalMillis, long electionTimeoutMillis) {
    return copyWith(copy -> {
      copy.heartbeatIntervalMillis = heartbeatIntervalMillis;
      copy.electionTimeoutMillis = electionTimeoutMillis;
    });
  }

  public RaftSettings withApplyIntervalMillis(long applyIntervalMillis) {
    return copyWith(copy -> copy.applyIntervalMillis = applyIntervalMillis);
  }

  public RaftSettings withPreferredLeaderDelayMillis(long preferredLeaderDelayMillis) {
    return copyWith(copy -> copy.preferredLeaderDelayMillis = preferredLeaderDelayMillis);
  }

  public RaftSettings withSnapshotBytesPerSecond(long snapshotBytesPerSecond) {
    return copyWith(copy -> copy.snapshotBytesPerSecond = snapshotBytesPerSecond);
  }

  public RaftSettings withEntryCacheBytes(long entryCacheBytes) {
    return copyWith(copy -> copy.entryCacheBytes = entryCacheBytes);
  }

  public RaftSettings withPlainRestarts(boolean plainRestarts) {
    return copyWith(copy -> copy.plainRestarts = plainRestarts);
  }

  private RaftSettings copyWith(Consumer<MutableCopy> change) {
    MutableCopy copy = new MutableCopy(this);
    change.accept(copy);
    return new RaftSettings(
        copy.heartbeatIntervalMillis,
        copy.electionTimeoutMillis,
        copy.applyIntervalMillis,
        copy.preferredLeaderDelayMillis,
        copy.snapshotBytesPerSecond,
        copy.entryCacheBytes,
        copy.plainRestarts);
  }

  private static final class MutableCopy {
    long heartbeatIntervalMillis;
    long electionTimeoutMillis;
    long applyIntervalMillis;
    long preferredLeaderDelayMillis;
    long snapshotBytesPerSecond;
    long entryCacheBytes;
    boolean plainRestarts;

    MutableCopy(RaftSettings settings) {
      heartbeatIntervalMillis = settings.heartbeatIntervalMillis;
      electionTimeoutMillis = settings.electionTimeoutMillis;
      applyIntervalMillis = settings.applyIntervalMillis;
      preferredLeaderDelayMillis = settings.preferredLeaderDelayMillis;
      snapshotBytesPerSecond = settings.snapshotBytesPerSecond;
      entryCacheBytes = settings.entryCacheBytes;
      plainRestarts = settings.plainRestarts;
    }
  }
}
