package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.testing.ExpectedFailure;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** The open cases of journal/bugs/message-without-ttl-misses-overdue-timer.md. */
class UnannouncedWaitTest extends AnnouncementFixture {
  @Test
  @ExpectedFailure(message = "jobs behind the completion condition")
  void publicationWaitsForATimerThatMeetsTheCompletionConditionAfterAnotherItem() {
    startItems(true, 3, "=numberOfCompletedInstances = 2");
    completeItems(1);

    publishDuringOutage();

    assertThat(client.activateJobs("received"))
        .as("jobs behind the completion condition")
        .hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "jobs behind both timers")
  void publicationWaitsForAKeyThatFollowsTwoOverdueTimers() {
    startItems(true, 2, "");

    publishDuringOutage();

    assertThat(client.activateJobs("received")).as("jobs behind both timers").hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "jobs behind the buffered message")
  void publicationWaitsForATimerWhoseStepTakesABufferedMessage() {
    String stop = createCatch("stopped", createMessage("stop"));
    deployAndStart(VARIABLES, connectItems(START, DELAY, stop, WAIT, RECEIVED));
    client.publishMessage("stop", "remote", MessageClient.HOUR_MILLIS, "{}");

    publishDuringOutage();

    assertThat(client.activateJobs("received")).as("jobs behind the buffered message").hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "jobs behind the key from the clock")
  void publicationWaitsForAKeyThatDependsOnTheDueTime() {
    String date = Instant.ofEpochMilli(cluster.nowMillis + 5_000).toString();
    String setKey =
        createScript(
            "setKey",
            "key",
            "=if now() > date and time(\"%s\") then \"remote\" else \"k\"".formatted(date));
    deployAndStart("{'key':'k'}", connectItems(START, DELAY, setKey, WAIT, RECEIVED));
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).as("jobs behind the key from the clock").hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "jobs of the later deployment")
  void publicationWaitsForACalledProcessThatIsDeployedAfterTheTrial() {
    deployAndStart(VARIABLES, connectItems(START, DELAY, CALL));
    cluster.runFor(100);
    client.deployResource(createProcess("called", connectItems(START, WAIT, RECEIVED)));

    publishDuringOutage();

    assertThat(client.activateJobs("received")).as("jobs of the later deployment").hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "jobs behind the long step")
  void publicationWaitsForAKeyThatFollowsSeveralTransactionsOfWork() {
    String items = createNode("task", "each", Models.createLoop(false, "", ""));
    deployAndStart(
        "{'key':'k','items':" + formatRange(2_000) + "}",
        connectItems(START, DELAY, items, SET_KEY, WAIT, RECEIVED));
    cluster.runFor(1_000);

    publishDuringOutage();
    cluster.runFor(5_000);

    assertThat(client.activateJobs("received")).as("jobs behind the long step").hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "jobs behind the signal")
  void publicationWaitsForAKeyThatIsComputedBehindASignal() {
    String signal = createNode("intermediateThrowEvent", "throw", Models.SIGNAL);
    deployAndStart("{'key':'k'}", connectItems(START, DELAY, signal, SET_KEY, WAIT, RECEIVED));
    cluster.runFor(100);

    publishDuringOutage();
    cluster.runFor(1_000);

    assertThat(client.activateJobs("received")).as("jobs behind the signal").hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "jobs of the large instance")
  void variableThatChangesInALargeInstanceIsAnnounced() {
    String idle = createNode("userTask", "idle", Models.createLoop(false, "", ""));
    long key =
        deployAndStart(
            "{'key':'old','items':" + formatRange(300) + "}",
            connectItems(START, idle),
            connectItems(
                "start",
                createTask("work"),
                createNode("parallelGateway", "fork"),
                createTask("other")),
            connectItems("fork", createSubProcess("scope", DELAY, WAIT, RECEIVED)));
    client.completeJob(client.activateJob("work"), "{}");
    client.setVariables(key, VARIABLES);
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).as("jobs of the large instance").hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "jobs behind the timer of level 4")
  void publicationWaitsForATimerFromThePreviousFeatureLevel() {
    cluster.featureLevel = 4;
    deployAndStart(VARIABLES, PATH);
    cluster.featureLevel = 5;

    publishDuringOutage();

    assertThat(client.activateJobs("received")).as("jobs behind the timer of level 4").hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "jobs behind the start timer")
  void publicationWaitsForAStartTimer() {
    String start = createNode("startEvent", "start", createTimer("timeCycle", "R1/PT10S"));
    client.deployResource(createProcess(PROCESS, connectItems(start, SET_KEY, WAIT, RECEIVED)));

    publishDuringOutage();
    cluster.runFor(1_000);

    assertThat(client.activateJobs("received")).as("jobs behind the start timer").hasSize(1);
  }
}
