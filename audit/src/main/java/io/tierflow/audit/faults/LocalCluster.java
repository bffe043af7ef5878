package io.tierflow.audit.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Operates a cluster of {@code tierflow local start} through its documented commands and files. */
public final class LocalCluster implements AutoCloseable {
  private static final long COMMAND_TIMEOUT_SECONDS = 600;

  private final Path launcher;
  private final Path directory;
  private final int nodeCount;
  private final int basePort;

  public LocalCluster(Path launcher, Path directory, int nodeCount, int basePort)
      throws IOException {
    this.launcher = launcher;
    this.directory = Files.createDirectories(directory);
    this.nodeCount = nodeCount;
    this.basePort = basePort;
  }

  public List<String> getAddresses() {
    return IntStream.range(0, nodeCount)
        .mapToObj(nodeId -> "127.0.0.1:" + (basePort + 10 * nodeId))
        .toList();
  }

  /** Starts the nodes that are down, and returns whether every partition serves. */
  public boolean startNodes() throws IOException, InterruptedException {
    return runCommand(
        launcher,
        "local",
        "start",
        "--dir",
        directory,
        "--nodes",
        nodeCount,
        "--base-port",
        basePort);
  }

  /** Returns whether the cluster accepted the request. */
  boolean requestResize(String option) throws IOException, InterruptedException {
    return runCommand(launcher, "resize", option, "--address", String.join(",", getAddresses()));
  }

  /** Signals all of the nodes with one command. For KILL and TERM, waits until they have exited. */
  void signalNodes(String signal, List<Integer> nodeIds) throws IOException, InterruptedException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (int nodeId : nodeIds) {
      String pid = Files.readString(directory.resolve("node-" + nodeId + "/pid")).trim();
      processes.add(
          ProcessHandle.of(Long.parseLong(pid))
              .orElseThrow(() -> new IOException("Node " + nodeId + " exited by itself")));
    }
    runCommand(
        "sh",
        "-c",
        "kill -"
            + signal
            + " "
            + processes.stream()
                .map(process -> String.valueOf(process.pid()))
                .collect(Collectors.joining(" ")));
    if (signal.equals("KILL") || signal.equals("TERM")) {
      for (int pollCount = 0; processes.stream().anyMatch(ProcessHandle::isAlive); pollCount++) {
        if (pollCount == 1200) {
          throw new IOException("Nodes " + nodeIds + " still run 60 s after SIG" + signal);
        }
        Thread.sleep(50);
      }
    }
  }

  /** Copies the data of a paused node, which gives the image that a crash would leave. */
  void saveDisk(int nodeId) throws IOException, InterruptedException {
    signalNodes("STOP", List.of(nodeId));
    Thread.sleep(200);
    runFileCommand("cp", "-a", getDataDirectory(nodeId), directory.resolve("saved-data"));
    signalNodes("CONT", List.of(nodeId));
  }

  void restoreDisk(int nodeId) throws IOException, InterruptedException {
    wipeDisk(nodeId);
    Files.move(directory.resolve("saved-data"), getDataDirectory(nodeId));
  }

  void wipeDisk(int nodeId) throws IOException, InterruptedException {
    runFileCommand("rm", "-r", getDataDirectory(nodeId));
  }

  private Path getDataDirectory(int nodeId) {
    return directory.resolve("node-" + nodeId + "/data").toAbsolutePath();
  }

  private void runFileCommand(Object... words) throws IOException, InterruptedException {
    if (!runCommand(words)) {
      throw new IOException("Command failed: " + List.of(words));
    }
  }

  private boolean runCommand(Object... words) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(Stream.of(words).map(String::valueOf).toList())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("commands.log").toFile()))
            .start();
    if (!process.waitFor(COMMAND_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      process.destroyForcibly();
      return false;
    }
    return process.exitValue() == 0;
  }

  @Override
  public void close() throws IOException {
    try {
      runCommand(launcher, "local", "stop", "--dir", directory);
    } catch (InterruptedException exception) {
      throw new IOException("Interrupted while stopping " + directory, exception);
    }
  }
}
