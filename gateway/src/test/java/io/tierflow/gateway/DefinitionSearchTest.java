package io.tierflow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.search.response.ProcessDefinition;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DefinitionSearchTest {
  private static final String MODEL =
      """
      <definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' id='d' targetNamespace='t'>
        <process id='order' isExecutable='true'><startEvent id='start'/></process>
      </definitions>
      """;

  @Test
  void findsALatestVersionWhileThePartitionsLackTheNewestOne() throws Exception {
    try (ServerFixture fixture = new ServerFixture();
        CamundaClient client = fixture.createClient(true)) {
      client.newDeployResourceCommand().addResourceStringUtf8(MODEL, "order.bpmn").execute();
      fixture.cluster.responder = _ -> Response.newBuilder().setDeploymentSequence(1);
      fixture.callOnLoop(() -> {
        Metadata.Builder metadata = fixture.core.getMetadata().toBuilder();
        metadata
            .addDeployments(metadata.getDeployments(0))
            .getDeploymentsBuilder(1)
            .setSequence(2)
            .getResourcesBuilder(0)
            .getProcessesBuilder(0)
            .setVersion(2)
            .setDefinitionKey(8);
        fixture.core.onMetadata(metadata.build());
        return null;
      });

      assertThat(
              client
                  .newProcessDefinitionSearchRequest()
                  .filter(filter -> filter.isLatestVersion(true))
                  .execute()
                  .items())
          .map(ProcessDefinition::getVersion)
          .containsExactly(1);
    }
  }
}
