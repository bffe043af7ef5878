package io.tierflow.integration.client;

import static io.grpc.Status.Code.DEADLINE_EXCEEDED;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.NOT_FOUND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.BothProtocolsTest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Topology, deployments and instance creation with the unmodified Java client. */
class CamundaClientTest extends BothProtocolsTest {
  @Test
  void reportsTheTopology() {
    var topology = client.newTopologyRequest().execute();

    assertThat(topology.getBrokers())
        .hasSize(3)
        .allMatch(broker -> broker.getPartitions().size() == topology.getPartitionsCount());
  }

  @Test
  void createsVersionsOnlyForChangedDeployments() {
    String first = Bpmn.convertToString(startModel().done());
    String other =
        Bpmn.convertToString(Bpmn.createExecutableProcess(qualifyName("b")).startEvent().done());

    assertThat(deployVersions(first, other)).containsExactly(1, 1);
    assertThat(deployVersions(first, other)).containsExactly(1, 1);
    assertThat(deployVersions(first, other + "\n")).containsExactly(2, 2);
    assertRejected(INVALID_ARGUMENT, () -> deployVersions(first + "\n", "<definitions"));
    assertThat(prepareCreation("{}").execute().getVersion()).isEqualTo(2);
    var creation = client.newCreateInstanceCommand().bpmnProcessId(processId);
    assertThat(creation.version(1).execute().getVersion()).isEqualTo(1);
    assertRejected(NOT_FOUND, creation.version(3)::execute);
  }

  @Test
  void rejectsUnknownKeysAndDefinitions() {
    assertRejected(NOT_FOUND, client.newCompleteCommand(123_456_789_012_345_678L)::execute);
    assertRejected(NOT_FOUND, client.newCancelInstanceCommand(-1)::execute);
    assertRejected(NOT_FOUND, client.newResolveIncidentCommand(7)::execute);
    assertRejected(
        NOT_FOUND, client.newCreateInstanceCommand().processDefinitionKey(987_654)::execute);
    assertRejected(NOT_FOUND, () -> createInstance("{}"));
  }

  @Test
  void keepsTheInstanceWhenItsResultTimesOut() {
    deployOneTask();
    createInstance("{}");
    activateJob("work");

    assertRejected(
        DEADLINE_EXCEEDED,
        prepareCreation("{}").withResult().requestTimeout(Duration.ofSeconds(2))::execute);

    activateJob("work");
    assertNoJob("work");
  }

  @Test
  void createsOneInstancePerIdempotencyKeyThroughAnyNode() {
    deployOneTask();
    Set<String> responses = new HashSet<>();

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      gatewayId = nodeId;
      String body = "{'processDefinitionId':'" + processId + "'}";
      responses.add(sendRest("POST", "/process-instances", body, "idempotency-key", "k").body());
    }

    assertThat(responses)
        .singleElement(STRING)
        .contains(Long.toString(activateJob("work").getProcessInstanceKey()));
    assertNoJob("work");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bom", "crlf", "utf-16", "utf-16le", "latin-1", "prefixes"})
  void runsAModelInAnyEncodingAndWithAnyPrefixes(String variant) throws IOException {
    String model =
        Files.readString(HOME.resolve("examples/shipment/shipment.bpmn"))
            .replace("example-shipment", processId)
            .replace("type=\"", "type=\"" + qualifyName("é"))
            .replace("name=\"delivered", "name=\"" + qualifyName("livré"));
    deployResource(
        switch (variant) {
          case "bom" -> ("\uFEFF" + model).getBytes(UTF_8);
          case "crlf" -> model.replace("\n", "\r\n").getBytes(UTF_8);
          case "utf-16" -> model.replace("UTF-8", "UTF-16").getBytes(StandardCharsets.UTF_16);
          case "utf-16le" ->
              ("\uFEFF" + model.replace("UTF-8", "UTF-16")).getBytes(StandardCharsets.UTF_16LE);
          case "latin-1" ->
              model.replace("UTF-8", "ISO-8859-1").getBytes(StandardCharsets.ISO_8859_1);
          default ->
              model
                  .replace("xmlns:bpmn=", "xmlns=")
                  .replace("bpmn:", "")
                  .replaceAll("(?<=[<:])zeebe(?=[:=])", "ns7")
                  .getBytes(UTF_8);
        });
    long instanceKey = createInstance("{'shipmentId':'s'}");

    completeJob(activateJob("ébook-carrier"), "{}");
    publishMessage("livré", "s", "{}");
    completeJob(activateJob("ésend-invoice"), "{}");

    awaitEnd(instanceKey);
  }

  private List<Integer> deployVersions(String first, String second) {
    return client
        .newDeployResourceCommand()
        .addResourceStringUtf8(first, "first.bpmn")
        .addResourceStringUtf8(second, "second.bpmn")
        .execute()
        .getProcesses()
        .stream()
        .map(process -> process.getVersion())
        .toList();
  }
}
