package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.LeasedJob;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cycle whose interval is computed from the clock is evaluated again after each firing. */
class ComputedCycleTest extends EngineFixture {
  private final long startMillis = cluster.nowMillis;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesAtEachComputedDateAndEndsAfterTheLast(boolean isStartEvent) {
    startCycle(
        isStartEvent,
        "=cycle((if %s > now() then %s else %s) - now())"
            .formatted(formatDate(3), formatDate(3), formatDate(20)));

    assertThat(listFiringSeconds(10)).containsExactly(3);
    restartPartitions();
    assertThat(listFiringSeconds(60)).containsExactly(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsWithANullResult(boolean isStartEvent) {
    startCycle(isStartEvent, "=if %s > now() then \"R/PT4S\" else null".formatted(formatDate(10)));

    assertThat(listFiringSeconds(30)).containsExactly(4, 8, 12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsItsRepetitionsAcrossEvaluations(boolean isStartEvent) {
    startCycle(isStartEvent, "=cycle(2, now() + duration(\"PT4S\") - now())");

    assertThat(listFiringSeconds(30)).containsExactly(4, 8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cycleWithAComputedStartKeepsThatStart(boolean isStartEvent) {
    startCycle(isStartEvent, "=\"R/\" + string(now() + duration(\"PT2S\")) + \"/PT10S\"");

    assertThat(listFiringSeconds(30)).containsExactly(2, 12, 22);
  }

  @Test
  void cycleThatDoesNotReadTheClockKeepsItsInterval() {
    long key = startCycle(false, "=cycle(duration(interval))");
    client.setVariables(key, "{'interval':'PT1S'}");

    assertThat(listFiringSeconds(10)).containsExactly(4, 8);
  }

  @Test
  void malformedResultRaisesAnIncidentThatKeepsTheFiring() {
    long key = startCycle(false, "=if now() != null then \"R/\" + interval else null");
    client.setVariables(key, "{'interval':'soon'}");
    assertThat(listFiringSeconds(10)).isEmpty();

    client.setVariables(key, "{'interval':'PT7S'}");
    client.resolveIncident(client.getIncident(key).getIncidentKey());

    assertThat(client.activateJobs("work")).hasSize(1);
    assertThat(listFiringSeconds(20)).containsExactly(17);
  }

  @Test
  void malformedResultOfAStartEventIsReportedAndRetried() {
    List<RuntimeException> failures = new ArrayList<>();
    cluster.taskFailureListener = failures::add;
    startCycle(
        true,
        "=if now() in [%s..%s] then \"soon\" else \"R/PT4S\""
            .formatted(formatDate(3), formatDate(20)));

    assertThat(listFiringSeconds(20)).containsExactly(4);
    assertThat(failures)
        .isNotEmpty()
        .allMatch(failure -> failure.getMessage().contains("has no valid timer"));
    assertThat(listFiringSeconds(40)).isNotEmpty();
  }

  /** Returns the key of the instance with the boundary event, or 0. */
  private long startCycle(boolean isStartEvent, String cycle) {
    String timer = createTimer("timeCycle", cycle);
    if (isStartEvent) {
      client.deployResource(
          Models.createProcess(
              PROCESS, connectItems(createNode("startEvent", "start", timer), createTask("work"))));
      return 0;
    }
    return deployAndStart(
        "{'interval':'PT4S'}",
        connectItems(START, createTask("wait")),
        connectItems(createBoundary("reminder", "wait", false, timer), createTask("work")));
  }

  /**
   * Runs until {@code endSecond}, and returns the seconds since the start at which jobs appeared.
   */
  private List<Integer> listFiringSeconds(int endSecond) {
    List<Integer> seconds = new ArrayList<>();
    while (cluster.nowMillis - startMillis < endSecond * 1_000L) {
      cluster.runFor(100);
      for (LeasedJob job : client.activateJobs("work")) {
        seconds.add((int) ((cluster.nowMillis - startMillis) / 1_000));
        client.completeJob(job, "{}");
      }
    }
    return seconds;
  }

  private String formatDate(int second) {
    return "date and time(\"%s\")".formatted(Instant.ofEpochMilli(startMillis).plusSeconds(second));
  }
}
