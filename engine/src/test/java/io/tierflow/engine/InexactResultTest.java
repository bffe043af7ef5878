package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class InexactResultTest extends EngineFixture {
  @Test
  @ExpectedFailure(message = "the digits of an inexact result")
  void longNumberInAnUnreadPropertyKeepsNoDigits() {
    long key =
        deployAndStart(
            "{'order':{'id':1234567890123456789,'total':10}}",
            connectItems(
                START, createScript("divide", "share", "=order.total / 3"), createTask("bill")));

    assertThat(client.getVariables(key))
        .containsKey("share")
        .as("the digits of an inexact result")
        .containsEntry("share", "3.3333333333333335");
  }
}
