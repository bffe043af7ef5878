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
      defaultValue = "${env:TIERFLOW_ADDRESS:-127.0.0.1:26500}",
      description = "The gRPC address of any nodes. Default: TIERFLOW_ADDRESS, or 127.0.0.1:26500.")
  List<String> addresses = List.of();

  @Mixin CredentialOptions credentials = new CredentialOptions();

  AdminClient openClient() {
    return new AdminClient(addresses, credentials.readCredentials());
  }
}
