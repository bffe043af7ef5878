package io.tierflow.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The variables of a command: a picocli mixin. The node validates them. */
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class VariableOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(names = "--variables", paramLabel = "JSON", description = "A JSON object.")
  @Nullable String variables;

  @Option(
      names = "--variables-file",
      paramLabel = "FILE",
      description = "A UTF-8 file with a JSON object.")
  @Nullable Path variablesFile;

  /** Returns an empty string only if neither option is given. */
  String readVariables() throws IOException {
    if (variablesFile != null && variables != null) {
      throw new ParameterException(
          command.commandLine(), "Pass either --variables or --variables-file, not both");
    }
    if (variablesFile != null) {
      return requireContent(readText(variablesFile), variablesFile.toString());
    }
    return variables == null ? "" : requireContent(variables, "--variables");
  }

  private static String requireContent(String text, String source) {
    if (text.isBlank()) {
      throw new CommandException(source + " is empty. Pass a JSON object, or {} for no variables");
    }
    return text;
  }

  private static String readText(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new CommandException(file + " is a directory. Pass the path of a JSON file");
    }
    ByteString content = ByteString.copyFrom(Files.readAllBytes(file));
    String text = content.toStringUtf8();
    // ASCII text in UTF-16 without a byte order mark is valid UTF-8, with null characters.
    if (!content.isValidUtf8() || text.contains("\0")) {
      throw new CommandException(
          file + " is not UTF-8 text. Save it as UTF-8, not as UTF-16 or Latin-1");
    }
    return text.replaceFirst("^\uFEFF", "");
  }
}
