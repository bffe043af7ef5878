package io.tierflow.integration.client;

import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.NOT_FOUND;
import static io.tierflow.integration.support.TestResources.createDecisions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.camunda.client.api.response.Decision;
import io.camunda.client.api.response.DecisionRequirements;
import io.camunda.client.api.response.DeploymentEvent;
import io.camunda.client.api.response.EvaluateDecisionResponse;
import io.camunda.client.api.response.EvaluatedDecision;
import io.camunda.client.api.response.StatusResponse;
import io.grpc.Status;
import io.tierflow.integration.support.BothProtocolsTest;
import org.junit.jupiter.api.Test;

class DecisionContractTest extends BothProtocolsTest {
  private final String tableId = qualifyName("rate");

  @Test
  void deploysAndEvaluatesAGraph() {
    DeploymentEvent deployment = deployDecisions(0);
    DecisionRequirements graph = deployment.getDecisionRequirements().getFirst();
    long graphKey = graph.getDecisionRequirementsKey();
    assertThat(graph)
        .returns("graph-" + processId, DecisionRequirements::getDmnDecisionRequirementsId)
        .returns("Prices", DecisionRequirements::getDmnDecisionRequirementsName)
        .returns("a.dmn", DecisionRequirements::getResourceName)
        .returns(1, DecisionRequirements::getVersion);
    assertThat(deployment.getDecisions())
        .extracting(
            Decision::getDmnDecisionId,
            Decision::getDmnDecisionName,
            Decision::getDecisionRequirementsKey)
        .containsExactly(tuple(processId, "Price", graphKey), tuple(tableId, "Rate", graphKey));

    EvaluateDecisionResponse response = evaluatePrice(2.25);

    assertThat(response)
        .returns("4.5", EvaluateDecisionResponse::getDecisionOutput)
        .returns("Price", EvaluateDecisionResponse::getDecisionName)
        .returns(getPriceKey(deployment), EvaluateDecisionResponse::getDecisionKey)
        .returns(graphKey, EvaluateDecisionResponse::getDecisionRequirementsKey);
    assertThat(response.getFailedDecisionId()).isNullOrEmpty();
    assertThat(response.getDecisionEvaluationKey())
        .isNotEqualTo(evaluatePrice(2.25).getDecisionEvaluationKey());
    assertThat(response.getEvaluatedDecisions())
        .extracting(
            EvaluatedDecision::getDecisionId,
            EvaluatedDecision::getDecisionType,
            EvaluatedDecision::getDecisionOutput)
        .containsExactly(
            tuple(tableId, "DECISION_TABLE", "2"), tuple(processId, "LITERAL_EXPRESSION", "4.5"));
    EvaluatedDecision table = response.getEvaluatedDecisions().getFirst();
    assertThat(table.getEvaluatedInputs())
        .map(input -> input.getInputId() + " " + input.getInputName() + " " + input.getInputValue())
        .containsExactly("input Weight 2.25");
    assertThat(table.getMatchedRules())
        .map(rule -> rule.getRuleId() + " " + rule.getRuleIndex())
        .containsExactly("light 1");
    assertThat(table.getMatchedRules().getFirst().getEvaluatedOutputs())
        .map(each -> each.getOutputId() + " " + each.getOutputName() + " " + each.getOutputValue())
        .containsExactly("output rate 2");
  }

  @Test
  void aFailedEvaluationIsAResponseThatNamesTheDecision() {
    deployDecisions(0);

    EvaluateDecisionResponse response = evaluatePrice(10);

    assertThat(response.getFailedDecisionId()).isEqualTo(tableId);
    assertThat(response.getFailureMessage()).contains(tableId, "rules 1, 2", "UNIQUE");
    assertThat(response.getDecisionOutput()).isEqualTo("null");
  }

  @Test
  void deletingAGraphRestoresTheEarlierVersionOfItsDecisions() {
    Status.Code unknown = protocol == Protocol.GRPC ? INVALID_ARGUMENT : NOT_FOUND;
    assertThat(assertRejected(unknown, () -> evaluatePrice(1))).contains(processId);
    DeploymentEvent first = deployDecisions(100);
    assertThat(getPriceKey(deployDecisions(100))).isEqualTo(getPriceKey(first));
    DeploymentEvent second = deployDecisions(200);
    assertThat(evaluatePrice(1).getDecisionOutput()).isEqualTo("202");
    assertThat(evaluateKey(getPriceKey(first)).getDecisionOutput()).isEqualTo("102");
    assertRejected(NOT_FOUND, client.newDeleteResourceCommand(getPriceKey(second))::execute);
    long graphKey = second.getDecisionRequirements().getFirst().getDecisionRequirementsKey();
    assertRejected(unknown, () -> evaluateKey(graphKey));

    client.newDeleteResourceCommand(graphKey).execute();

    assertThat(evaluatePrice(1).getDecisionVersion()).isEqualTo(1);
    assertRejected(unknown, () -> evaluateKey(getPriceKey(second)));
    assertThat(deployDecisions(200).getDecisions()).allMatch(each -> each.getVersion() == 3);
  }

  @Test
  void aRefusalListsTheCausesOfAllFilesAndDeploysNone() {
    String refusal =
        assertRejected(
            INVALID_ARGUMENT,
            client
                    .newDeployResourceCommand()
                    .addResourceStringUtf8(createDecisions(processId, 0), "valid.dmn")
                    .addResourceStringUtf8("{}", "a.form")
                    .addResourceStringUtf8(
                        createDecisions(qualifyName("b"), 0).replace("= 10", "="), "b.dmn")
                ::execute);

    assertThat(refusal).contains("'a.form'", "'id'", "'b.dmn'", "rule 1", "rule 2");
    assertThat(deployDecisions(1).getDecisions()).allMatch(each -> each.getVersion() == 1);
  }

  @Test
  void reportsThatTheClusterIsUp() {
    assertThat(client.newStatusRequest().execute().getStatus()).isEqualTo(StatusResponse.Status.UP);
  }

  private DeploymentEvent deployDecisions(int surcharge) {
    return client
        .newDeployResourceCommand()
        .addResourceStringUtf8(createDecisions(processId, surcharge), "a.dmn")
        .execute();
  }

  private EvaluateDecisionResponse evaluatePrice(double weight) {
    return client
        .newEvaluateDecisionCommand()
        .decisionId(processId)
        .variable("weight", weight)
        .execute();
  }

  private EvaluateDecisionResponse evaluateKey(long key) {
    return client.newEvaluateDecisionCommand().decisionKey(key).variable("weight", 1).execute();
  }

  private static long getPriceKey(DeploymentEvent deployment) {
    return deployment.getDecisions().getFirst().getDecisionKey();
  }
}
