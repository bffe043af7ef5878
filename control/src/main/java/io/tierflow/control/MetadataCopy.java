package io.tierflow.control;

import static java.util.Objects.requireNonNull;

import io.tierflow.control.state.MetadataTable;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MetadataDelta;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.FreshnessToken;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the metadata. It follows deltas and snapshots, fetches the deployments that they
 * count, and publishes a version only when all of it is on disk.
 */
final class MetadataCopy {
  private static final long STALL_TIMEOUT_MILLIS = 10_000;

  private final ControlChannel channel;
  private final VersionRange featureLevels;
  private final MetadataFiles files;
  private final BlockingExecutor diskExecutor;
  private final Consumer<Metadata> listener;
  private final DeploymentCopy deployments;

  /** The newest known version, without deployments. Its index is 0 while there is none. */
  private Metadata newest = Metadata.getDefaultInstance();

  private Metadata published = Metadata.getDefaultInstance();
  private boolean loaded;
  private long loadedIndex;
  private boolean initialized;
  private boolean saving;
  private long writtenFileCount;
  private long millisWithoutProgress;

  private final long processId;

  /** Null until the copy is loaded. */
  private @Nullable DiskHistory history;

  MetadataCopy(
      ControlChannel channel,
      FileStore fileStore,
      VersionRange featureLevels,
      boolean wasInitialized,
      Consumer<Metadata> listener) {
    initialized = wasInitialized;
    processId = channel.createNonce();
    this.featureLevels = featureLevels;
    this.channel = channel;
    this.listener = listener;
    files = new MetadataFiles(fileStore);
    deployments = new DeploymentCopy(channel, files, this::advanceCopy);
    diskExecutor = channel.context.bindExecutor(channel.context.backgroundPool());
  }

  private record Loaded(MetadataFiles.Contents contents, DiskHistory history) {}

  void loadFiles(FreshnessToken token, Runnable onLoaded) {
    diskExecutor.submit(
        () -> new Loaded(files.loadContents(), DiskHistory.recordStart(files, processId, token)),
        result -> {
          MetadataFiles.Contents contents = result.contents();
          history = result.history();
          loaded = true;
          initialized |= contents.initialized();
          deployments.addLoadedSummaries(contents.deployments());
          Metadata snapshot = contents.snapshot();
          if (snapshot != null) {
            loadedIndex = snapshot.getIndex();
            setNewest(snapshot);
            if (deployments.requireDeployments(snapshot)) {
              publishVersion(snapshot);
            }
            advanceCopy();
          }
          onLoaded.run();
        });
  }

  /** The disk lists this id before the copy counts as loaded. */
  long getProcessId() {
    return processId;
  }

  boolean lacksProcess(long id) {
    return history != null && history.lacksProcess(id);
  }

  /** Unlike the token's own finding, this one outlasts a reboot. */
  boolean wasDiskFoundOutdated() {
    return history != null && history.stored().getIsOutdated();
  }

  /** See {@link DiskHistory#hasMoved}. Also true while that is unknown. */
  boolean hasDiskMoved() {
    return history == null || history.hasMoved();
  }

  /** See {@link DiskHistory#withCatchUp}. Requires that the copy is loaded. */
  void storeCatchUp(long recordedProcessId, Runnable onDurable) {
    DiskHistory updated = requireNonNull(history).withCatchUp(recordedProcessId);
    if (updated.equals(history)) {
      onDurable.run();
      return;
    }
    history = updated;
    diskExecutor.run(() -> files.saveHistory(updated.stored()), onDurable);
  }

  long getLoadedIndex() {
    return loadedIndex;
  }

  /**
   * A chunk of deployments can have thousands of files, so each written file counts as progress.
   */
  void observeWrites(long tickMillis) {
    long previousCount = writtenFileCount;
    writtenFileCount = files.getWrittenFileCount();
    boolean isPending = (saving || deployments.isWriting()) && writtenFileCount == previousCount;
    millisWithoutProgress = isPending ? millisWithoutProgress + tickMillis : 0;
  }

  boolean isSaveStalled() {
    return millisWithoutProgress > STALL_TIMEOUT_MILLIS;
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

  DeploymentCopy getDeployments() {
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

  private void setNewest(Metadata snapshot) {
    FeatureLevels.checkReadable("the cluster", snapshot.getFeatureLevel(), featureLevels);
    newest = snapshot;
    initialized = true;
    channel.setMetadata(snapshot);
  }

  private void advanceCopy() {
    if (deployments.requireDeployments(newest)
        && !saving
        && newest.getIndex() > published.getIndex()) {
      saveNewest();
    }
  }

  private void saveNewest() {
    Metadata snapshot = newest;
    saving = true;

    diskExecutor.run(
        () -> files.saveSnapshot(snapshot),
        () -> {
          saving = false;
          publishVersion(snapshot);
          advanceCopy();
        });
  }

  private void publishVersion(Metadata snapshot) {
    published =
        snapshot.toBuilder()
            .addAllDeployments(deployments.getSummaries().subList(0, snapshot.getDeploymentCount()))
            .build();
    listener.accept(published);
  }
}
