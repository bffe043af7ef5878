package io.tierflow.simulation;

import static io.tierflow.simulation.Scenario.CONTROL_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.AppenderBase;
import io.tierflow.node.relay.RelayNetwork;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.workload.Workload.CaseType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.LoggerFactory;

/** The link between the control leader and one other node is cut, and is never healed. */
@Tag("simulation")
class LinkCutTest {
  private static final int PARTITION_ID = 1;

  enum Direction {
    TO_CONTROL_LEADER,
    FROM_CONTROL_LEADER,
    BOTH
  }

  @ParameterizedTest
  @EnumSource
  void messagesJobsDeploymentsAndResizesFinish(Direction direction) {
    Scenario scenario = new Scenario(direction.ordinal(), 3, 3).startLoad(10);
    cutLink(scenario, scenario.getFollowers(CONTROL_GROUP_ID).getFirst(), direction);

    for (int partitionCount : List.of(5, 2)) {
      scenario.workload.startCase(CaseType.DEPLOYMENT);
      scenario.startResize(partitionCount);
      scenario.cluster.waitUntil(
          "the resize",
          () ->
              scenario.cluster.getActiveGroups().size() == partitionCount + 1
                  && !scenario.cluster.getNewestMetadata().hasResize(),
          Scenario.TIMEOUT);
    }

    long registerKey = scenario.createRegister();
    for (Machine gateway : scenario.cluster.getMachines()) {
      scenario.writeRegister(gateway, registerKey, gateway.getNodeId());
    }
    scenario.finishAndVerify();
  }

  @ParameterizedTest
  @EnumSource
  void recordCatchesUpWithElectionsBehindTheCut(Direction direction) {
    Scenario scenario = new Scenario(direction.ordinal(), 5, 20);
    scenario.runForMillis(12_000);
    Machine controlLeader = scenario.getLeader(CONTROL_GROUP_ID);
    List<Machine> others = scenario.getFollowers(CONTROL_GROUP_ID);
    Machine behindCut = others.getFirst();
    int engineCount = behindCut.getNode().getEngineStatuses().size();

    cutLink(scenario, behindCut, direction);
    others.getLast().stop(Termination.KILL);

    scenario.waitForRecord(others.getLast());
    assertThat(behindCut.getNode().getEngineStatuses()).hasSizeGreaterThan(engineCount);
    assertThat(scenario.getLeader(CONTROL_GROUP_ID)).isSameAs(controlLeader);
  }

  @ParameterizedTest
  @EnumSource
  void bothEndsAreAdmittedAfterRestartsDuringTheCut(Direction direction) {
    Scenario scenario = new Scenario(direction.ordinal(), 3, 3).startLoad(10);
    Machine behindCut = scenario.getFollowers(CONTROL_GROUP_ID).getFirst();
    List<Machine> ends = List.of(behindCut, scenario.getLeader(CONTROL_GROUP_ID));
    cutLink(scenario, behindCut, direction);

    ends.forEach(machine -> machine.stop(Termination.POWER_LOSS));
    ends.forEach(Machine::start);
    scenario.waitForRecord();
    behindCut.stop(Termination.KILL);
    behindCut.start();
    scenario.waitForRecord();

    scenario.finishAndVerify();
  }

  @ParameterizedTest
  @EnumSource
  void statusOfEveryNodeNamesTheCutUntilItHeals(Direction direction) {
    Scenario scenario = new Scenario(direction.ordinal(), 3, 3);
    Machine behindCut = scenario.getFollowers(CONTROL_GROUP_ID).getFirst();
    int leaderId = scenario.getLeader(CONTROL_GROUP_ID).getNodeId();
    String expectedProblem =
        "The link between nodes %d and %d is cut"
            .formatted(
                Math.min(leaderId, behindCut.getNodeId()),
                Math.max(leaderId, behindCut.getNodeId()));

    cutLink(scenario, behindCut, direction);
    scenario.runForMillis(3_000);
    for (Machine machine : scenario.cluster.getMachines()) {
      assertThat(scenario.getStatusProblems(machine))
          .contains(expectedProblem)
          .containsOnlyOnce("The link");
    }

    scenario.network.healLinks();
    scenario.runForMillis(1_000);
    for (Machine machine : scenario.cluster.getMachines()) {
      assertThat(scenario.getStatusProblems(machine)).doesNotContain("The link");
    }
  }

  @ParameterizedTest
  @EnumSource
  void statusNamesNoCutWhileANodeStopsAndReturns(Termination termination) {
    Scenario scenario = new Scenario(termination.ordinal(), 3, 3);
    Machine observer = scenario.cluster.getMachine(0);
    Machine restarted = scenario.cluster.getMachine(1);

    restarted.stop(termination);
    assertNoCutIsReported(scenario, observer);
    restarted.start();
    assertNoCutIsReported(scenario, observer);
  }

  @Test
  void statusNamesNoCutWhileANodePausesAndResumes() {
    Scenario scenario = new Scenario(1, 3, 3);
    Machine observer = scenario.cluster.getMachine(0);
    Machine paused = scenario.cluster.getMachine(1);

    paused.getNode().process().setPaused(true);
    assertNoCutIsReported(scenario, observer);
    paused.getNode().process().setPaused(false);
    assertNoCutIsReported(scenario, paused);
  }

  @Test
  void routeMovesWhenItsRelayDiesAndEndsWhenTheLinkHeals() {
    Scenario scenario = new Scenario(1, 5, 1);
    long registerKey = scenario.createRegister();
    Machine leader = scenario.getLeader(PARTITION_ID);
    Machine gateway =
        scenario.cluster.getMachines().stream()
            .filter(machine -> machine.getNode().findReplica(PARTITION_ID) == null)
            .findFirst()
            .orElseThrow();
    List<Integer> relayIds = new ArrayList<>();
    scenario.network.addFilter((fromNodeId, _, envelope) -> {
      if (envelope.hasRelayed()) {
        relayIds.add(fromNodeId);
      }
      return SimulatedNetwork.Filter.PASS;
    });
    scenario.network.setLinkCut(gateway.getNodeId(), leader.getNodeId(), true);
    scenario.writeRegister(gateway, registerKey, 1);

    scenario.cluster.getMachine(relayIds.getLast()).stop(Termination.POWER_LOSS);
    scenario.writeRegister(gateway, registerKey, 2);

    scenario.network.healLinks();
    scenario.runForMillis(1_000);
    relayIds.clear();
    scenario.writeRegister(gateway, registerKey, 3);
    assertThat(relayIds).isEmpty();
  }

  @Test
  void onlyALastingCutIsLogged() {
    assertWarnings(900, 0);
  }

  /** On a busy machine, a restarted node needs over 3 s to confirm its last link. */
  @Test
  void slowConnectionAfterARestartIsNotLoggedAsACut() {
    assertWarnings(3_500, 0);
  }

  @Test
  void linkThatNeverWorksAfterARestartIsLogged() {
    assertWarnings(8_000, 2);
  }

  private static void assertWarnings(int connectionDelayMillis, int expectedCount) {
    Scenario scenario = new Scenario(1, 5, 1);
    Machine restarted = scenario.getFollowers(CONTROL_GROUP_ID).getFirst();
    int slowNodeId = scenario.getLeader(CONTROL_GROUP_ID).getNodeId();
    Thread testThread = Thread.currentThread();
    List<String> lines = new ArrayList<>();
    Appender<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            if (Thread.currentThread().equals(testThread) && event.getLevel() == Level.WARN) {
              lines.add(event.getFormattedMessage());
            }
          }
        };
    Logger logger = (Logger) LoggerFactory.getLogger(RelayNetwork.class);
    appender.start();
    logger.addAppender(appender);
    try {
      restarted.stop(Termination.KILL);
      scenario.runForMillis(3_000);
      // One connection takes longer than the others, as it does on a cold node.
      scenario.network.setLinkCut(restarted.getNodeId(), slowNodeId, true);
      restarted.start();
      scenario.runForMillis(connectionDelayMillis);
      scenario.network.healLinks();
      scenario.runForMillis(3_000);
      assertThat(lines).as("warnings after a restart").hasSize(expectedCount);

      scenario.network.setLinkCut(restarted.getNodeId(), slowNodeId, true);
      scenario.runForMillis(5_000);
      assertThat(lines).hasSize(expectedCount + 2).allMatch(line -> line.contains("is cut"));
    } finally {
      logger.detachAppender(appender);
    }
  }

  /** The replayed requests would be answered, unlike the Raft messages of an old process. */
  @ParameterizedTest
  @EnumSource(End.class)
  void envelopeFromOrToAReplacedProcessIsDropped(End replacedEnd) {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine target = scenario.getLeader(CONTROL_GROUP_ID);
    Machine source = scenario.getFollowers(CONTROL_GROUP_ID).getFirst();
    Machine relay = scenario.getFollowers(CONTROL_GROUP_ID).getLast();
    List<Envelope> queries = new ArrayList<>();
    List<Envelope> answers = new ArrayList<>();
    scenario.network.addFilter((fromNodeId, _, envelope) -> {
      if (envelope.getRelayed().getEnvelope().hasStatusQuery()) {
        queries.add(envelope);
      } else if (envelope.hasNodeStatus() && fromNodeId == target.getNodeId()) {
        answers.add(envelope);
      }
      return SimulatedNetwork.Filter.PASS;
    });
    cutLink(scenario, source, Direction.BOTH);
    scenario.runForMillis(2_000);
    scenario.waitForResult(scenario.startStatusCall(source));
    scenario.deliverMessage(relay, target, queries.getFirst());
    scenario.cluster.waitUntil("two answers", () -> answers.size() == 2, Duration.ofSeconds(1));

    Machine replaced = replacedEnd == End.SOURCE ? source : target;
    replaced.stop(Termination.KILL);
    replaced.start();
    scenario.runForMillis(5_000);
    scenario.deliverMessage(relay, target, queries.getFirst());
    scenario.runForMillis(1_000);

    assertThat(answers).hasSize(2);
  }

  enum End {
    SOURCE,
    TARGET
  }

  private static void assertNoCutIsReported(Scenario scenario, Machine observer) {
    for (int sample = 0; sample < 60; sample++) {
      assertThat(scenario.getStatusProblems(observer)).doesNotContain("The link");
      scenario.runForMillis(50);
    }
  }

  private static void cutLink(Scenario scenario, Machine machine, Direction direction) {
    int leaderId = scenario.getLeader(CONTROL_GROUP_ID).getNodeId();
    scenario.network.setLinkCut(
        machine.getNodeId(), leaderId, direction != Direction.FROM_CONTROL_LEADER);
    scenario.network.setLinkCut(
        leaderId, machine.getNodeId(), direction != Direction.TO_CONTROL_LEADER);
  }
}
