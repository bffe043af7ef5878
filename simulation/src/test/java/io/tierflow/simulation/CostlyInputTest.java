package io.tierflow.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs {@link CostlyInput}s beside the usual workload. No time passes within a simulated task, so
 * the bounds are on counted work and bytes.
 */
@Tag("simulation")
class CostlyInputTest {
  private static final int MIB = 1 << 20;

  /** A run's budget, then a transaction's, then one step with its reads and writes. */
  private static final long MAX_RUN_WORK = Expression.MAX_COST + 750_000;

  /** Reads the system property simulation.seeds. */
  static LongStream getSeeds() {
    return LongStream.of(SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-2")));
  }

  private static final class Maxima implements ClusterObserver {
    long work;
    long reservedBytes;
    long envelopeBytes;
    int failureCount;
    int engineStartCount;

    @Override
    public void onCommandsRun(long runWork, long runReservedBytes) {
      work = Math.max(work, runWork);
      reservedBytes = Math.max(reservedBytes, runReservedBytes);
    }

    @Override
    public void onCommandFailed() {
      failureCount++;
    }

    @Override
    public void onEngineStarted(RunningNode node, int partitionId, long term) {
      engineStartCount++;
    }

    @Override
    public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
      envelopeBytes = Math.max(envelopeBytes, envelope.getSerializedSize());
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void boundsTheWorkAndBytesOfCostlyInput(long seed) {
    Scenario scenario = new Scenario(seed, 3, 1).startLoad(2);
    Maxima maxima = new Maxima();
    scenario.cluster.addObserver(maxima);
    RandomGenerator random = new SplittableRandom(seed);

    for (int index = 0; index < CostlyInput.KIND_COUNT; index++) {
      runInput(scenario, CostlyInput.generateInput(index, random));
    }

    scenario.finishAndVerify();
    System.out.printf(
        "Seed %d: at most %d units of work per run, %d bytes reserved, %d bytes per message%n",
        seed, maxima.work, maxima.reservedBytes, maxima.envelopeBytes);
    assertThat(maxima.work).as("work between two yields").isBetween(100_000L, MAX_RUN_WORK);
    assertThat(maxima.reservedBytes).as("bytes of parked commands").isLessThanOrEqualTo(24 * MIB);
    assertThat(maxima.envelopeBytes).as("bytes of a message between nodes").isLessThan(12 * MIB);
    assertThat(maxima.failureCount).as("failures without an incident").isZero();
    assertThat(maxima.engineStartCount).as("leader changes").isZero();
  }

  @Test
  void evaluatesACostlyExpressionOffTheLoopWithItsOwnRandomBits() {
    Scenario scenario = new Scenario(1, 3, 1);
    Maxima maxima = new Maxima();
    scenario.cluster.addObserver(maxima);

    List<InstanceView> instances = runInput(scenario, CostlyInput.createCostlyUuid());

    assertThat(instances)
        .extracting(CostlyInputTest::getResult)
        .doesNotHaveDuplicates()
        .allMatch(uuid -> uuid.length() == 38);
    assertThat(maxima.work).isLessThan(250_000);
  }

  private static String getResult(InstanceView instance) {
    return new String(
        VariableLookup.of(JsonDocuments.splitValidObject(instance.getVariables().toByteArray()))
            .getVariable("result"),
        UTF_8);
  }

  /** Returns the instances as they were before their cancellation. */
  private static List<InstanceView> runInput(Scenario scenario, CostlyInput input) {
    ControlRequest.Builder deployment = ControlRequest.newBuilder();
    deployment
        .getDeployBuilder()
        .addResourcesBuilder()
        .setName("costly.bpmn")
        .setContent(ByteString.copyFromUtf8(input.model()))
        .addProcessesBuilder()
        .setProcessId(input.processId());
    assertThat(scenario.submitOperation(deployment).getStatus())
        .isEqualTo(ControlResponse.Status.OK);
    List<String> ids =
        IntStream.range(0, input.instanceCount())
            .mapToObj(index -> input.processId() + "-" + index)
            .toList();
    List<Long> keys = ids.stream().map(id -> prepareInstance(scenario, input, id)).toList();

    callAtOnce(
        scenario,
        ids.stream()
            .map(id -> Commands.publishMessage("go", id, 60_000, Commands.createVariables(id)))
            .toList());
    scenario.runForMillis(1_500);

    List<InstanceView> instances =
        callAtOnce(scenario, keys.stream().map(Commands::getInstance).toList()).stream()
            .map(query -> query.response().getInstance())
            .toList();
    instances.forEach(instance -> checkInstance(input, instance));
    callAtOnce(scenario, keys.stream().map(Commands::cancelInstance).toList());
    return instances;
  }

  private static long prepareInstance(Scenario scenario, CostlyInput input, String id) {
    List<CallResult> creation = new ArrayList<>();
    ObjectNode variables = Commands.createVariables(id).putNull("result");
    scenario
        .workload
        .getClient()
        .sendUntilAnswered(
            Commands.createInstance(input.processId(), variables), id, creation::add);
    long key = scenario.waitForResult(creation).response().getKey();
    for (String document : input.updates()) {
      Request.Builder update = Request.newBuilder();
      update
          .getSetVariablesBuilder()
          .setElementInstanceKey(key)
          .setVariables(ByteString.copyFromUtf8(document));
      CallResult result = scenario.callGateway(scenario.cluster.getMachine(0), update);
      if (!result.isOk()) {
        assertThat(result.outcome()).isEqualTo(Outcome.INVALID_ARGUMENT);
        assertThat(result.response().getErrorMessage()).contains("limit");
      }
    }
    return key;
  }

  private static void checkInstance(CostlyInput input, InstanceView instance) {
    assertThat(instance.getIncidentsList())
        .as(input.processId())
        .allSatisfy(incident -> assertThat(incident.getErrorMessage()).contains("limit"));
    if (input.expectedResult() != null && instance.getIncidentsCount() == 0) {
      assertThat(getResult(instance)).as(input.processId()).isEqualTo(input.expectedResult());
    }
  }

  private static List<CallResult> callAtOnce(Scenario scenario, List<Request.Builder> requests) {
    List<List<CallResult>> calls =
        requests.stream()
            .map(request -> scenario.startCall(scenario.cluster.getMachine(0), request))
            .toList();
    List<CallResult> results = calls.stream().map(scenario::waitForResult).toList();
    assertThat(results).extracting(CallResult::outcome).containsOnly(Outcome.OK);
    return results;
  }
}
