package io.tierflow.integration.format;

import static io.tierflow.integration.support.ClusterTest.assertJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Instances that wait in every element type. The keys "first" and "second" are in different slots.
 */
enum ElementFixtures implements Fixture {
  /** Has variables in each form: by index, by name, in the cold record and in their own record. */
  MAPPINGS {
    private static final String UNCHANGED =
        "'zone':'north','amount':3,'shipment':{'id':'S1'},'note':'%s','scan':'%s'"
            .formatted("n".repeat(400), "s".repeat(2_000));

    @Override
    public void writeState(FixtureCase test) {
      var model =
          test.createProcess()
              .startEvent()
              .serviceTask("price", test.setJobType("price"))
              .zeebeInputExpression("order.id", "request.order.id")
              .zeebeInputExpression("amount", "request.amount")
              .zeebeOutputExpression("price * amount", "invoice.total")
              .serviceTask("ship", test.setJobType("ship"))
              .zeebeInputExpression("zone", "shipment.zone")
              .zeebeOutputExpression("shipment.zone", "route.zone");
      test.deployModel(test.addResultJob(model).done());
      test.createInstance("{%s,'order':{'id':7},'invoice':{'number':'I1'}}".formatted(UNCHANGED));
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      assertJson(
          test.completeJob("price", "{'price':2.5}").getVariables(),
          "{%s,'order':{'id':7},'invoice':{'number':'I1'},'request':{'order':{'id':7},'amount':3}}"
              .formatted(UNCHANGED));
      test.completeJob("ship", "{}");
      test.finishInstances(
          "{%s,'order':{'id':7},'invoice':{'number':'I1','total':7.5},'route':{'zone':'north'}}"
              .formatted(UNCHANGED));
    }
  },

  /** Its elements, input and output exceed what the instance's own record holds. */
  PARALLEL_LOOP {
    @Override
    public void writeState(FixtureCase test) {
      var model =
          test.createProcess()
              .startEvent()
              .serviceTask("double", test.setJobType("double"))
              .multiInstance(loop ->
                  loop.zeebeInputCollectionExpression("items")
                      .zeebeInputElement("item")
                      .zeebeOutputCollection("results")
                      .zeebeOutputElementExpression("doubled"));
      test.deployModel(test.addResultJob(model).done());
      test.createInstance("{'items':%s}".formatted(createMultiples(1)));
      doubleItems(test, 30);
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      doubleItems(test, 40);
      test.finishInstances(
          "{'items':%s,'results':%s}".formatted(createMultiples(1), createMultiples(2)));
    }

    private static List<Integer> createMultiples(int factor) {
      return IntStream.range(0, 70).mapToObj(item -> item * factor).toList();
    }
  },

  SEQUENTIAL_LOOP {
    @Override
    public void writeState(FixtureCase test) {
      var model =
          test.createProcess()
              .startEvent()
              .subProcess("loop")
              .multiInstance(loop ->
                  loop.sequential()
                      .zeebeInputCollectionExpression("items")
                      .zeebeInputElement("item")
                      .zeebeOutputCollection("results")
                      .zeebeOutputElementExpression("doubled")
                      .completionCondition("=numberOfCompletedInstances = 3"))
              .embeddedSubProcess()
              .startEvent()
              .serviceTask("double", test.setJobType("double"))
              .endEvent()
              .subProcessDone();
      test.deployModel(test.addResultJob(model).done());
      test.createInstance("{'items':[1,2,3,4]}");
      doubleItems(test, 1);
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      doubleItems(test, 1);
      doubleItems(test, 1);
      test.finishInstances("{'items':[1,2,3,4],'results':[2,4,6,null]}");
    }
  },

  /** One instance is before its compensation, and one waits for the handler. */
  COMPENSATION {
    @Override
    public void writeState(FixtureCase test) {
      var model =
          test.createProcess()
              .startEvent()
              .serviceTask(
                  "book",
                  task ->
                      task.zeebeJobType(test.qualifyName("book"))
                          .boundaryEvent()
                          .compensation(
                              handler -> handler.serviceTask("undo", test.setJobType("undo"))))
              .serviceTask("decide", test.setJobType("decide"))
              .intermediateThrowEvent(
                  "compensate",
                  event -> event.compensateEventDefinition().compensateEventDefinitionDone());
      test.deployModel(test.addResultJob(model).done());
      test.createInstance("{}");
      test.completeJob("book", "{'booking':1}");
      test.completeJob("decide", "{}");
      test.createInstance("{}");
      test.completeJob("book", "{'booking':2}");
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      assertJson(test.completeJob("undo", "{}").getVariables(), "{'booking':1}");
      test.completeJob("decide", "{}");
      assertJson(test.completeJob("undo", "{}").getVariables(), "{'booking':2}");
      test.finishInstances("{'booking':1}", "{'booking':2}");
    }
  },

  /** The called process has other variable indexes than its caller, and a newer version. */
  CALL_ACTIVITY {
    @Override
    public void writeState(FixtureCase test) {
      String childId = test.qualifyName("child");
      test.deployModel(
          Bpmn.createExecutableProcess(childId)
              .startEvent()
              .receiveTask("release")
              .message(test.setMessage("release", "remoteKey"))
              .intermediateThrowEvent("late")
              .escalation("late")
              .scriptTask(
                  "sum", task -> task.zeebeExpression("fee + weight").zeebeResultVariable("sum"))
              .done());
      var model =
          test.createProcess()
              .startEvent()
              .callActivity("call")
              .zeebeProcessId(childId)
              .zeebeInputExpression("parcel.weight", "weight")
              .zeebeOutputExpression("sum", "total")
              .boundaryEvent()
              .cancelActivity(false)
              .escalation("late")
              .serviceTask("escalated", test.setJobType("escalated"))
              .moveToActivity("call");
      test.deployModel(test.addResultJob(model).done());
      test.createInstance("{'remoteKey':'second','parcel':{'weight':4}}");
      test.deployModel(Bpmn.createExecutableProcess(childId).startEvent().done());
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      test.publishMessage("release", "second", "{'fee':10}");
      test.completeJob("escalated", "{}");
      test.finishInstances("{'remoteKey':'second','parcel':{'weight':4},'total':14}");
    }
  },

  /** The waits of one key exceed a channel's inline subscribers, and are in another slot. */
  EVENT_GATEWAY {
    @Override
    public void writeState(FixtureCase test) {
      var model =
          test.createProcess()
              .startEvent()
              .eventBasedGateway("choice")
              .intermediateCatchEvent("local")
              .message(test.setMessage("local", "localKey"))
              .exclusiveGateway("merge")
              .moveToNode("choice")
              .intermediateCatchEvent("remote")
              .message(test.setMessage("remote", "remoteKey"))
              .connectTo("merge")
              .moveToNode("choice")
              .intermediateCatchEvent("signal")
              .signal(test.qualifyName("signal"))
              .connectTo("merge");
      test.deployModel(test.addResultJob(model).done());
      for (int count = 0; count < 7; count++) {
        test.createInstance("{%s}".formatted(KEYS));
      }
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      test.publishMessage("local", "first", "{'by':'local'}");
      test.finishInstances("{%s,'by':'local'}".formatted(KEYS));
      for (int count = 0; count < 5; count++) {
        test.publishMessage("remote", "second", "{'by':%d}".formatted(count));
        test.finishInstances("{%s,'by':%d}".formatted(KEYS, count));
      }
      test.broadcastSignal("signal", "{'by':'signal'}");
      test.finishInstances("{%s,'by':'signal'}".formatted(KEYS));
    }
  },

  /** Its ten messages exceed an instance's inline subscriptions and a mailbox's inline channels. */
  BOUNDARY_EVENTS {
    @Override
    public void writeState(FixtureCase test) {
      var task = test.createProcess().startEvent().serviceTask("work", test.setJobType("work"));
      for (int index = 0; index < 10; index++) {
        task.boundaryEvent()
            .cancelActivity(false)
            .message(test.setMessage("update" + index, index == 9 ? "remoteKey" : "localKey"))
            .serviceTask("updated" + index, test.setJobType("updated"));
      }
      task.boundaryEvent()
          .cancelActivity(false)
          .signal(test.qualifyName("signal"))
          .serviceTask("signalled", test.setJobType("updated"));
      task.boundaryEvent()
          .cancelActivity(false)
          .timerWithCycle("R1/PT8M")
          .serviceTask("remind", test.setJobType("remind"));
      test.deployModel(test.addResultJob(task.boundaryEvent().error("lost")).done());
      test.createInstance("{%s}".formatted(KEYS));
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      test.completeJob("remind", "{}");
      for (int index = 0; index < 10; index++) {
        test.publishMessage(
            "update" + index, index == 9 ? "second" : "first", "{'last':%d}".formatted(index));
        assertThat(test.completeJob("updated", "{}").getElementId()).isEqualTo("updated" + index);
      }
      test.broadcastSignal("signal", "{'alert':true}");
      assertThat(test.completeJob("updated", "{}").getElementId()).isEqualTo("signalled");
      test.throwError("work", "lost", "{'depot':'AMS'}");
      test.finishInstances("{%s,'last':9,'alert':true,'depot':'AMS'}".formatted(KEYS));
    }
  },

  /** A non-interrupting handler is active, and an interrupting one starts after the upgrade. */
  EVENT_SUB_PROCESSES {
    @Override
    public void writeState(FixtureCase test) {
      var process = test.createProcess();
      process
          .eventSubProcess("onUpdate")
          .startEvent()
          .interrupting(false)
          .message(test.setMessage("update", "remoteKey"))
          .serviceTask("handle", test.setJobType("handle"))
          .zeebeOutputExpression("count + step", "count");
      test.addResultJob(process.eventSubProcess("onError").startEvent().error("lost"));
      test.deployModel(
          process
              .startEvent()
              .subProcess("inner")
              .embeddedSubProcess()
              .startEvent()
              .serviceTask("work", test.setJobType("work"))
              .endEvent()
              .error("lost")
              .subProcessDone()
              .done());
      test.createInstance("{'remoteKey':'second','count':0,'step':0}");
      test.publishMessage("update", "second", "{'step':1}");
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      test.completeJob("handle", "{}");
      test.publishMessage("update", "second", "{'step':10}");
      test.completeJob("handle", "{}");
      test.completeJob("work", "{}");
      test.finishInstances("{'remoteKey':'second','count':11,'step':10}");
    }
  },

  /** Every type of job waits, and so do tokens at both types of join. */
  TASKS_AND_JOINS {
    @Override
    public void writeState(FixtureCase test) {
      String type = test.qualifyName("job");
      var process = test.createProcess();
      var fork = process.startEvent().parallelGateway("fork");
      fork.manualTask("manual")
          .parallelGateway("join")
          .exclusiveGateway("check")
          .conditionExpression("size > 1")
          .intermediateThrowEvent()
          .link("next");
      fork.sendTask("send", task -> task.zeebeJobType(type)).connectTo("join");
      fork.businessRuleTask("rule", task -> task.zeebeJobType(type)).connectTo("join");
      fork.scriptTask("script", task -> task.zeebeJobType(type)).connectTo("join");
      fork.intermediateThrowEvent(
              "throw", event -> event.zeebeJobType(type).messageEventDefinition())
          .connectTo("join");
      fork.endEvent("end", event -> event.zeebeJobType(type).messageEventDefinition());
      fork.userTask("user").zeebeAssigneeExpression("owner").connectTo("join");
      fork.intermediateCatchEvent("timer").timerWithDuration("PT8M").connectTo("join");
      fork.serviceTask("terminated", test.setJobType("terminated"));
      var split = fork.inclusiveGateway("split");
      split
          .conditionExpression("size > 0")
          .task("task")
          .inclusiveGateway("merge")
          .connectTo("join");
      split
          .conditionExpression("size > 1")
          .serviceTask("taken", task -> task.zeebeJobType(type))
          .connectTo("merge");
      split
          .conditionExpression("size > 2")
          .serviceTask("skipped", task -> task.zeebeJobType(type))
          .connectTo("merge");
      test.deployModel(
          process
              .linkCatchEvent()
              .link("next")
              .serviceTask("result", test.setJobType("result"))
              .endEvent("terminate", event -> event.terminate())
              .done());
      test.createInstance("{'size':2,'owner':'kim'}");
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      for (ActivatedJob job : test.activateJobs("job", 6)) {
        test.completeJob(job, "{'%s':true}".formatted(job.getElementId()));
      }
      assertThat(test.completeUserTaskJob().getCustomHeaders())
          .containsEntry("io.camunda.zeebe:assignee", "kim");
      test.finishInstances(
          "{'size':2,'owner':'kim',%s}"
              .formatted(
                  List.of("send", "rule", "script", "throw", "end", "taken").stream()
                      .map("'%s':true"::formatted)
                      .collect(Collectors.joining(","))));
    }
  },

  /** An instance holds its key's start lock, behind which a second start message waits. */
  START_EVENTS {
    @Override
    public void writeState(FixtureCase test) {
      var process = test.createProcess();
      test.addResultJob(process.startEvent().message(test.qualifyName("start")));
      process.startEvent().signal(test.qualifyName("start")).connectTo("result");
      test.deployModel(process.startEvent().timerWithCycle("R1/PT8M").connectTo("result").done());
      test.publishMessage("start", "first", "{'number':1}");
      test.publishMessage("start", "first", "{'number':2}");
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      test.finishInstances("{'number':1}", "{}");
      test.finishInstances("{'number':2}");
      test.broadcastSignal("start", "{'number':3}");
      test.finishInstances("{'number':3}");
    }
  },

  /** The buffered messages fill several pages, and must be consumed in their order. */
  MESSAGE_PAGES {
    @Override
    public void writeState(FixtureCase test) {
      var model =
          test.createProcess()
              .startEvent()
              .serviceTask("gate", test.setJobType("gate"))
              .intermediateCatchEvent("scan")
              .message(test.setMessage("scan", "localKey"))
              .zeebeOutputExpression("append(numbers, number)", "numbers")
              .exclusiveGateway("check");
      model.conditionExpression("count(numbers) < 20").connectTo("scan");
      test.deployModel(test.addResultJob(model.defaultFlow()).done());
      test.createInstance("{'localKey':'first','numbers':[]}");
      for (int number = 0; number < 20; number++) {
        test.publishMessage(
            "scan", "first", "{'number':%d,'text':'%s'}".formatted(number, "t".repeat(200)));
      }
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      test.completeJob("gate", "{}");
      test.finishInstances(
          "{'localKey':'first','numbers':%s}".formatted(IntStream.range(0, 20).boxed().toList()));
    }
  };

  static final List<Fixture> ALL = List.of(values());

  private static final String KEYS = "'localKey':'first','remoteKey':'second'";

  private static void doubleItems(FixtureCase test, int count) {
    for (ActivatedJob job : test.activateJobs("double", count)) {
      test.completeJob(job, "{'doubled':%d}".formatted(2 * (Integer) job.getVariable("item")));
    }
  }
}
