package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.Request;
import java.util.stream.IntStream;

/**
 * One client publishes a sequence of messages to an instance, while another modifies and migrates
 * it and a timer fires. The last migration can meet a leased job.
 */
final class RepairCase extends ReportingCase {
  private final String correlationKey = random.nextBoolean() ? id : id + "-reference";
  private final int messageCount = random.nextInt(2, 12);
  private int remainingRepairCount = random.nextInt(1, 10);
  private int modificationCount;
  private int runningClientCount = 2;

  RepairCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    ObjectNode variables = Commands.createVariables(id).put("key", correlationKey).put("count", 0);
    variables.putArray("received");
    Request.Builder creation =
        Commands.createInstance(RepairCaseType.PROCESS_IDS.getFirst(), variables);
    if (random.nextBoolean()) {
      creation.getCreateInstanceBuilder().addStartElementIds("receive");
    }
    createIdempotently(
        creation,
        id,
        key -> {
          setInstanceKey(key);
          setStep("messages and repairs of " + key);
          publishMessage(1);
          repairInstance();
        });
  }

  @Override
  void verifyReport(JsonNode variables) {
    require(
        Commands.toIntegers(variables.path("received"))
            .equals(IntStream.rangeClosed(1, messageCount).boxed().toList()),
        "a repair loses and repeats no message",
        () -> variables);
    require(
        variables.path("count").asInt() == modificationCount,
        "a modification applies once",
        () -> modificationCount + " modifications, " + variables);
  }

  private void publishMessage(int value) {
    if (value == messageCount && --runningClientCount > 0) {
      return;
    }
    ObjectNode variables =
        Commands.createVariables(id).put("value", value).put("last", value == messageCount);
    client.sendUntilAnswered(
        Commands.publishMessage("event", correlationKey, LONG_TTL_MILLIS, variables),
        id + "-" + value,
        result -> {
          requireOutcome(result, Outcome.OK, "no false rejection");
          if (value < messageCount) {
            runAfterThinkTime(() -> publishMessage(value + 1));
          } else {
            client.sendUntilAnswered(createMigration(), id, _ -> finishAfterEnd());
          }
        });
  }

  private void repairInstance() {
    if (remainingRepairCount-- == 0) {
      publishMessage(messageCount);
      return;
    }
    Request.Builder request = createMigration();
    if (random.nextBoolean()) {
      modificationCount++;
      request
          .getModifyInstanceBuilder()
          .setInstanceKey(instanceKey)
          .setModification(RepairCaseType.createCountingModification());
    }
    client.sendUntilAnswered(
        request,
        id + "-" + remainingRepairCount,
        result -> {
          requireOutcome(result, Outcome.OK, "a valid repair is applied");
          runAfterThinkTime(this::repairInstance);
        });
  }

  private Request.Builder createMigration() {
    Request.Builder request = Request.newBuilder();
    request
        .getMigrateInstanceBuilder()
        .setInstanceKey(instanceKey)
        .getPlanBuilder()
        .setTargetProcessId(RepairCaseType.PROCESS_IDS.get(random.nextInt(2)))
        .setMapsEqualIds(true);
    return request;
  }
}
