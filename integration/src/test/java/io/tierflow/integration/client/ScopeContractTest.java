package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.camunda.zeebe.model.bpmn.instance.ServiceTask;
import io.camunda.zeebe.model.bpmn.instance.zeebe.ZeebePriorityDefinition;
import io.tierflow.integration.support.ClusterTest;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Scopes, mappings and timer cycles, as a client sees them. */
class ScopeContractTest extends ClusterTest {
  @Test
  void completesAQuarterOfAWideLoopOfScripts() {
    deployModel(
        startModel()
            .scriptTask()
            .zeebeExpression("1")
            .zeebeResultVariable("output")
            .multiInstance(loop ->
                loop.zeebeInputCollectionExpression("for i in 1..2000 return i")
                    .zeebeOutputCollection("outputs")
                    .zeebeOutputElementExpression("output")
                    .completionCondition("=numberOfCompletedInstances * 4 = numberOfInstances"))
            .endEvent()
            .zeebeOutputExpression("sum(outputs[item != null])", "outputs")
            .done());
    assertJson(runInstance("{}"), "{'outputs':500}");
  }

  @Test
  void endsAtOnceWhenATerminateEventEndsManyJobs() {
    var process = Bpmn.createExecutableProcess(processId);
    process
        .eventSubProcess()
        .startEvent()
        .interrupting(false)
        .message(setMessage("note", "key"))
        .serviceTask("note", setJobType("note"));
    deployModel(
        process
            .startEvent()
            .parallelGateway("fork")
            .serviceTask("each", setJobType("each"))
            .multiInstance(loop -> loop.zeebeInputCollectionExpression("items"))
            .moveToNode("fork")
            .serviceTask("abort", setJobType("abort"))
            .endEvent()
            .terminate()
            .done());
    long instanceKey = createInstance("{'key':'k','items':" + Collections.nCopies(5_000, 0) + "}");
    ActivatedJob abort = activateJob("abort");
    activateJobs("each", 10);
    completeJob(abort, "{}");
    assertThat(getInstance(instanceKey).isMissingNode()).isTrue();
    publishMessage("note", "k", "{}");
    assertNoJob("note");
    assertNoJob("each");
  }

  @Test
  void chainsTypedAndDottedMappings() {
    deployModel(
        startModel()
            .serviceTask("inspect", setJobType("inspect"))
            .zeebeInputExpression("car.id", "car.id")
            .zeebeInputExpression("date(car.built)", "car.built")
            .zeebeInputExpression("car.built.year", "year")
            .zeebeOutputExpression("car.passed", "car.passed")
            .serviceTask("after", setJobType("after"))
            .done());
    createInstance("{'car':{'id':3,'built':'1998-04-01','make':'VW'}}");
    ActivatedJob job = activateJob("inspect");
    assertJson(job.getVariables(), "{'car':{'id':3,'built':'1998-04-01'},'year':1998}");
    completeJob(job, "{'car':{'passed':true,'rust':true}}");
    assertJson(
        activateJob("after").getVariables(),
        "{'car':{'id':3,'built':'1998-04-01','make':'VW','passed':true}}");
  }

  @Test
  void firesCronListsAndCyclesThatFeelFormatted() {
    deployModel(
        startModel()
            .serviceTask("work", setJobType("work"))
            .boundaryEvent()
            .cancelActivity(false)
            .timerWithCycle("* * * L,1-30 DEC-NOV *")
            .serviceTask("cron", setJobType("cron"))
            .moveToActivity("work")
            .boundaryEvent()
            .cancelActivity(false)
            .timerWithCycleExpression(
                "\"R1/\" + string(date and time(now(), \"Europe/Paris\")) + \"/P1D\"")
            .serviceTask("interval", setJobType("interval"))
            .done());
    long instanceKey = createInstance("{}");
    activateJob("cron");
    activateJob("interval");
    client.newCancelInstanceCommand(instanceKey).execute();
  }

  @Test
  void refusesAPriorityThatAServiceTaskWouldIgnore() {
    BpmnModelInstance model = startModel().serviceTask("work", setJobType("work")).done();
    model
        .<ServiceTask>getModelElementById("work")
        .getExtensionElements()
        .addExtensionElement(ZeebePriorityDefinition.class)
        .setPriority("80");
    assertThatThrownBy(() -> deployModel(model))
        .hasMessageContaining("serviceTask 'work': zeebe:priorityDefinition is not supported");
  }
}
