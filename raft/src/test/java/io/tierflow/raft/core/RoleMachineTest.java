package io.tierflow.raft.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.raft.testing.InMemoryLogStorage;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoleMachineTest {
  private static final List<ReplicaId> VOTERS =
      IntStream.range(0, 3)
          .mapToObj(nodeId -> ReplicaId.newBuilder().setNodeId(nodeId).setDiskId(1).build())
          .toList();

  private final ReplicaState replica = createReplica();
  private final RoleMachine roles = new RoleMachine(replica);

  @ParameterizedTest
  @CsvSource({
    "leader",
    "preCandidate leader",
    "preCandidate preCandidate",
    "candidateWithoutQuorum leader",
    "candidateOfEarlierTerm leader",
    "candidate leader follower",
    "candidate leader preCandidate",
    "candidate leader candidate",
    "closed leaderless"
  })
  void rejectsTheLastTransition(String path) {
    List<RoleState> steps = Stream.of(path.split(" ")).map(this::createRole).toList();
    steps.subList(0, steps.size() - 1).forEach(step -> roles.transitionTo(step, "test"));
    RoleState previous = roles.getRole();
    assertThatIllegalStateException().isThrownBy(() -> roles.transitionTo(steps.getLast(), "test"));
    assertThat(roles.getRole()).isSameAs(previous);
  }

  @Test
  void leaderIsReportedOnceAndDropsProposalsAfterItStepsDown() {
    Leader leader = new Leader(replica);
    roles.transitionTo(createRole("candidate"), "test");
    roles.transitionTo(leader, "test");
    roles.becomeFollower("test");
    leader.proposeMutations(ByteString.copyFromUtf8("late"));
    assertThat(replica.log.getLastIndex()).isEqualTo(2);
    assertThat(replica.output.pollEffect()).isEqualTo(new Effect.ReportLeader(2, 0));
    assertThat(replica.output.pollEffect()).isNull();
  }

  private RoleState createRole(String name) {
    return switch (name) {
      case "leaderless" -> RoleState.LEADERLESS_FOLLOWER;
      case "follower" -> new RoleState.Follower(VOTERS.get(1));
      case "preCandidate" -> new RoleState.PreCandidate(0, Set.copyOf(VOTERS));
      case "candidate" -> new RoleState.Candidate(2, Set.copyOf(VOTERS.subList(0, 2)));
      case "candidateWithoutQuorum" -> new RoleState.Candidate(2, Set.of(VOTERS.getFirst()));
      case "candidateOfEarlierTerm" -> new RoleState.Candidate(1, Set.copyOf(VOTERS));
      case "leader" -> new Leader(replica);
      case "closed" -> new RoleState.Closed();
      default -> throw new IllegalArgumentException("Unknown role " + name);
    };
  }

  private static ReplicaState createReplica() {
    Scheduler scheduler = new Scheduler(1);
    SimulatedProcess process = new SimulatedProcess(scheduler, 0, new SimulatedClock(scheduler));
    LoopContext context =
        process.createLoopContext(new SimulatedNetwork(scheduler).attachProcess(process));
    InMemoryLogStorage storage = new InMemoryLogStorage(1, scheduler.getRandom().split());
    storage.attachProcess(process);
    GroupLog log = storage.openSession(context.loop()).openLog(0, () -> {});
    log.saveHardState(HardState.newBuilder().setTerm(2).setReplica(VOTERS.getFirst()).build());
    RaftAppliedState applied =
        RaftAppliedState.newBuilder()
            .setIndex(1)
            .setTerm(1)
            .setConfiguration(Configuration.newBuilder().addAllVoters(VOTERS))
            .build();
    // No transition reads the local conditions.
    return new ReplicaState(0, 1, RaftSettings.createDefault(), null, new ReplicaLog(log, applied));
  }
}
