import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivatedJob;
import java.net.URI;
import java.util.Map;
import java.util.function.Function;

/** Completes the jobs of shipment.bpmn. CAMUNDA_REST_ADDRESS names any node. */
public final class ShipmentWorker {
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
          jobs.newCompleteCommand(job).variables(handler.apply(job)).execute();
        })
        .open();
  }
}
