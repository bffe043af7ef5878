import io.camunda.client.CamundaClient;
import java.net.URI;
import java.util.Arrays;

/**
 * Opens one job stream per type, with the client's default name and job timeout, and prints "TYPE
 * KEY" for each job.
 *
 * <p>Arguments: GRPC_ADDRESS JOB_TYPE...
 */
public final class StreamJobs {
  public static void main(String[] arguments) throws InterruptedException {
    CamundaClient client =
        CamundaClient.newClientBuilder().grpcAddress(URI.create(arguments[0])).build();
    for (String type : Arrays.copyOfRange(arguments, 1, arguments.length)) {
      client
          .newStreamJobsCommand()
          .jobType(type)
          .consumer(job -> System.out.println(type + " " + job.getKey()))
          .send();
    }
    Thread.currentThread().join();
  }
}
