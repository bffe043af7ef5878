package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cold record of a scope is written only for values that later steps do not replace. */
class VolatileVariableTest extends EngineFixture {
  private static final String ORDER = "o".repeat(900);

  private long instanceKey;
  private int coldWriteCount;

  @BeforeEach
  void startLoop() {
    instanceKey =
        deployAndStart(
            "{'key':'k','order':'" + ORDER + "'}",
            connectItems(
                START,
                createNode("exclusiveGateway", "again"),
                createCatch("receive", createMessage("scan")),
                "again"));
    cluster.missProbability = 0;
    cluster.writeInterceptor =
        key -> coldWriteCount += RecordKind.getKind(key) == RecordKind.COLD_VARIABLES ? 1 : 0;
  }

  @Test
  void payloadThatEachMessageReplacesIsWrittenToTheColdRecordOnce() {
    for (int index = 0; index < 50; index++) {
      publishVariable("payload", index + "p".repeat(600));
    }
    assertThat(coldWriteCount).isEqualTo(1);
    assertThat(client.getVariables(instanceKey).get("payload")).startsWith("'49p");
  }

  @Test
  void unchangedValueIsNotWritten() {
    publishVariable("order", ORDER);
    assertThat(coldWriteCount).isZero();
  }

  @Test
  void valueThatIsNoLongerReplacedLeavesTheInstanceRecord() {
    publishVariable("order", "changed" + ORDER);
    assertThat(coldWriteCount).isZero();
    for (int index = 0; index < 10; index++) {
      publishVariable("count", "" + index);
    }
    assertThat(coldWriteCount).isEqualTo(1);
    cluster.statistics.resetCounters();
    publishVariable("count", "last");
    assertThat(cluster.statistics.writtenBytes).isLessThan(ORDER.length());
  }

  @Test
  void variablesThatMessagesDoNotReplaceLeaveTheInstanceRecord() {
    String label = "'" + "l".repeat(250) + "'";
    long createdKey = client.createInstance(PROCESS, "a", "{'key':'a','label':" + label + "}");
    assertThat(coldWriteCount).isEqualTo(1);

    long updatedKey = client.createInstance(PROCESS, "b", "{'key':'b'}");
    for (int index = 0; index < 3; index++) {
      client.publishMessage("scan", "b", 0, "{'label':'" + index + "l".repeat(250) + "'}");
    }
    client.publishMessage("scan", "b", 0, "{'label':" + label + "}");
    assertThat(coldWriteCount).isEqualTo(1);
    client.publishMessage("scan", "b", 0, "{'count':1}");
    assertThat(coldWriteCount).isEqualTo(2);

    assertThat(client.getVariables(createdKey)).containsEntry("label", label);
    assertThat(client.getVariables(updatedKey)).containsEntry("label", label);
  }

  @Test
  void randomWritesAreReadBack() {
    Map<String, String> expected = new HashMap<>(client.getVariables(instanceKey));
    for (int index = 0; index < 1_000; index++) {
      String name = "v" + cluster.random.nextInt(6);
      String value = ("" + cluster.random.nextInt(2)).repeat(300 * cluster.random.nextInt(5));
      publishVariable(name, value);
      expected.put(name, "'" + value + "'");
      assertThat(client.getVariables(instanceKey)).isEqualTo(expected);
    }
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  private void publishVariable(String name, String value) {
    client.publishMessage("scan", "k", 0, "{'" + name + "':'" + value + "'}");
    cluster.advanceTime(200_000);
  }
}
