package io.tierflow.integration.fault;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivatedJob;
import io.tierflow.integration.support.Polls;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** Instances that each wait at one job, with an incompressible variable that its id determines. */
final class DiskWorkload {
  private static final int PAYLOAD_BYTES = 300_000;

  private DiskWorkload() {}

  static void deployProcess(CamundaClient client) {
    client.newDeployResourceCommand().addResourceFromClasspath("parcel.bpmn").execute();
  }

  /** Returns the instance's key. */
  static long createInstance(CamundaClient client, int id) {
    return client
        .newCreateInstanceCommand()
        .bpmnProcessId("parcel")
        .latestVersion()
        .variables(Map.of("parcelId", Integer.toString(id), "payload", createPayload(id)))
        .execute()
        .getProcessInstanceKey();
  }

  /** Completes the job of each instance, after comparing its variables. */
  static void completeJobs(CamundaClient client, int expectedCount) throws Exception {
    Set<Integer> ids = new HashSet<>();
    var poll = client.newActivateJobsCommand().jobType("label").maxJobsToActivate(10);
    poll.requestTimeout(Duration.ofSeconds(1));
    waitUntil(
        expectedCount + " jobs are completed",
        () -> {
          for (ActivatedJob job : Polls.pollUntilAnswered(poll)) {
            int id = Integer.parseInt((String) job.getVariable("parcelId"));
            assertThat(job.getVariable("payload")).isEqualTo(createPayload(id));
            assertThat(ids.add(id)).as("job %d is new", id).isTrue();
            client.newCompleteCommand(job).execute();
          }
          return ids.size() == expectedCount;
        });
  }

  static String createPayload(int id) {
    byte[] bytes = new byte[PAYLOAD_BYTES / 4 * 3];
    new Random(id).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
