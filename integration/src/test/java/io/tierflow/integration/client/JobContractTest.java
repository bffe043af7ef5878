package io.tierflow.integration.client;

import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.search.enums.IncidentErrorType;
import io.camunda.client.api.search.enums.JobKind;
import io.camunda.client.api.search.enums.ListenerEventType;
import io.camunda.client.api.search.response.Incident;
import io.tierflow.integration.support.BothProtocolsTest;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a Zeebe worker expects of jobs. */
class JobContractTest extends BothProtocolsTest {
  @Test
  void describesTheJob() {
    var definition =
        deployModel(
                startModel()
                    .serviceTask("work", setJobType("work"))
                    .zeebeTaskHeader("région", "\"EU\"")
                    .done())
            .getProcesses()
            .getFirst();
    long instanceKey = createInstance("{'a':1,'b':2}");
    long startMillis = System.currentTimeMillis();

    ActivatedJob job =
        prepareActivation("work", 5)
            .workerName("first")
            .timeout(HOUR)
            .fetchVariables("b", "absent")
            .execute()
            .getJobs()
            .getFirst();

    assertJson(job.getVariables(), "{'b':2}");
    assertThat(job.getCustomHeaders()).isEqualTo(Map.of("région", "\"EU\""));
    assertThat(job)
        .returns(instanceKey, ActivatedJob::getProcessInstanceKey)
        .returns(definition.getProcessDefinitionKey(), ActivatedJob::getProcessDefinitionKey)
        .returns(processId, ActivatedJob::getBpmnProcessId)
        .returns("work", ActivatedJob::getElementId)
        .returns("first", ActivatedJob::getWorker)
        .returns(3, ActivatedJob::getRetries)
        .returns("<default>", ActivatedJob::getTenantId)
        .returns(JobKind.BPMN_ELEMENT, ActivatedJob::getKind)
        .returns(ListenerEventType.UNSPECIFIED, ActivatedJob::getListenerEventType);
    assertThat(job.getDeadline()).isCloseTo(startMillis + HOUR.toMillis(), within(60_000L));
    assertNoJob("work");
  }

  @Test
  void acceptsOnlyTheFirstCompletionAfterATimeout() {
    deployModel(
        startModel()
            .serviceTask("work", setJobType("work"))
            .serviceTask("next", setJobType("next"))
            .done());
    createInstance("{}");
    ActivatedJob stale = activateJob("work");
    client.newUpdateTimeoutCommand(stale).timeout(Duration.ofMillis(1)).execute();
    ActivatedJob current = activateJob("work");

    completeJob(stale, "{'winner':'stale'}");

    assertThat(current.getRetries()).isEqualTo(3);
    assertRejected(NOT_FOUND, () -> completeJob(current, "{'winner':'current'}"));
    assertRejected(NOT_FOUND, () -> client.newFailCommand(current).retries(2).execute());
    assertJson(activateJob("next").getVariables(), "{'winner':'stale'}");
    assertNoJob("next");
  }

  @Test
  void retriesAfterTheBackoffWithLocalVariables() {
    deployOneTask();
    long instanceKey = createInstance("{'a':1}");
    ActivatedJob job = activateJob("work");
    long startMillis = System.currentTimeMillis();

    client
        .newFailCommand(job)
        .retries(7)
        .retryBackoff(Duration.ofMillis(500))
        .variables(toJson("{'progress':5}"))
        .execute();
    ActivatedJob retried = activateJob("work");

    assertThat(System.currentTimeMillis() - startMillis).isGreaterThan(400);
    assertThat(retried.getRetries()).isEqualTo(7);
    assertJson(retried.getVariables(), "{'a':1,'progress':5}");
    assertJson(getInstance(instanceKey).path("variables"), "{'a':1}");
  }

  @Test
  void recoversFromAnIncident() {
    deployOneTask();
    long instanceKey = createInstance("{}");
    ActivatedJob job = activateJob("work");
    client.newFailCommand(job).retries(0).errorMessage("no stock").execute();
    Incident incident = awaitIncident(instanceKey, IncidentErrorType.JOB_NO_RETRIES);
    var resolution = client.newResolveIncidentCommand(incident.getIncidentKey());

    assertThat(incident.getErrorMessage()).isEqualTo("no stock");
    assertThat(client.newProcessInstanceGetRequest(instanceKey).execute().getHasIncident())
        .isTrue();
    assertRejected(FAILED_PRECONDITION, () -> completeJob(job, "{}"));
    assertRejected(FAILED_PRECONDITION, () -> client.newFailCommand(job).retries(1).execute());
    assertRejected(
        FAILED_PRECONDITION, () -> client.newThrowErrorCommand(job).errorCode("E").execute());
    assertRejected(
        FAILED_PRECONDITION, () -> client.newUpdateTimeoutCommand(job).timeout(HOUR).execute());
    assertRejected(FAILED_PRECONDITION, resolution::execute);
    assertRejected(
        INVALID_ARGUMENT, () -> client.newUpdateRetriesCommand(job).retries(0).execute());
    client.newUpdateRetriesCommand(job).retries(2).execute();
    assertNoJob("work");
    resolution.execute();
    assertRejected(NOT_FOUND, resolution::execute);
    assertThat(activateJob("work").getRetries()).isEqualTo(2);
    completeJob(job, "{}");
    awaitEnd(instanceKey);
  }

  @Test
  void raisesAnIncidentForAnUncaughtError() {
    deployOneTask();
    long instanceKey = createInstance("{}");

    client.newThrowErrorCommand(activateJob("work")).errorCode("E42").execute();

    Incident incident = awaitIncident(instanceKey, IncidentErrorType.UNHANDLED_ERROR_EVENT);
    assertThat(incident.getErrorMessage()).contains("E42");
    client.newResolveIncidentCommand(incident.getIncidentKey()).execute();
    completeJob(activateJob("work"), "{}");
    awaitEnd(instanceKey);
  }

  @Test
  void removesTheJobOfACancelledInstance() {
    deployOneTask();
    long instanceKey = createInstance("{}");
    ActivatedJob job = activateJob("work");

    client.newCancelInstanceCommand(instanceKey).execute();

    assertRejected(NOT_FOUND, () -> completeJob(job, "{}"));
    assertRejected(NOT_FOUND, () -> client.newCancelInstanceCommand(instanceKey).execute());
    assertRejected(NOT_FOUND, () -> client.newUpdateRetriesCommand(job).retries(1).execute());
  }

  @Test
  void validatesAnActivation() {
    assertRejected(INVALID_ARGUMENT, () -> prepareActivation("work", 0).execute());
    assertRejected(
        INVALID_ARGUMENT, () -> prepareActivation("work", 1).timeout(Duration.ZERO).execute());
    assertRejected(
        INVALID_ARGUMENT,
        () -> client.newActivateJobsCommand().jobType(" ").maxJobsToActivate(1).execute());
  }

  @Test
  void returnsTheBacklogWithoutLongPolling() {
    deployOneTask();
    var activation = prepareActivation("work", 100).requestTimeout(Duration.ofMillis(-1));
    assertThat(activation.execute().getJobs()).isEmpty();
    IntStream.range(0, 12).forEach(index -> createInstance("{}"));

    for (int remainingCount = 12; remainingCount > 0; ) {
      long startNanos = System.nanoTime();
      int jobCount = activation.execute().getJobs().size();
      // Only a poll that has reached its time limit may omit the jobs of a slow partition.
      boolean hasReachedLimit = System.nanoTime() - startNanos >= Duration.ofMillis(700).toNanos();
      assertThat(jobCount).isBetween(hasReachedLimit ? 1 : remainingCount, remainingCount);
      remainingCount -= jobCount;
    }
  }

  @Test
  void offersAJobAgainIfItsPollWasAbandoned() {
    deployOneTask();
    try (CamundaClient abandoning = configureClient(1, protocol).build()) {
      var poll =
          abandoning
              .newActivateJobsCommand()
              .jobType(qualifyName("work"))
              .maxJobsToActivate(1)
              .timeout(HOUR)
              .requestTimeout(HOUR)
              .send();
      assertNoJob("work");
      poll.cancel(true);
    }

    long instanceKey = createInstance("{}");

    assertThat(activateJob("work").getProcessInstanceKey()).isEqualTo(instanceKey);
  }
}
