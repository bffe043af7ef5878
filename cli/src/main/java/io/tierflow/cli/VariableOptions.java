package io.tierflow.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The variables of a command: a picocli mixin. The node validates them. */
final class VariableOptions {
  @Option(names = "--variables", paramLabel = "JSON", description = "A JSON object.")
  String variables = "";

  @Option(
      names = "--variables-file",
      paramLabel = "FILE",
      description = "A UTF-8 file with a JSON object.")
  @Nullable Path variablesFile;

  String readVariables() throws IOException {
    if (variablesFile == null) {
      return variables;
    }
    if (!variables.isEmpty()) {
      throw new CommandException("Pass either --variables or --variables-file, not both");
    }
    return Files.readString(variablesFile).replaceFirst("^\uFEFF", "");
  }
}
