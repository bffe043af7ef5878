package io.tierflow.integration.trial;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Three local nodes behind HAProxy, which runs examples/haproxy.cfg. */
final class BalancedCluster implements AutoCloseable {
  static final int NODE_COUNT = 3;

  /** The balancer has the ports that a node with this id would have. */
  static final int BALANCER_ID = 5;

  private static final int CONNECTION_COUNT_COLUMN = 4;

  private final Path launcher;
  private final Path directory;
  private final int basePort;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Process> balancers = new ArrayList<>();

  BalancedCluster(Path launcher, Path directory, int basePort) {
    this.launcher = launcher;
    this.directory = directory;
    this.basePort = basePort;
  }

  /** {@code settings} have the form NAME=VALUE. */
  void start(List<String> settings, Path balancerConfig) throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(List.of("--base-port=" + basePort));
    settings.forEach(setting -> options.add("--set=" + setting));
    startNodes(options);
    ProcessBuilder builder = createProcess(List.of("haproxy", "-db", "-f", "" + balancerConfig));
    Map<String, String> environment = builder.environment();
    environment.put("GRPC_BIND", getAddress(BALANCER_ID, 0).getAuthority());
    environment.put("HTTP_BIND", getAddress(BALANCER_ID, 1).getAuthority());
    environment.put("STATS_BIND", getAddress(BALANCER_ID, 2).getAuthority());
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      environment.put("GRPC_" + nodeId, getGrpcAddress(nodeId).getAuthority());
      environment.put("HTTP_" + nodeId, getRestAddress(nodeId).getAuthority());
      awaitReadiness(nodeId);
    }
    balancers.add(builder.start());
    awaitReadiness(BALANCER_ID);
  }

  URI getGrpcAddress(int nodeId) {
    return getAddress(nodeId, 0);
  }

  URI getRestAddress(int nodeId) {
    return getAddress(nodeId, 1);
  }

  void sendSignal(int nodeId, String signal) throws IOException, InterruptedException {
    long pid = findProcess(nodeId).orElseThrow().pid();
    runCommand(List.of("sh", "-c", "kill -s \"$@\"", "kill", signal, Long.toString(pid)));
  }

  void awaitExit(int nodeId) throws IOException, InterruptedException {
    while (findProcess(nodeId).isPresent()) {
      Thread.sleep(20);
    }
  }

  /** Starts the nodes that are down. */
  void startNodes(List<String> options) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("" + launcher, "local", "start"));
    command.add("--dir=" + directory.resolve("cluster"));
    command.addAll(options);
    runCommand(command);
  }

  void awaitReadiness(int nodeId) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(3).toNanos();
    while (!isReady(nodeId)) {
      if (System.nanoTime() > deadlineNanos) {
        throw new IOException(getRestAddress(nodeId) + " is not ready; see " + directory);
      }
      Thread.sleep(200);
    }
  }

  /** Returns the balancer's gRPC connections to each node. Only streams use them. */
  List<Integer> readStreamCounts() throws IOException, InterruptedException {
    return sendGet(getAddress(BALANCER_ID, 2).resolve("/;csv"))
        .body()
        .lines()
        .filter(line -> line.startsWith("grpc,node"))
        .map(line -> Integer.valueOf(line.split(",", -1)[CONNECTION_COUNT_COLUMN]))
        .toList();
  }

  @Override
  public void close() {
    balancers.forEach(Process::destroyForcibly);
    IntStream.range(0, NODE_COUNT)
        .forEach(nodeId -> findProcess(nodeId).ifPresent(ProcessHandle::destroyForcibly));
    http.shutdownNow();
  }

  private boolean isReady(int nodeId) throws InterruptedException {
    try {
      return sendGet(getRestAddress(nodeId).resolve("/health/ready")).statusCode() == 200;
    } catch (IOException notListening) {
      return false;
    }
  }

  private HttpResponse<String> sendGet(URI address) throws IOException, InterruptedException {
    return http.send(
        HttpRequest.newBuilder(address).timeout(Duration.ofSeconds(10)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** Checks the command line as well, because the system may have reused the pid. */
  private Optional<ProcessHandle> findProcess(int nodeId) {
    Path nodeDirectory = directory.resolve("cluster").resolve("node-" + nodeId);
    try {
      return ProcessHandle.of(
              Long.parseLong(Files.readString(nodeDirectory.resolve("pid")).strip()))
          .filter(process -> process.info().commandLine().orElse("").contains("" + nodeDirectory));
    } catch (IOException neverStarted) {
      return Optional.empty();
    }
  }

  private URI getAddress(int nodeId, int portOffset) {
    return URI.create("http://127.0.0.1:" + (basePort + 10 * nodeId + portOffset));
  }

  private void runCommand(List<String> command) throws IOException, InterruptedException {
    if (createProcess(command).start().waitFor() != 0) {
      throw new IOException(command + " failed; see " + directory.resolve("commands.log"));
    }
  }

  private ProcessBuilder createProcess(List<String> command) {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(directory.resolve("commands.log").toFile()));
  }
}
