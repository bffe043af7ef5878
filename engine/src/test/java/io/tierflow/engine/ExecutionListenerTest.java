package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createListeners;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static io.tierflow.engine.TestClient.parseVariables;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.ListenerJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response.Status;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExecutionListenerTest extends EngineFixture {
  private final EventReplay replay = new EventReplay(cluster);

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void runInOrderBetweenTheMappingsAndTheWork(String fault) {
    String listeners = createExecutionListeners("end last", "start first", "start second");
    String mappings = createMappings("input mapped=1", "output result=done");
    long key =
        deployAndStart("{}", connectItems(START, createTask("work", listeners, mappings), END));

    assertThat(client.activateJobs("second")).isEmpty();
    assertThat(client.completeJob("first", "{'a':2}")).isEqualTo(Map.of("mapped", "1"));
    injectFault(fault);
    assertThat(client.activateJobs("work")).isEmpty();
    assertThat(client.completeJob("second", "{'b':3}")).containsOnlyKeys("mapped", "a");
    assertThat(client.completeJob("work", "{'done':4}")).containsOnlyKeys("mapped", "a", "b");
    injectFault(fault);
    assertThat(client.completeJob("last", "{'c':5}")).containsEntry("result", "4");

    assertThat(client.awaitResult(key)).isEqualTo(Map.of("result", "4", "c", "5"));
    cluster.assertNoRecordRemains();
  }

  @Test
  void jobsAndEventsNameTheOwner() {
    cluster.historyLevel = Level.ELEMENTS;
    String headers = "<zeebe:taskHeaders><zeebe:header key='a' value='b'/></zeebe:taskHeaders>";
    deployAndStart(
        "{}",
        connectItems(START, createTask("work", createExecutionListeners("start first"), headers)));

    LeasedJob listener = client.activateJob("first");
    client.completeJob(listener, "{}");
    LeasedJob work = client.activateJob("work");

    assertThat(listener.getListener().getEvent()).isEqualTo(ListenerJob.Event.START);
    assertThat(work.hasListener()).isFalse();
    assertThat(listener)
        .returns("work", LeasedJob::getElementId)
        .returns(work.getElementInstanceKey(), LeasedJob::getElementInstanceKey)
        .returns(work.getCustomHeaders(), LeasedJob::getCustomHeaders);
    List<Event> events = replay.readEvents();
    assertThat(events)
        .filteredOn(event -> event.getElement().getElementId().equals("work"))
        .hasSize(1);
    assertThat(events)
        .filteredOn(Event::hasJob)
        .allMatch(event -> event.getJob().getElementInstanceKey() == work.getElementInstanceKey())
        .map(event -> event.getJob().getListenerEventType() + " " + event.getJob().getState())
        .containsExactly("START CREATED", "START COMPLETED", " CREATED");
  }

  @Test
  void aRepeatedCompletionDoesNotCompleteTheOwnersJob() {
    deployAndStart(
        "{}", connectItems(START, createTask("work", createExecutionListeners("start first"))));
    long jobKey = client.activateJob("first").getLease().getJobKey();
    Request.Builder completion = client.createCompleteRequest(jobKey, "{}");
    client.sendAndExpectOk(completion);

    client.sendAndExpectOk(completion.setIsRetry(true));
    assertThat(client.sendRequest(client.createCompleteRequest(jobKey, "{}")).getStatus())
        .isEqualTo(Status.NOT_FOUND);

    assertThat(client.activateJobs("work")).hasSize(1);
  }

  @Test
  void aStartListenerSuppliesTheCorrelationKeyAndTheConditions() {
    String listener = createExtensions(createExecutionListeners("start first"));
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                createCatch("receive", listener, createMessage("scan")),
                createNode("exclusiveGateway", "choice", listener),
                "=isLate",
                END),
            connectItems("choice", "=not(isLate)", createTask("wrong")));

    client.completeJob("first", "{'key':'other'}");
    client.publishMessage("scan", "other", 0, "{}");
    client.completeJob("first", "{'isLate':true}");

    assertThat(client.awaitResult(key)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void endListenersOfACalledProcessDoNotOverwriteTheCallersVariables(String fault) {
    client.deployResource(
        Models.createProcess(
            "child",
            createExtensions(createExecutionListeners("end first", "end last")),
            connectItems(START, createTask("work"))));
    String call = createExtensions("<zeebe:calledElement processId='child'/>");
    long key =
        deployAndStart(
            "{'status':1}", connectItems(START, createNode("callActivity", "call", call)));

    client.completeJob("work", "{'result':2}");
    client.completeJob("first", "{'status':3,'result':4}");
    injectFault(fault);
    assertThat(client.completeJob("last", "{'other':5}"))
        .isEqualTo(Map.of("status", "3", "result", "4"));

    assertThat(client.awaitResult(key)).isEqualTo(Map.of("status", "1", "result", "2"));
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"'', output copy=status, copy, 3", "'output copy=assert(a, false)', '', status, 1"})
  void migratedCallActivityTakesAnEndListenersVariablesAsItsTargetDoes(
      String sourceMapping, String targetMapping, String name, String expected) {
    RepairClient repair = new RepairClient(client);
    client.deployResource(
        Models.createProcess(
            "child",
            createExtensions(createExecutionListeners("end first", "end last")),
            connectItems(START, END)));
    long key = deployAndStart("{'status':1}", createCaller(sourceMapping));
    long targetKey = repair.deployProcess(PROCESS, createCaller(targetMapping));
    client.completeJob("first", "{'status':3}");
    LeasedJob last = client.activateJob("last");
    assertThat(client.getVariables(last.getInstanceKey())).containsEntry("status", "3");

    if (sourceMapping.isEmpty()) {
      repair.migrateInstance(key, targetKey);
      client.completeJob(last, "{}");
    } else {
      client.completeJob(last, "{}");
      repair.migrateInstance(key, targetKey);
      client.resolveIncident(client.getIncident(key).getIncidentKey());
    }

    assertThat(client.awaitResult(key)).containsEntry(name, expected);
  }

  @Test
  void loopDoesNotCollectTheVariablesOfItsCalledProcessesEndListener() {
    client.deployResource(
        Models.createProcess(
            "child",
            createExtensions(createExecutionListeners("end last")),
            connectItems(START, createTask("work"))));
    String call =
        createNode(
            "callActivity",
            "call",
            createExtensions(
                "<zeebe:calledElement processId='child' propagateAllChildVariables='false'/>"),
            Models.createLoop(false, "outputCollection='results' outputElement='=status'", ""));
    long key = deployAndStart("{'items':[1]}", connectItems(START, call));

    client.completeJob("work", "{'status':2}");
    client.completeJob("last", "{'status':3}");

    assertThat(client.awaitResult(key)).containsEntry("results", "[2]");
  }

  private static String createCaller(String mapping) {
    String extensions =
        createExtensions(
            "<zeebe:calledElement processId='child'/>",
            mapping.isEmpty() ? "" : createMappings(mapping));
    return connectItems(START, createNode("callActivity", "call", extensions));
  }

  @ParameterizedTest
  @CsvSource({"4, JOB_NO_RETRIES", "5, EXECUTION_LISTENER_NO_RETRIES"})
  void correctionReplacesTheVariablesOfAFailure(int featureLevel, String expectedType) {
    cluster.featureLevel = featureLevel;
    long key =
        deployAndStart(
            "{}", connectItems(START, createTask("work", createExecutionListeners("start first"))));
    IncidentView incident = client.failJobWithoutRetries(client.activateJob("first"), "{'url':1}");
    assertThat(incident.getErrorType()).isEqualTo(expectedType);

    client.setVariables(incident.getElementInstanceKey(), "{'url':2}");
    client.retryFailedJob(client.getIncident(key));

    assertThat(client.completeJob("first", "{}")).isEqualTo(Map.of("url", "2"));
  }

  @Test
  void theListenersOfACalledProcessSetItsOwnVariables() {
    client.deployResource(
        Models.createProcess(
            "child",
            createExtensions(createExecutionListeners("start first", "end last")),
            connectItems(START, END)));
    String call = "<zeebe:calledElement processId='child'/>";
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                createNode(
                    "callActivity",
                    "call",
                    createExtensions(
                        call,
                        createExecutionListeners("start before"),
                        createMappings("output sum=a + b")))));

    client.completeJob("before", "{'passed':0}");
    assertThat(client.completeJob("first", "{'a':1}")).containsOnlyKeys("passed");
    client.completeJob("last", "{'b':2}");

    assertThat(client.awaitResult(key)).isEqualTo(Map.of("sum", "3"));
  }

  @Test
  void eachInstanceOfALoopHasItsListeners() {
    String loop = createLoop(false, "outputCollection='results' outputElement='=result'", "");
    String task =
        createNode("task", "each", createExtensions(createExecutionListeners("end last")), loop);
    long key = deployAndStart("{'items':[1,2,3]}", connectItems(START, task, END));

    for (LeasedJob job : client.activateJobs("last").reversed()) {
      client.completeJob(job, "{'result':" + parseVariables(job.getVariables()).get("item") + "0}");
    }

    assertThat(client.awaitResult(key)).containsEntry("results", "[10,20,30]");
  }

  @Test
  @ExpectedFailure(message = "the variables of the process")
  void endListenerOfAParallelItemCorrectsItsMergedResult() {
    String loop = createLoop(false, "outputCollection='quotes' outputElement='=[price]'", "");
    String extensions =
        createExtensions(Models.createJobType("quote"), createExecutionListeners("end check"));
    String task = createNode("serviceTask", "quote", extensions, loop);
    long key = deployAndStart("{'items':[1]}", connectItems(START, task, createTask("book")));

    client.completeJob("quote", "{'price':1}");
    client.completeJob("check", "{'price':2}");

    assertThat(client.getVariables(key))
        .containsEntry("quotes", "[[2]]")
        .as("the variables of the process")
        .containsEntry("price", "2");
  }

  @Test
  void anIncidentRepeatsOnlyTheFailedListener() {
    String listeners = createExecutionListeners("start first", "start =type");
    long key = deployAndStart("{}", connectItems(START, createTask("work", listeners), END));
    LeasedJob first = client.activateJob("first");
    client.completeJob(first, "{}");

    IncidentView incident = client.getIncident(key);
    assertThat(incident.getElementInstanceKey()).isEqualTo(first.getElementInstanceKey());
    client.setVariables(incident.getElementInstanceKey(), "{'type':'second'}");
    assertThat(client.resolveIncident(incident.getIncidentKey()).getStatus()).isEqualTo(Status.OK);
    long jobKey = client.activateJob("second").getLease().getJobKey();
    Request.Builder failure = client.startRequestForKey(jobKey);
    failure.getFailJobBuilder().setJobKey(jobKey);
    client.sendAndExpectOk(failure);

    incident = client.getIncident(key);
    assertThat(incident.getJobKey()).isEqualTo(jobKey);
    Request.Builder update = client.startRequestForKey(jobKey);
    update.getUpdateJobBuilder().setJobKey(jobKey).setRetries(1);
    client.sendAndExpectOk(update);
    assertThat(client.resolveIncident(incident.getIncidentKey()).getStatus()).isEqualTo(Status.OK);

    assertThat(client.activateJobs("first")).isEmpty();
    client.completeJob("second", "{}");
    assertThat(client.activateJobs("work")).hasSize(1);
  }

  @Test
  void aFailedStartKeepsTheResultsOfItsListeners() {
    String listener = createExtensions(createExecutionListeners("start first"));
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                createCatch("receive", listener, createMessage("scan")),
                createTask("work")));
    client.completeJob("first", "{'key':null}");

    IncidentView incident = client.getIncident(key);
    client.setVariables(incident.getElementInstanceKey(), "{'key':'k'}");
    client.resolveIncident(incident.getIncidentKey());
    client.publishMessage("scan", "k", 0, "{}");

    assertThat(client.activateJobs("first")).isEmpty();
    assertThat(client.activateJobs("work")).hasSize(1);
  }

  @Test
  void aListenerCannotThrowAnErrorOrDeny() {
    long key =
        deployAndStart(
            "{}", connectItems(START, createTask("work", createExecutionListeners("start first"))));
    LeasedJob job = client.activateJob("first");
    Request.Builder denial = client.createCompleteRequest(job.getLease().getJobKey(), "{}");
    denial.getCompleteJobBuilder().setDenialReason("");

    assertThat(throwError(job, "E1", "{}").getStatus()).isEqualTo(Status.FAILED_PRECONDITION);
    assertThat(client.sendRequest(denial).getStatus()).isEqualTo(Status.INVALID_ARGUMENT);

    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  @Test
  void aBoundaryEventWaitsOnlyBetweenTheListeners() {
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                createTask("work", createExecutionListeners("start first", "end last")),
                END),
            connectItems(
                createBoundary("timeout", "work", true, createTimer("timeDuration", "PT1H")),
                createTask("late")));

    cluster.advanceTime(7_200_000);
    client.completeJob("first", "{}");
    client.completeJob("work", "{}");
    cluster.advanceTime(7_200_000);
    client.completeJob("last", "{}");

    assertThat(client.awaitResult(key)).isEmpty();
  }

  @Test
  void aJoinFiresWhileAnotherInclusiveGatewayWaitsForItsListener() {
    String listener = createExtensions(createExecutionListeners("start first"));
    deployAndStart(
        "{}",
        connectItems(
            START,
            createNode("parallelGateway", "fork"),
            createNode("inclusiveGateway", "slow", listener),
            END),
        connectItems(
            "fork",
            createTask("left"),
            createNode("exclusiveGateway", "choice"),
            "=true",
            createNode("inclusiveGateway", "join"),
            createTask("joined")),
        connectItems("choice", "=false", createNode("task", "unused"), "join"));

    client.completeJob("left", "{}");

    assertThat(client.activateJobs("joined")).hasSize(1);
    assertThat(client.activateJobs("first")).hasSize(1);
  }

  private static String createExecutionListeners(String... listeners) {
    return createListeners("execution", listeners);
  }
}
