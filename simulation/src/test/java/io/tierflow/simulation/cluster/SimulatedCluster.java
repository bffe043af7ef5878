package io.tierflow.simulation.cluster;

import com.google.protobuf.TextFormat;
import io.tierflow.partition.EngineStatus;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.simulation.invariant.CheckpointCutInvariant;
import io.tierflow.simulation.invariant.EngineFencingInvariant;
import io.tierflow.simulation.invariant.FeatureLevelInvariant;
import io.tierflow.simulation.invariant.LeaderRecordInvariant;
import io.tierflow.simulation.invariant.PartitionTimeInvariant;
import io.tierflow.simulation.invariant.ReplicaAgreementInvariant;
import io.tierflow.simulation.invariant.SingleLeaderInvariant;
import io.tierflow.simulation.invariant.SlotOwnershipInvariant;
import io.tierflow.simulation.invariant.SlotTransferInvariant;
import io.tierflow.simulation.invariant.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The machines and the network of one run. All invariants are checked as it runs. */
public final class SimulatedCluster {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** More events than this within one POLL_INTERVAL indicate a livelock. */
  private static final long MAX_EVENTS_PER_NODE_AND_POLL = 50_000;

  private final Scheduler scheduler;
  private final PartitionTimeInvariant timeInvariant;
  private final CheckpointCutInvariant cutInvariant = new CheckpointCutInvariant();
  private final ClusterSettings settings;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final List<Machine> machines = new ArrayList<>();
  private final List<ClusterObserver> observers = new CopyOnWriteArrayList<>();
  private final Map<Integer, Metadata> observedMetadataByNodeId = new HashMap<>();
  private SimulatedArchive archive;
  private Metadata newestMetadata = Metadata.getDefaultInstance();
  private int brokenNodeId = -1;
  private int ignoredNodeId = -1;
  private boolean duplicatedMessages;
  private boolean isInitAutomatic = true;
  private boolean keepsTokens = true;

  /** Creates the initial members, which are not started. */
  public SimulatedCluster(Scheduler scheduler, ClusterSettings settings) {
    this.scheduler = scheduler;
    timeInvariant = new PartitionTimeInvariant(scheduler);
    this.settings = settings;
    archive = new SimulatedArchive(scheduler);
    random = scheduler.getRandom().split();
    network = new SimulatedNetwork(scheduler);
    network.setAddressRequired(true);
    network.setLatency(settings.networkLatency());
    network.addFilter(this::observeMessage);
    addInvariants();
    observers.add(cutInvariant);
    for (int index = 0; index < settings.nodeCount(); index++) {
      addMachine();
    }
    SimulationLog.attachScheduler(scheduler);
    pollMetadata();
  }

  private void addInvariants() {
    observers.addAll(
        List.of(
            new SingleLeaderInvariant(),
            new EngineFencingInvariant(scheduler),
            new LeaderRecordInvariant(),
            new ReplicaAgreementInvariant(),
            new SlotOwnershipInvariant(),
            new SlotTransferInvariant(),
            new FeatureLevelInvariant(this::getMaxFeatureLevel, newestMetadata.getFeatureLevel()),
            timeInvariant));
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public SimulatedArchive getArchive() {
    return archive;
  }

  /** Call before the machines start. */
  public void setArchive(SimulatedArchive sharedArchive) {
    archive = sharedArchive;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Processes that start from now on have the default: they need {@code cluster init}. */
  public void requireInitCommand() {
    isInitAutomatic = false;
  }

  public boolean isInitAutomatic() {
    return isInitAutomatic;
  }

  /**
   * From now on no freshness token outlives its process, as if each start were in a new container.
   */
  public void disableTokens() {
    keepsTokens = false;
  }

  boolean keepsTokens() {
    return keepsTokens;
  }

  /** Returns a stopped machine with the next node id. */
  public Machine addMachine() {
    machines.add(new Machine(this, machines.size()));
    return machines.getLast();
  }

  public List<Machine> getMachines() {
    return List.copyOf(machines);
  }

  public List<Machine> getZoneMachines(String zone) {
    return machines.stream()
        .filter(machine -> settings.getZone(machine.getNodeId()).equals(zone))
        .toList();
  }

  public Machine getMachine(int nodeId) {
    return machines.get(nodeId);
  }

  public List<RunningNode> getRunningNodes() {
    return machines.stream().map(Machine::findNode).filter(Objects::nonNull).toList();
  }

  public @Nullable RunningNode pickRunningNode() {
    List<RunningNode> nodes = getRunningNodes();
    if (nodes.isEmpty()) {
      return null;
    }
    RunningNode node = nodes.get(random.nextInt(nodes.size()));
    boolean isHealthy = node.getNodeId() != brokenNodeId && isMember(node);
    return isHealthy || random.nextInt(10) == 0 ? node : pickRunningNode();
  }

  /** Like a load balancer, clients then send the node only a small share of their calls. */
  public void markBroken(int nodeId) {
    brokenNodeId = nodeId;
  }

  public boolean hasBrokenNode() {
    return brokenNodeId >= 0;
  }

  private int getMaxFeatureLevel() {
    return machines.stream()
        .mapToInt(machine -> machine.getFeatureLevels().getMax())
        .max()
        .orElseThrow();
  }

  private boolean isMember(RunningNode node) {
    return newestMetadata.getMembersList().stream()
        .anyMatch(member -> member.getNodeId() == node.getNodeId());
  }

  /** Returns the running node that leads the group in the highest term. */
  public @Nullable RunningNode findLeader(int groupId) {
    RunningNode leader = null;
    long highestTerm = 0;
    for (RunningNode node : getRunningNodes()) {
      ReplicaStatus replica = node.findReplica(groupId);
      if (replica != null && replica.role() == Role.LEADER && replica.term() > highestTerm) {
        leader = node;
        highestTerm = replica.term();
      }
    }
    return leader;
  }

  /** Returns the newest copy that any node has had. */
  public Metadata getNewestMetadata() {
    return newestMetadata;
  }

  /** Returns the control group and the partitions that are not retired. */
  public List<Group> getActiveGroups() {
    return newestMetadata.getGroupsList().stream().filter(group -> !group.getRetired()).toList();
  }

  public void setDuplicateProbability(double probability) {
    duplicatedMessages |= probability > 0;
    network.setDuplicateProbability(probability);
  }

  public boolean hasDuplicatedMessages() {
    return duplicatedMessages;
  }

  /** Declares that a majority of clocks may be ahead by {@code error}, and be believed. */
  public void tolerateClockError(Duration error) {
    timeInvariant.setMajorityErrorMillis(error.toMillis());
  }

  /** Declares that a majority of clocks may be ahead, but is not to be believed. */
  public void expectUnverifiedClocks() {
    timeInvariant.ignoreRefusals();
  }

  public void addObserver(ClusterObserver observer) {
    observers.add(observer);
  }

  public int getCheckedCutCount() {
    return cutInvariant.getCheckedCutCount();
  }

  /**
   * For a restore beyond the limit of damaged disks, after which indexes and terms repeat. The cuts
   * of logs that have lost entries are not checked.
   */
  public void forgetHistory() {
    observers.clear();
    addInvariants();
    for (RunningNode node : getRunningNodes()) {
      for (EngineStatus engine : node.getEngineStatuses()) {
        notifyObservers(
            observer -> observer.onEngineStarted(node, engine.partitionId(), engine.term()));
      }
    }
    observedMetadataByNodeId.clear();
    newestMetadata = Metadata.getDefaultInstance();
  }

  /** The machine's metadata belongs to another history than that of the cluster. */
  public void ignoreMetadataOf(Machine machine) {
    ignoredNodeId = machine.getNodeId();
  }

  public void removeObserver(ClusterObserver observer) {
    observers.remove(observer);
  }

  public void runFor(Duration duration) {
    long endNanos = scheduler.getNowNanos() + duration.toNanos();
    while (scheduler.getNowNanos() < endNanos) {
      long maxEventCount =
          scheduler.getEventCount() + MAX_EVENTS_PER_NODE_AND_POLL * machines.size();
      Violation.require(
          !scheduler.runUntil(() -> scheduler.getEventCount() > maxEventCount, POLL_INTERVAL),
          "no livelock",
          () -> "too many events within " + POLL_INTERVAL);
    }
  }

  public void waitUntil(String description, BooleanSupplier condition, Duration timeout) {
    waitUntilEmpty(
        description, () -> condition.getAsBoolean() ? List.of() : List.of(description), timeout);
  }

  /** Runs until {@code problems} returns none, and returns the simulated time that this took. */
  public Duration waitUntilEmpty(
      String description, Supplier<List<String>> problems, Duration timeout) {
    long startNanos = scheduler.getNowNanos();
    while (!problems.get().isEmpty()) {
      Violation.require(
          scheduler.getNowNanos() - startNanos < timeout.toNanos(),
          "progress of " + description,
          () -> "after " + timeout + ": " + problems.get() + describeNodes());
      runFor(POLL_INTERVAL);
    }
    return Duration.ofNanos(scheduler.getNowNanos() - startNanos);
  }

  void notifyObservers(Consumer<ClusterObserver> event) {
    observers.forEach(event);
  }

  private String describeNodes() {
    StringBuilder text = new StringBuilder();
    for (RunningNode node : getRunningNodes()) {
      text.append(
          "\nnode %d, metadata %d, %s"
              .formatted(
                  node.getNodeId(),
                  node.core().getMetadata().getIndex(),
                  node.getEngineStatuses()));
      for (ReplicaStatus replica : node.getReplicas()) {
        text.append(
            "\n  group %d %s term %d leader %d applied/commit/last %d/%d/%d voters %s%s"
                .formatted(
                    replica.groupId(),
                    replica.role(),
                    replica.term(),
                    replica.leaderNodeId(),
                    replica.appliedIndex(),
                    replica.commitIndex(),
                    replica.lastIndex(),
                    replica.voters().stream()
                        .map(voter -> voter.getNodeId() + "@" + voter.getEpoch())
                        .toList(),
                    replica.admitted() ? "" : " unadmitted, awaits " + replica.awaitedNodeIds()));
      }
    }
    return text.toString();
  }

  private long observeMessage(int fromNodeId, int toNodeId, Envelope envelope) {
    notifyObservers(observer -> observer.onMessageSent(fromNodeId, toNodeId, envelope));
    if (LOG.isTraceEnabled()) {
      LOG.trace(
          "{} -> {}: {}",
          fromNodeId,
          toNodeId,
          TextFormat.printer().emittingSingleLine(true).printToString(envelope));
    }
    return SimulatedNetwork.Filter.PASS;
  }

  private void pollMetadata() {
    scheduler.schedule(POLL_INTERVAL, this::pollMetadata);
    for (RunningNode node : getRunningNodes()) {
      Metadata metadata = node.core().getMetadata();
      if (metadata.getIndex() > 0
          && node.getNodeId() != ignoredNodeId
          && observedMetadataByNodeId.put(node.getNodeId(), metadata) != metadata) {
        newestMetadata =
            metadata.getIndex() > newestMetadata.getIndex() ? metadata : newestMetadata;
        notifyObservers(observer -> observer.onMetadataChanged(node, metadata));
      }
    }
  }
}
