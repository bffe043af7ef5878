package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.Requests;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.RequestBatch;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.SimulatedNetwork.Filter;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.fault.RollingUpgrade;
import io.tierflow.simulation.workload.Commands;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The machines differ in the feature levels that their builds report and accept. */
@Tag("simulation")
class UpgradeSimulationTest {
  private static final int NEXT_LEVEL = RollingUpgrade.NEXT_LEVELS.getMax();
  private static final Predicate<Envelope> METADATA =
      envelope -> envelope.getControl().hasUpdate() || envelope.getControl().hasProbeReply();

  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    new SeedRunner(seed ->
        RandomSimulation.runSeed(seed, List.of(FaultType.ROLLING_UPGRADE, FaultType.RESIZE)))
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-8")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  @Test
  void rollsBackAndForwardUnderLoadAndFinalizesInAResize() {
    Scenario scenario = new Scenario(1, 3, 2).startLoad(4);
    List<Machine> machines = scenario.cluster.getMachines();
    restartMachines(scenario, machines, RollingUpgrade.NEXT_LEVELS);
    restartMachines(scenario, machines.subList(0, 1), FeatureLevels.SUPPORTED);
    assertThat(finalizeUpgrade(scenario).getErrorMessage()).contains("node 0 has reported");
    restartMachines(scenario, machines.subList(0, 1), RollingUpgrade.NEXT_LEVELS);
    scenario.startResize(3);

    assertThat(finalizeUpgrade(scenario).getStatus()).isEqualTo(ControlResponse.Status.OK);

    scenario.finishAndVerify();
    assertThat(scenario.cluster.getRunningNodes())
        .allMatch(node -> node.core().getGateway().getFeatureLevel() == NEXT_LEVEL);
  }

  @Test
  void partitionTakesTheLevelFromAGatewayThatSawItFirst() {
    Scenario scenario = new Scenario(1, 5, 1);
    restartMachines(scenario, scenario.cluster.getMachines(), RollingUpgrade.NEXT_LEVELS);
    Machine leader = scenario.getLeader(1);
    Machine gateway = raiseLevelExceptOn(scenario, leader);
    List<Integer> responseLevels = new ArrayList<>();
    scenario.network.addFilter((_, _, envelope) -> {
      if (envelope.hasResponses()) {
        responseLevels.add(envelope.getFeatureLevel());
      }
      return Filter.PASS;
    });

    scenario.createRegister(gateway);

    assertThat(leader.getNode().core().getMetadata().getFeatureLevel()).isLessThan(NEXT_LEVEL);
    assertThat(responseLevels).containsOnly(NEXT_LEVEL);
  }

  /** It would ignore the fields that it does not know. */
  @Test
  void previousBuildExecutesNoRequestOfTheNextLevel() {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine leader = scenario.getLeader(1);
    Machine gateway = scenario.getFollowers(1).getFirst();
    long instanceKey = scenario.createRegister(gateway);
    RequestBatch.Builder batch =
        RequestBatch.newBuilder()
            .setPartitionId(1)
            .addRequests(Requests.addressToSlot(Commands.setVariable(instanceKey, "value", 7)));

    scenario.deliverMessage(
        gateway,
        leader,
        Envelope.newBuilder().setRequests(batch).setFeatureLevel(NEXT_LEVEL).build());
    scenario.runForMillis(100);
    assertThat(scenario.readRegister(gateway, instanceKey)).isZero();

    scenario.deliverMessage(gateway, leader, Envelope.newBuilder().setRequests(batch).build());
    scenario.runForMillis(100);
    assertThat(scenario.readRegister(gateway, instanceKey)).isEqualTo(7);
  }

  @Test
  void leaderThatCannotCompileADeploymentInstallsNothingOfItOrAfterIt() {
    Scenario scenario = new Scenario(1, 3, 1);
    RunningNode node = scenario.getLeader(Scenario.CONTROL_GROUP_ID).getNode();
    long installedCount = scenario.getGroup(1).getDeploymentSequence();
    String unsupportedModel =
        Commands.readModel("register").replace("<endEvent", "<complexGateway");
    for (ControlRequest deployment :
        List.of(
            Commands.deployModel("register", unsupportedModel),
            Commands.deployModels(List.of("signal-throw"), ""))) {
      node.loop()
          .execute(() -> node.core().getControlPlane().submitRequest(deployment, 20_000, _ -> {}));
      scenario.runForMillis(6_000);
    }

    assertThat(scenario.getGroup(1).getDeploymentSequence()).isEqualTo(installedCount);
    assertThat(scenario.getStatusProblems(scenario.getLeader(1)))
        .contains("installed 1 of 3 deployments", "cannot compile it", "complexGateway 'end'");
    assertThat(scenario.createRegister(scenario.getLeader(1)))
        .as("an instance of the previous version")
        .isPositive();
  }

  /** Returns a machine that has the new level. */
  private static Machine raiseLevelExceptOn(Scenario scenario, Machine excluded) {
    scenario.network.addFilter((_, toNodeId, envelope) ->
        toNodeId == excluded.getNodeId() && METADATA.test(envelope) ? Filter.DROP : Filter.PASS);
    Machine machine = scenario.getFollowers(1).getFirst();
    RunningNode node = machine.getNode();
    List<ControlResponse> responses = new ArrayList<>();
    node.loop()
        .execute(() ->
            node.core()
                .getControlPlane()
                .submitRequest(createRaise().build(), 20_000, responses::add));
    assertThat(scenario.waitForResult(responses).getStatus()).isEqualTo(ControlResponse.Status.OK);
    return machine;
  }

  private static void restartMachines(
      Scenario scenario, List<Machine> machines, VersionRange levels) {
    for (Machine machine : machines) {
      machine.stop(Termination.KILL);
      machine.setFeatureLevels(levels);
      machine.start();
      scenario.runForMillis(3_000);
      scenario.waitForConvergence();
    }
  }

  private static ControlResponse finalizeUpgrade(Scenario scenario) {
    return scenario.submitOperation(createRaise());
  }

  private static ControlRequest.Builder createRaise() {
    return ControlRequest.newBuilder().setRaiseFeatureLevel(NEXT_LEVEL);
  }
}
