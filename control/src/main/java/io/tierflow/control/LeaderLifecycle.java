package io.tierflow.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.control.placement.Genesis;
import io.tierflow.control.state.Timelines;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.IdentityConflictException;
import io.tierflow.runtime.KeyValueReader;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the control leader's state for one session, and stops the leader when the session ends. */
final class LeaderLifecycle implements LeaderSession.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderLifecycle.class);
  private static final long LOAD_RETRY_MILLIS = 20;

  private final LeaderSession session;
  private final ControlChannel channel;
  private final MetadataCopy copy;
  private final ControlSettings settings;
  private @Nullable ControlLeader leader;
  private boolean ended;

  LeaderLifecycle(
      LeaderSession session, ControlChannel channel, MetadataCopy copy, ControlSettings settings) {
    this.session = session;
    this.channel = channel;
    this.copy = copy;
    this.settings = settings;
  }

  /** Null while the state is loading and after the session has ended. */
  @Nullable ControlLeader getLeader() {
    return leader;
  }

  @Override
  public void onProgress() {
    if (leader != null) {
      leader.onSessionProgress();
    }
  }

  @Override
  public void onSessionEnded(String reason) {
    LOG.info("The control leader of term {} stopped: {}", session.getTerm(), reason);
    ended = true;
    if (leader != null) {
      leader.stop();
      leader = null;
    }
  }

  void loadState() {
    if (ended) {
      return;
    }
    if (!copy.isLoaded()) {
      scheduleRetry();
      return;
    }
    KeyValueReader store = session.getStore();
    List<Deployment> knownDeployments = List.copyOf(copy.getDeployments().getSummaries());
    channel
        .context
        .bindExecutor(channel.context.readPool())
        .submit(() -> ControlStore.loadContents(store, knownDeployments), this::startLeader);
  }

  /**
   * Continues from the node's copy if that is newer than the store. The first leader thus starts
   * from the genesis, and a restored only replica from the versions that other members have kept.
   */
  private void startLeader(ControlStore.Contents stored) {
    if (ended) {
      return;
    }
    Metadata newest = copy.getNewest();
    boolean isStoreBehind =
        stored.metadata().getIndex() < Math.max(Genesis.INDEX, newest.getIndex());
    Metadata committed = isStoreBehind ? newest : stored.metadata();
    if (isStoreBehind
        && copy.getPublished().getIndex() < Math.max(Genesis.INDEX, newest.getIndex())) {
      scheduleRetry();
      return;
    }
    if (channel.getClusterId() != 0 && channel.getClusterId() != committed.getClusterId()) {
      throw new IllegalStateException(
          "The control log belongs to cluster %x, but the metadata file to cluster %x"
              .formatted(committed.getClusterId(), channel.getClusterId()));
    }
    if (Timelines.haveDiverged(stored.metadata(), newest)) {
      throw new IdentityConflictException(
          "The control log and the metadata file belong to different histories of the cluster."
              + " Start the node with an empty data directory");
    }
    if (stored.deployments().size() < committed.getDeploymentCount()) {
      storeDeployment(stored.deployments().size() + 1L);
      return;
    }
    copy.acceptSnapshot(committed);
    LOG.info(
        "Leading the control group in term {} from index {}",
        session.getTerm(),
        committed.getIndex());
    ControlLeader started = new ControlLeader(session, channel, settings, stored, committed);
    leader = started;
    started.start();
  }

  /** Copies one deployment from the node's files into the log, and loads the state again. */
  private void storeDeployment(long sequence) {
    channel
        .context
        .bindExecutor(channel.context.readPool())
        .submit(
            () -> Optional.ofNullable(copy.getDeployments().readDeployment(sequence)),
            deployment -> {
              MutationBatch.Builder batch = MutationBatch.newBuilder();
              deployment.ifPresent(found -> {
                ControlStore.putDeployment(batch, found);
                session.proposeEntry(batch.build());
              });
              session.confirmLeadership(this::scheduleRetry);
            });
  }

  private void scheduleRetry() {
    channel.context.loop().schedule(MILLISECONDS.toNanos(LOAD_RETRY_MILLIS), this::loadState);
  }
}
