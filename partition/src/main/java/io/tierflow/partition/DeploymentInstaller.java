package io.tierflow.partition;

import io.tierflow.engine.api.Engine;
import io.tierflow.engine.api.Installation;
import io.tierflow.engine.api.InstallationException;
import io.tierflow.engine.api.Transaction;
import io.tierflow.partition.command.Command;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.host.ByteBudget;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Reclamation;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the control tier's deployments into the partition's log, in order and in steps. The header
 * holds the position of the next step, so a new leader continues where its predecessor stopped.
 *
 * <p>Each deployment updates the start events of each slot before the next one, also while the slot
 * moves. So a slot changes its owner only between equal, effective sequences: the target installs
 * only what the source has reported, and the source installs nothing during the release.
 */
final class DeploymentInstaller {
  private static final Logger LOG = LoggerFactory.getLogger(DeploymentInstaller.class);
  private static final long RETRY_DELAY_MILLIS = 5000;

  private final PartitionState state;
  private final Engine engine;
  private final BooleanSupplier isEngineTicking;
  private final Predicate<SlotMove> isReleasing;
  private final Runnable onProgress;

  /** Those of the installation in progress, and of finished ones that the store lacks. */
  private final ArrayDeque<ByteBudget.Reservation> reservations = new ArrayDeque<>();

  /** The last deployment whose start events are in effect in all slots, or 0 if that is unknown. */
  private long effectiveSequence;

  private boolean isInstalling;
  private long earliestRetryMillis;
  private String failure = "";

  DeploymentInstaller(
      PartitionState state,
      Engine engine,
      BooleanSupplier isEngineTicking,
      Predicate<SlotMove> isReleasing,
      Runnable onProgress) {
    this.isReleasing = isReleasing;
    this.isEngineTicking = isEngineTicking;
    this.state = state;
    this.engine = engine;
    this.onProgress = onProgress;
  }

  /** Returns why the next deployment is not installed, or the empty string. */
  String getFailure() {
    return failure;
  }

  /** Its report acknowledges the deployments. The control tier keeps the maximum. */
  long getEffectiveSequence() {
    return effectiveSequence;
  }

  /** Whether slots can leave without the loss of an update of their start events. */
  boolean areDeploymentsEffective() {
    return !isEngineTicking.getAsBoolean()
        || (effectiveSequence == state.counters.deploymentSequence
            && !isInstalling
            && state.counters.deploymentPosition == 0);
  }

  boolean hasPendingReclamation() {
    List<Deployment> summaries = state.environment.metadata.getDeploymentsList();
    int installedCount = (int) Math.min(state.counters.deploymentSequence, summaries.size());
    return summaries.subList(installedCount, summaries.size()).stream()
        .anyMatch(Deployment::hasReclamation);
  }

  void installNextDeployment() {
    if (effectiveSequence < state.counters.deploymentSequence) {
      if (!engine.isUpdatingStartEvents()) {
        effectiveSequence = state.counters.deploymentSequence;
        onProgress.run();
      } else if (isEngineTicking.getAsBoolean()) {
        // The next deployment could remove a start event before it has taken effect.
        return;
      }
    }
    Metadata metadata = state.environment.metadata;
    if (isInstalling
        || state.counters.deploymentSequence >= metadata.getDeploymentsCount()
        || state.environment.getMonotonicMillis() < earliestRetryMillis
        || isWaitingForMove()) {
      return;
    }
    isInstalling = true;
    Deployment summary = metadata.getDeployments((int) state.counters.deploymentSequence);
    long sizeBytes = summary.getResourcesList().stream().mapToLong(Resource::getContentBytes).sum();
    reservations.add(
        state.environment.installationBudget.reserveBytes(
            sizeBytes, () -> prepareInstallation(summary)));
  }

  /**
   * No move can hold a deployment that a restored log must repeat before it serves, or a
   * reclamation or a partly installed deployment, for which the moves wait themselves.
   */
  private boolean isWaitingForMove() {
    if (state.counters.deploymentPosition != 0) {
      return false;
    }
    int partitionId = state.getPartitionId();
    for (SlotMove move : state.environment.metadata.getMovesList()) {
      boolean isActive =
          move.getPhase() == SlotMove.Phase.MOVING || move.getPhase() == SlotMove.Phase.CANCELLING;
      boolean isHolding =
          move.getTargetPartitionId() == partitionId
              ? !hasReportedNext(move.getSourcePartitionId())
              : move.getSourcePartitionId() == partitionId && isReleasing.test(move);
      if (isActive && isHolding) {
        return !hasReportedNext(partitionId) && !hasPendingReclamation();
      }
    }
    return false;
  }

  /** Whether the metadata records this partition's next deployment for {@code partitionId}. */
  private boolean hasReportedNext(int partitionId) {
    return state.environment.metadata.getGroupsList().stream()
        .filter(group -> group.getGroupId() == partitionId)
        .anyMatch(group -> group.getDeploymentSequence() > state.counters.deploymentSequence);
  }

  void close() {
    List.copyOf(reservations).reversed().forEach(ByteBudget.Reservation::close);
    reservations.clear();
  }

  private void prepareInstallation(Deployment summary) {
    LoopContext context = state.environment.context;
    long nowMillis = state.counters.timeMillis;
    Deployment permitted = excludeUnverifiedRemovals(summary);
    context
        .bindExecutor(context.deploymentPool())
        .submit(
            () -> planNextAction(permitted, nowMillis),
            action -> {
              if (!state.ended) {
                action.run();
              }
            });
  }

  /** Blocks. The result runs on the loop. */
  private Runnable planNextAction(Deployment summary, long nowMillis) {
    try {
      Installation installation = engine.prepareInstallation(summary, nowMillis);
      return () -> submitStep(installation);
    } catch (InstallationException exception) {
      return () -> retryLater(String.valueOf(exception.getMessage()));
    }
  }

  /** A log that was restored from before the scan may hold instances that the scan did not see. */
  private Deployment excludeUnverifiedRemovals(Deployment summary) {
    Reclamation reclamation = summary.getReclamation();
    boolean isVerified =
        reclamation.getRemovedList().stream()
            .allMatch(removed ->
                reclamation.getScanId() <= state.counters.referenceScanId
                    && Collections.disjoint(
                        removed.getDefinitionKeysList(), state.counters.referencedSealedKeys));
    if (isVerified || !state.directory.hasSlots()) {
      return summary;
    }
    state.counters.retainsDefinitions = true;
    return summary.toBuilder().setReclamation(reclamation.toBuilder().clearRemoved()).build();
  }

  private void submitStep(Installation installation) {
    state.scheduler.submitCommand(
        new Command(StorageKeys.DEFINITION_NAMESPACE, null, 0) {
          @Override
          protected void executeCommand(Transaction transaction) {
            int position = installation.executeStep(state.counters.deploymentPosition, transaction);
            transaction.runAfterSuccess(() -> completeStep(installation, position));
          }

          @Override
          protected void onFailure(RuntimeException exception) {
            retryLater(String.valueOf(exception.getMessage()));
          }
        });
  }

  private void completeStep(Installation installation, int nextPosition) {
    state.pipeline.requestHeaderWrite();
    if (nextPosition != Installation.FINISHED) {
      state.counters.deploymentPosition = nextPosition;
      submitStep(installation);
      return;
    }
    state.counters.deploymentPosition = 0;
    state.counters.deploymentSequence++;
    failure = "";
    endAttempt();
    installNextDeployment();
  }

  private void retryLater(String reason) {
    LOG.error(
        "Partition {} cannot install deployment {}: {}",
        state.getPartitionId(),
        state.counters.deploymentSequence + 1,
        reason);
    failure = reason;
    earliestRetryMillis = state.environment.getMonotonicMillis() + RETRY_DELAY_MILLIS;
    endAttempt();
  }

  /** The contents stay on the heap until the store holds them. */
  private void endAttempt() {
    isInstalling = false;
    state.pipeline.runAfterApply(() -> reservations.remove().close());
    onProgress.run();
  }
}
