package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.runtime.testing.SimulatedStateStorage;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.cluster.RunningNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The rewrite that removes the compression dictionaries of release 0.2.0 grows every replica. */
@Tag("simulation")
class DictionaryRemovalTest {
  private static final ByteString DICTIONARY_KEY = ByteString.fromHex("ff01640001");

  private final Scenario scenario = new Scenario(1, 4, 1);

  @Test
  void rewritePausesWhileAFollowerLacksDiskSpace() {
    Machine follower = scenario.getFollowers(1).getLast();
    limitDiskSpace(follower);

    restartLeaderWithDictionary();
    assertThat(scenario.getLeader(1)).isNotSameAs(follower);
    assertThat(hasDictionary()).isTrue();
    scenario.createRegister();

    follower.getDisk().getState().setCapacityBytes(MachineDisk.CAPACITY_BYTES);
    runWithAnnouncements(5);
    assertThat(hasDictionary()).isFalse();
  }

  @Test
  void rewritePausesWhileAFollowerIsUnreachable() {
    Machine follower = scenario.getFollowers(1).getLast();
    runWithAnnouncements(2);
    follower.stop(Termination.KILL);
    runWithAnnouncements(12);

    restartLeaderWithDictionary();
    assertThat(hasDictionary()).isTrue();

    follower.start();
    runWithAnnouncements(10);
    assertThat(hasDictionary()).isFalse();
  }

  @Test
  void rewriteIgnoresANodeWithoutAReplica() {
    List<Machine> others =
        scenario.cluster.getMachines().stream().filter(machine -> !hasReplica(machine)).toList();
    assertThat(others).isNotEmpty().allSatisfy(this::limitDiskSpace);

    restartLeaderWithDictionary();
    assertThat(hasDictionary()).isFalse();
  }

  /** The node still accepts work, but has less than twice its minimum of free space. */
  private void limitDiskSpace(Machine machine) {
    SimulatedStateStorage state = machine.getDisk().getState();
    state.setCapacityBytes(state.getUsedBytes() + 2 * MachineDisk.MIN_FREE_BYTES);
    runWithAnnouncements(2);
  }

  /** A leader looks for dictionaries at the start of its term. */
  private void restartLeaderWithDictionary() {
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    batch.addMutationsBuilder().setKey(DICTIONARY_KEY).setValue(ByteString.copyFromUtf8("text"));
    Machine leader = scenario.getLeader(1);
    long appliedIndex = leader.getNode().findReplica(1).appliedIndex();
    for (Machine machine : scenario.cluster.getMachines()) {
      machine.ignoreStoreWritesUpTo(Map.of(1, appliedIndex));
      if (hasReplica(machine)) {
        machine.getDisk().getState().openStore(1).write(List.of(batch.build()));
        machine.getDisk().getState().openStore(1).flush();
      }
    }
    leader.stop(Termination.KILL);
    leader.start();
    runWithAnnouncements(10);
  }

  private void runWithAnnouncements(int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      scenario.cluster.getRunningNodes().forEach(RunningNode::announceEngines);
      scenario.runForMillis(1_000);
    }
  }

  private boolean hasDictionary() {
    return scenario.getLeader(1).getDisk().getState().openStore(1).get(DICTIONARY_KEY) != null;
  }

  private static boolean hasReplica(Machine machine) {
    return machine.getDisk().getState().getStores().containsKey(1);
  }
}
