package io.tierflow.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.control.placement.Genesis;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.KeyValueReader;
import java.util.List;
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

  /** The first leader finds an empty store, and fills it from its node's copy of the genesis. */
  private void startLeader(ControlStore.Contents stored) {
    if (ended) {
      return;
    }
    Metadata committed =
        stored.metadata().getIndex() == 0 ? copy.getPublished() : stored.metadata();
    if (stored.metadata().getIndex() == 0 && committed.getIndex() != Genesis.INDEX) {
      scheduleRetry();
      return;
    }
    if (channel.getClusterId() != 0 && channel.getClusterId() != committed.getClusterId()) {
      throw new IllegalStateException(
          "The control log belongs to cluster %x, but the metadata file to cluster %x"
              .formatted(committed.getClusterId(), channel.getClusterId()));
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

  private void scheduleRetry() {
    channel.context.loop().schedule(MILLISECONDS.toNanos(LOAD_RETRY_MILLIS), this::loadState);
  }
}
