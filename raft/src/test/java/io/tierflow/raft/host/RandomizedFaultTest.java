package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.raft.api.RaftSettings;
import io.tierflow.raft.core.Configurations;
import io.tierflow.raft.testing.InMemoryLogStorage;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.runtime.testing.SimulatedStateStorage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rounds of random faults under load, each followed by a repair after which all groups must
 * converge. The properties raft.firstSeed and raft.seedCount select other seeds.
 */
class RandomizedFaultTest {
  private static final int ROUND_COUNT = 4;
  private static final int FAULTS_PER_ROUND = 25;

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void staysSafeAndConverges(long seed) {
    try {
      new FaultRun(seed).runRounds();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Seed " + seed + ": " + e.getMessage(), e);
    }
  }

  @Test
  void replaysExactly() {
    assertThat(new FaultRun(7).runRounds()).isEqualTo(new FaultRun(7).runRounds());
  }

  private static final class FaultRun {
    private final SplittableRandom random;
    private final TestCluster cluster;
    private final Map<Long, TestNode.Backup> backupsByDiskId = new HashMap<>();
    private final Map<Long, TestNode.Backup> originalsByDiskId = new HashMap<>();

    /**
     * Disks are damaged only where they are a minority: one per round, of at least three voters.
     */
    private final int minVoterCount;

    private boolean diskDamageAllowed;

    /**
     * A round either wipes a disk or supersedes targets. Adding a replica again before its removal
     * has committed can leave two voters for a moment, of which a wiped one is no minority.
     */
    private boolean wipeRound;

    FaultRun(long seed) {
      random = new SplittableRandom(seed);
      minVoterCount = random.nextInt(4) == 0 ? 1 : 3;
      RaftSettings settings =
          TestCluster.SETTINGS
              .withPreferredLeaderDelayMillis(500)
              .withPlainRestarts(minVoterCount == 1 && random.nextBoolean());
      int nodeCount = random.nextInt(3, 7);
      cluster =
          new TestCluster(
              seed, settings, nodeCount, random.nextInt(minVoterCount, nodeCount + 1), 2);
      cluster.keepsTokens = random.nextBoolean();
      cluster.requestInterval = Latency.ofMillis(1, 30);
    }

    /** Returns the trace hash. */
    long runRounds() {
      for (int round = 0; round < ROUND_COUNT; round++) {
        diskDamageAllowed = minVoterCount >= 3;
        wipeRound = random.nextInt(3) == 0;
        cluster.network.setLossProbability(random.nextBoolean() ? 0 : random.nextDouble(0.2));
        cluster.network.setDuplicateProbability(random.nextDouble(0.05));
        cluster.network.setReordering(
            random.nextDouble(0.1), Latency.ofMillis(0, random.nextBoolean() ? 20 : 1_500));
        for (int fault = 0; fault < FAULTS_PER_ROUND; fault++) {
          injectFault(selectNode());
          cluster.runForMillis(random.nextInt(random.nextBoolean() ? 20 : 500));
        }
        repairCluster();
        cluster.waitForConvergence();
      }
      cluster.verifyStores();
      return cluster.scheduler.getTraceHash();
    }

    private TestNode selectNode() {
      TestNode leader = cluster.findLeader();
      return leader != null && random.nextInt(3) == 0
          ? leader
          : cluster.getNode(random.nextInt(cluster.nodes.size()));
    }

    private void injectFault(TestNode node) {
      switch (random.nextInt(19)) {
        case 0 -> node.stop(random.nextBoolean() ? Termination.KILL : Termination.POWER_LOSS);
        case 1, 2 -> node.restartProcess();
        case 3 -> cluster.network.isolateNodes(List.of(node.nodeId));
        case 4 -> cluster.network.setLinkCut(node.nodeId, selectNode().nodeId, true);
        case 5 -> cluster.network.resetConnection(node.nodeId, selectNode().nodeId);
        case 6 -> node.process.setPaused(true);
        case 7 -> node.process.setDiskStalled(true);
        case 8 -> node.process.setDiskLatency(Latency.ofMillis(1, 40));
        case 9 -> backupsByDiskId.put(node.logStorage.getDiskId(), node.createBackup());
        case 10, 11 -> damageDisk(node);
        case 12, 13 -> changeTarget(cluster.groups.get(random.nextInt(cluster.groups.size())));
        case 14 -> cluster.network.healLinks();
        case 15 ->
            cluster.nodes.stream()
                .filter(_ -> random.nextBoolean())
                .forEach(TestNode::restartProcess);
        case 16 -> originalsByDiskId.put(node.logStorage.getDiskId(), node.moveToOtherMachine());
        default -> cluster.nodes.forEach(this::repairNode);
      }
    }

    private void damageDisk(TestNode node) {
      if (!diskDamageAllowed) {
        return;
      }
      diskDamageAllowed = false;
      node.killProcess();
      TestNode.Backup backup = backupsByDiskId.get(node.logStorage.getDiskId());
      if (wipeRound) {
        node.wipeDisk();
        for (TestGroup group : cluster.groups) {
          group.setTarget(
              Configurations.getNodeIds(group.getMetadata().getTarget().getReplicasList()).stream()
                  .map(cluster::getNode)
                  .toList());
        }
      } else if (originalsByDiskId.containsKey(node.logStorage.getDiskId())
          && random.nextBoolean()) {
        node.returnToMachine(originalsByDiskId.remove(node.logStorage.getDiskId()));
      } else if (backup != null) {
        node.restoreDisk(backup);
      } else {
        // A copy from before the creation of any group.
        node.restoreDisk(
            new TestNode.Backup(
                new InMemoryLogStorage(node.logStorage.getDiskId(), random),
                new SimulatedStateStorage(random)));
      }
      node.start();
    }

    private void changeTarget(TestGroup group) {
      if (wipeRound
          && !group.getMetadata().getCommitted().equals(group.getMetadata().getTarget())) {
        return;
      }
      List<TestNode> nodes = new ArrayList<>(cluster.nodes);
      Collections.shuffle(nodes, random);
      group.setTarget(
          nodes.subList(0, random.nextInt(Math.max(2, minVoterCount), nodes.size() + 1)));
    }

    private void repairNode(TestNode node) {
      if (!node.process.isAlive()) {
        node.start();
      }
      node.process.setPaused(false);
      node.process.setDiskStalled(false);
      node.process.setDiskLatency(SimulatedProcess.DEFAULT_DISK_LATENCY);
    }

    private void repairCluster() {
      cluster.network.healLinks();
      cluster.network.setLossProbability(0);
      cluster.network.setDuplicateProbability(0);
      cluster.network.setReordering(0, Latency.ofMillis(0, 0));
      cluster.nodes.forEach(this::repairNode);
    }
  }
}
