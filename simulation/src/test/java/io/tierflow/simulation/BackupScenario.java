package io.tierflow.simulation;

import com.google.protobuf.Empty;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.BackupSettings;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedArchive;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.ConvergenceCheck;
import io.tierflow.simulation.invariant.RestoreOracle;
import io.tierflow.simulation.invariant.Violation;
import io.tierflow.simulation.workload.ClusterClient;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Backs up a cluster, destroys it, and moves its clients to a restored one. From the cut on, the
 * clients' calls still run but get no result. All that they know is therefore in the backup, and
 * every check of the workload must hold in the new cluster.
 */
final class BackupScenario {
  static final BackupSettings SETTINGS =
      BackupSettings.newBuilder().setLocation("/backups").setBytesPerSecond(48 << 20).build();

  private static final Duration TIMEOUT = Duration.ofSeconds(200);

  final SimulatedCluster source;
  final SimulatedArchive archive;

  private final Workload workload;
  private final RestoreOracle oracle = new RestoreOracle();
  private SimulatedCluster cluster;

  /** The first cut since which no client has got a result, or 0. */
  private long silentCheckpoint;

  BackupScenario(SimulatedCluster source, Workload workload) {
    this.source = source;
    this.workload = workload;
    cluster = source;
    archive = source.getArchive();
    source.addObserver(oracle);
    source.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
            envelope
                .getControl()
                .getUpdate()
                .getDeltasList()
                .forEach(delta -> observeCut(delta.getChanged()));
          }
        });
  }

  BackupScenario(Scenario scenario) {
    this(scenario.cluster, scenario.workload);
  }

  /** Returns the source, or the restored cluster once there is one. */
  SimulatedCluster getCluster() {
    return cluster;
  }

  String startBackup(BackupSettings settings) {
    ControlResponse response =
        submitOperation(ControlRequest.newBuilder().setCreateBackup(settings));
    Violation.require(
        response.getStatus() == ControlResponse.Status.OK, "a backup starts", () -> response);
    return response.getBackupId();
  }

  long waitForCut() {
    source.waitUntil("the cut", () -> getRunningBackup().getCutCheckpoint() != 0, TIMEOUT);
    return getRunningBackup().getCutCheckpoint();
  }

  Backup getRunningBackup() {
    return cluster.getNewestMetadata().getBackups().getRunning();
  }

  Backup waitForOutcome(String backupId) {
    Supplier<Optional<Backup>> findOutcome =
        () ->
            cluster.getNewestMetadata().getBackups().getEndedList().stream()
                .filter(backup -> backup.getId().equals(backupId))
                .findFirst();
    cluster.waitUntil("the end of a backup", () -> findOutcome.get().isPresent(), TIMEOUT);
    return findOutcome.get().orElseThrow();
  }

  Backup waitForCompletion(String backupId) {
    Backup backup = waitForOutcome(backupId);
    Violation.require(backup.getFailure().isEmpty(), "a backup completes", backup::getFailure);
    return backup;
  }

  Backup createBackup() {
    return waitForCompletion(startBackup(SETTINGS));
  }

  /** Withholds the results from the workload once the next backup has a cut. */
  void silenceClientsAtCut() {
    silentCheckpoint = 0;
    workload.getClient().withholdResultsWhile(this::hasReachedCut);
  }

  /** Starts an empty cluster in place of the current one, whose machines are lost. */
  SimulatedCluster replaceCluster(ClusterSettings settings) {
    return replaceCluster(settings, Duration.ZERO);
  }

  /** All clocks of the new cluster are wrong by {@code skew}. */
  SimulatedCluster replaceCluster(ClusterSettings settings, Duration skew) {
    cluster.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));
    return addCluster(settings, archive, skew);
  }

  /** Starts an empty cluster, which gets the later operations. */
  SimulatedCluster addCluster(ClusterSettings settings, SimulatedArchive store) {
    return addCluster(settings, store, Duration.ZERO);
  }

  private SimulatedCluster addCluster(
      ClusterSettings settings, SimulatedArchive store, Duration skew) {
    VersionRange levels =
        cluster.getMachines().stream()
            .map(Machine::getFeatureLevels)
            .max(Comparator.comparingInt(VersionRange::getMax))
            .orElseThrow();
    cluster = new SimulatedCluster(source.getScheduler(), settings);
    cluster.getMachines().forEach(machine -> machine.setFeatureLevels(levels));
    if (!skew.isZero()) {
      cluster.tolerateClockError(skew.abs());
      cluster.getMachines().forEach(machine -> machine.getClock().setSkewMillis(skew.toMillis()));
    }
    cluster.setArchive(store);
    cluster.getMachines().forEach(Machine::start);
    cluster.waitUntilEmpty(
        "the new cluster", new ConvergenceCheck(cluster, Set.of())::findProblems, TIMEOUT);
    cluster.requireInitCommand();
    return cluster;
  }

  ControlResponse startRestore(String backupId) {
    return submitOperation(
        ControlRequest.newBuilder()
            .setStartRestore(
                ControlRequest.StartRestore.newBuilder()
                    .setLocation(SETTINGS.getLocation())
                    .setBackupId(backupId)));
  }

  /** Returns the restore once it has one of {@code phases}, or is refused. */
  Restore waitForPhase(ControlResponse start, Restore.Phase... phases) {
    Violation.require(
        start.getStatus() == ControlResponse.Status.OK, "a restore starts", () -> start);
    Set<Restore.Phase> awaited = EnumSet.of(Restore.Phase.REFUSED, phases);
    cluster.waitUntil(
        "the phases " + awaited,
        () ->
            cluster.getNewestMetadata().getIndex() >= start.getMetadataIndex()
                && awaited.contains(cluster.getNewestMetadata().getRestore().getPhase()),
        TIMEOUT);
    return cluster.getNewestMetadata().getRestore();
  }

  /** Restores {@code backup}, and compares the result with the source at its cut. */
  void restoreInto(ClusterSettings settings, Backup backup) {
    replaceCluster(settings);
    // The empty cluster gets a purge watermark, which is later than the backup's messages.
    cluster.runFor(Duration.ofSeconds(12));
    waitForPhase(startRestore(backup.getId()), Restore.Phase.LOADED);
    finishRestore(backup);
  }

  /** Requires the phase LOADED, and that every partition has a leader. */
  void finishRestore(Backup backup) {
    finishRestore(backup.getCutCheckpoint());
  }

  void finishRestore(long checkpoint) {
    Restore restore = cluster.getNewestMetadata().getRestore();
    Violation.require(restore.getPhase() == Restore.Phase.LOADED, "a restore loads", () -> restore);
    oracle.verifyRecords(checkpoint, cluster);
    ControlRequest.Builder finish =
        ControlRequest.newBuilder().setFinishRestore(Empty.getDefaultInstance());
    cluster.waitUntil(
        "the finish",
        () -> submitOperation(finish).getStatus() == ControlResponse.Status.OK,
        TIMEOUT);
    moveClients(checkpoint);
  }

  /**
   * Whether a node has the metadata that finishes the restore. No partition has served yet then.
   */
  boolean hasBegunFinish() {
    return findFinishedRestore().isPresent();
  }

  /** For a standby, which finishes by itself. Call it as soon as {@link #hasBegunFinish}. */
  Restore verifyFinish() {
    Restore restore = findFinishedRestore().orElseThrow();
    oracle.verifyRecords(restore.getCheckpoint(), cluster);
    moveClients(restore.getCheckpoint());
    return restore;
  }

  RestoreOracle getOracle() {
    return oracle;
  }

  /** The cluster's own copy of the newest metadata is only sampled. */
  private Optional<Restore> findFinishedRestore() {
    return cluster.getRunningNodes().stream()
        .map(node -> node.core().getMetadata().getRestore())
        .filter(restore -> restore.getPhase() == Restore.Phase.FINISHED)
        .findFirst();
  }

  private void moveClients(long checkpoint) {
    cluster.waitUntil("the partitions' finish", () -> RestoreOracle.hasFinished(cluster), TIMEOUT);
    oracle.verifyHeaders(checkpoint, cluster);
    Violation.require(
        silentCheckpoint <= checkpoint,
        "the test's clients know nothing after the cut",
        () -> checkpoint);
    workload.moveToCluster(cluster);
  }

  /** Uses a client of its own, which always gets its results. */
  ControlResponse submitOperation(ControlRequest.Builder request) {
    return submitOperation(cluster, request);
  }

  static ControlResponse submitOperation(SimulatedCluster cluster, ControlRequest.Builder request) {
    request.setIdempotencyId(cluster.getScheduler().getRandom().nextLong());
    List<ControlResponse> responses = new ArrayList<>();
    new ClusterClient(cluster).sendControlUntilAnswered(request.build(), responses::add);
    cluster.waitUntil("an operation", () -> !responses.isEmpty(), TIMEOUT);
    return responses.getFirst();
  }

  static ControlResponse submitOperationOnce(SimulatedCluster cluster, ControlRequest request) {
    List<ControlResponse> responses = new ArrayList<>();
    RunningNode node = cluster.getRunningNodes().getFirst();
    node.loop()
        .execute(() -> node.core().getControlPlane().submitRequest(request, 5_000, responses::add));
    cluster.waitUntil("an operation", () -> !responses.isEmpty(), TIMEOUT);
    return responses.getFirst();
  }

  CallResult sendRequestOnce(Request.Builder request) {
    List<CallResult> results = new ArrayList<>();
    new ClusterClient(cluster).sendOnce(request, null, results::add);
    cluster.waitUntil("a call", () -> !results.isEmpty(), TIMEOUT);
    return results.getFirst();
  }

  /** Returns the deployment of a new version of the process {@code register}. */
  Deployment deployRegister(String comment) {
    String model = Commands.readModel("register") + "<!-- " + comment + " -->";
    return submitOperation(Commands.deployModel("register", model).toBuilder()).getDeployment();
  }

  CallResult sendRequest(Request.Builder request) {
    List<CallResult> results = new ArrayList<>();
    String key = "call-" + cluster.getScheduler().getNowNanos();
    new ClusterClient(cluster).sendUntilAnswered(request, key, results::add);
    cluster.waitUntil("a call", () -> !results.isEmpty(), TIMEOUT);
    return results.getFirst();
  }

  private boolean hasReachedCut() {
    source.getRunningNodes().forEach(node -> observeCut(node.core().getMetadata()));
    return silentCheckpoint != 0;
  }

  private void observeCut(Metadata metadata) {
    if (silentCheckpoint == 0) {
      silentCheckpoint = metadata.getBackups().getRunning().getCutCheckpoint();
    }
  }
}
