import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientException;
import io.camunda.client.api.command.ClientHttpException;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.worker.JobClient;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;

/** Completes the jobs of shipment.bpmn. CAMUNDA_REST_ADDRESS names a node or a load balancer. */
public final class ShipmentWorker {
  private static final Duration COMPLETION_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);

  public static void main(String[] arguments) throws InterruptedException {
    String address = System.getenv().getOrDefault("CAMUNDA_REST_ADDRESS", "http://127.0.0.1:26501");
    try (CamundaClient client =
        CamundaClient.newClientBuilder().restAddress(URI.create(address)).build()) {
      openWorker(
          client,
          "book-carrier",
          job -> Map.of("trackingNumber", "T-" + job.getVariable("shipmentId")));
      openWorker(client, "notify-customer", job -> Map.of("customerNotified", true));
      openWorker(
          client,
          "send-invoice",
          job -> Map.of("amount", 5 + 2 * ((Number) job.getVariable("weightKg")).doubleValue()));
      Thread.currentThread().join();
    }
  }

  private static void openWorker(
      CamundaClient client, String type, Function<ActivatedJob, Map<String, Object>> handler) {
    client
        .newWorker()
        .jobType(type)
        .handler((jobs, job) -> {
          System.out.println(type + " for shipment " + job.getVariable("shipmentId"));
          Map<String, Object> result;
          try {
            result = handler.apply(job);
          } catch (RuntimeException failure) {
            // Without a backoff, the job would use up its retries within milliseconds.
            jobs.newFailCommand(job)
                .retries(job.getRetries() - 1)
                .retryBackoff(FAILURE_BACKOFF)
                .errorMessage(failure.toString())
                .execute();
            return;
          }
          completeJob(jobs, job, result);
        })
        .open();
  }

  /**
   * Repeats the completion until it is answered. If the handler threw instead, the client would
   * fail the job, and the work would be done again.
   */
  private static void completeJob(JobClient jobs, ActivatedJob job, Map<String, Object> result)
      throws InterruptedException {
    while (true) {
      try {
        jobs.newCompleteCommand(job).variables(result).execute();
        return;
      } catch (ClientException failure) {
        int status = failure instanceof ClientHttpException answer ? answer.code() : 0;
        if (status == 404) {
          return; // An earlier attempt was applied, or the instance was cancelled.
        }
        if (status / 100 == 4 || System.currentTimeMillis() > job.getDeadline()) {
          throw failure;
        }
        Thread.sleep(COMPLETION_RETRY_DELAY.toMillis());
      }
    }
  }
}
