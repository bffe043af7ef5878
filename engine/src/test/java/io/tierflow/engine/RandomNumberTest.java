package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.Request;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RandomNumberTest extends EngineFixture {
  /** Each partition has its own key counter, so only the slot and the time tell two keys apart. */
  @Test
  void slotsWithEqualKeyCountersDrawDifferentNumbers() {
    client.deployResource(
        createProcess(PROCESS, connectItems(START, createScript("draw", "r", "=random number()"))));
    Set<String> numbers = new HashSet<>();
    for (int index = 0; index < 2_000; index++) {
      cluster.nextCounter = Keys.FIRST_COUNTER;
      cluster.nowMillis += 2;
      Request.Builder request = client.createInstanceRequest(PROCESS, "", "{}").setSlot(index * 8);
      ByteString variables = client.sendAndExpectOk(request).getInstance().getVariables();
      numbers.add(TestClient.parseVariables(variables).get("r"));
    }

    assertThat(numbers).hasSize(2_000);
  }
}
