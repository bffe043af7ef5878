import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Publishes messages in a loop from stock gRPC and REST clients with default settings. Prints the
 * client's name, the epoch milliseconds and the result of each call.
 *
 * <p>Arguments: GRPC_ADDRESS REST_ADDRESS CLIENTS_PER_PROTOCOL
 */
public final class PublishMessages {
  private static final Duration CALL_INTERVAL = Duration.ofMillis(200);

  public static void main(String[] arguments) {
    for (int index = 0; index < 2 * Integer.parseInt(arguments[2]); index++) {
      boolean usesRest = index % 2 == 0;
      String clientName = (usesRest ? "rest-" : "grpc-") + index / 2;
      CamundaClient client =
          CamundaClient.newClientBuilder()
              .grpcAddress(URI.create(arguments[0]))
              .restAddress(URI.create(arguments[1]))
              .preferRestOverGrpc(usesRest)
              .build();
      new Thread(() -> publishMessages(client, clientName)).start();
    }
  }

  private static void publishMessages(CamundaClient client, String clientName) {
    while (true) {
      String result = "OK";
      try {
        client.newPublishMessageCommand().messageName("probe").correlationKey(clientName).execute();
      } catch (ClientException failure) {
        result = failure.toString().replaceAll("\\s+", " ");
      }
      System.out.println(clientName + " " + System.currentTimeMillis() + " " + result);
      LockSupport.parkNanos(CALL_INTERVAL.toNanos());
    }
  }
}
