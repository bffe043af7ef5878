package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.api.WorkMeter;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A transaction that runs again to raise an incident affects nothing but the failed step. */
class RerunTest extends EngineFixture {
  private static final String DELAY = createCatch("delay", createTimer("timeDuration", "PT1S"));

  @Test
  void timersFireAfterManyFailedSteps() {
    client.deployResource(createProcess("failing", connectItems(START, DELAY, createTask("work"))));
    failWrites(RecordKind.BACKLOG);
    for (int index = 0; index < 40; index++) {
      client.createInstance("failing", "k", "{}");
    }
    cluster.runFor(2_000);

    long key = deployAndStart("{}", connectItems(START, DELAY, END));
    cluster.runFor(2_000);

    assertThat(cluster.countRecords()).containsEntry(RecordKind.INCIDENT, 40);
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void jobsAreDeliveredAfterManyFailedLeases() {
    client.deployResource(createProcess(PROCESS, connectItems(START, createTask("work"))));
    for (int index = 0; index < 40; index++) {
      client.createInstance(PROCESS, "k", "{}");
    }
    failWrites(RecordKind.LEASE);
    assertThat(client.activateJobs("work")).isEmpty();
    cluster.writeInterceptor = _ -> {};

    client.createInstance(PROCESS, "k", "{}");

    assertThat(cluster.countRecords()).containsEntry(RecordKind.INCIDENT, 40);
    assertThat(client.activateJobs("work")).hasSize(1);
  }

  @Test
  void instanceTakesCallsAfterAFailedStepOfACallThatWasHeldTwice() {
    long key =
        deployAndStart(
            "{'key':'other'}",
            connectItems(START, createTask("a"), createCatch("x", createMessage("scan"))),
            connectItems("start", createTask("b"), createCatch("y", createMessage("stop"))),
            connectItems("start", createTask("c"), createTask("failing")));
    List<LeasedJob> jobs = Stream.of("a", "b", "c").map(client::activateJob).toList();
    cluster.maxDelayMillis = 100;
    long callId = 0;
    for (LeasedJob job : jobs) {
      String variables = job.equals(jobs.getLast()) ? createVariables(10_000) : "{}";
      callId =
          client.submitHeldRequest(
              client.createCompleteRequest(job.getLease().getJobKey(), variables));
    }
    client.waitForResponse(callId);

    assertThat(client.getIncident(key).getElementId()).isEqualTo("c");
    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.OK);
  }

  /** Each answer of the clock may differ from the one that an earlier run got. */
  @Test
  void incidentBelongsToTheFailedStepWhateverTheClockSays() {
    String loop = createLoop(true, "", "").replace("inputElement='item'", "");
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START,
                createScript("count", "last", "=loopCounter", loop.replace("=items", "=first")),
                createLoopTask("failing"))));
    cluster.transactionDeadline = new Random(1)::nextBoolean;
    failWrites(RecordKind.LOOP_INPUT);
    for (int count = 1; count <= 100; count++) {
      String variables = "{'first':%s,'items':%s}".formatted(formatRange(count), formatRange(100));
      long key = client.createInstance(PROCESS, "k", variables);

      assertThat(client.getIncident(key).getElementId()).isEqualTo("failing");
    }
  }

  @Test
  void rerunGetsTheClockAnswersOfTheFirstRun() {
    WorkMeter meter = new WorkMeter();
    meter.setDeadline(List.of(false, true).iterator()::next);
    List<Boolean> answers = List.of(meter.isOverdue(), meter.isOverdue());

    meter.replayClockReads();

    assertThat(List.of(meter.isOverdue(), meter.isOverdue()))
        .isEqualTo(answers)
        .containsExactly(false, true);
  }

  /** The limit is on a transaction's writes, but neither step reaches it alone. */
  @Test
  void stepGetsNoIncidentForTheWritesOfAnEarlierStep() {
    requireDefaultBudget();
    String item = "'" + "x".repeat(300) + "'";
    long key =
        deployAndStart(
            "{'items':[" + (item + ",").repeat(99) + item + "]}",
            connectItems(START, DELAY, createLoopTask("first")),
            connectItems("delay", createLoopTask("second")));
    cluster.maxTransactionBytes = 50_000;
    cluster.runFor(2_000);

    assertThat(client.queryInstance(key).getInstance().getIncidentsList()).isEmpty();
    assertThat(client.activateJobs("first")).hasSize(1);
    assertThat(client.activateJobs("second")).hasSize(1);
  }

  private static String createLoopTask(String id) {
    return createNode(
        "serviceTask", id, createExtensions(createJobType(id)), createLoop(true, "", ""));
  }

  private static String createVariables(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "'v" + index + "':0")
        .collect(Collectors.joining(",", "{", "}"));
  }
}
