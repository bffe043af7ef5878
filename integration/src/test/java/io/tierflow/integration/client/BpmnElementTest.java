package io.tierflow.integration.client;

import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.search.enums.IncidentErrorType;
import io.camunda.client.api.search.response.Incident;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.ClusterTest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each element of docs/bpmn.md, tested through the client API. */
class BpmnElementTest extends ClusterTest {
  @Test
  void runsEveryKindOfTask() {
    deployModel(
        startModel()
            .manualTask()
            .intermediateThrowEvent()
            .sendTask("send", task -> task.zeebeJobType(qualifyName("job")))
            .businessRuleTask("rule", task -> task.zeebeJobType(qualifyName("job")))
            .scriptTask("script", task -> task.zeebeJobType(qualifyName("job")))
            .intermediateThrowEvent(
                "throw", event -> event.zeebeJobType(qualifyName("job")).messageEventDefinition())
            .userTask("approve")
            .zeebeUserTask()
            .endEvent(
                "end", event -> event.zeebeJobType(qualifyName("job")).messageEventDefinition())
            .done());
    long instanceKey = createInstance("{}");
    for (String elementId : List.of("send", "rule", "script", "throw")) {
      ActivatedJob job = activateJob("job");
      assertThat(job.getElementId()).isEqualTo(elementId);
      completeJob(job, "{}");
    }
    long taskKey =
        client
            .newUserTaskSearchRequest()
            .filter(filter -> filter.processInstanceKey(instanceKey))
            .execute()
            .singleItem()
            .getUserTaskKey();

    client.newCompleteUserTaskCommand(taskKey).variable("approved", true).execute();

    assertRejected(NOT_FOUND, client.newCompleteUserTaskCommand(taskKey)::execute);
    ActivatedJob last = activateJob("job");
    assertJson(last.getVariables(), "{'approved':true}");
    completeJob(last, "{}");
    awaitEnd(instanceKey);
  }

  @Test
  void joinsOnlyTheTakenBranchesOfAnInclusiveGateway() {
    deployModel(
        startModel()
            .inclusiveGateway("fork")
            .conditionExpression("n > 1")
            .serviceTask("a", setJobType("branch"))
            .inclusiveGateway("join")
            .serviceTask("last", setJobType("last"))
            .moveToNode("fork")
            .conditionExpression("n > 2")
            .serviceTask("b", setJobType("branch"))
            .connectTo("join")
            .moveToNode("fork")
            .conditionExpression("n > 9")
            .serviceTask("c", setJobType("branch"))
            .connectTo("join")
            .done());
    createInstance("{'n':3}");
    List<ActivatedJob> jobs = activateJobs("branch", 2);

    completeJob(jobs.getFirst(), "{}");
    assertNoJob("last");
    completeJob(jobs.getLast(), "{}");

    activateJob("last");
    assertNoJob("last");
    awaitIncident(createInstance("{'n':0}"), IncidentErrorType.CONDITION_ERROR);
  }

  @Test
  void retriesAConditionAndATimerAfterTheirVariablesAreCorrected() {
    deployModel(
        startModel()
            .exclusiveGateway()
            .conditionExpression("approved")
            .intermediateCatchEvent()
            .timerWithDurationExpression("delay")
            .done());
    long instanceKey = createInstance("{'approved':'yes','delay':5}");

    for (Map<String, ?> correction : List.of(Map.of("approved", true), Map.of("delay", "PT0S"))) {
      Incident incident = awaitIncident(instanceKey, IncidentErrorType.EXTRACT_VALUE_ERROR);
      client.newSetVariablesCommand(instanceKey).variables(correction).execute();
      client.newResolveIncidentCommand(incident.getIncidentKey()).execute();
    }

    awaitEnd(instanceKey);
  }

  @Test
  void firesCyclesAndDates() {
    deployModel(
        startModel()
            .timerWithCycle("R2/PT0.2S")
            .intermediateCatchEvent()
            .timerWithDate("2020-01-01T00:00:00Z")
            .serviceTask("work", setJobType("work"))
            .boundaryEvent()
            .cancelActivity(false)
            .timerWithCycle("R3/PT0.1S")
            .serviceTask("remind", setJobType("remind"))
            .done());

    activateJobs("remind", 6);

    activateJobs("work", 2);
    assertNoJob("work");
    assertNoJob("remind");
  }

  @Test
  void interruptsAScopeWithAnEventSubProcess() {
    var process = Bpmn.createExecutableProcess(processId);
    process
        .eventSubProcess()
        .startEvent()
        .interrupting(false)
        .message(setMessage("note", "key"))
        .serviceTask("note", setJobType("note"));
    process
        .eventSubProcess()
        .startEvent()
        .message(setMessage("stop", "key"))
        .serviceTask("stop", setJobType("stop"));
    deployModel(process.startEvent().serviceTask("work", setJobType("work")).done());
    long instanceKey = createInstance("{'key':'k'}");
    publishMessage("note", "k", "{}");
    publishMessage("note", "k", "{}");
    activateJobs("note", 2);

    publishMessage("stop", "k", "{'reason':'lost'}");
    publishMessage("note", "k", "{}");

    ActivatedJob stop = activateJob("stop");
    assertThat(stop.getVariable("reason")).isEqualTo("lost");
    assertThat(getActiveElementIds(instanceKey)).doesNotContain("work", "note");
    completeJob(stop, "{}");
    awaitEnd(instanceKey);
  }

  @Test
  void propagatesEscalationsAndErrorsOutOfACalledProcess() {
    deployModel(
        startModel()
            .callActivity("call")
            .zeebeProcessId(qualifyName("child"))
            .boundaryEvent()
            .cancelActivity(false)
            .escalation("late")
            .serviceTask("escalated", setJobType("escalated"))
            .moveToActivity("call")
            .boundaryEvent()
            .error("lost")
            .serviceTask("caught", setJobType("caught"))
            .done());
    long instanceKey = createInstance("{}");
    Incident incident = awaitIncident(instanceKey, IncidentErrorType.CALLED_ELEMENT_ERROR);
    deployModel(
        Bpmn.createExecutableProcess(qualifyName("child"))
            .startEvent()
            .intermediateThrowEvent()
            .escalation("late")
            .serviceTask("work", setJobType("work"))
            .done());
    client.newResolveIncidentCommand(incident.getIncidentKey()).execute();
    activateJob("escalated");
    ActivatedJob job = activateJob("work");
    assertRejected(
        FAILED_PRECONDITION, client.newCancelInstanceCommand(job.getProcessInstanceKey())::execute);

    client.newThrowErrorCommand(job).errorCode("lost").variable("depot", "AMS").execute();

    assertThat(activateJob("caught").getVariable("depot")).isEqualTo("AMS");
    awaitEnd(job.getProcessInstanceKey());
  }

  @Test
  void catchesAnErrorEndEventAndTerminates() {
    deployModel(
        startModel()
            .parallelGateway("fork")
            .serviceTask("work", setJobType("work"))
            .moveToNode("fork")
            .subProcess(
                "scope", scope -> scope.embeddedSubProcess().startEvent().endEvent().error("E"))
            .boundaryEvent()
            .error()
            .endEvent()
            .terminate()
            .done());

    runInstance("{}");

    assertNoJob("work");
  }

  @Test
  void deliversASignalToEveryCatchAndStartEvent() {
    deployModel(
        startModel()
            .intermediateCatchEvent()
            .signal(qualifyName("go"))
            .serviceTask("work", setJobType("work"))
            .done());
    deployModel(
        Bpmn.createExecutableProcess(qualifyName("relay"))
            .startEvent()
            .signal(qualifyName("relay"))
            .zeebeOutputExpression("value", "copy")
            .intermediateThrowEvent()
            .signal(qualifyName("go"))
            .serviceTask("relayed", setJobType("relayed"))
            .done());
    IntStream.range(0, 12).forEach(index -> createInstance("{}"));

    client
        .newBroadcastSignalCommand()
        .signalName(qualifyName("relay"))
        .variable("value", 1)
        .execute();

    assertThat(activateJob("relayed").getVariable("copy")).isEqualTo(1);
    activateJobs("work", 12);
    assertNoJob("relayed");
  }

  @Test
  void deliversASignalToEarlierWaitsAndToNoLaterOne() {
    deployModel(
        startModel()
            .intermediateCatchEvent("first")
            .signal(qualifyName("go"))
            .intermediateCatchEvent("second")
            .signal(qualifyName("go"))
            .done());
    long olderKey = createInstance("{}");
    client.newBroadcastSignalCommand().signalName(qualifyName("go")).execute();

    for (int round = 0; round < 20; round++) {
      long newerKey = createInstance("{}");
      client.newBroadcastSignalCommand().signalName(qualifyName("go")).execute();

      assertThat(getActiveElementIds(newerKey)).containsExactly("second");
      assertRejected(NOT_FOUND, client.newCancelInstanceCommand(olderKey)::execute);
      olderKey = newerKey;
    }
  }

  @Test
  void stopsASequentialLoopAtItsCompletionCondition() {
    deployModel(
        startModel()
            .scriptTask()
            .zeebeExpression("item * 2")
            .zeebeResultVariable("result")
            .multiInstance(loop ->
                loop.sequential()
                    .zeebeInputCollectionExpression("[1, 2, 3]")
                    .zeebeInputElement("item")
                    .zeebeOutputCollection("results")
                    .zeebeOutputElementExpression("result")
                    .completionCondition("=numberOfCompletedInstances = 2"))
            .done());

    assertJson(runInstance("{}"), "{'results':[2,4,null]}");
  }

  @Test
  void followsALink() {
    var process = Bpmn.createExecutableProcess(processId);
    process.startEvent().intermediateThrowEvent().link("next");
    deployModel(
        process.linkCatchEvent().link("next").serviceTask("work", setJobType("work")).done());

    long instanceKey = createInstance("{}");

    assertThat(activateJob("work").getProcessInstanceKey()).isEqualTo(instanceKey);
  }

  @Test
  void waitsForTheCompensationHandler() {
    deployModel(
        startModel()
            .serviceTask(
                "book",
                task ->
                    task.zeebeJobType(qualifyName("book"))
                        .boundaryEvent()
                        .compensation(
                            handler -> handler.serviceTask().zeebeJobType(qualifyName("undo"))))
            .intermediateThrowEvent(
                "throw", event -> event.compensateEventDefinition().compensateEventDefinitionDone())
            .serviceTask("last", setJobType("last"))
            .done());
    createInstance("{}");
    completeJob(activateJob("book"), "{'booking':7}");
    ActivatedJob undo = activateJob("undo");
    assertNoJob("last");

    completeJob(undo, "{}");

    assertThat(undo.getVariable("booking")).isEqualTo(7);
    activateJob("last");
  }
}
