package io.tierflow.integration.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A client program whose output goes to a file. Closing kills it. */
public record ChildProcess(Process process, Path outputFile) implements AutoCloseable {
  public static ChildProcess start(
      Path directory, Map<String, String> environment, List<String> command) throws IOException {
    Path outputFile = Files.createTempFile(directory, "output", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    builder.environment().keySet().removeIf(name -> name.matches("(ZEEBE|CAMUNDA)_.*"));
    builder.environment().putAll(environment);
    return new ChildProcess(builder.start(), outputFile);
  }

  public String readOutput() {
    try {
      return Files.readString(outputFile);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Throws IllegalStateException with the output if the program has exited. */
  public long countLines(String prefix) {
    if (!process.isAlive()) {
      throw new IllegalStateException("The client exited: " + readOutput());
    }
    return readOutput().lines().filter(line -> line.startsWith(prefix)).count();
  }

  public String awaitFailure() {
    assertThat(process.onExit().join().exitValue()).as(readOutput()).isNotZero();
    return readOutput();
  }

  public String awaitSuccess() {
    assertThat(process.onExit().join().exitValue()).as(readOutput()).isZero();
    return readOutput();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
