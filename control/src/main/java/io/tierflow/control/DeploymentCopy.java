package io.tierflow.control;

import static io.tierflow.control.state.Groups.CONTROL_GROUP_ID;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.BlockingExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the deployments: contents in files, and summaries in memory. It fetches missing
 * and damaged files, and holds the contents of only one chunk at a time.
 */
final class DeploymentCopy {
  private static final long FETCH_TIMEOUT_MILLIS = 1_000;

  private final ControlChannel channel;
  private final MetadataFiles files;
  private final BlockingExecutor diskExecutor;
  private final Runnable onStored;

  /** A prefix of the committed deployments, whose files are durable. */
  private final List<Deployment> summaries = new ArrayList<>();

  private final SortedSet<Long> damagedSequences = new TreeSet<>();
  private int requiredCount;
  private boolean isFetching;
  private boolean isWriting;
  private long fetchDeadlineMillis;

  DeploymentCopy(ControlChannel channel, MetadataFiles files, Runnable onStored) {
    this.channel = channel;
    this.files = files;
    this.onStored = onStored;
    diskExecutor = channel.context.bindExecutor(channel.context.backgroundPool());
  }

  List<Deployment> getSummaries() {
    return summaries;
  }

  boolean isWriting() {
    return isWriting;
  }

  void addLoadedSummaries(List<Deployment> loaded) {
    summaries.addAll(loaded);
  }

  /** Returns whether all deployments of {@code metadata} are stored, and fetches the others. */
  boolean requireDeployments(Metadata metadata) {
    requiredCount = metadata.getDeploymentCount();
    if (!isFetching && !isWriting && summaries.size() < requiredCount) {
      fetchChunk(Groups.getLeader(metadata.getGroups(CONTROL_GROUP_ID)).getNodeId());
    }
    return summaries.size() >= requiredCount;
  }

  /** Implements {@link io.tierflow.protocol.DeploymentReader}, on any thread. */
  @Nullable Deployment readDeployment(long sequence) {
    Deployment deployment = files.readDeployment(sequence);
    if (deployment == null) {
      channel.context.loop().execute(() -> damagedSequences.add(sequence));
    }
    return deployment;
  }

  void acceptChunk(int fromNodeId, List<Deployment> chunk) {
    List<Deployment> accepted = new ArrayList<>();
    long nextSequence = summaries.size() + 1L;
    for (Deployment deployment : chunk) {
      if (damagedSequences.contains(deployment.getSequence())) {
        accepted.add(deployment);
      } else if (deployment.getSequence() == nextSequence && nextSequence <= requiredCount) {
        accepted.add(deployment);
        nextSequence++;
      }
    }
    if (isWriting || accepted.isEmpty()) {
      return;
    }
    isFetching = false;
    isWriting = true;
    diskExecutor.submit(
        () -> {
          files.saveDeployments(accepted, this::readDeployment);
          return accepted.stream().map(Deployments::createSummary).toList();
        },
        stored -> completeWrite(fromNodeId, stored));
  }

  /** The recorded leader, which is asked first, may be this node with a restored disk. */
  void fetchMissingFrom(int nodeId) {
    if (!isWriting && summaries.size() < requiredCount) {
      fetchChunk(nodeId);
    }
  }

  void onTick() {
    if (!isWriting && isChunkRequired() && channel.getNowMillis() >= fetchDeadlineMillis) {
      fetchChunk(
          channel.context.random().nextBoolean()
              ? channel.selectPeer()
              : channel.getLeader().getNodeId());
    }
  }

  private void completeWrite(int sourceNodeId, List<Deployment> stored) {
    isWriting = false;
    for (Deployment summary : stored) {
      damagedSequences.remove(summary.getSequence());
      if (summary.getSequence() > summaries.size()) {
        summaries.add(summary);
      }
    }
    if (isChunkRequired()) {
      fetchChunk(sourceNodeId);
    }
    onStored.run();
  }

  private boolean isChunkRequired() {
    return summaries.size() < requiredCount || !damagedSequences.isEmpty();
  }

  private void fetchChunk(int nodeId) {
    isFetching = true;
    fetchDeadlineMillis = channel.getNowMillis() + FETCH_TIMEOUT_MILLIS;
    long sequence =
        summaries.size() < requiredCount ? summaries.size() + 1L : damagedSequences.getFirst();
    channel.sendMessage(nodeId, ControlMessage.newBuilder().setFetchDeployments(sequence));
  }
}
