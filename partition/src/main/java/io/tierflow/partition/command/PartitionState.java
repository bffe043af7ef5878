package io.tierflow.partition.command;

import io.tierflow.partition.commit.CommitPipeline;
import io.tierflow.partition.commit.EventBuffer;
import io.tierflow.partition.commit.PartitionClock;
import io.tierflow.partition.commit.PartitionCounters;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.partition.commit.StateOverlay;
import io.tierflow.partition.commit.UptimeOffsets;
import io.tierflow.partition.compression.DecompressingReader;
import io.tierflow.partition.host.PartitionEnvironment;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.UptimeOffsetRecord;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.LoopContext;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The state of one partition in one term. All of it is discarded when the term ends. */
public final class PartitionState {
  public final PartitionEnvironment environment;
  public final LeaderSession session;
  public final LeaderHint leader;
  public final PartitionCounters counters;
  final boolean isFirstTermAfterLevel1;
  public final PartitionClock clock;
  public final SlotDirectory directory;

  /** The engine's records in the store. The session's store has them compressed. */
  public final DecompressingReader reader;

  public final StateOverlay overlay;
  public final CommitPipeline pipeline;
  public final CommandScheduler scheduler;
  public final OpenCalls openCalls = new OpenCalls();
  public final EventBuffer eventBuffer = new EventBuffer();

  /** Callbacks of blocking work check it; those of the session never run after its end. */
  public boolean ended;

  public PartitionState(
      PartitionEnvironment environment,
      LeaderSession session,
      PartitionHeader header,
      SlotDirectoryRecord slots,
      UptimeOffsetRecord uptimeOffsets) {
    this.environment = environment;
    this.session = session;
    leader =
        LeaderHint.newBuilder()
            .setGroupId(session.getGroupId())
            .setTerm(session.getTerm())
            .setNodeId(environment.context.nodeId())
            .build();
    FeatureLevels.checkReadable("a partition", header.getFeatureLevel(), environment.featureLevels);
    counters = new PartitionCounters();
    counters.mergeHeader(header);
    counters.loadTime(header);
    // A new partition has neither a level nor a time.
    isFirstTermAfterLevel1 = header.getFeatureLevel() == 0 && header.getTimeMillis() != 0;
    counters.deploymentSequence = header.getDeploymentSequence();
    counters.deploymentPosition = header.getDeploymentPosition();
    counters.eventLog = header.getEventLog();
    counters.referenceScanId = header.getReferenceScanId();
    counters.restoreId = header.getRestoreId();
    counters.isRestoring = header.getIsRestoring();
    counters.requiresLease = header.getRequiresLease();
    counters.isSealed = header.getIsSealed();
    counters.referencedSealedKeys = header.getReferencedSealedKeysList();
    clock =
        new PartitionClock(
            session,
            environment.context.loop().getWallClock(),
            counters,
            new UptimeOffsets(leader.getNodeId(), uptimeOffsets, this::addMutation));
    directory = new SlotDirectory(session.getGroupId(), slots);
    reader = new DecompressingReader(session.getStore(), this::reportMissingDictionary);
    overlay = new StateOverlay(reader, environment.recordLoader);
    pipeline =
        new CommitPipeline(environment, session, counters, leader, this::getQueuedCommandCount);
    scheduler = new CommandScheduler(environment, overlay, counters, clock, pipeline, directory);
  }

  int getQueuedCommandCount() {
    return scheduler.getCommandCount();
  }

  public int getPartitionId() {
    return leader.getGroupId();
  }

  /** Runs {@code work} on the background pool, and {@code continuation} only if the term lasts. */
  public <T> void runInBackground(Supplier<T> work, Consumer<T> continuation) {
    LoopContext context = environment.context;
    context
        .bindExecutor(context.backgroundPool())
        .submit(
            work,
            result -> {
              if (!ended) {
                continuation.accept(result);
              }
            });
  }

  public void runAfterCommit(Runnable action) {
    pipeline.openEffects().addAction(action);
  }

  private void addMutation(Mutation mutation) {
    pipeline.openEntry().addMutation(mutation);
  }

  public void writeDirectory() {
    directory.writeTo(pipeline.openEntry());
  }

  /**
   * Runs on the reading thread, so its task precedes the read's continuation. A store that was
   * replaced or found damaged has ended the term by then.
   */
  private void reportMissingDictionary(int dictionaryId) {
    environment
        .context
        .loop()
        .execute(() -> {
          if (!ended) {
            throw new IllegalStateException(
                "Partition %d lacks compression dictionary %d"
                    .formatted(getPartitionId(), dictionaryId));
          }
        });
  }
}
