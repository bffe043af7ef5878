package io.tierflow.partition;

import io.tierflow.partition.compression.DecompressingReader;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.LoopContext;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The state of one partition in one term. All of it is discarded when the term ends. */
final class PartitionState {
  final PartitionEnvironment environment;
  final LeaderSession session;
  final LeaderHint leader;
  final PartitionCounters counters;
  final boolean isFirstTermAfterLevel1;
  final PartitionClock clock;
  final SlotDirectory directory;

  /** The engine's records in the store. The session's store has them compressed. */
  final DecompressingReader reader;

  final StateOverlay overlay;
  final CommitPipeline pipeline;
  final CommandScheduler scheduler;
  final OpenCalls openCalls = new OpenCalls();

  /** Callbacks of blocking work check it; those of the session never run after its end. */
  boolean ended;

  PartitionState(
      PartitionEnvironment environment,
      LeaderSession session,
      PartitionHeader header,
      SlotDirectoryRecord slots) {
    this.environment = environment;
    this.session = session;
    leader =
        LeaderHint.newBuilder()
            .setGroupId(session.getGroupId())
            .setTerm(session.getTerm())
            .setNodeId(environment.context.nodeId())
            .build();
    counters = new PartitionCounters();
    counters.mergeHeader(header);
    counters.loadTime(header);
    // A new partition has neither a level nor a time.
    isFirstTermAfterLevel1 = header.getFeatureLevel() == 0 && header.getTimeMillis() != 0;
    counters.deploymentSequence = header.getDeploymentSequence();
    counters.deploymentPosition = header.getDeploymentPosition();
    counters.referenceScanId = header.getReferenceScanId();
    counters.referencedSealedKeys = header.getReferencedSealedKeysList();
    clock = new PartitionClock(session, environment.context.loop().getWallClock(), counters);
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

  int getPartitionId() {
    return leader.getGroupId();
  }

  /** Runs {@code work} on the background pool, and {@code continuation} only if the term lasts. */
  <T> void runInBackground(Supplier<T> work, Consumer<T> continuation) {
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

  void runAfterCommit(Runnable action) {
    pipeline.openEffects().addAction(action);
  }

  void writeDirectory() {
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
