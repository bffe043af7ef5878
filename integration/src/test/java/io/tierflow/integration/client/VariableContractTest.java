package io.tierflow.integration.client;

import static io.grpc.Status.Code.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.BothProtocolsTest;
import io.tierflow.integration.support.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Zeebe's rules for scopes, merging and mappings. */
class VariableContractTest extends BothProtocolsTest {
  @Test
  void mergesIntoTheNearestScopeThatDefinesTheName() {
    deployModel(
        startModel()
            .subProcess(
                "scope",
                scope ->
                    scope
                        .zeebeInputExpression("shadowed + 1", "shadowed")
                        .zeebeInputExpression("shadowed * 10", "derived")
                        .zeebeInputExpression("absent", "empty")
                        .embeddedSubProcess()
                        .startEvent()
                        .serviceTask("first", setJobType("first"))
                        .serviceTask("second", setJobType("second")))
            .serviceTask("last", setJobType("last"))
            .done());
    createInstance("{'shadowed':1,'object':{'a':1}}");
    ActivatedJob first = activateJob("first");
    assertJson(first.getVariables(), "{'shadowed':2,'derived':20,'empty':null,'object':{'a':1}}");

    completeJob(first, "{'shadowed':3,'object':{'b':2},'created':4}");
    ActivatedJob second = activateJob("second");
    completeJob(second, "{}");

    assertThat(second.getVariable("shadowed")).isEqualTo(3);
    assertJson(activateJob("last").getVariables(), "{'shadowed':1,'object':{'b':2},'created':4}");
  }

  @Test
  void propagatesOnlyOutputMappings() {
    deployModel(
        startModel()
            .serviceTask("work", setJobType("work"))
            .zeebeInputExpression("1", "request.id")
            .zeebeOutputExpression("price", "order.price")
            .serviceTask("last", setJobType("last"))
            .done());
    createInstance("{'order':{'id':1},'request':{'old':true}}");
    ActivatedJob job = activateJob("work");

    completeJob(job, "{'price':5,'scratch':6}");

    assertThat(job.getVariable("request")).isEqualTo(Map.of("id", 1));
    assertJson(
        activateJob("last").getVariables(), "{'order':{'id':1,'price':5},'request':{'old':true}}");
  }

  @Test
  void setsLocalAndPropagatedVariables() {
    deployOneTask();
    long instanceKey = createInstance("{'a':1}");
    ActivatedJob job = activateJob("work");
    long scopeKey = job.getElementInstanceKey();

    client.newSetVariablesCommand(scopeKey).variables(Map.of("a", 2)).local(true).execute();
    client.newSetVariablesCommand(scopeKey).variables(Map.of("a", 3, "b", 4)).execute();
    client.newSetVariablesCommand(instanceKey).variables(Map.of("c", 5)).execute();

    client.newFailCommand(job).retries(1).execute();
    assertJson(activateJob("work").getVariables(), "{'a':3,'b':4,'c':5}");
    assertJson(getInstance(instanceKey).path("variables"), "{'a':1,'b':4,'c':5}");
    completeJob(job, "{}");
    assertRejected(
        NOT_FOUND, client.newSetVariablesCommand(scopeKey).variables(Map.of("a", 1))::execute);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "true  | true  | {'parent':1} | {'parent':1,'child':2}",
        "false | true  | {}           | {'parent':1,'child':2}",
        "true  | false | {'parent':1} | {'parent':1}"
      })
  void copiesVariablesThroughACallActivity(
      boolean copiesParent, boolean copiesChild, String expectedInChild, String expectedAfter) {
    deployModel(
        Bpmn.createExecutableProcess(qualifyName("child"))
            .startEvent()
            .serviceTask("work", setJobType("work"))
            .done());
    deployModel(
        startModel()
            .callActivity()
            .zeebeProcessId(qualifyName("child"))
            .zeebePropagateAllParentVariables(copiesParent)
            .zeebePropagateAllChildVariables(copiesChild)
            .serviceTask("last", setJobType("last"))
            .done());
    createInstance("{'parent':1}");
    ActivatedJob job = activateJob("work");

    completeJob(job, "{'child':2}");

    assertJson(job.getVariables(), expectedInChild);
    assertJson(activateJob("last").getVariables(), expectedAfter);
  }

  @Test
  void collectsMultiInstanceOutputInInputOrder() {
    deployModel(
        startModel()
            .serviceTask("work", setJobType("work"))
            .multiInstance(loop ->
                loop.zeebeInputCollectionExpression("items")
                    .zeebeInputElement("item")
                    .zeebeOutputCollection("results")
                    .zeebeOutputElementExpression("result"))
            .serviceTask("last", setJobType("last"))
            .done());
    createInstance("{'items':['a','b','c']}");

    for (ActivatedJob job : activateJobs("work", 3).reversed()) {
      completeJob(
          job,
          "{'result':'%s%s'}".formatted(job.getVariable("item"), job.getVariable("loopCounter")));
    }

    assertJson(
        activateJob("last").getVariables(), "{'items':['a','b','c'],'results':['a1','b2','c3']}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9007199254740993",
        "-9223372036854775808",
        "123456789012345678901234567890",
        "0.1",
        "19.90",
        "3.141592653589793238462643383279"
      })
  void keepsEveryDigitOfANumber(String number) {
    deployModel(
        startModel()
            .scriptTask()
            .zeebeExpression("[n, n + 0]")
            .zeebeResultVariable("computed")
            .done());
    // The Java client itself rounds decimals to doubles, so other clients send the request.
    String document = toJson("{'n':" + number + "}");
    String body = "{'processDefinitionId':'%s','awaitCompletion':true,'variables':%s}";
    String response =
        protocol == Protocol.REST
            ? sendRest("POST", "/process-instances", body.formatted(processId, document)).body()
            : TestCluster.runCommand(
                    "instance",
                    "create",
                    processId,
                    "--wait=60s",
                    "--json",
                    "--variables=" + document,
                    "--address=" + getGrpcAddress(gatewayId))
                .output();
    String variables = parseJson(response).path("variables").toString();

    assertThat(variables).contains("\"n\":" + number);
    assertThat(parseJson(variables).path("computed"))
        .hasSize(2)
        .allSatisfy(value -> assertThat(value.decimalValue()).isEqualByComparingTo(number));
  }

  @Test
  void returnsOnlyTheFetchedVariablesOfAResult() {
    deployModel(startModel().endEvent().done());

    assertJson(
        prepareCreation("{'a':1,'b':2}").withResult().fetchVariables("b").execute().getVariables(),
        "{'b':2}");
  }
}
