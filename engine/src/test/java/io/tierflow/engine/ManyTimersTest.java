package io.tierflow.engine;

import static io.tierflow.engine.Models.SIGNAL;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An instance has more overdue timers than its partition can hold as inputs. */
@Tag("slow")
class ManyTimersTest extends EngineFixture {
  private static final int TIMER_COUNT = 101_000;
  private static final int REMOTE_SLOT = Slots.getSlotOfCorrelationKey("remote");

  private long instanceKey;

  @BeforeEach
  void startTimers() {
    cluster.missProbability = 0;
    String delays =
        createNode(
            "subProcess",
            "each",
            createLoop(false, "", ""),
            connectItems(
                createNode("startEvent", "eachStart"),
                createCatch("delay", createTimer("timeDuration", "PT10M")),
                createScript("countTimer", "next", "=if item = next then next + 1 else -1")));
    instanceKey =
        deployAndStart(
            "{'key':'remote','next':0,'items':%s}".formatted(formatRange(TIMER_COUNT)),
            connectItems(
                START,
                createNode("parallelGateway", "fork"),
                delays,
                createCatch("wait", SIGNAL),
                createTask("received")),
            connectItems(
                "fork",
                createTask("work"),
                createCatch("receive", createMessage("scan")),
                createScript("noteMessage", "firedCount", "=next")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allTimersFireInOrderBeforeALaterInput(boolean wereTimersHeld) {
    if (wereTimersHeld) {
      holdTimers();
    } else {
      cluster.nowMillis += 1_200_000;
    }

    assertThat(client.getVariables(instanceKey).get("next"))
        .isEqualTo(Integer.toString(TIMER_COUNT));
  }

  @Test
  void allTimersPrecedeALaterSignal() {
    holdTimers();
    client.broadcastSignal("alert", "{}");
    cluster.runFor(20_000);

    assertThat(client.getActiveElementIds(instanceKey)).contains("received");
  }

  @Test
  void allTimersPrecedeALaterBufferedMessage() {
    holdTimers();

    client.publishMessage("scan", "remote", MessageClient.HOUR_MILLIS, "{}");

    assertThat(client.getVariables(instanceKey).get("firedCount"))
        .isEqualTo(Integer.toString(TIMER_COUNT));
  }

  /** The timers become due while the instance is unsettled. */
  private void holdTimers() {
    long jobKey = client.activateJob("work").getLease().getJobKey();
    cluster.blockedSlots.add(REMOTE_SLOT);
    client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));
    cluster.advanceTime(1_200_000);
    cluster.runFor(1_000);
    cluster.blockedSlots.clear();
  }
}
