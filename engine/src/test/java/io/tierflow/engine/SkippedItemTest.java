package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createLoopTask;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.RepairClient.selectKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Modification;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An item of a loop that is skipped without a result has the output null. */
class SkippedItemTest extends EngineFixture {
  private final RepairClient repair = new RepairClient(client);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skippedItemWhoseMappingHasFailedReadsNoResultOfAnother(boolean isSequential) {
    String mapping = Models.createMappings("output cost=assert(offer, offer != null)");
    long key =
        startLoop(
            createLoop(isSequential, "outputCollection='costs' outputElement='=[item, cost]'", ""),
            mapping);
    List<LeasedJob> jobs = new ArrayList<>(client.activateJobs("x"));
    client.completeJob(jobs.getFirst(), "{'offer':7}");
    jobs.addAll(client.activateJobs("x"));
    client.completeJob(jobs.get(1), "{}");

    skipFailedItem(key);

    assertThat(client.getVariables(key)).containsEntry("costs", "[[1,7],null]");
  }

  @Test
  void skippedItemWhoseOutputElementHasFailedReadsNoResultOfAnother() {
    String output = "outputCollection='costs' outputElement='=[item, assert(cost, cost != null)]'";
    long key = startLoop(createLoop(false, output, ""));
    List<LeasedJob> jobs = client.activateJobs("x");
    client.completeJob(jobs.get(0), "{}");
    client.completeJob(jobs.get(1), "{'cost':7}");

    skipFailedItem(key);

    assertThat(client.getVariables(key)).containsEntry("costs", "[null,[2,7]]");
  }

  @Test
  void skippedItemWhoseCompletionConditionFailsHasNoOutput() {
    String loop =
        createLoop(false, "outputCollection='costs' outputElement='=[item, cost]'", "=cost > 9");
    long key = startLoop(loop);
    List<LeasedJob> jobs = client.activateJobs("x");

    repair.modifyInstance(
        key, Modification.newBuilder().addSkips(selectKey(jobs.get(0).getElementInstanceKey())));
    client.completeJob(jobs.get(1), "{'cost':7}");

    assertThat(client.getVariables(key)).containsEntry("costs", "[null,[2,7]]");
  }

  private void skipFailedItem(long key) {
    long itemKey = client.getIncident(key).getElementInstanceKey();
    repair.modifyInstance(key, Modification.newBuilder().addSkips(selectKey(itemKey)));
  }

  private long startLoop(String loop, String... extensions) {
    return deployAndStart(
        "{'items':[1,2]}",
        connectItems(START, createLoopTask("x", loop, extensions), createTask("after")));
  }
}
