package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Costly expressions behind a timer neither fail an earlier step nor hide a wait. */
class AnnouncementCostTest extends AnnouncementFixture {
  /** Two of these exceed the limit of a step. */
  private static final String COSTLY_CONDITION = "count(for i in 1..45000 return i) > 0";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysBehindSeveralTimersRaiseNoIncidentAndAreAnnounced(boolean isKeyChanged) {
    String work = connectItems(START, createTask("work"));
    for (int index = 0; index < 3; index++) {
      String duration = "=duration(\"PT10S\") * " + (index == 2 ? 1 : 100);
      work +=
          connectItems(
              createBoundary("late" + index, "work", true, createTimer("timeDuration", duration)),
              createCatch("wait" + index, createMessage("scan")),
              createTask("received" + index));
    }
    String keyExpression = "=if %s then key else null".formatted(COSTLY_CONDITION);
    client.deployResource(
        createProcess(PROCESS, work)
            .replaceFirst("correlationKey='=key'", "correlationKey='" + keyExpression + "'"));
    long key = client.createInstance(PROCESS, "k", isKeyChanged ? "{'key':'old'}" : VARIABLES);
    cluster.runFor(100);
    assertThat(client.activateJobs("work")).as("jobs of the timers' task").hasSize(1);
    client.setVariables(key, VARIABLES);
    cluster.runFor(100);

    publishDuringOutage();
    cluster.runFor(1_000);

    assertThat(client.activateJobs("received2")).hasSize(1);
  }

  @Test
  void trialContinuesAfterACostlyScript() {
    String script = createScript("costly", "result", "=" + COSTLY_CONDITION);
    deployAndStart("{'key':'k'}", connectItems(START, DELAY, script, SET_KEY, WAIT, RECEIVED));
    cluster.runFor(100);

    publishDuringOutage();
    cluster.runFor(1_000);

    assertThat(client.activateJobs("received")).hasSize(1);
  }
}
