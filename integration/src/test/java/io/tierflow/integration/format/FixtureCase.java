package io.tierflow.integration.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.camunda.zeebe.model.bpmn.builder.AbstractFlowNodeBuilder;
import io.camunda.zeebe.model.bpmn.builder.ProcessBuilder;
import io.camunda.zeebe.model.bpmn.builder.ServiceTaskBuilder;
import io.camunda.zeebe.model.bpmn.builder.zeebe.MessageBuilder;
import io.tierflow.cli.ClientOptions;
import io.tierflow.integration.support.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The client calls of one archived process. All names get the process id as prefix, and JSON texts
 * use single quotes.
 */
record FixtureCase(FixtureNode node, String processId) {
  CamundaClient getClient() {
    return node.client;
  }

  String qualifyName(String name) {
    return processId + "-" + name;
  }

  ProcessBuilder createProcess() {
    return Bpmn.createExecutableProcess(processId);
  }

  Consumer<ServiceTaskBuilder> setJobType(String type) {
    return task -> task.zeebeJobType(qualifyName(type));
  }

  Consumer<MessageBuilder> setMessage(String name, String keyExpression) {
    return message -> message.name(qualifyName(name)).zeebeCorrelationKeyExpression(keyExpression);
  }

  /** Appends the job that {@link #finishInstances} completes. */
  AbstractFlowNodeBuilder<?, ?> addResultJob(AbstractFlowNodeBuilder<?, ?> model) {
    return model.serviceTask("result", setJobType("result")).endEvent();
  }

  void deployModel(BpmnModelInstance model) {
    getClient().newDeployResourceCommand().addProcessModel(model, processId + ".bpmn").execute();
  }

  void deployFile(String name, String content) {
    getClient().newDeployResourceCommand().addResourceStringUtf8(content, name).execute();
  }

  /** Returns the key of the instance. */
  long createInstance(String variables) {
    return getClient()
        .newCreateInstanceCommand()
        .bpmnProcessId(processId)
        .latestVersion()
        .variables(toJson(variables))
        .execute()
        .getProcessInstanceKey();
  }

  /** Keeps {@code key} in a buffered message, so that it is part of the archive. */
  void storeKey(String name, long key) {
    publishMessage(name, qualifyName(name), "{'key':'%d'}".formatted(key));
  }

  long loadKey(String name) throws IOException {
    String messages =
        node.runCommand("message", "list", "--correlation-key=" + qualifyName(name), "--json");
    return Long.parseLong(ClientOptions.parseJson(messages).at("/items/0/variables/key").asText());
  }

  void publishMessage(String name, String correlationKey, String variables) {
    getClient()
        .newPublishMessageCommand()
        .messageName(qualifyName(name))
        .correlationKey(correlationKey)
        .timeToLive(Duration.ofDays(30))
        .variables(toJson(variables))
        .execute();
  }

  void broadcastSignal(String name, String variables) {
    getClient()
        .newBroadcastSignalCommand()
        .signalName(qualifyName(name))
        .variables(toJson(variables))
        .execute();
  }

  /** All processes share this job type, so the job of another process is released again. */
  ActivatedJob completeUserTaskJob() {
    ActivatedJob job = pollJobs("io.camunda.zeebe:userTask", 1).getFirst();
    if (job.getBpmnProcessId().equals(processId)) {
      return completeJob(job, "{}");
    }
    ActivatedJob ownJob = completeUserTaskJob();
    getClient().newFailCommand(job).retries(1).execute();
    return ownJob;
  }

  List<ActivatedJob> activateJobs(String type, int count) {
    return pollJobs(qualifyName(type), count);
  }

  private List<ActivatedJob> pollJobs(String type, int count) {
    List<ActivatedJob> jobs = new ArrayList<>();
    while (jobs.size() < count) {
      List<ActivatedJob> batch =
          getClient()
              .newActivateJobsCommand()
              .jobType(type)
              .maxJobsToActivate(count - jobs.size())
              .timeout(Duration.ofMinutes(5))
              .requestTimeout(TestCluster.TIMEOUT)
              .execute()
              .getJobs();
      assertThat(batch).as("jobs of type %s", type).isNotEmpty();
      jobs.addAll(batch);
    }
    return jobs;
  }

  ActivatedJob completeJob(String type, String variables) {
    return completeJob(activateJobs(type, 1).getFirst(), variables);
  }

  ActivatedJob completeJob(ActivatedJob job, String variables) {
    getClient().newCompleteCommand(job).variables(toJson(variables)).execute();
    return job;
  }

  void throwError(String type, String errorCode, String variables) {
    getClient()
        .newThrowErrorCommand(activateJobs(type, 1).getFirst())
        .errorCode(errorCode)
        .variables(toJson(variables))
        .execute();
  }

  /** Checks that one instance ends with exactly each of {@code expectedVariables}. */
  void finishInstances(String... expectedVariables) throws Exception {
    List<ActivatedJob> jobs = activateJobs("result", expectedVariables.length);
    List<JsonNode> actual = new ArrayList<>();
    List<JsonNode> expected = new ArrayList<>();
    for (int index = 0; index < jobs.size(); index++) {
      actual.add(ClientOptions.parseJson(jobs.get(index).getVariables()));
      expected.add(ClientOptions.parseJson(toJson(expectedVariables[index])));
    }
    assertThat(actual).as(processId).containsExactlyInAnyOrderElementsOf(expected);
    for (ActivatedJob job : jobs) {
      completeJob(job, "{}");
      TestCluster.waitUntil(
          "the instance of " + processId + " has ended",
          () -> node.hasEnded(job.getProcessInstanceKey()));
    }
  }

  private static String toJson(String text) {
    return text.replace('\'', '"');
  }
}
