package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.command.DeployResourceCommandStep1;
import io.camunda.client.api.response.ActivatedJob;
import io.tierflow.integration.support.ClusterTest;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeDeploymentTest extends ClusterTest {
  /** Rewriting the name's subscriptions for each process would take 30 MB. */
  @Test
  void installsAndReplacesManyProcessesThatShareAStartMessage() {
    assertThat(prepareSharedStart(400, "first").execute().getProcesses()).hasSize(400);
    prepareSharedStart(398, "second").execute();

    publishMessage("first", "key", "{}");

    assertThat(activateJobs("work", 2))
        .extracting(ActivatedJob::getElementId)
        .containsExactlyInAnyOrder("work398", "work399");
    assertNoJob("work");
  }

  private DeployResourceCommandStep1.DeployResourceCommandStep2 prepareSharedStart(
      int processCount, String messageName) {
    var command =
        client
            .newDeployResourceCommand()
            .addResourceStringUtf8(createResource(0, 20, messageName), "0.bpmn");
    for (int start = 20; start < processCount; start += 20) {
      command.addResourceStringUtf8(
          createResource(start, Math.min(start + 20, processCount), messageName), start + ".bpmn");
    }
    return command;
  }

  private String createResource(int start, int end, String messageName) {
    String process =
        """
        <message id='message%1$d' name='%2$s-%3$s'/>
        <process id='%2$s-%1$0400d' isExecutable='true'>
          <startEvent id='start%1$d'><messageEventDefinition messageRef='message%1$d'/></startEvent>
          <sequenceFlow id='flow%1$d' sourceRef='start%1$d' targetRef='work%1$d'/>
          <serviceTask id='work%1$d'>
            <extensionElements><zeebe:taskDefinition type='%2$s-work'/></extensionElements>
          </serviceTask>
        </process>
        """;
    return """
    <definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' targetNamespace='test'
        xmlns:zeebe='http://camunda.org/schema/zeebe/1.0'>
      %s
    </definitions>
    """
        .formatted(
            IntStream.range(start, end)
                .mapToObj(index -> process.formatted(index, processId, messageName))
                .collect(Collectors.joining()));
  }
}
