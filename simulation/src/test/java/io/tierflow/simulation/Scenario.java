package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.MetadataTable;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.node.status.StatusDocument;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ClusterViewRequest;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.ConvergenceCheck;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.WorkerProfile;
import io.tierflow.simulation.workload.Workload;
import io.tierflow.simulation.workload.Workload.CaseType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A serving cluster with workers, for scripted faults. All invariants apply throughout. */
final class Scenario {
  static final int CONTROL_GROUP_ID = 0;
  static final Duration TIMEOUT = Duration.ofSeconds(120);

  /** The promised time for the leader record and the engines to catch up. */
  static final Duration CATCH_UP_LIMIT = Duration.ofSeconds(5);

  final Scheduler scheduler;
  final SimulatedCluster cluster;
  final SimulatedNetwork network;
  final Workload workload;

  Scenario(long seed, ClusterSettings settings) {
    this(seed, settings, FeatureLevels.SUPPORTED);
  }

  Scenario(long seed, ClusterSettings settings, VersionRange featureLevels) {
    scheduler = new Scheduler(seed);
    cluster = new SimulatedCluster(scheduler, settings);
    network = cluster.getNetwork();
    workload = new Workload(cluster, true);
    cluster.getMachines().forEach(machine -> machine.setFeatureLevels(featureLevels));
    cluster.getMachines().forEach(Machine::start);
    workload.deployModels();
    workload.waitForDeployment();
    cluster.requireInitCommand();
    waitForConvergence();
  }

  Scenario(long seed, int nodeCount, int partitionCount) {
    this(seed, ClusterSettings.createDefault(nodeCount, partitionCount));
  }

  /** Starts workers and all kinds of cases, and lets them run for two seconds. */
  Scenario startLoad(double casesPerSecond) {
    workload.startWorkers(4, WorkerProfile.createUnreliable());
    workload.startArrivals(List.of(CaseType.values()), casesPerSecond);
    runForMillis(2_000);
    return this;
  }

  /** Makes each restart depend on the answers of all voters, as if it followed a reboot. */
  Scenario disableTokens() {
    cluster.disableTokens();
    return this;
  }

  /** See {@link WithAndWithoutTokens}. */
  Scenario setKeepsTokens(boolean keepsTokens) {
    return keepsTokens ? this : disableTokens();
  }

  void runForMillis(long millis) {
    cluster.runFor(Duration.ofMillis(millis));
  }

  /** Waits until the group has a leader. */
  Machine getLeader(int groupId) {
    cluster.waitUntil("an election", () -> cluster.findLeader(groupId) != null, TIMEOUT);
    return cluster.getMachine(cluster.findLeader(groupId).getNodeId());
  }

  List<Machine> getFollowers(int groupId) {
    Machine leader = getLeader(groupId);
    return leader.getNode().findReplica(groupId).voters().stream()
        .map(voter -> cluster.getMachine(voter.getNodeId()))
        .filter(machine -> machine != leader)
        .toList();
  }

  void stopGracefully(Machine machine) {
    RunningNode node = machine.getNode();
    List<Boolean> results = new ArrayList<>();
    node.loop()
        .execute(() -> node.core().getReplicaLoops().handOverLeadership(() -> results.add(true)));
    waitForResult(results);
    machine.stop(Termination.KILL);
  }

  void isolateMachine(Machine machine) {
    network.isolateNodes(List.of(machine.getNodeId()));
  }

  /** Makes a cut link stop all messages between its ends, since no node learns of a relay. */
  void disableRelays() {
    dropMessages(Envelope::hasLinkReport);
  }

  /** Returns the filter, which drops the messages that satisfy {@code condition}. */
  SimulatedNetwork.Filter dropMessages(Predicate<Envelope> condition) {
    SimulatedNetwork.Filter filter =
        (_, _, envelope) ->
            condition.test(envelope) ? SimulatedNetwork.Filter.DROP : SimulatedNetwork.Filter.PASS;
    network.addFilter(filter);
    return filter;
  }

  void deliverMessage(Machine sender, Machine receiver, Envelope envelope) {
    RunningNode node = receiver.getNode();
    node.loop().execute(() -> node.core().onMessage(sender.getNodeId(), envelope));
  }

  /** Starts one call through {@code gateway}. The list receives its result. */
  List<CallResult> startCall(Machine gateway, Request.Builder request) {
    List<CallResult> results = new ArrayList<>();
    RunningNode node = gateway.getNode();
    node.loop()
        .execute(() ->
            node.core()
                .getGateway()
                .submitRequest(Requests.addressToSlot(request), 20_000, null, results::add));
    return results;
  }

  <T> T waitForResult(List<T> results) {
    cluster.waitUntil("a call", () -> !results.isEmpty(), TIMEOUT);
    return results.getFirst();
  }

  CallResult callGateway(Machine gateway, Request.Builder request) {
    return waitForResult(startCall(gateway, request));
  }

  /** Returns the key of a new instance that only holds variables. */
  long createRegister() {
    List<CallResult> results = new ArrayList<>();
    String id = "register-at-" + scheduler.getNowNanos();
    workload.getClient().sendUntilAnswered(Commands.createRegister(id), id, results::add);
    return waitForResult(results).response().getInstance().getInstanceKey();
  }

  long createRegister(Machine gateway) {
    return createRegister(gateway, 0);
  }

  long createRegister(Machine gateway, int slot) {
    return createInSlot(gateway, Commands.createRegister("register"), slot).getInstanceKey();
  }

  InstanceView createInSlot(Machine gateway, Request.Builder creation, int slot) {
    List<CallResult> results = new ArrayList<>();
    RunningNode node = gateway.getNode();
    Request request = creation.setSlot(slot).build();
    node.loop()
        .execute(() -> node.core().getGateway().submitRequest(request, 20_000, null, results::add));
    return waitForResult(results).response().getInstance();
  }

  void writeRegister(Machine gateway, long instanceKey, int value) {
    assertThat(callGateway(gateway, Commands.setVariable(instanceKey, "value", value)).outcome())
        .isEqualTo(Outcome.OK);
  }

  int readRegister(Machine gateway, long instanceKey) {
    return Commands.getVariable(callGateway(gateway, Commands.getInstance(instanceKey)), "value");
  }

  ControlResponse submitOperation(ControlRequest.Builder request) {
    List<ControlResponse> responses = new ArrayList<>();
    workload.getClient().sendControlUntilAnswered(request.build(), responses::add);
    return waitForResult(responses);
  }

  /** Starts {@code tierflow status} on {@code machine}. The list receives its result. */
  List<ClusterView> startStatusCall(Machine machine) {
    List<ClusterView> views = new ArrayList<>();
    RunningNode node = machine.getNode();
    node.loop()
        .execute(() ->
            node.core().collectClusterView(ClusterViewRequest.getDefaultInstance(), views::add));
    return views;
  }

  String getStatusProblems(Machine machine) {
    return StatusDocument.renderJson(waitForResult(startStatusCall(machine)))
        .get("problems")
        .toString();
  }

  Group getGroup(int groupId) {
    return MetadataTable.GROUPS.findRow(cluster.getNewestMetadata(), groupId);
  }

  /** Starts a new machine and adds it to the cluster. */
  Machine addNewNode() {
    Machine machine = cluster.addMachine();
    machine.start();
    addNode(machine);
    return machine;
  }

  void addNode(Machine machine) {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    request
        .getAddNodeBuilder()
        .setNodeId(machine.getNodeId())
        .setClusterAddress(ClusterSettings.getClusterAddress(machine.getNodeId()));
    submitOperation(request);
  }

  void startResize(int partitionCount) {
    submitOperation(
        ControlRequest.newBuilder()
            .setResize(ControlRequest.Resize.newBuilder().setPartitionCount(partitionCount)));
  }

  /** Requires that the record and the engines match within the promised time, and returns it. */
  Duration waitForRecord(Machine... brokenMachines) {
    return cluster.waitUntilEmpty(
        "the leader record", createCheck(brokenMachines)::findRecordMismatches, CATCH_UP_LIMIT);
  }

  void waitForConvergence(Machine... brokenMachines) {
    cluster.waitUntilEmpty("convergence", createCheck(brokenMachines)::findProblems, TIMEOUT);
  }

  /** Requires that every case ends with the right result, and that the cluster settles. */
  void finishAndVerify(Machine... brokenMachines) {
    workload.finishAndVerify(TIMEOUT);
    waitForConvergence(brokenMachines);
  }

  private ConvergenceCheck createCheck(Machine... brokenMachines) {
    return new ConvergenceCheck(
        cluster, Stream.of(brokenMachines).map(Machine::getNodeId).collect(Collectors.toSet()));
  }
}
