package io.tierflow.loadtest;

import io.tierflow.loadtest.client.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The TLS and token options of every command that talks to a cluster: a picocli mixin. */
public final class CredentialOptions {
  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init")
  CommandSpec command;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:TIERFLOW_CA_FILE}",
      description = "Connect with TLS and trust this CA. Default: $TIERFLOW_CA_FILE.")
  @Nullable Path caFile;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      defaultValue = "${env:TIERFLOW_TOKEN_FILE}",
      description = "Connect with TLS and send this bearer token. Default: $TIERFLOW_TOKEN_FILE.")
  @Nullable Path tokenFile;

  /** Throws a {@link ParameterException} that names the option if a file is unusable. */
  public Credentials readCredentials() {
    try {
      return Credentials.readFiles(caFile, tokenFile);
    } catch (IOException failure) {
      throw new ParameterException(command.commandLine(), failure.getMessage(), failure);
    }
  }
}
