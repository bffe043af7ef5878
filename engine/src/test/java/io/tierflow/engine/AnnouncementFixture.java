package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;

import io.tierflow.protocol.Slots;

/** Models with a timer before a wait for the key "remote", and an outage of their instance. */
abstract class AnnouncementFixture extends EngineFixture {
  static final String VARIABLES = "{'key':'remote'}";
  static final String TIMER = createTimer("timeDuration", "PT10S");
  static final String DELAY = createCatch("delay", TIMER);
  static final String WAIT = createCatch("wait", createMessage("scan"));
  static final String RECEIVED = createTask("received");
  static final String SET_KEY = createScript("setKey", "key", "=\"remote\"");
  static final String CALLED_ELEMENT =
      createExtensions("<zeebe:calledElement processId='called'/>");
  static final String CALL = createNode("callActivity", "call", CALLED_ELEMENT);
  static final String PATH = connectItems(START, DELAY, WAIT, RECEIVED);

  /** Each item ends by its job or by that job's timeout. The wait follows the multi-instance. */
  void startItems(boolean isCall, int itemCount, String completionCondition) {
    String item =
        connectItems(createNode("startEvent", "itemStart"), createTask("work"))
            + createBoundary("late", "work", true, TIMER);
    client.deployResource(createProcess("called", item));
    String loop = Models.createLoop(false, "", completionCondition);
    String each =
        isCall
            ? createNode("callActivity", "each", CALLED_ELEMENT, loop)
            : createNode("subProcess", "each", loop, item);
    deployAndStart(
        "{'key':'k','items':" + formatRange(itemCount) + "}",
        connectItems(START, each, SET_KEY, WAIT, RECEIVED));
    cluster.runFor(500);
  }

  void completeItems(int itemCount) {
    client.activateJobs("work").subList(0, itemCount).forEach(job -> client.completeJob(job, "{}"));
    cluster.runFor(100);
  }

  void publishDuringOutage() {
    publishDuringOutage(() -> {});
  }

  /** The timer is due, and neither it nor any command to its instance runs. */
  void publishDuringOutage(Runnable afterPublication) {
    cluster.pauseTasks();
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("k"));
    cluster.nowMillis += 10_000;
    long callId = client.submitRequest(client.createPublishRequest("scan", "remote", 0, "{}"), 0);
    cluster.runFor(1_000);
    afterPublication.run();
    cluster.blockedSlots.clear();
    cluster.resumeTasks();
    client.waitForResponse(callId);
  }
}
