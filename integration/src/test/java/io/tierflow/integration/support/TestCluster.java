package io.tierflow.integration.support;

import io.camunda.client.CamundaClient;
import io.tierflow.cli.LocalCluster;
import io.tierflow.cli.LocalClusterUnderTest;
import io.tierflow.cli.LocalNode;
import io.tierflow.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Node processes on free loopback ports, killed when the test ends. */
public final class TestCluster implements AutoCloseable {
  /** The outcome of one run of the command line. */
  public record CommandResult(int exitCode, String output, String errorOutput) {}

  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final int PORT_COUNT = 100;

  /** Below the ephemeral range, and spread by pid so that parallel builds do not collide. */
  private static final AtomicInteger NEXT_BASE_PORT =
      new AtomicInteger(10_000 + (int) (ProcessHandle.current().pid() % 80) * PORT_COUNT);

  /** Each keeps other test JVMs out of a range, also while the nodes there are stopped. */
  private static final Set<ServerSocket> RESERVATIONS = ConcurrentHashMap.newKeySet();

  final Path directory;
  public final int basePort;
  public final LocalCluster cluster;
  public final LocalClusterUnderTest faults;

  public TestCluster(Path directory, int nodeCount, int partitionCount)
      throws IOException, InterruptedException {
    this(directory, nodeCount, Map.of("partitions", Integer.toString(partitionCount)));
  }

  public TestCluster(Path directory, int nodeCount, Map<String, String> settings)
      throws IOException, InterruptedException {
    this(directory, nodeCount, settings, List.of());
  }

  public TestCluster(
      Path directory, int nodeCount, Map<String, String> settings, List<String> zones)
      throws IOException, InterruptedException {
    this.directory = directory;
    basePort = findFreeBasePort();
    Map<String, String> allSettings =
        new TreeMap<>(Map.of("state-memory", "128MiB", "min-free-disk", "1MiB"));
    allSettings.putAll(settings);
    cluster = LocalCluster.create(directory, nodeCount, basePort, allSettings, zones);
    faults = new LocalClusterUnderTest(cluster);
    boolean started = false;
    try {
      cluster.start();
      started = true;
    } finally {
      if (!started) {
        close();
      }
    }
  }

  public static int findFreeBasePort() {
    while (true) {
      int basePort = NEXT_BASE_PORT.getAndAdd(PORT_COUNT);
      int lastPort = basePort + PORT_COUNT - 1;
      if (tryReservePort(lastPort)
          && IntStream.range(basePort, lastPort).allMatch(TestCluster::isPortFree)) {
        return basePort;
      }
    }
  }

  private static boolean tryReservePort(int port) {
    try {
      return RESERVATIONS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException inUse) {
      return false;
    }
  }

  public static CommandResult runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }

  /** Until a new cluster's index has loaded, searches fail and ended items are not found. */
  public void waitForIndex() throws Exception {
    waitUntil(
        "the index answers",
        () -> runCommand("instance", "list", "--address=" + getAddressList()).exitCode() == 0);
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError("Timeout while waiting until " + description);
      }
      Thread.sleep(100);
    }
  }

  public CamundaClient openClient(int nodeId) {
    return CamundaClient.newClientBuilder()
        .restAddress(URI.create("http://127.0.0.1:" + (getGrpcPort(nodeId) + 1)))
        .grpcAddress(URI.create("http://127.0.0.1:" + getGrpcPort(nodeId)))
        .preferRestOverGrpc(false)
        .defaultRequestTimeout(TIMEOUT)
        .build();
  }

  public String getAddressList() {
    return String.join(",", cluster.getAddresses());
  }

  public int getGrpcPort(int nodeId) {
    return basePort + 10 * nodeId;
  }

  @Override
  public void close() {
    for (LocalNode node : cluster.getNodes()) {
      node.findProcess()
          .ifPresent(process -> {
            process.destroyForcibly();
            process.onExit().join();
          });
    }
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException inUse) {
      return false;
    }
  }
}
