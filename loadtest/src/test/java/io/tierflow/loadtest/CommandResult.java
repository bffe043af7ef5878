package io.tierflow.loadtest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import picocli.CommandLine;

/** The exit code and output of a command. */
record CommandResult(int exitCode, String out, String err) {
  /** Options that keep a run short; later arguments override them. */
  private static final String SMALL_RUN =
      "--scale 0.02 --population 300 --workers 20 --threads 2 --seed 1 --warm-up 100ms"
          + " --duration 1s --job-timeout 1500ms --progress-timeout 10s ";

  static CommandResult runCommand(Object command, String arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String defaults =
        arguments.contains("--scale") ? SMALL_RUN.replace("--scale 0.02 ", "") : SMALL_RUN;
    int exitCode =
        new CommandLine(command)
            .setOverwrittenOptionsAllowed(true)
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute((defaults + arguments).split(" +"));
    return new CommandResult(exitCode, out.toString(), err.toString());
  }

  JsonNode parseReport() throws IOException {
    return new ObjectMapper().readTree(out);
  }
}
