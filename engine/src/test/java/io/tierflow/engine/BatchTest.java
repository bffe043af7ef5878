package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.RepairClient.createActivation;
import static io.tierflow.engine.RepairClient.createMove;
import static io.tierflow.engine.RepairClient.createPlan;
import static io.tierflow.protocol.schema.Response.Status.FAILED_PRECONDITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.BatchItem;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.BatchQuery;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.FilterCondition.Field;
import io.tierflow.protocol.schema.FilterCondition.Operator;
import io.tierflow.protocol.schema.InstanceFilter;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Modification;
import io.tierflow.protocol.schema.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchTest extends BatchFixture {
  private static final String COUNTER =
      connectItems(START, createCatch("wait", createMessage("scan")), "wait")
          + createScript("add", "count", "=count + 1");

  @Test
  void idempotencyKeySurvivesTheUpgradeAndThenCoversTheFilter() {
    cluster.featureLevel = 4;
    long earlyKey = createKeyedBatch(1, selectProcess("a"));
    // The previous release looks a repeat up without its filter.
    assertThat(createKeyedBatch(1, selectProcess("b"))).isEqualTo(earlyKey);

    cluster.featureLevel = 5;
    long laterKey = createKeyedBatch(2, selectProcess("a"));

    assertThat(createKeyedBatch(1, selectProcess("a"))).isEqualTo(earlyKey);
    assertThat(createKeyedBatch(2, selectProcess("a").setIncludesCalledInstances(true)))
        .isEqualTo(laterKey)
        .isNotEqualTo(earlyKey);
    assertThat(createKeyedBatch(2, selectProcess("b"))).isNotIn(earlyKey, laterKey);
    assertThat(createKeyedBatch(3, selectProcess("a"))).isNotIn(earlyKey, laterKey);
  }

  /** An unknown operator, which a gateway refuses, stands for any defect of a matcher. */
  @Test
  void batchWhoseMatcherFailsStopsNoPartitionAndCanBeCancelled() {
    long instanceKey = deployAndStart("{}", TWO_TASKS);
    List<RuntimeException> failures = new ArrayList<>();
    cluster.taskFailureListener = failures::add;
    long batchKey =
        createBatch(
            select(FilterCondition.newBuilder().setField(Field.BUSINESS_ID).setOperatorValue(99))
                .setCancel(true));
    cluster.runFor(3_000);

    client.sendAndExpectOk(createModeRequest(batchKey, BatchMode.CANCEL));

    assertOutcome(waitForEnd(batchKey), BatchView.State.CANCELED, 0, 0);
    assertThat(failures)
        .as("a node survives only a failure that precedes the commit")
        .isNotEmpty()
        .flatMap(failure -> List.of(failure.getStackTrace()))
        .noneMatch(frame -> frame.getMethodName().equals("commitTransaction"));
    assertThat(client.isRunning(instanceKey)).isTrue();
  }

  @Test
  void cancelsTheMatchingInstancesThatPrecedeIt() {
    repair.deployProcess("other", TWO_TASKS);
    repair.deployProcess(PROCESS, TWO_TASKS);
    long otherKey = client.createInstance("other", "k", "{}");
    List<Long> keys = createInstances(600, 2, "{}");
    EventReplay replay = new EventReplay(cluster);

    cluster.pauseTasks();
    long batchKey = createBatch(selectProcess(PROCESS).setCancel(true));
    long laterKey = client.createInstance(PROCESS, "key-0", "{}");
    cluster.resumeTasks();

    assertOutcome(waitForEnd(batchKey), BatchView.State.COMPLETED, 600, 0);
    assertThat(keys).noneMatch(client::isRunning);
    assertThat(List.of(otherKey, laterKey)).allMatch(client::isRunning);
    assertThat(listItems(BatchQuery.Items.newBuilder().setBatchKey(batchKey)))
        .map(BatchItem::getInstanceKey)
        .containsExactlyInAnyOrderElementsOf(keys);
    assertThat(replay.readEvents().stream().filter(Event::hasOperation))
        .hasSize(600)
        .allMatch(event -> event.getOperation().getBatchKey() == batchKey);
    List.of(otherKey, laterKey).forEach(client::cancelInstance);
    cluster.advanceTime(Duration.ofDays(7).toMillis());
    cluster.assertNoRecordRemains();
  }

  @Test
  void dryRunHasTheOutcomeOfTheMigrationAndChangesNothing() {
    repair.deployProcess(PROCESS, TWO_TASKS);
    List<Long> keys = createInstances(10, 10, "{}");
    List<Long> failingKeys = keys.subList(0, 3);
    failingKeys.forEach(key -> repair.modifyInstance(key, createMove("a", "b")));
    long targetKey = repair.deployProcess(PROCESS, connectItems(START, createTask("a")));
    client.createInstance(PROCESS, "k", "{}");
    BatchDefinition.Builder migration = selectProcess(PROCESS).setMigrate(createPlan(0));
    int pageCount = cluster.eventPages.size();

    assertOutcome(
        waitForEnd(createBatch(migration.clone().setIsDryRun(true))),
        BatchView.State.PARTIALLY_COMPLETED,
        7,
        3);
    assertThat(keys).noneMatch(key -> getDefinitionKey(key) == targetKey);
    assertThat(cluster.eventPages).hasSize(pageCount);
    long batchKey = createBatch(migration);
    repair.deployProcess(PROCESS, TWO_TASKS);

    assertOutcome(waitForEnd(batchKey), BatchView.State.PARTIALLY_COMPLETED, 7, 3);
    assertThat(keys).filteredOn(key -> getDefinitionKey(key) != targetKey).isEqualTo(failingKeys);
    assertThat(
            listItems(
                BatchQuery.Items.newBuilder()
                    .setBatchKey(batchKey)
                    .setState(BatchItem.State.FAILED)))
        .allMatch(item -> item.getErrorMessage().contains("'b' has no mapping"))
        .map(BatchItem::getKey)
        .containsExactlyInAnyOrderElementsOf(failingKeys);
  }

  @Test
  void resolvesEachIncidentOfOneKindOnce() {
    repair.deployProcess(
        PROCESS,
        connectItems(START, createNode("parallelGateway", "fork"), createTask("a")),
        connectItems("fork", createTask("b", createMappings("input x=assert(null, false)"))));
    List<Long> keys = createInstances(5, 2, "{}");
    for (LeasedJob job : client.activateJobs("a")) {
      Request.Builder failure = client.startRequestForKey(job.getElementInstanceKey());
      failure
          .getFailJobBuilder()
          .setJobKey(job.getElementInstanceKey())
          .setErrorMessage("The carrier is down");
      client.sendAndExpectOk(failure);
    }

    assertOutcome(
        waitForEnd(
            createBatch(
                select(createCondition(Field.ERROR_MESSAGE, Operator.LIKE, "*carrier*"))
                    .setResolveWithRetries(2))),
        BatchView.State.COMPLETED,
        5,
        0);
    assertThat(client.activateJobs("a")).hasSize(5).allMatch(job -> job.getRetries() == 2);
    long incidentKey = client.getIncident(keys.getFirst()).getIncidentKey();

    // These steps fail again, and their new incidents are no items.
    assertOutcome(
        waitForEnd(createBatch(selectProcess(PROCESS).setResolveWithRetries(1))),
        BatchView.State.COMPLETED,
        5,
        0);
    assertThat(client.getIncident(keys.getFirst()).getIncidentKey()).isGreaterThan(incidentKey);
  }

  @Test
  void modifiesCalledInstancesThatAreAtTheSource() {
    repair.deployProcess("child", TWO_TASKS);
    long key =
        deployAndStart(
            "{'items':" + formatRange(20) + "}",
            connectItems(
                START,
                createNode(
                    "callActivity",
                    "call",
                    createExtensions("<zeebe:calledElement processId='child'/>"),
                    createLoop(false, "", ""))));
    client.completeJob(client.activateJobs("a").getFirst(), "{}");

    assertOutcome(
        waitForEnd(createBatch(selectProcess("child").setCancel(true))),
        BatchView.State.COMPLETED,
        0,
        0);
    assertOutcome(
        waitForEnd(createBatch(BatchDefinition.newBuilder().setModify(createMove("a", "b")))),
        BatchView.State.COMPLETED,
        19,
        0);

    client.activateJobs("b").forEach(job -> client.completeJob(job, "{}"));
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void resolutionOfAnInstanceIncludesTheInstancesThatItHasCalled() {
    String failing = createTask("a", createMappings("input x=assert(null, false)"));
    String fork = connectItems(START, createNode("parallelGateway", "fork"), failing);
    repair.deployProcess("leaf", fork);
    repair.deployProcess("child", fork, connectItems("fork", createCall("leaf")));
    long rootKey = deployAndStart("{}", fork, connectItems("fork", createCall("child")));
    client.createInstance(PROCESS, "k", "{}");

    for (long key : List.of(rootKey, repair.getElementKey(rootKey, "child"))) {
      BatchDefinition.Builder resolution =
          select(createCondition(Field.INSTANCE_KEY, Operator.IN, "" + key))
              .setResolveWithRetries(1);
      assertOutcome(waitForEnd(createBatch(resolution)), BatchView.State.COMPLETED, 1, 0);
      assertOutcome(
          waitForEnd(createBatch(resolution.setIncludesCalledInstances(true))),
          BatchView.State.COMPLETED,
          key == rootKey ? 3 : 2,
          0);
    }
  }

  @Test
  void largeInstanceThatNoAlternativeMatchesIsNoItem() {
    requireDefaultBudget();
    deployAndStart(
        "{'items':" + formatRange(10_001) + "}",
        connectItems(
            START,
            createNode(
                "userTask",
                "a",
                createExtensions("<zeebe:userTask/>"),
                createLoop(false, "", ""))));
    BatchDefinition.Builder definition =
        select(createCondition(Field.HAS_INCIDENT, Operator.IN, "true"));
    definition.getFilterBuilder().addAlternatives(selectProcess("other").getFilter());

    assertOutcome(
        waitForEnd(createBatch(definition.setCancel(true))), BatchView.State.COMPLETED, 0, 0);
  }

  @Test
  void terminationOfAJoinSelectsTheInstancesThatWaitThere() {
    long key =
        deployAndStart(
            "{}",
            connectItems(START, createNode("parallelGateway", "join"), createTask("ship"), "join"));
    Modification.Builder modification =
        Modification.newBuilder()
            .addTerminations(RepairClient.selectId("join"))
            .addActivations(createActivation("ship"));

    assertOutcome(
        waitForEnd(createBatch(selectProcess(PROCESS).setModify(modification))),
        BatchView.State.COMPLETED,
        1,
        0);

    assertThat(client.getActiveElementIds(key)).containsExactly("ship");
  }

  @Test
  void onlyFourLargeBatchesRunAtATime() {
    repair.deployProcess(PROCESS, TWO_TASKS);
    createInstances(300, 1, "{}");
    cluster.requestDelayMillis = 50;
    String[] ids =
        IntStream.range(0, 10_000).mapToObj(index -> "process" + index).toArray(String[]::new);
    BatchDefinition.Builder large =
        select(createCondition(Field.PROCESS_ID, Operator.NOT_IN, ids)).setIsDryRun(true);
    List<Long> keys =
        IntStream.range(0, 6).mapToObj(_ -> createBatch(large.setCancel(true))).toList();
    long smallKey = createBatch(selectProcess(PROCESS).setCancel(true).setIsDryRun(true));

    cluster.waitUntil(() -> getBatch(smallKey).getCompletedCount() > 20);
    assertThat(keys).filteredOn(key -> getBatch(key).getCompletedCount() > 0).hasSize(4);
    cluster.requestDelayMillis = 0;

    keys.forEach(key -> assertOutcome(waitForEnd(key), BatchView.State.COMPLETED, 300, 0));
  }

  private static String createCall(String processId) {
    return createNode(
        "callActivity",
        "call",
        createExtensions("<zeebe:calledElement processId='" + processId + "'/>"));
  }

  @Test
  void filterSelectsByAttributesElementsAndVariables() {
    long first = deployAndStart("{'n':1}", TWO_TASKS);
    repair.deployProcess(PROCESS, TWO_TASKS);
    cluster.advanceTime(1_000);
    long second = client.createInstance(PROCESS, "s-2", "{'n': [2, 3]}");
    Request.Builder creation = client.createInstanceRequest(PROCESS, "s-3", "{}");
    creation
        .getCreateInstanceBuilder()
        .setBusinessId("order-3")
        .addTags("red")
        .addTags("big")
        .addStartElementIds("b");
    long third = client.sendAndExpectOk(creation).getKey();

    assertSelected(select(createCondition(Field.VERSION, Operator.IN, "1")), first);
    assertSelected(
        select(createCondition(Field.INSTANCE_KEY, Operator.IN, "" + first, "" + third)),
        first,
        third);
    assertSelected(
        select(createCondition(Field.INSTANCE_KEY, Operator.NOT_IN, "" + first)), second, third);
    assertSelected(
        select(
            createCondition(
                Field.START_TIME_MILLIS, Operator.AT_MOST, "" + (cluster.nowMillis - 1_000_000))));
    assertSelected(
        select(
            createCondition(Field.CORRELATION_KEY, Operator.LIKE, "s-?"),
            createCondition(Field.BUSINESS_ID, Operator.IS_ABSENT)),
        second);
    assertSelected(select(createCondition(Field.TAG, Operator.IN, "big")), third);
    assertSelected(select(createCondition(Field.ELEMENT_ID, Operator.IN, "a")), first, second);
    assertSelected(select(createCondition(Field.HAS_INCIDENT, Operator.IN, "true")));
    InstanceFilter.Builder filter = InstanceFilter.newBuilder();
    filter
        .addAlternativesBuilder()
        .addVariables(createCondition(Field.VARIABLE, Operator.IN, "[2,3]").setVariableName("n"));
    filter
        .addAlternativesBuilder()
        .addConditions(createCondition(Field.VERSION, Operator.AT_MOST, "1"));
    assertSelected(BatchDefinition.newBuilder().setFilter(filter), first, second);
  }

  @Test
  void variableConditionIgnoresEscapes() {
    long escaped = deployAndStart("{'city':'K\\u00f6ln'}", TWO_TASKS);
    long plain = client.createInstance(PROCESS, "k", "{'city':'Köln'}");

    for (String value : List.of("\"Köln\"", " \"K\\u00F6ln\"")) {
      BatchDefinition.Builder definition = BatchDefinition.newBuilder();
      definition
          .getFilterBuilder()
          .addVariables(
              createCondition(Field.VARIABLE, Operator.IN, value).setVariableName("city"));
      assertSelected(definition, escaped, plain);
    }
  }

  @Test
  void patternThatIsTooCostlyFailsOnlyItsItem() {
    long key = deployAndStart("{'text':'" + "a".repeat(1 << 20) + "'}", TWO_TASKS);
    client.createInstance(PROCESS, "k", "{'text':'" + "a".repeat(200) + "b'}");
    BatchDefinition.Builder definition = BatchDefinition.newBuilder().setCancel(true);
    definition
        .getFilterBuilder()
        .addVariables(
            createCondition(Field.VARIABLE, Operator.LIKE, "*" + "a".repeat(200) + "b?")
                .setVariableName("text"));

    assertOutcome(waitForEnd(createBatch(definition)), BatchView.State.PARTIALLY_COMPLETED, 1, 1);

    assertThat(client.isRunning(key)).isTrue();
  }

  @Test
  void suspendedAndCancelledBatchesChangeNothingAndCountExactly() {
    repair.deployProcess(PROCESS, COUNTER);
    List<Long> keys = createInstances(2_000, 3, "{'count':0,'key':'k'}");
    long batchKey = createBatch(createCountingBatch());
    long count = 0;

    for (BatchMode mode : List.of(BatchMode.SUSPEND, BatchMode.CANCEL)) {
      long earlierCount = count;
      client.sendAndExpectOk(createModeRequest(batchKey, BatchMode.RUN));
      cluster.waitUntil(() -> getBatch(batchKey).getCompletedCount() > earlierCount);
      client.sendAndExpectOk(createModeRequest(batchKey, mode));
      restartPartitions();
      cluster.waitUntil(() -> getBatch(batchKey).getState() != BatchView.State.ACTIVE);
      count = getBatch(batchKey).getCompletedCount();
      cluster.runFor(3_000);

      assertThat(keys.stream().mapToLong(this::getCount).sum())
          .isEqualTo(count)
          .isLessThan(keys.size());
    }

    assertOutcome(getBatch(batchKey), BatchView.State.CANCELED, count, 0);
    assertThat(client.sendRequest(createModeRequest(batchKey, BatchMode.RUN)).getStatus())
        .isEqualTo(FAILED_PRECONDITION);
  }

  @Test
  void slowsDownWhileRequestsAreDelayed() {
    repair.deployProcess(PROCESS, TWO_TASKS);
    createInstances(1_000, 1, "{}");
    cluster.requestDelayMillis = 50;
    long batchKey = createBatch(selectProcess(PROCESS).setCancel(true));

    cluster.runFor(2_000);
    assertThat(getBatch(batchKey).getCompletedCount()).isBetween(1L, 400L);
    cluster.requestDelayMillis = 0;
    cluster.runFor(2_500);

    assertOutcome(getBatch(batchKey), BatchView.State.COMPLETED, 1_000, 0);
  }

  @Test
  void defectInOneItemFailsOnlyThatItem() {
    repair.deployProcess(PROCESS, TWO_TASKS);
    List<Long> keys = createInstances(3, 1, "{}");
    cluster.taskFailureListener = _ -> {};
    cluster.writeInterceptor =
        key -> {
          if (key.equals(RecordKind.PUBLIC_KEY.createKey(keys.get(1)))) {
            throw new IllegalStateException("planted defect");
          }
        };

    assertOutcome(
        waitForEnd(createBatch(selectProcess(PROCESS).setCancel(true))),
        BatchView.State.PARTIALLY_COMPLETED,
        2,
        1);

    assertThat(keys).filteredOn(client::isRunning).containsExactly(keys.get(1));
  }

  /** At the end, every order and report arrives again, after the deletion of the cursors. */
  @Test
  void appliesOnceAcrossNewTermsMovesAndDelayedOrders() {
    repair.deployProcess(PROCESS, COUNTER);
    List<Long> keys = createInstances(300, 20, "{'count':0,'key':'remote'}");
    List<ByteString> payloads = new ArrayList<>();
    cluster.slotCommandInterceptor =
        payload -> {
          if (Records.parseRecord(SlotCommand.parser(), payload).hasBatch()) {
            payloads.add(payload);
          }
          return payload;
        };
    cluster.lossProbability = 0.1;
    cluster.duplicationProbability = 0.3;
    cluster.maxDelayMillis = 30;
    cluster.maxParkMillis = 20;

    for (long round = 1; round <= Long.getLong("models.seedCount", 4); round++) {
      long batchKey = createBatch(createCountingBatch());
      while (!Batches.hasEnded(getBatch(batchKey))) {
        injectRandomFault(batchKey);
      }
      assertOutcome(getBatch(batchKey), BatchView.State.COMPLETED, keys.size(), 0);
      client.sendAndExpectOk(createModeRequest(batchKey, BatchMode.DELETE));
      cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.BATCH));
      for (ByteString payload : List.copyOf(payloads)) {
        cluster
            .partitions
            .getFirst()
            .sendSlotCommand(cluster.random.nextInt(2) * MemoryCluster.HALF, payload);
        cluster.runFor(100);
      }
      payloads.clear();

      assertThat(keys).map(this::getCount).containsOnly(round);
      assertThat(cluster.countRecords())
          .doesNotContainKeys(RecordKind.BATCH_ITEM, RecordKind.BATCH_TASK);
    }
  }

  private void injectRandomFault(long batchKey) {
    client.submitRequest(client.createPublishRequest("scan", "remote", 0, "{}"), 0);
    cluster.runFor(cluster.random.nextInt(500));
    switch (cluster.random.nextInt(6)) {
      case 0 -> cluster.restartPartition(cluster.random.nextInt(2));
      case 1 -> cluster.moveSlots(cluster.random.nextInt(2));
      case 2 -> {
        client.sendRequest(createModeRequest(batchKey, BatchMode.SUSPEND));
        cluster.runFor(cluster.random.nextInt(300));
        client.sendRequest(createModeRequest(batchKey, BatchMode.RUN));
      }
      default -> {}
    }
  }

  private static BatchDefinition.Builder createCountingBatch() {
    return selectProcess(PROCESS)
        .setModify(createMove("wait", "wait").addActivations(createActivation("add")));
  }

  private long getCount(long instanceKey) {
    return Long.parseLong(client.getVariables(instanceKey).get("count"));
  }

  private long getDefinitionKey(long instanceKey) {
    return client.queryInstance(instanceKey).getInstance().getDefinition().getDefinitionKey();
  }

  /** Only the first instance of each placement key is embedded in a mailbox. */
  private List<Long> createInstances(int count, int placementKeyCount, String variables) {
    return IntStream.range(0, count)
        .mapToObj(
            index -> client.createInstance(PROCESS, "key-" + index % placementKeyCount, variables))
        .toList();
  }
}
