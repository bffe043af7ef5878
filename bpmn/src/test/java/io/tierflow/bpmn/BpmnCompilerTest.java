package io.tierflow.bpmn;

import static io.tierflow.bpmn.Models.START;
import static io.tierflow.bpmn.Models.compileBody;
import static io.tierflow.bpmn.Models.createConditionalFlow;
import static io.tierflow.bpmn.Models.createElement;
import static io.tierflow.bpmn.Models.createFlow;
import static io.tierflow.bpmn.Models.getElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.Binding;
import io.tierflow.bpmn.model.BoundaryEvent;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.CallActivity;
import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FormLink;
import io.tierflow.bpmn.model.InclusiveGateway;
import io.tierflow.bpmn.model.JobDefinition;
import io.tierflow.bpmn.model.JobTask;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.bpmn.model.UserTask;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BpmnCompilerTest {
  private static final String JOB = "<zeebe:taskDefinition type='work'/>";
  private static final String TIMER =
      "<timerEventDefinition><timeDuration>PT1H</timeDuration></timerEventDefinition>";

  @Test
  void numbersElementsInDocumentOrderWithTheBodyBeforeItsActivity() throws Exception {
    ExecutableProcess process =
        compileBody(
            START,
            createFlow("start", "each"),
            """
            <subProcess id='each'>
              <extensionElements><zeebe:ioMapping><zeebe:input source='=item.id' target='id'/></zeebe:ioMapping></extensionElements>
              <multiInstanceLoopCharacteristics isSequential='true'>
                <extensionElements><zeebe:loopCharacteristics inputCollection='=items' inputElement='item'
                    outputCollection='results' outputElement='=result.code'/></extensionElements>
                <completionCondition>=done</completionCondition>
              </multiInstanceLoopCharacteristics>
              <startEvent id='innerStart'/>
            </subProcess>
            """,
            "<boundaryEvent id='deadline' attachedToRef='each' cancelActivity='false'>"
                + TIMER
                + "</boundaryEvent>");

    assertThat(process.getElements())
        .extracting(element -> element.getIndex() + " " + element)
        .containsExactly(
            "0 process 'process'",
            "1 startEvent 'start'",
            "2 sequenceFlow 'start-each'",
            "3 multiInstanceBody 'each'",
            "4 subProcess 'each'",
            "5 startEvent 'innerStart'",
            "6 boundaryEvent 'deadline'");
    MultiInstanceBody body = getElement(process, "each", MultiInstanceBody.class);
    assertThat(process.getNoneStartEvent().getOutgoing().getFirst().getTarget()).isSameAs(body);
    assertThat(body.getBoundaryEvents())
        .singleElement()
        .returns(false, CatchEvent::isInterrupting)
        .returns(body, BoundaryEvent::getAttachedTo);
    assertThat(body.getInputMappings().isEmpty()).isTrue();
    assertThat(body.getInnerActivity().getInputMappings().isEmpty()).isFalse();
    assertThat(body.getInnerActivity().getFlowScope()).isSameAs(body);
    assertThat(body.getLoop().sequential()).isTrue();
    assertThat(body.getLoop().outputElementVariable()).isEqualTo("result");
    assertThat(process.getIndexTable().variableNames())
        .containsExactly("done", "item", "items", "result");
  }

  @Test
  void compilesEveryKindOfTask() throws Exception {
    ExecutableProcess process =
        compileBody(
            START,
            createElement(
                "serviceTask",
                "service",
                JOB
                    + "<zeebe:executionListeners/><zeebe:taskHeaders><zeebe:header key='a' value='x \"y\"'/></zeebe:taskHeaders>",
                ""),
            createElement("businessRuleTask", "rule", JOB, ""),
            createElement("scriptTask", "jobScript", JOB, ""),
            createElement(
                "scriptTask",
                "script",
                "<zeebe:script expression='=a + 1' resultVariable='b'/>",
                ""),
            createElement(
                "callActivity",
                "call",
                "<zeebe:calledElement processId='child' propagateAllChildVariables='false'/>",
                ""),
            "<manualTask id='manual'/><task id='undefined'/><dataObject id='data'/>");

    JobDefinition job = getElement(process, "service", JobTask.class).getJob();
    assertThat(job.type().getConstantString()).isEqualTo("work");
    assertThat(job.retries().evaluateInteger(VariableLookup.EMPTY, 0)).isEqualTo(3);
    assertThat(job.headersJson()).isEqualTo("{\"a\":\"x \\\"y\\\"\"}");
    assertThat(process.getChildren())
        .extracting(node -> node.getClass().getSimpleName())
        .containsExactly(
            "StartEvent",
            "JobTask",
            "JobTask",
            "JobTask",
            "ScriptTask",
            "CallActivity",
            "PassThroughTask",
            "PassThroughTask");
    assertThat(getElement(process, "call", CallActivity.class))
        .returns(true, CallActivity::propagatesAllParentVariables)
        .returns(false, CallActivity::propagatesAllChildVariables);
  }

  @Test
  void evaluatesTheHeadersOfAUserTask() throws Exception {
    String extensions =
        "<zeebe:userTask/><zeebe:assignmentDefinition assignee='=owner' candidateGroups='a, b' candidateUsers='=missing'/>";
    UserTask task =
        getElement(
            compileBody(START, createElement("userTask", "review", extensions, "")),
            "review",
            UserTask.class);

    assertThat(task.isJobBased()).isFalse();
    assertThat(
            task.evaluateHeadersJson(
                name -> name.equals("owner") ? JsonDocuments.encodeString("u1") : null, 0, 0))
        .isEqualTo(
            "{\"io.camunda.zeebe:assignee\":\"u1\",\"io.camunda.zeebe:candidateGroups\":\"[\\\"a\\\",\\\"b\\\"]\"}");
  }

  @Test
  void compilesEventDefinitions() throws Exception {
    ExecutableProcess process =
        compileBody(
            "<startEvent id='start'><messageEventDefinition messageRef='message'/></startEvent>",
            "<subProcess id='handler' triggeredByEvent='true'><startEvent id='onError'><errorEventDefinition/></startEvent></subProcess>",
            "<subProcess id='listener' triggeredByEvent='true'><startEvent id='onEscalation' isInterrupting='false'>",
            "<escalationEventDefinition escalationRef='escalation'/></startEvent></subProcess>",
            "<endEvent id='failed'><errorEventDefinition errorRef='error'/></endEvent>",
            "<endEvent id='terminated'><terminateEventDefinition/></endEvent>",
            "<endEvent id='signalled'><signalEventDefinition signalRef='signal'/></endEvent>",
            createElement("intermediateThrowEvent", "sent", JOB, "<messageEventDefinition/>"));

    assertThat(process.getNoneStartEvent()).isNull();
    assertThat(process.getMainCorrelationKey()).isNull();
    assertThat(process.getStartEvents().getFirst().getDefinition())
        .hasToString("Message[name=tracking, correlationKey=null]");
    assertThat(process.getEventSubProcesses())
        .extracting(EventSubProcess::getStartEvent)
        .extracting(event -> event.getDefinition() + " " + event.isInterrupting())
        .containsExactly(
            "ErrorCatch[errorCode=null] true", "EscalationCatch[escalationCode=S1] false");
    assertThat(
            Stream.of("failed", "terminated", "signalled", "sent")
                .map(id -> getElement(process, id, ThrowEvent.class).getDefinition().toString()))
        .containsExactly(
            "ErrorThrow[errorCode=E1]",
            "Terminate[]",
            "Signal[name=alert]",
            "MessageJob[job=JobDefinition[type=work, retries=3, headersJson={}]]");
  }

  @Test
  void linksCompensationHandlersAndTargets() throws Exception {
    ExecutableProcess process =
        compileBody(
            START,
            "<task id='book'/><task id='cancel' isForCompensation='true'/>",
            "<boundaryEvent id='undo' attachedToRef='book'><compensateEventDefinition/></boundaryEvent>",
            "<endEvent id='all'><compensateEventDefinition/></endEvent>",
            "<subProcess id='handler' triggeredByEvent='true'><startEvent id='onError'><errorEventDefinition/></startEvent>",
            "<endEvent id='one'><compensateEventDefinition activityRef='book'/></endEvent></subProcess>",
            "<association id='association' sourceRef='undo' targetRef='cancel'/>");

    Activity book = getElement(process, "book", Activity.class);
    assertThat(book.getCompensationHandler()).isSameAs(process.findElement("cancel"));
    assertThat(book.getBoundaryEvents()).isEmpty();
    assertThat(getElement(process, "all", ThrowEvent.class).getCompensatedActivity()).isNull();
    assertThat(getElement(process, "one", ThrowEvent.class).getCompensatedActivity())
        .isSameAs(book);
  }

  @Test
  void findsWhatReachesAnInclusiveJoinThroughBoundaryEventsAndLinksButNotThroughTheJoin()
      throws Exception {
    ExecutableProcess process =
        compileBody(
            START,
            "<inclusiveGateway id='split' default='split-b'/><inclusiveGateway id='join'/><task id='a'/><task id='b'/><task id='after'/>",
            "<boundaryEvent id='timeout' attachedToRef='b'>" + TIMER + "</boundaryEvent>",
            "<intermediateThrowEvent id='jump'><linkEventDefinition name='L'/></intermediateThrowEvent>",
            "<intermediateCatchEvent id='target'><linkEventDefinition name='L'/></intermediateCatchEvent>",
            createFlow("start", "split"),
            createConditionalFlow("split", "a", "=x"),
            createConditionalFlow("split", "b", "ignored"),
            createFlow("a", "join"),
            createFlow("timeout", "jump"),
            createFlow("target", "join"),
            createFlow("join", "after"));

    InclusiveGateway join = getElement(process, "join", InclusiveGateway.class);
    assertThat(process.getElements())
        .filteredOn(element -> join.canReach(element, join.getIncoming().get(1)))
        .extracting(BpmnElement::getId)
        .containsExactly(
            "start",
            "split",
            "b",
            "timeout",
            "jump",
            "target",
            "start-split",
            "split-b",
            "timeout-jump",
            "target-join");
    assertThat(getElement(process, "split", InclusiveGateway.class).getDefaultFlow().getCondition())
        .isNull();
  }

  @Test
  void selectsTheFirstCorrelationKeyUnlessAPropertyNamesOne() throws Exception {
    String tasks =
        START
            + "<receiveTask id='first' messageRef='otherMessage'/><receiveTask id='second' messageRef='message'/>";
    String property =
        "<extensionElements><zeebe:properties><zeebe:property name='tierflow:mainCorrelationKey' value='=shipmentId'/></zeebe:properties></extensionElements>";

    assertThat(compileBody(tasks).getMainCorrelationKey()).hasToString("=customsId");
    assertThat(compileBody(property, tasks).getMainCorrelationKey()).hasToString("=shipmentId");
  }

  @Test
  void givesTheSameResultForOtherEncodingsLineEndingsAndPrefixes() throws Exception {
    String clean =
        Models.createDocument(
            START
                + createElement(
                    "serviceTask", "task", "<zeebe:taskDefinition type='größe-荷'/>", ""));
    String prefixed =
        clean
            .replaceAll("<(/?)(\\w+[ />])", "<$1b:$2")
            .replace("xmlns=", "xmlns:b=")
            .replace("zeebe:", "z:")
            .replace("xmlns:zeebe", "xmlns:z");
    for (byte[] xml :
        List.of(
            ("\uFEFF" + clean).getBytes(UTF_8),
            clean.replace("\n", "\r\n").getBytes(UTF_8),
            clean.getBytes(StandardCharsets.UTF_16),
            ("\uFEFF" + clean).getBytes(StandardCharsets.UTF_16LE),
            prefixed.getBytes(UTF_8))) {
      JobTask task = getElement(Models.compileBytes(xml), "task", JobTask.class);
      assertThat(task.getIndex()).isEqualTo(2);
      assertThat(task.getJob().type().getConstantString()).isEqualTo("größe-荷");
    }
  }

  @Test
  void namesADeclaredEncodingThatContradictsTheBytes() throws Exception {
    String body =
        Models.createDocument("<documentation>Zürich</documentation>" + START)
            .replaceFirst("<\\?xml.*?\\?>", "");
    Function<String, String> declareEncoding =
        name -> "<?xml version='1.0' encoding='" + name + "'?>" + body;
    byte[] markedLatin = ("\uFEFF" + declareEncoding.apply("ISO-8859-1")).getBytes(UTF_8);

    for (byte[] xml :
        List.of(
            declareEncoding.apply("UTF-8").getBytes(StandardCharsets.UTF_16),
            declareEncoding.apply("UTF-8").getBytes(StandardCharsets.UTF_16LE),
            declareEncoding.apply("UTF-16").getBytes(UTF_8),
            markedLatin)) {
      assertThatThrownBy(() -> Models.compileBytes(xml))
          .hasMessageContainingAll("declares the encoding", "is saved as");
    }
    Models.compileBytes(declareEncoding.apply("ISO-8859-1").getBytes(StandardCharsets.ISO_8859_1));
    Models.compileBytes(declareEncoding.apply("utf-16").getBytes(StandardCharsets.UTF_16));
    assertThat(BpmnCompiler.compileDeployed("stored.bpmn", markedLatin, new byte[0]).getProcesses())
        .hasSize(1);
  }

  @Test
  void acceptsManyCharacterReferences() throws Exception {
    assertThat(
            compileBody("<documentation>" + "&quot;".repeat(200_000) + "</documentation>", START)
                .getElements())
        .hasSize(2);
  }

  @Test
  void compilesTheWarmUpModel() {
    assertThatNoException().isThrownBy(BpmnCompiler::warmUpCompiler);
  }

  @Test
  void readsLinkedFormsWithTheirBindings() throws Exception {
    ExecutableProcess process =
        Models.compileBody(
            "<extensionElements><zeebe:versionTag value='v2'/></extensionElements>",
            Models.createElement("startEvent", "start", "<zeebe:formDefinition formId='a'/>", ""),
            Models.createElement(
                "userTask",
                "bound",
                "<zeebe:formDefinition formId='b' bindingType='deployment'/>",
                ""),
            Models.createElement(
                "userTask",
                "tagged",
                "<zeebe:formDefinition formId='c' bindingType='versionTag' versionTag='v1'/>",
                ""),
            Models.createElement(
                "userTask", "embedded", "<zeebe:formDefinition formKey='k'/>", ""));

    assertThat(process.getVersionTag()).isEqualTo("v2");
    assertThat(process.getFormsByElementId())
        .isEqualTo(
            Map.of(
                "start", new FormLink("a", new Binding(Binding.Type.LATEST, "")),
                "bound", new FormLink("b", new Binding(Binding.Type.DEPLOYMENT, "")),
                "tagged", new FormLink("c", new Binding(Binding.Type.VERSION_TAG, "v1"))));
  }
}
