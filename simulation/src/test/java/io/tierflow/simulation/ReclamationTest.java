package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.start.StartTimers;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.node.core.NodeCore;
import io.tierflow.partition.compression.DecompressingReader;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedFileStore;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.ReclamationCaseType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deleted definition leaves every disk, but only after the last record that needs it. */
@Tag("simulation")
class ReclamationTest {
  private static final String MARKER = "<!-- reclaimable -->";
  private static final int SEVERAL_SCANS_MILLIS = 15_000;

  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    List<FaultType> faultTypes =
        List.of(FaultType.RESIZE, FaultType.KILL, FaultType.SLOT_COMMAND_DELAY);
    new SeedRunner(seed ->
        RandomSimulation.runSeed(
            seed, faultTypes, ReclamationCaseType.values(), List.of("register")))
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-16")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void instanceKeepsItsDefinitionAcrossResizesAndRestarts(boolean isInMailbox) {
    Scenario scenario = new Scenario(1, 3, 2);
    long definitionKey = deployVersion(scenario, "child", MARKER);
    if (isInMailbox) {
      scenario.waitForResult(sendRequest(scenario, createChild()));
    } else {
      createChildInSlot(scenario, Slots.COUNT - 1);
    }
    deleteVersion(scenario, definitionKey);

    for (int partitionCount : List.of(4, 1)) {
      scenario.runForMillis(SEVERAL_SCANS_MILLIS);
      resizeCluster(scenario, partitionCount);
    }
    restartCluster(scenario);

    correlateMessage(scenario, "event", "key");
    waitForRemoval(scenario);
  }

  /** The empty page of a failed read must not count as the end of the scanned range. */
  @Test
  void instanceKeepsItsDefinitionIfTheScanMeetsDamage() {
    Scenario scenario = new Scenario(1, 3, 1);
    long definitionKey = deployVersion(scenario, "child", MARKER);
    createChildInSlot(scenario, Slots.COUNT - 1);
    SimulatedKeyValueStore store = scenario.getLeader(1).getDisk().getState().getStores().get(1);
    store.failSnapshotScans();
    deleteVersion(scenario, definitionKey);

    scenario.runForMillis(SEVERAL_SCANS_MILLIS);
    assertThat(findCopies(scenario, MARKER)).anyMatch(copy -> copy.startsWith("group 1"));
    assertThat(store.isDamaged()).isTrue();
    restartCluster(scenario);

    correlateMessage(scenario, "event", "key");
    waitForRemoval(scenario);
  }

  @Test
  void removalReplacesAnUnreadableFile() {
    Scenario scenario = new Scenario(1, 3, 1);
    deployVersion(scenario, "child", "");
    long definitionKey = deployVersion(scenario, "child", MARKER);
    scenario.runForMillis(2_000);
    SimulatedFileStore files = scenario.getFollowers(1).getFirst().getDisk().getMetadataFiles();
    String name =
        "deployment-"
            + files.listFiles().stream().filter(file -> file.startsWith("deployment-")).count();
    files.makeUnreadable(name);

    deleteVersion(scenario, definitionKey);
    scenario.runForMillis(SEVERAL_SCANS_MILLIS);

    try (FileStore.File file = files.openFile(name)) {
      assertThat(file.tryRead(0, ByteBuffer.allocate(1))).isTrue();
    }
    assertThat(findCopies(scenario, MARKER)).isEmpty();
  }

  /** That file places the process's creations with an idempotency key. */
  @Test
  @ExpectedFailure(message = "copies of version 1")
  void deletedFirstVersionLeavesEveryDisk() {
    Scenario scenario = new Scenario(1, 3, 1);
    String model = Commands.readModel("register").replace("register", "unique");
    long definitionKey = deployModel(scenario, "unique", model + MARKER);
    deployModel(scenario, "unique", model);
    scenario.runForMillis(2_000);

    deleteVersion(scenario, definitionKey);
    scenario.runForMillis(SEVERAL_SCANS_MILLIS);

    assertThat(findCopies(scenario, MARKER)).as("copies of version 1").isEmpty();
  }

  /** The last called instance has a record of its own, apart from its parent's. */
  @Test
  void calledInstanceKeepsItsDefinition() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.submitOperation(
        Commands.deployModel(
            "parent",
            Commands.readModel("parent")
                .replace("\"child\"", "'=if key = \"last\" then \"deletable\" else \"child\"'"))
            .toBuilder());
    deployVersion(scenario, "deletable", "");
    long definitionKey = deployVersion(scenario, "deletable", MARKER);
    ObjectNode variables = Commands.createVariables("");
    IntStream.range(0, 20).forEach(index -> variables.withArray("keys").add("key" + index));
    variables.withArray("keys").add("last");
    scenario.waitForResult(sendRequest(scenario, Commands.createInstance("parent", variables)));
    deleteVersion(scenario, definitionKey);

    scenario.runForMillis(SEVERAL_SCANS_MILLIS);
    restartCluster(scenario);

    correlateMessage(scenario, "finish", "last");
    waitForRemoval(scenario);
  }

  @Test
  void pendingStartsKeepTheirDefinition() {
    Scenario scenario = new Scenario(1, 3, 8);
    deployVersion(scenario, "deletable", "");
    long definitionKey = deployVersion(scenario, "deletable", MARKER);
    SimulatedNetwork.Filter loss =
        scenario.dropMessages(
            envelope -> envelope.getSlotCommands().toString().contains("start-payload"));
    Request.Builder start =
        Commands.publishMessage(
            "deletable", "", 0, Commands.createVariables("start-payload").put("key", "key"));
    List<CallResult> publication = sendRequest(scenario, start);
    // A start for a slot on the sender's node does not pass the filter.
    for (scenario.runForMillis(500); !publication.isEmpty(); scenario.runForMillis(500)) {
      correlateMessage(scenario, "finish", "key");
      publication = sendRequest(scenario, start);
    }
    deleteVersion(scenario, definitionKey);

    scenario.runForMillis(SEVERAL_SCANS_MILLIS);
    assertThat(publication).isEmpty();
    scenario.network.removeFilter(loss);
    scenario.waitForResult(publication);

    correlateMessage(scenario, "finish", "key");
    waitForRemoval(scenario);
  }

  /** The deletion of version 3 has restored version 2, which the new partition skips. */
  @Test
  void newPartitionFindsTheLatestVersionAmongRemovedOnes() {
    Scenario scenario = new Scenario(1, 3, 1);
    long secondKey = deployVersion(scenario, "child", MARKER);
    long thirdKey = deployVersion(scenario, "child", "<!-- in use -->");
    createChildInSlot(scenario, 0);
    deleteVersion(scenario, thirdKey);
    deleteVersion(scenario, secondKey);
    waitForRemoval(scenario);

    scenario.addNewNode();
    resizeCluster(scenario, 2);
    restartCluster(scenario);

    for (int slot : List.of(0, Slots.COUNT - 1)) {
      assertThat(createChildInSlot(scenario, slot).getDefinition().getVersion()).isEqualTo(1);
    }
    assertThat(findCopies(scenario, MARKER)).isEmpty();
    deployVersion(scenario, "child", MARKER);
    assertThat(createChildInSlot(scenario, 0).getDefinition().getVersion()).isEqualTo(4);
  }

  /** A new partition skips version 2, so it never updates the record of the start timers. */
  @Test
  void emptyStartTimerRecordKeepsNoDefinition() {
    Scenario scenario = new Scenario(1, 3, 1);
    String processId =
        IntStream.range(0, 100)
            .mapToObj(index -> "process" + index)
            .filter(id -> StartTimers.getSlot(id) >= Slots.COUNT / 2)
            .findFirst()
            .orElseThrow();
    String model = Commands.readModel("child").replace("child", processId);
    String timerEvent =
        "<startEvent id='timer'><timerEventDefinition><timeCycle>R/PT1H</timeCycle>"
            + "</timerEventDefinition></startEvent>";
    deployModel(scenario, processId, model);
    long secondKey =
        deployModel(
            scenario, processId, model.replace("</process>", timerEvent + "</process>") + MARKER);
    long thirdKey = deployModel(scenario, processId, model + "<!-- third -->");
    deleteVersion(scenario, secondKey);
    waitForRemoval(scenario);
    resizeCluster(scenario, 2);

    deleteVersion(scenario, thirdKey);

    waitForRemoval(scenario, "<!-- third -->");
  }

  @Test
  void instanceThatARestoreBringsBackKeepsItsDefinitionWhenItMoves() {
    Scenario scenario =
        new Scenario(1, ClusterSettings.createDefault(3, 2).withReplicationFactor(1));
    long definitionKey = deployVersion(scenario, "child", MARKER);
    long instanceKey = createChildInSlot(scenario, Slots.COUNT - 1).getInstanceKey();
    Machine owner = scenario.getLeader(2);
    MachineDisk backup = owner.getDisk().createCopy();
    scenario.callGateway(owner, Commands.cancelInstance(instanceKey));
    deleteVersion(scenario, definitionKey);
    waitForRemoval(scenario);

    owner.stop(Termination.KILL);
    owner.getDisk().restoreFrom(backup);
    scenario.cluster.forgetHistory();
    owner.start();
    scenario.runForMillis(5_000);
    resizeCluster(scenario, 1);
    scenario.writeRegister(owner, instanceKey, 1);
    assertThat(scenario.readRegister(owner, instanceKey)).isEqualTo(1);
    resizeCluster(scenario, 3);
    restartCluster(scenario);

    assertThat(scenario.readRegister(owner, instanceKey)).isEqualTo(1);

    BackupScenario backups = new BackupScenario(scenario);
    backups.restoreInto(ClusterSettings.createDefault(3, 2), backups.createBackup());
    assertThat(BackupCutTest.readValue(backups, instanceKey)).isEqualTo(1);
  }

  /** Returns the definition key. */
  private static long deployVersion(Scenario scenario, String processId, String suffix) {
    String model =
        Commands.readModel(processId)
            .replace("PROCESS_ID", processId)
            .replace("KEY_VARIABLE", "key");
    return deployModel(scenario, processId, model + suffix);
  }

  private static long deployModel(Scenario scenario, String processId, String model) {
    return scenario
        .submitOperation(Commands.deployModel(processId, model).toBuilder())
        .getDeployment()
        .getResources(0)
        .getProcesses(0)
        .getDefinitionKey();
  }

  private static void deleteVersion(Scenario scenario, long definitionKey) {
    scenario.submitOperation(ControlRequest.newBuilder().setDeleteDefinitionKey(definitionKey));
  }

  private static Request.Builder createChild() {
    return Commands.createInstance("child", Commands.createVariables("").put("key", "key"));
  }

  private static InstanceView createChildInSlot(Scenario scenario, int slot) {
    return scenario.createInSlot(scenario.cluster.getMachine(0), createChild(), slot);
  }

  private static List<CallResult> sendRequest(Scenario scenario, Request.Builder request) {
    List<CallResult> results = new ArrayList<>();
    scenario
        .workload
        .getClient()
        .sendUntilAnswered(request, "at-" + scenario.scheduler.getNowNanos(), results::add);
    return results;
  }

  private static void correlateMessage(Scenario scenario, String name, String key) {
    Request.Builder request = Commands.publishMessage(name, key, 0, Commands.createVariables(""));
    request.getPublishMessageBuilder().setRequireCorrelation(true);
    assertThat(scenario.waitForResult(sendRequest(scenario, request)).outcome())
        .isEqualTo(Outcome.OK);
  }

  private static void resizeCluster(Scenario scenario, int partitionCount) {
    scenario.startResize(partitionCount);
    scenario.runForMillis(1_000);
    scenario.waitForConvergence();
    assertThat(scenario.cluster.getActiveGroups()).hasSize(partitionCount + 1);
  }

  /** Also empties the caches of compiled definitions. */
  private static void restartCluster(Scenario scenario) {
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));
    scenario.cluster.getMachines().forEach(Machine::start);
    scenario.waitForConvergence();
  }

  private static void waitForRemoval(Scenario scenario) {
    waitForRemoval(scenario, MARKER);
  }

  private static void waitForRemoval(Scenario scenario, String marker) {
    assertThat(findCopies(scenario, marker)).isNotEmpty();
    scenario.cluster.waitUntilEmpty(
        "the removal", () -> findCopies(scenario, marker), Scenario.TIMEOUT);
  }

  /** Describes the stores and metadata files that contain {@code marker}. */
  private static List<String> findCopies(Scenario scenario, String marker) {
    List<String> copies = new ArrayList<>();
    for (Machine machine : scenario.cluster.getMachines()) {
      machine
          .getDisk()
          .getState()
          .getStores()
          .forEach((groupId, store) -> {
            KeyValueReader reader = groupId == 0 ? store : new DecompressingReader(store, _ -> {});
            if (store.getRecords().stream()
                .filter(record ->
                    groupId == 0
                        || record
                            .key()
                            .startsWith(RecordKind.RESOURCE.startDefinitionKey().build()))
                .anyMatch(record -> reader.get(record.key()).toStringUtf8().contains(marker))) {
              copies.add("group %d on node %d".formatted(groupId, machine.getNodeId()));
            }
          });
      NodeCore core = machine.getNode().core();
      LongStream.rangeClosed(1, core.getMetadata().getDeploymentCount())
          .mapToObj(core.getControlPlane().getDeploymentReader()::readDeployment)
          .filter(deployment -> deployment.toByteString().toStringUtf8().contains(marker))
          .forEach(_ -> copies.add("a file of node " + machine.getNodeId()));
    }
    return copies;
  }
}
