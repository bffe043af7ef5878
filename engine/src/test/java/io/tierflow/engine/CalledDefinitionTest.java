package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.bpmn.expression.Expression;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Business rule tasks, and the bindings of these and of call activities. */
class CalledDefinitionTest extends EngineFixture {
  private final TestDeployments deployments = new TestDeployments(cluster);

  @Test
  void evaluatesADecisionForEachItemWithItsMappings() {
    String task =
        createNode(
            "businessRuleTask",
            "rate",
            createExtensions(
                "<zeebe:calledDecision decisionId='=name' resultVariable='price'/>",
                createMappings("input weight=item + 1")),
            createLoop(false, "outputCollection='prices' outputElement='=price'", ""));
    deployments.deployResources(
        deployments.createProcess(PROCESS, connectItems(START, task)),
        deployments.createDecisions("called", "", "weight * factor"));

    long key = client.createInstance(PROCESS, "k", "{'name':'called','factor':1.5,'items':[1,2]}");

    assertThat(client.awaitResult(key)).containsEntry("prices", "[3,4.5]");
    cluster.assertNoRecordRemains();
  }

  @Test
  void raisesAnIncidentThatNamesTheFailedDecision() {
    long key = startWithDecision("assert(weight, weight > 0)", "{'weight':-77}");

    IncidentView incident = client.getIncident(key);
    assertThat(incident.getErrorType()).isEqualTo("DECISION_EVALUATION_ERROR");
    assertThat(incident.getErrorMessage())
        .contains("Decision 'base', which 'called' requires, failed")
        .doesNotContain("77");
    client.setVariables(key, "{'weight':3}");
    client.resolveIncident(incident.getIncidentKey());
    assertThat(client.awaitResult(key)).containsEntry("result", "3");
  }

  @Test
  void evaluatesACostlyDecisionOffTheEventLoop() {
    long key = startWithDecision("sum(for i in 1..size return i)", "{'size':20000}");

    assertThat(client.awaitResult(key)).containsEntry("result", "200010000");
    assertThat(cluster.statistics.maxWork).isGreaterThan(10L * Expression.MAX_TRIAL_COST);
    assertThat(cluster.statistics.maxLoopWork).isLessThan(2L * Expression.MAX_TRIAL_COST);
  }

  @Test
  void raisesAnIncidentBeyondTheCostLimit() {
    long key = startWithDecision("sum(for i in 1..size return i)", "{'size':5000000}");

    assertThat(client.getIncident(key).getErrorType()).isEqualTo("DECISION_EVALUATION_ERROR");
    assertThat(client.getIncident(key).getErrorMessage()).contains("'called'", "limit");
    assertThat(cluster.statistics.maxLoopWork).isLessThan(2L * Expression.MAX_TRIAL_COST);
  }

  /** Versions 1 to 3 have the tag "a", version 4 has "b", and the caller is deployed with 1. */
  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "decision, latest, 4, 4",
        "decision, deployment, 1, 1",
        "decision, versionTag' versionTag='a, 3, 2",
        "decision, versionTag' versionTag='=tag, 3, 2",
        "process, latest, 4, 4",
        "process, deployment, 1, 1",
        "process, versionTag' versionTag='a, 3, 2",
        "process, versionTag' versionTag='=tag, 3, 2"
      })
  void selectsTheBoundVersion(String kind, String binding, int version, int versionAfterDeletion) {
    List<Long> keys = new ArrayList<>();
    keys.add(
        deployments
            .deployResources(createCalled(kind, 1, "a"), createCaller(kind, binding))
            .getFirst());
    for (String tag : List.of("a", "a", "b")) {
      keys.addAll(deployments.deployResources(createCalled(kind, keys.size() + 1, tag)));
    }
    assertResult(version);

    deployments.deleteDefinition(keys.get(2));
    restartPartitions();
    assertResult(versionAfterDeletion);

    List.of(3, 0, 1).forEach(index -> deployments.deleteDefinition(keys.get(index)));
    long key = client.createInstance(PROCESS, "k", "{'tag':'a'}");
    IncidentView incident = client.getIncident(key);
    assertThat(incident.getErrorType())
        .isEqualTo(kind.equals("process") ? "CALLED_ELEMENT_ERROR" : "CALLED_DECISION_ERROR");
    assertThat(incident.getErrorMessage()).contains("'called' to be deployed");

    deployments.deployResources(createCalled(kind, 5, "a"));
    client.resolveIncident(incident.getIncidentKey());
    if (binding.equals("deployment")) {
      assertThat(client.getIncident(key).getErrorMessage()).contains("deployment of the process");
    } else {
      assertThat(client.awaitResult(key)).containsEntry("result", "5");
    }
  }

  /** A deployment of release 0.3.0 or earlier lists no version tags. */
  @Test
  @ExpectedFailure(message = "incidents of the call")
  void callByVersionTagFindsAProcessOfAnEarlierRelease() {
    deployments.deployResources(
        createCalled("process", 1, "a").toBuilder().clearProcessVersionTags().build());
    deployments.deployResources(createCaller("process", "versionTag' versionTag='a"));

    client.createInstance(PROCESS, "k", "{}");

    assertThat(cluster.countRecords())
        .as("incidents of the call")
        .doesNotContainKey(RecordKind.INCIDENT);
  }

  private long startWithDecision(String expression, String variables) {
    deployments.deployResources(
        createCaller("decision", "latest"), deployments.createDecisions("called", "", expression));
    return client.createInstance(PROCESS, "k", variables);
  }

  private void assertResult(int expected) {
    assertThat(client.awaitResult(client.createInstance(PROCESS, "k", "{'tag':'a'}")))
        .containsEntry("result", Integer.toString(expected));
  }

  private Resource createCaller(String kind, String binding) {
    boolean isProcess = kind.equals("process");
    String extension =
        isProcess
            ? "calledElement processId='called'"
            : "calledDecision decisionId='called' resultVariable='result'";
    String activity =
        createNode(
            isProcess ? "callActivity" : "businessRuleTask",
            "call",
            createExtensions("<zeebe:%s bindingType='%s'/>".formatted(extension, binding)));
    return deployments.createProcess(PROCESS, connectItems(START, activity));
  }

  private Resource createCalled(String kind, int result, String tag) {
    return kind.equals("process")
        ? deployments.createProcess(
            "called",
            createExtensions("<zeebe:versionTag value='" + tag + "'/>"),
            connectItems(START, createScript("script", "result", "=" + result)))
        : deployments.createDecisions("called", tag, Integer.toString(result));
  }
}
