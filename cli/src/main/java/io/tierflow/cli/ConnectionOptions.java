package io.tierflow.cli;

import io.tierflow.loadtest.CredentialOptions;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster. */
final class ConnectionOptions {
  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "The gRPC address of any nodes. Default: 127.0.0.1:26500.")
  List<String> addresses = List.of("127.0.0.1:26500");

  @Mixin CredentialOptions credentials = new CredentialOptions();

  AdminClient openClient() {
    return new AdminClient(addresses, credentials.readCredentials());
  }
}
