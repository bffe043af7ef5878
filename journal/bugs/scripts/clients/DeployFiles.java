import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Deploys one model under several names with the default client, and prints one line per name.
 *
 * <p>Arguments: REST_ADDRESS XML URL_ENCODED_NAME...
 */
public final class DeployFiles {
  public static void main(String[] arguments) {
    try (CamundaClient client =
        CamundaClient.newClientBuilder().restAddress(URI.create(arguments[0])).build()) {
      for (String encodedName : Arrays.copyOfRange(arguments, 2, arguments.length)) {
        String name = URLDecoder.decode(encodedName, StandardCharsets.UTF_8);
        try {
          client.newDeployResourceCommand().addResourceStringUtf8(arguments[1], name).execute();
          System.out.println("deployed " + encodedName);
        } catch (ClientException failure) {
          System.out.println("refused " + encodedName + " " + failure.getMessage().replaceAll("\\s+", " "));
        }
      }
    }
  }
}
