package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.CompleteUserTask;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.ResolveIncident;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs elements.bpmn: completes its user task and resolves its incident. */
final class ElementsCase extends StepRecordingCase {
  private static final List<String> UNCONDITIONAL_STEPS =
      List.of(
          "script",
          "message-throw",
          "book",
          "review",
          "incident",
          "escalation",
          "job-error",
          "error-catch",
          "undo",
          "compensated");

  private final boolean takesLeft = random.nextBoolean();
  private final boolean takesRight = random.nextBoolean();
  private final Map<String, Long> jobKeyByIteration = new HashMap<>();

  ElementsCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    createIdempotently(
        Commands.createInstance(
            "elements", createVariables().put("left", takesLeft).put("right", takesRight)),
        id,
        key -> {
          setInstanceKey(key);
          waitForElement("review", this::completeUserTask);
        });
  }

  private void completeUserTask(ElementView task) {
    sendCommand(
        Request.newBuilder()
            .setCompleteUserTask(
                CompleteUserTask.newBuilder().setUserTaskKey(task.getElementInstanceKey())),
        id + "-review");
    waitForValue(
        "the incident",
        instance -> instance.getIncidentsList().stream().findFirst(),
        this::resolveIncident);
  }

  private void resolveIncident(IncidentView incident) {
    require(incident.getElementId().equals("incident"), "no other incident", () -> incident);
    Request.Builder resolution =
        Request.newBuilder()
            .setResolveIncident(
                ResolveIncident.newBuilder().setIncidentKey(incident.getIncidentKey()));
    sendStep(
        "approval",
        Commands.setVariables(instanceKey, Commands.createVariables(id).put("approved", true)),
        () -> sendStep("resolution", resolution, this::finishAfterEnd));
  }

  private void sendStep(String step, Request.Builder request, Runnable next) {
    setStep(step);
    client.sendUntilAnswered(
        request,
        id + "-" + step,
        result -> {
          requireOutcome(result, Outcome.OK, "no false rejection");
          next.run();
        });
  }

  @Override
  void onJob(LeasedJob job, JsonNode variables) {
    super.onJob(job, variables);
    long jobKey = job.getLease().getJobKey();
    Long previousKey =
        jobKeyByIteration.put(job.getElementId() + variables.path("item").asText(), jobKey);
    require(previousKey == null || previousKey == jobKey, "an element runs once", () -> job);
    if (job.getElementId().equals("message-throw")) {
      require(
          Commands.parseVariables(job.getCustomHeaders()).path("channel").asText().equals("mail"),
          "a job has its task headers",
          () -> job);
    }
  }

  @Override
  void verifyReport(JsonNode variables) {
    List<String> expectedSteps = new ArrayList<>(UNCONDITIONAL_STEPS);
    if (takesLeft) {
      expectedSteps.add("left");
    }
    if (takesRight) {
      expectedSteps.add("right");
    }
    if (!takesLeft && !takesRight) {
      expectedSteps.add("default");
    }
    requireSteps(variables, expectedSteps);
    require(
        getSteps(variables).getLast().equals("compensated"),
        "a compensation waits for its handler",
        () -> variables);
    verifyOutputs("sequential", variables);
    verifyOutputs("parallel", variables);
  }

  /** Each item of the output collection is a pair of an input element and its job's receipt. */
  private void verifyOutputs(String elementId, JsonNode variables) {
    List<List<Integer>> outputs =
        variables.path(elementId).valueStream().map(Commands::toIntegers).toList();
    require(
        outputs.stream().map(List::getFirst).toList().equals(values),
        "an output collection is in input order",
        () -> variables);
    for (List<Integer> output : outputs) {
      workload
          .getJobHistory()
          .verifyReceipts(
              jobKeyByIteration.get(elementId + output.getFirst()), List.of(output.getLast()));
    }
  }
}
