package io.tierflow.control;

import static io.tierflow.control.state.Groups.CONTROL_GROUP_ID;

import io.tierflow.control.state.Groups;
import io.tierflow.control.state.MetadataTable;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MetadataDelta;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.FileStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A node's copy of the metadata. It follows deltas and snapshots, fetches the deployments that they
 * count, and publishes a version only when all of it is on disk.
 */
final class MetadataCopy {
  private static final long FETCH_TIMEOUT_MILLIS = 1_000;

  private final ControlChannel channel;
  private final VersionRange featureLevels;
  private final MetadataFiles files;
  private final BlockingExecutor diskExecutor;
  private final Consumer<Metadata> listener;

  /** A prefix of the committed deployments. */
  private final List<Deployment> deployments = new ArrayList<>();

  /** The newest known version, without deployments. Its index is 0 while there is none. */
  private Metadata newest = Metadata.getDefaultInstance();

  private Metadata published = Metadata.getDefaultInstance();
  private int savedDeploymentCount;
  private boolean loaded;
  private boolean initialized;
  private boolean saving;
  private boolean fetching;
  private long fetchDeadlineMillis;

  MetadataCopy(
      ControlChannel channel,
      FileStore fileStore,
      VersionRange featureLevels,
      Consumer<Metadata> listener) {
    this.featureLevels = featureLevels;
    this.channel = channel;
    this.listener = listener;
    files = new MetadataFiles(fileStore);
    diskExecutor = channel.context.bindExecutor(channel.context.backgroundPool());
  }

  void loadFiles(Runnable onLoaded) {
    diskExecutor.submit(
        files::loadContents,
        contents -> {
          loaded = true;
          initialized = contents.initialized();
          deployments.addAll(contents.deployments());
          savedDeploymentCount = deployments.size();
          Metadata snapshot = contents.snapshot();
          if (snapshot != null) {
            setNewest(snapshot);
            if (isComplete()) {
              publishVersion(snapshot);
            }
            advanceCopy();
          }
          onLoaded.run();
        });
  }

  boolean isLoaded() {
    return loaded;
  }

  /** True also if the node's copy is damaged, so that it never takes part in a second creation. */
  boolean isInitialized() {
    return initialized;
  }

  Metadata getNewest() {
    return newest;
  }

  /** The index is 0 until the first version is published. */
  Metadata getPublished() {
    return published;
  }

  List<Deployment> getDeployments() {
    return deployments;
  }

  void acceptSnapshot(Metadata snapshot) {
    if (snapshot.getIndex() > newest.getIndex()) {
      setNewest(snapshot);
      advanceCopy();
    }
  }

  /** Returns false if a delta before these is missing. */
  boolean acceptDeltas(List<MetadataDelta> deltas) {
    Metadata result = newest;
    for (MetadataDelta delta : deltas) {
      long index = delta.getChanged().getIndex();
      if (index > result.getIndex() + 1) {
        return false;
      } else if (index > result.getIndex()) {
        result = MetadataTable.applyDelta(result, delta);
      }
    }
    acceptSnapshot(result);
    return true;
  }

  void acceptDeployments(int fromNodeId, List<Deployment> chunk) {
    int countBefore = deployments.size();
    for (Deployment deployment : chunk) {
      if (deployment.getSequence() == deployments.size() + 1L && !isComplete()) {
        deployments.add(deployment);
      }
    }
    if (deployments.size() > countBefore) {
      fetching = false;
      if (isComplete()) {
        advanceCopy();
      } else {
        fetchDeployments(fromNodeId);
      }
    }
  }

  void onTick() {
    if (fetching && channel.getNowMillis() >= fetchDeadlineMillis) {
      fetchDeployments(
          channel.context.random().nextBoolean()
              ? channel.selectPeer()
              : channel.getLeader().getNodeId());
    }
  }

  private boolean isComplete() {
    return deployments.size() >= newest.getDeploymentCount();
  }

  private void setNewest(Metadata snapshot) {
    FeatureLevels.checkReadable("the cluster", snapshot.getFeatureLevel(), featureLevels);
    newest = snapshot;
    initialized = true;
    channel.setMetadata(snapshot);
  }

  private void advanceCopy() {
    if (!isComplete()) {
      if (!fetching) {
        fetchDeployments(Groups.getLeader(newest.getGroups(CONTROL_GROUP_ID)).getNodeId());
      }
    } else if (!saving && newest.getIndex() > published.getIndex()) {
      saveNewest();
    }
  }

  private void fetchDeployments(int nodeId) {
    fetching = true;
    fetchDeadlineMillis = channel.getNowMillis() + FETCH_TIMEOUT_MILLIS;
    channel.sendMessage(
        nodeId, ControlMessage.newBuilder().setFetchDeployments(deployments.size() + 1L));
  }

  private void saveNewest() {
    Metadata snapshot = newest;
    List<Deployment> unsaved =
        List.copyOf(deployments.subList(savedDeploymentCount, snapshot.getDeploymentCount()));
    saving = true;
    diskExecutor.run(
        () -> files.saveContents(snapshot, unsaved),
        () -> {
          saving = false;
          savedDeploymentCount = snapshot.getDeploymentCount();
          publishVersion(snapshot);
          advanceCopy();
        });
  }

  private void publishVersion(Metadata snapshot) {
    published =
        snapshot.toBuilder()
            .addAllDeployments(deployments.subList(0, snapshot.getDeploymentCount()))
            .build();
    listener.accept(published);
  }
}
