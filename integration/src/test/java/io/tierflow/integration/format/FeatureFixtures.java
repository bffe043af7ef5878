package io.tierflow.integration.format;

import static io.tierflow.integration.support.TestResources.createDecisions;
import static io.tierflow.integration.support.TestResources.createForm;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.search.enums.BatchOperationItemState;
import io.camunda.client.api.search.enums.BatchOperationState;
import io.camunda.client.api.search.enums.ListenerEventType;
import io.camunda.client.api.search.enums.UserTaskState;
import io.camunda.client.api.search.response.BatchOperation;
import io.camunda.client.api.search.response.UserTask;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.instance.zeebe.ZeebeBindingType;
import io.tierflow.cli.ClientOptions;
import io.tierflow.integration.support.TestCluster;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Instances with the state that feature level 4 added. */
enum FeatureFixtures implements Fixture {
  /** The task was assigned and updated, and its form has a newer version. */
  USER_TASK {
    private static final String DUE_DATE = "2030-01-31T12:00:00Z";

    @Override
    public void writeState(FixtureCase test) throws Exception {
      String formId = test.qualifyName("form");
      test.deployFile("review.form", createForm(formId, "first"));
      var model =
          test.createProcess()
              .startEvent()
              .userTask("review")
              .zeebeUserTask()
              .zeebeFormId(formId)
              .zeebeCandidateGroups("sales")
              .zeebeTaskPriority("70");
      test.deployModel(test.addResultJob(model).done());
      long taskKey = findTask(test, test.createInstance("{}")).getUserTaskKey();
      test.getClient().newAssignUserTaskCommand(taskKey).assignee("ann").execute();
      test.getClient().newUpdateUserTaskCommand(taskKey).dueDate(DUE_DATE).execute();
      test.deployFile("review.form", createForm(formId, "second"));
      test.storeKey("task", taskKey);
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      long taskKey = test.loadKey("task");
      assertThat(test.getClient().newUserTaskGetRequest(taskKey).execute())
          .returns("ann", UserTask::getAssignee)
          .returns(List.of("sales"), UserTask::getCandidateGroups)
          .returns(70, UserTask::getPriority)
          .returns(OffsetDateTime.parse(DUE_DATE), UserTask::getDueDate);
      assertThat(test.getClient().newUserTaskGetFormRequest(taskKey).execute().getSchema())
          .isEqualTo(createForm(test.qualifyName("form"), "first"));
      test.getClient().newCompleteUserTaskCommand(taskKey).variable("signed", true).execute();
      test.finishInstances("{'signed':true}");
    }
  },

  /** A completion has passed one listener, which corrected the task, and waits for another. */
  TASK_LISTENERS {
    @Override
    public void writeState(FixtureCase test) {
      var model =
          test.createProcess()
              .startEvent()
              .userTask("review")
              .zeebeUserTask()
              .zeebeTaskListener(listener -> listener.completing().type(test.qualifyName("first")))
              .zeebeTaskListener(
                  listener -> listener.completing().type(test.qualifyName("second")));
      test.deployModel(test.addResultJob(model).done());
      long taskKey = findTask(test, test.createInstance("{}")).getUserTaskKey();
      var _ =
          test.getClient()
              .newCompleteUserTaskCommand(taskKey)
              .action("approve")
              .variable("signed", true)
              .send();
      test.getClient()
          .newCompleteCommand(test.activateJobs("first", 1).getFirst())
          .withResult(result -> result.forUserTask().correctAssignee("bob"))
          .execute();
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      ActivatedJob job = test.activateJobs("second", 1).getFirst();
      assertThat(job.getUserTask().getAction()).isEqualTo("approve");
      assertThat(job.getUserTask().getAssignee()).isEqualTo("bob");
      assertThat(findTask(test, job.getProcessInstanceKey()).getState())
          .isEqualTo(UserTaskState.COMPLETING);
      test.completeJob(job, "{}");
      test.finishInstances("{'signed':true}");
    }
  },

  /** One instance waits for its end listener, and one for its start listener. */
  EXECUTION_LISTENERS {
    @Override
    public void writeState(FixtureCase test) {
      var model =
          test.createProcess()
              .startEvent()
              .serviceTask("work", test.setJobType("work"))
              .zeebeStartExecutionListener(test.qualifyName("before"))
              .zeebeEndExecutionListener(test.qualifyName("after"))
              .zeebeOutputExpression("route", "chosen");
      test.deployModel(test.addResultJob(model).done());
      test.createInstance("{}");
      test.completeJob("before", "{'route':'sea'}");
      test.completeJob("work", "{}");
      test.createInstance("{}");
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      assertThat(test.completeJob("after", "{'fee':1}").getListenerEventType())
          .isEqualTo(ListenerEventType.END);
      assertThat(test.completeJob("before", "{'route':'air'}").getListenerEventType())
          .isEqualTo(ListenerEventType.START);
      test.completeJob("work", "{}");
      test.completeJob("after", "{'fee':2}");
      test.finishInstances("{'chosen':'sea','fee':1}", "{'chosen':'air','fee':2}");
    }
  },

  /** One task is bound to the decision of its deployment, and one takes the newer version. */
  DECISIONS {
    @Override
    public void writeState(FixtureCase test) {
      String decisionId = test.qualifyName("price");
      var model =
          test.createProcess()
              .startEvent()
              .serviceTask("weigh", test.setJobType("weigh"))
              .businessRuleTask("bound")
              .zeebeCalledDecisionId(decisionId)
              .zeebeBindingType(ZeebeBindingType.deployment)
              .zeebeResultVariable("bound")
              .businessRuleTask("latest")
              .zeebeCalledDecisionId(decisionId)
              .zeebeResultVariable("latest");
      test.getClient()
          .newDeployResourceCommand()
          .addProcessModel(test.addResultJob(model).done(), test.processId() + ".bpmn")
          .addResourceStringUtf8(createDecisions(decisionId, 100), "price.dmn")
          .execute();
      test.createInstance("{}");
      test.deployFile("price.dmn", createDecisions(decisionId, 200));
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      test.completeJob("weigh", "{'weight':3}");
      test.finishInstances("{'weight':3,'bound':106,'latest':206}");
    }
  },

  /** A batch has migrated one waiting instance to another process id, and failed for the other. */
  ENDED_BATCH {
    @Override
    public void writeState(FixtureCase test) throws Exception {
      var source =
          test.createProcess()
              .startEvent()
              .serviceTask("unmapped", test.setJobType("unmapped"))
              .receiveTask("wait")
              .message(test.setMessage("release", "remoteKey"));
      test.deployModel(test.addResultJob(source).done());
      var target =
          Bpmn.createExecutableProcess(test.qualifyName("target"))
              .startEvent()
              .receiveTask("wait")
              .message(test.setMessage("release", "remoteKey"))
              .scriptTask(
                  "mark", task -> task.zeebeExpression("true").zeebeResultVariable("migrated"));
      test.deployModel(test.addResultJob(target).done());
      test.createInstance("{'remoteKey':'first'}");
      test.completeJob("unmapped", "{}");
      test.createInstance("{'remoteKey':'second'}");
      long batchKey = createBatch(test, "migrate", "--to-process=" + test.qualifyName("target"));
      waitForBatch(test, batchKey, BatchOperationState.PARTIALLY_COMPLETED);
      test.storeKey("batch", batchKey);
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      long batchKey = test.loadKey("batch");
      assertThat(getBatch(test, batchKey))
          .returns(1, BatchOperation::getOperationsCompletedCount)
          .returns(1, BatchOperation::getOperationsFailedCount);
      assertThat(
              test.getClient()
                  .newBatchOperationItemsSearchRequest()
                  .filter(filter ->
                      filter
                          .batchOperationKey(Long.toString(batchKey))
                          .state(BatchOperationItemState.FAILED))
                  .execute()
                  .singleItem()
                  .getErrorMessage())
          .contains("'unmapped' has no mapping");
      test.completeJob("unmapped", "{}");
      test.publishMessage("release", "first", "{}");
      test.publishMessage("release", "second", "{}");
      test.finishInstances("{'remoteKey':'first','migrated':true}", "{'remoteKey':'second'}");
    }
  },

  /** The batch was suspended before its end. An item that it handled twice would count 2. */
  SUSPENDED_BATCH {
    private static final int INSTANCE_COUNT = 20;

    @Override
    public void writeState(FixtureCase test) throws Exception {
      var model =
          test.createProcess()
              .startEvent()
              .serviceTask("stuck", test.setJobType("stuck"))
              .scriptTask(
                  "count", task -> task.zeebeExpression("count + 1").zeebeResultVariable("count"));
      test.deployModel(test.addResultJob(model).done());
      for (int index = 0; index < INSTANCE_COUNT; index++) {
        test.createInstance("{'count':0}");
      }
      long batchKey = createBatch(test, "modify", "--skip=stuck");
      test.getClient().newSuspendBatchOperationCommand(Long.toString(batchKey)).execute();
      waitForBatch(test, batchKey, BatchOperationState.SUSPENDED);
      test.storeKey("batch", batchKey);
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      long batchKey = test.loadKey("batch");
      assertThat(getBatch(test, batchKey).getStatus()).isEqualTo(BatchOperationState.SUSPENDED);
      test.getClient().newResumeBatchOperationCommand(Long.toString(batchKey)).execute();
      waitForBatch(test, batchKey, BatchOperationState.COMPLETED);
      assertThat(getBatch(test, batchKey).getOperationsCompletedCount()).isEqualTo(INSTANCE_COUNT);
      test.finishInstances(
          Collections.nCopies(INSTANCE_COUNT, "{'count':1}").toArray(String[]::new));
    }
  },

  /** Of 12 waits with keys in other slots, 2 took buffered messages and 2 later ones. */
  REMOTE_WAITS {
    private static final List<Integer> NUMBERS = IntStream.range(0, 12).boxed().toList();

    @Override
    public void writeState(FixtureCase test) {
      var model =
          test.createProcess()
              .startEvent()
              .receiveTask("wait")
              .message(test.setMessage("scan", "\"parcel-\" + string(number)"))
              .multiInstance(loop ->
                  loop.zeebeInputCollectionExpression("numbers")
                      .zeebeInputElement("number")
                      .zeebeOutputCollection("scans")
                      .zeebeOutputElementExpression("scan"));
      test.deployModel(test.addResultJob(model).done());
      publishScans(test, NUMBERS.subList(0, 2));
      test.createInstance("{'numbers':%s}".formatted(NUMBERS));
      publishScans(test, NUMBERS.subList(2, 4));
    }

    @Override
    public void finishInstances(FixtureCase test) throws Exception {
      publishScans(test, NUMBERS.subList(4, NUMBERS.size()));
      test.finishInstances("{'numbers':%1$s,'scans':%1$s}".formatted(NUMBERS));
    }

    private static void publishScans(FixtureCase test, List<Integer> numbers) {
      numbers.forEach(number ->
          test.publishMessage("scan", "parcel-" + number, "{'scan':%d}".formatted(number)));
    }
  };

  static final List<Fixture> ALL = List.of(values());

  private static UserTask findTask(FixtureCase test, long instanceKey) {
    return test.getClient()
        .newUserTaskSearchRequest()
        .filter(filter -> filter.processInstanceKey(instanceKey))
        .execute()
        .singleItem();
  }

  /** Returns the key of a new batch over all instances of the case's process. */
  private static long createBatch(FixtureCase test, String type, String option) throws Exception {
    String output =
        test.node()
            .runCommand("batch", "create", type, option, "--process=" + test.processId(), "--json");
    return ClientOptions.parseJson(output).path("batchOperationKey").asLong();
  }

  private static BatchOperation getBatch(FixtureCase test, long batchKey) {
    return test.getClient().newBatchOperationGetRequest(Long.toString(batchKey)).execute();
  }

  private static void waitForBatch(FixtureCase test, long batchKey, BatchOperationState state)
      throws Exception {
    TestCluster.waitUntil(
        "the batch is " + state, () -> getBatch(test, batchKey).getStatus() == state);
  }
}
