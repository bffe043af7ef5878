package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ProblemException;
import io.camunda.zeebe.model.bpmn.Bpmn;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnjoinedNodeTest {
  private static final String REFUSAL = "UNAVAILABLE: This node has not joined a cluster";

  @Test
  void refusesDeploymentsAndDeletionsFromTheJoinTimeoutUntilItJoins() throws Exception {
    try (ServerFixture fixture =
            new ServerFixture(ClientServerSettings.createPlaintext("127.0.0.1", 0, 0), false);
        CamundaClient client = fixture.createClient(false)) {
      var model = Bpmn.createExecutableProcess("order").startEvent().done();
      var deployment = client.newDeployResourceCommand().addProcessModel(model, "order.bpmn");
      fixture.monotonicOffsetNanos = SECONDS.toNanos(5);

      assertThatThrownBy(deployment::execute).hasStackTraceContaining(REFUSAL);
      assertThatThrownBy(client.newDeleteResourceCommand(7)::execute)
          .hasStackTraceContaining(REFUSAL);

      fixture.joinCluster();
      assertThat(deployment.execute().getProcesses()).hasSize(1);
      assertThat(fixture.core.getMetadata().getDeploymentsList()).hasSize(1);
    }
  }

  @Test
  void answersABatchFilterOfFeatureLevel5AsUnavailable() throws Exception {
    try (ServerFixture fixture =
            new ServerFixture(ClientServerSettings.createPlaintext("127.0.0.1", 0, 0), false);
        CamundaClient client = fixture.createClient(true)) {
      fixture.monotonicOffsetNanos = SECONDS.toNanos(5);
      var cancellation =
          client
              .newCreateBatchOperationCommand()
              .processInstanceCancel()
              .filter(filter -> filter.parentProcessInstanceKey(key -> key.neq(7L)));

      assertThatThrownBy(cancellation::execute)
          .isInstanceOfSatisfying(
              ProblemException.class, problem -> assertThat(problem.code()).isEqualTo(503));
    }
  }

  /** Clients retry 503. The node cannot know yet whether the cluster has an index. */
  @Test
  void answersSearchesOfTheIndexAsUnavailable() throws Exception {
    try (ServerFixture fixture =
            new ServerFixture(ClientServerSettings.createPlaintext("127.0.0.1", 0, 0), false);
        CamundaClient client = fixture.createClient(true)) {
      fixture.monotonicOffsetNanos = SECONDS.toNanos(5);

      assertThat(
              List.of(
                  client
                      .newProcessInstanceSearchRequest()
                      .filter(filter -> filter.processDefinitionId("order")),
                  client.newIncidentSearchRequest().filter(filter -> filter.elementId("pack")),
                  client.newUserTaskSearchRequest().filter(filter -> filter.assignee("ada")),
                  client.newJobSearchRequest()))
          .allSatisfy(search ->
              assertThatThrownBy(search::execute)
                  .isInstanceOfSatisfying(
                      ProblemException.class,
                      problem -> assertThat(problem.code()).isEqualTo(503)));
    }
  }
}
