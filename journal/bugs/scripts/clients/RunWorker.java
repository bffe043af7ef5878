import io.camunda.client.CamundaClient;
import java.net.URI;
import java.time.Duration;

/**
 * Runs a stock gRPC worker with the client's default name, and prints the key of each job when its
 * handler starts.
 *
 * <p>Arguments: GRPC_ADDRESS JOB_TYPE IS_STREAMING MAX_JOBS_ACTIVE JOB_TIMEOUT_S HANDLER_MILLIS
 */
public final class RunWorker {
  public static void main(String[] arguments) throws InterruptedException {
    CamundaClient client =
        CamundaClient.newClientBuilder()
            .grpcAddress(URI.create(arguments[0]))
            .preferRestOverGrpc(false)
            .build();
    client
        .newWorker()
        .jobType(arguments[1])
        .handler((jobClient, job) -> {
          System.out.println(job.getKey());
          Thread.sleep(Long.parseLong(arguments[5]));
          jobClient.newCompleteCommand(job).send().join();
        })
        .streamEnabled(Boolean.parseBoolean(arguments[2]))
        .maxJobsActive(Integer.parseInt(arguments[3]))
        .timeout(Duration.ofSeconds(Long.parseLong(arguments[4])))
        .open();
    Thread.currentThread().join();
  }
}
