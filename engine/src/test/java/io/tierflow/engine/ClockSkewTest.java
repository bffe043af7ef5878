package io.tierflow.engine;

import static io.tierflow.engine.MessageClient.HOUR_MILLIS;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.SlotCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A small difference of two partitions' clocks neither adds up nor reorders an instance's waits.
 */
class ClockSkewTest extends EngineFixture {
  private static final String VARIABLES = "{'key':'remote'}";
  private static final int WAIT_COUNT = 30;

  @ParameterizedTest
  @ValueSource(strings = {"intermediateCatchEvent", "eventBasedGateway"})
  void roundTripsDoNotMoveAWaitBeforeTheStartOfItsInstance(String waitType) {
    List<String> items = new ArrayList<>(List.of(START));
    StringBuilder alternatives = new StringBuilder();
    for (int index = 0; index < WAIT_COUNT; index++) {
      String name = index % 2 == 0 ? "scan" : "stop";
      if (waitType.equals("eventBasedGateway")) {
        String flows =
            "<outgoing>choice%1$d-wait%1$d</outgoing><outgoing>choice%1$d-other%1$d</outgoing>"
                .formatted(index);
        items.add(createNode(waitType, "choice" + index, flows));
        alternatives.append(
            connectItems(
                "choice" + index,
                createCatch("other" + index, createTimer("timeDuration", "PT1H"))));
      }
      items.add(createCatch("wait" + index, createMessage(name)));
      client.publishMessage(name, "remote", HOUR_MILLIS, "{}");
    }
    items.add(createCatch("last", createMessage("scan")));
    items.add(createTask("received"));
    client.deployResource(
        createProcess(
            PROCESS, connectItems(items.toArray(String[]::new)), alternatives.toString()));
    client.publishMessage("scan", "remote", 300, "{}");
    cluster.nowMillis += 3_000;
    // Whichever clock is ahead, one direction of each round trip loses the difference.
    setSenderLead(command -> command.hasDelivery() ? 300 : 0);

    long key = client.createInstance(PROCESS, "k", VARIABLES);

    assertThat(client.getActiveElementIds(key)).containsExactly("last");
  }

  @Test
  void fasterOpenDoesNotPassAnEarlierWaitOfItsInstance() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START, createCatch("first", createMessage("scan")), createTask("received")),
            connectItems(
                "start", createTask("work"), createCatch("second", createMessage("scan")))));
    setSenderLead(command -> command.hasOpen() ? 10 : 0);
    long key = client.createInstance(PROCESS, "k", VARIABLES);
    setSenderLead(command -> command.hasOpen() ? 20 : 0);
    client.completeJob(client.activateJob("work"), "{}");

    client.publishMessage("scan", "remote", HOUR_MILLIS, "{}");

    assertThat(client.getActiveElementIds(key)).containsExactlyInAnyOrder("received", "second");
  }

  /** Makes commands seem to be sent after their arrival, so the receiver moves their times back. */
  private void setSenderLead(ToLongFunction<SlotCommand> getLeadMillis) {
    cluster.slotCommandInterceptor =
        payload -> {
          SlotCommand command = Records.parseRecord(SlotCommand.parser(), payload);
          return command.toBuilder()
              .setSentAtMillis(command.getSentAtMillis() + getLeadMillis.applyAsLong(command))
              .build()
              .toByteString();
        };
  }
}
