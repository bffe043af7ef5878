package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A key resolves to its own instance, whichever other instances a transaction has loaded. */
class KeyResolutionTest extends EngineFixture {
  /** The sizes cover each offset of the second instance's first task in a block of keys. */
  @Test
  void userTasksOfTwoLargeInstancesInOneSlotCanBeCompleted() {
    String tasks =
        createNode(
            "userTask", "review", createExtensions("<zeebe:userTask/>"), createLoop(false, "", ""));
    client.deployResource(createProcess(PROCESS, connectItems(START, createTask("begin"), tasks)));
    for (int count = 20; count < 84; count += 7) {
      String variables = "{'items':" + formatRange(count) + "}";
      long firstKey = client.createInstance(PROCESS, "k", variables);
      long secondKey = client.createInstance(PROCESS, "k", variables);
      for (long key : List.of(firstKey, secondKey)) {
        long jobKey = listElements(key).getFirst().getJobKey();
        client.sendAndExpectOk(client.createCompleteRequest(jobKey, "{}"));
      }

      for (ElementView task : listElements(secondKey).subList(1, count + 1).reversed()) {
        Request.Builder request = client.startRequestForKey(secondKey);
        request.getCompleteUserTaskBuilder().setUserTaskKey(task.getElementInstanceKey());
        client.sendAndExpectOk(request);
      }

      assertThat(client.isRunning(secondKey)).isFalse();
      assertThat(listElements(firstKey)).hasSize(count + 1);
    }
  }

  private List<ElementView> listElements(long key) {
    return client.queryInstance(key).getInstance().getActiveElementsList();
  }
}
