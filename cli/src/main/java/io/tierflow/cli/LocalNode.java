package io.tierflow.cli;

import io.tierflow.loadtest.load.LoadRun;
import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node of a local cluster: a directory with its settings, log, pid file and data. */
public record LocalNode(int id, Path directory) {
  private static final long EXIT_TIMEOUT_MILLIS = 30_000;
  private static final Duration PORT_TIMEOUT = Duration.ofSeconds(5);

  public Path getConfigFile() {
    return directory.resolve("node.yaml");
  }

  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  NodeConfig readConfig() {
    return new NodeConfig(getConfigFile(), Map.of(), new EnumMap<>(Setting.class));
  }

  public String getGrpcAddress() {
    return readConfig().getAdvertisedAddress(Setting.GRPC_PORT);
  }

  /** Checks the command line as well, because the system may have reused the pid. */
  public Optional<ProcessHandle> findProcess() {
    try {
      Path pidFile = directory.resolve("pid");
      return Files.exists(pidFile)
          ? ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
              .filter(process ->
                  process.info().commandLine().orElse("").contains(getMarkerOption() + " "))
          : Optional.empty();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** {@code processorCount} sizes the JVM's and the node's thread pools. */
  Process startProcess(int processorCount) throws IOException {
    List<String> command = new ArrayList<>();
    // In a session of its own, the node gets no signal that the terminal sends to this command.
    command.add("setsid");
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getMarkerOption());
    command.add("@" + Path.of(System.getProperty("tierflow.home"), "config", "node-jvm.options"));
    command.add("-XX:ActiveProcessorCount=" + processorCount);
    String aotCache = System.getProperty(NodeStartCommand.AOT_CACHE_PROPERTY);
    if (aotCache != null) {
      command.add("-XX:AOTCache=" + aotCache);
      command.add("-D" + NodeStartCommand.AOT_CACHE_PROPERTY + "=" + aotCache);
    }
    Arrays.stream(System.getenv().getOrDefault("TIERFLOW_JAVA_OPTIONS", "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.addAll(
        List.of(
            "-cp", System.getProperty("java.class.path"), Main.class.getName(), "node", "start"));
    command.addAll(
        List.of(
            "--config", getConfigFile().toString(), "--data-dir", getDataDirectory().toString()));
    Process process =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start();
    Files.writeString(directory.resolve("pid"), process.pid() + "\n");
    return process;
  }

  /**
   * Sends a signal such as {@code KILL} or {@code STOP} to all running ones of the nodes at once.
   */
  public static void sendSignal(String signal, List<LocalNode> nodes)
      throws IOException, InterruptedException {
    List<String> pids =
        nodes.stream()
            .flatMap(node -> node.findProcess().stream())
            .map(process -> Long.toString(process.pid()))
            .toList();
    if (!pids.isEmpty()) {
      List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$@\"", "kill", signal));
      command.addAll(pids);
      new ProcessBuilder(command).start().waitFor();
    }
  }

  /**
   * Another cluster on this port would answer in place of this node. A killed process may keep its
   * sockets for a moment.
   */
  void awaitFreePort() throws InterruptedException {
    NodeConfig config = readConfig();
    InetSocketAddress address =
        new InetSocketAddress(config.getString(Setting.HOST), config.getPort(Setting.GRPC_PORT));
    if (!LoadRun.waitUntil(() -> findBindFailure(address) == null, PORT_TIMEOUT)) {
      throw new CommandException(
          "Node %d cannot listen on %s: %s. Stop the other process, or use another --base-port and directory"
              .formatted(id, getGrpcAddress(), findBindFailure(address)));
    }
  }

  private static @Nullable String findBindFailure(InetSocketAddress address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(address);
      return null;
    } catch (IOException failure) {
      return String.valueOf(failure.getMessage());
    }
  }

  public void awaitExit() throws InterruptedException {
    awaitExit(Duration.ofMillis(EXIT_TIMEOUT_MILLIS));
  }

  /** Waits for the exit after SIGTERM, which follows the node's wait for its jobs. */
  void awaitShutdown() throws InterruptedException {
    awaitExit(readConfig().getDuration(Setting.SHUTDOWN_GRACE, 0).plusMillis(EXIT_TIMEOUT_MILLIS));
  }

  private void awaitExit(Duration timeout) throws InterruptedException {
    if (!LoadRun.waitUntil(() -> !isRunning(), timeout)) {
      throw new CommandException(
          "Node %d did not stop within %d ms; see %s"
              .formatted(id, timeout.toMillis(), getLogFile()));
    }
  }

  private String getMarkerOption() {
    return "-Dtierflow.local-node=" + directory;
  }
}
