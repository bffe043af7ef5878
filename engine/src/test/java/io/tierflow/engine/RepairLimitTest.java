package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static io.tierflow.engine.RepairClient.createMove;
import static io.tierflow.engine.RepairClient.createPlan;
import static io.tierflow.engine.RepairClient.selectId;
import static io.tierflow.protocol.schema.Response.Status.FAILED_PRECONDITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.Activation;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Modification;
import io.tierflow.protocol.schema.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An instruction applies to each instance of its element, which multiplies its memory and reads.
 */
class RepairLimitTest extends EngineFixture {
  private final RepairClient repair = new RepairClient(client);

  @Test
  void copiesOfVariablesAreBoundedAndAScopeGetsOne() {
    long key = startLoop(100, createTask("label"), createTask("pack"));
    Modification.Builder move = createMove("label", "pack");
    Activation.ScopedVariables.Builder variables =
        move.getMovesBuilder(0)
            .getTargetBuilder()
            .addVariablesBuilder()
            .setScopeId("pack")
            .setVariables(TestClient.toJson("{'manifest':'" + "x".repeat(300_000) + "'}"));

    repair.assertRejected(
        key, repair.createModifyRequest(key, move), FAILED_PRECONDITION, "bytes of variables");
    variables.clearScopeId();
    repair.modifyInstance(key, move);

    assertThat(client.getVariables(key)).containsKey("manifest");
  }

  @Test
  void repairBeyondTheWriteLimitIsRefused() {
    long key = startLoop(100, createTask("label"), createTask("pack"));
    client.queryInstance(key);
    cluster.maxTransactionBytes = 2_000;

    repair.assertRejected(
        key,
        repair.createModifyRequest(key, createMove("label", "pack")),
        FAILED_PRECONDITION,
        "writes more than");
  }

  @Test
  void newWaitsOfAMigrationAreBounded() {
    long key = startLoop(400, createTask("label"));
    String timers =
        IntStream.range(0, 80)
            .mapToObj(index ->
                createBoundary("late" + index, "label", false, createTimer("timeDuration", "P1D")))
            .collect(Collectors.joining());
    long targetKey = repair.deployProcess(PROCESS, createModel(timers, createTask("label")));

    repair.assertRejected(
        key,
        repair.createMigrateRequest(key, createPlan(targetKey)),
        FAILED_PRECONDITION,
        "elements and waits");
  }

  @ParameterizedTest
  @MethodSource("listWaitingElements")
  void largeRepairReadsInFewRounds(String element) {
    long key = startLoop(500, element);
    long targetKey = repair.deployProcess(PROCESS, createModel("", element, createTask("added")));
    cluster.missProbability = 1;
    cluster.statistics.resetCounters();

    repair.migrateInstance(key, targetKey);
    repair.modifyInstance(key, Modification.newBuilder().addSkips(selectId("x")));

    assertThat(cluster.statistics.maxAttemptCount).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "field0"})
  void localVariablesArePrefetchedOnlyWithinReservedMemory(String addedExpression) {
    long key = startLoop(40, createTask("x"));
    String draft =
        IntStream.range(0, 100)
            .mapToObj(index -> "'field%d':'%s'".formatted(index, "x".repeat(1_000)))
            .collect(Collectors.joining(",", "{", "}"));
    setLocalVariablesOfJobs(key, draft);
    String added = createTask("added", createMappings("input y=" + addedExpression));
    long targetKey = repair.deployProcess(PROCESS, createModel("", createTask("x"), added));
    cluster.missProbability = 1;
    cluster.statistics.resetCounters();

    repair.migrateInstance(key, targetKey);
    repair.modifyInstance(key, Modification.newBuilder().addSkips(selectId("x")));

    assertThat(cluster.maxUnreservedPrefetchBytes).isLessThan(500_000);
    assertThat(cluster.statistics.maxAttemptCount).isLessThan(30);
  }

  @Test
  void batchFilterReadsLocalVariablesInFewRounds() {
    long key = startLoop(300, createTask("x"));
    setLocalVariablesOfJobs(key, "{'draft':'%s'}".formatted("x".repeat(1_000)));
    Request.Builder request =
        repair.createCancelBatchRequest("draft", FilterCondition.Operator.IS_PRESENT);
    cluster.missProbability = 1;
    cluster.statistics.resetCounters();

    client.sendAndExpectOk(request);
    cluster.runFor(30_000);

    assertThat(client.isRunning(key)).isFalse();
    assertThat(cluster.statistics.maxAttemptCount).isLessThan(60);
  }

  /** Each confirmation of a new wait rewrites the instance's record, which must stay small. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void movedWaitsSpillTheirClosesAndTakeEachMessageOnce(int featureLevel) {
    cluster.featureLevel = featureLevel;
    long key = startLoop(200, createCatch("x", createMessage("scan")), createTask("after"));
    List<ByteString> writtenKeys = new ArrayList<>();
    cluster.writeInterceptor = writtenKeys::add;
    Modification.Builder move = createMove("x", "x");
    move.getMovesBuilder(0).setAncestorRule(ElementMove.AncestorRule.INFERRED);
    cluster.missProbability = 0.2;

    repair.modifyInstance(key, move);
    for (int count = 0; count < 3; count++) {
      client.publishMessage("scan", "remote", 0, "{}");
    }

    assertThat(client.activateJobs("after")).hasSize(3);
    assertThat(writtenKeys.stream().anyMatch(RecordKind.HELD_CLOSES::isKindOf))
        .isEqualTo(featureLevel == 5);
    assertThat(cluster.values.keySet()).noneMatch(RecordKind.HELD_CLOSES::isKindOf);
  }

  static List<String> listWaitingElements() {
    return List.of(
        createNode("userTask", "x", createExtensions("<zeebe:userTask/>")),
        createTask("x", createMappings("input y=" + InstanceDriver.FAILING)),
        createCatch("x", createMessage("scan")));
  }

  private void setLocalVariablesOfJobs(long key, String variables) {
    for (LeasedJob job : client.activateJobs("x")) {
      Request.Builder request = client.startRequestForKey(key);
      request
          .getSetVariablesBuilder()
          .setElementInstanceKey(job.getElementInstanceKey())
          .setLocal(true)
          .setVariables(TestClient.toJson(variables));
      client.sendAndExpectOk(request);
    }
  }

  private long startLoop(int itemCount, String... elements) {
    requireDefaultBudget();
    cluster.missProbability = 0;
    long key =
        deployAndStart(
            "{'key':'remote','items':" + formatRange(itemCount) + "}", createModel("", elements));
    client.queryInstance(key);
    return key;
  }

  private static String createModel(String boundaryEvents, String... elements) {
    String[] items =
        Stream.concat(Stream.of(createNode("startEvent", "in")), Arrays.stream(elements))
            .toArray(String[]::new);
    return connectItems(
        START,
        createNode(
            "subProcess", "each", createLoop(false, "", ""), connectItems(items), boundaryEvents));
  }
}
