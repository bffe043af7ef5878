package io.tierflow.node;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import io.tierflow.node.warmup.ScratchCluster;
import io.tierflow.node.warmup.SyntheticLoad;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The run from which the JVM records a node's classes for its AOT cache: three temporary nodes on
 * loopback serve the synthetic load while one of them restarts. See journal/failover-stall.md.
 */
public final class TrainingRun {
  private static final int NODE_COUNT = 3;
  private static final int PORTS_PER_NODE = 3;
  private static final int RESTARTED_NODE_ID = NODE_COUNT - 1;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration PHASE_TIMEOUT = Duration.ofMinutes(5);

  private final Path directory;
  private final List<Integer> ports;
  private final List<NodeProcess> nodes = new ArrayList<>();

  private TrainingRun(Path directory, List<Integer> ports) {
    this.directory = directory;
    this.ports = ports;
  }

  /** Makes {@code callsPerPhase} calls before, during and after the restart. */
  public static void trainNodes(long callsPerPhase) throws IOException, InterruptedException {
    TrainingRun run =
        new TrainingRun(Files.createTempDirectory("tierflow-training"), findFreePorts());
    try {
      run.runPhases(callsPerPhase);
    } finally {
      run.nodes.reversed().forEach(NodeProcess::stop);
      MoreFiles.deleteRecursively(run.directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void runPhases(long callsPerPhase) throws IOException, InterruptedException {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      startNode(nodeId, "0s");
    }
    try (SyntheticLoad load = new SyntheticLoad(ports.getFirst(), "", () -> false)) {
      load.start();
      waitUntilCallCount(load, callsPerPhase);
      nodes.removeLast().stop();
      waitUntilCallCount(load, load.getCallCount() + callsPerPhase);
      startNode(RESTARTED_NODE_ID, "2s");
      waitUntilCallCount(load, load.getCallCount() + callsPerPhase);
    }
  }

  private void startNode(int nodeId, String warmUpDuration) {
    String members =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(id -> id + "=" + ScratchCluster.HOST + ":" + getPort(id, 2))
            .collect(Collectors.joining(","));
    Map<Setting, String> settings =
        Map.of(
            Setting.ID,
            Integer.toString(nodeId),
            Setting.DATA_DIR,
            directory.resolve("node-" + nodeId).toString(),
            Setting.GRPC_PORT,
            getPort(nodeId, 0),
            Setting.HTTP_PORT,
            getPort(nodeId, 1),
            Setting.CLUSTER_PORT,
            getPort(nodeId, 2),
            Setting.MEMBERS,
            members,
            Setting.AUTO_INIT,
            "true",
            Setting.STATE_MEMORY,
            "128MiB",
            Setting.MIN_FREE_DISK,
            "64MiB",
            Setting.WARM_UP,
            warmUpDuration);
    nodes.add(NodeProcess.start(new NodeConfig(null, Map.of(), settings)));
  }

  private String getPort(int nodeId, int portIndex) {
    return ports.get(nodeId * PORTS_PER_NODE + portIndex).toString();
  }

  private static void waitUntilCallCount(SyntheticLoad load, long callCount)
      throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + PHASE_TIMEOUT.toNanos();
    while (load.getCallCount() < callCount) {
      if (System.nanoTime() - endNanos > 0) {
        throw new IOException(
            "The training run timed out after %d of %d calls"
                .formatted(load.getCallCount(), callCount));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** The sockets stay open until all are bound, so that the ports differ. */
  private static List<Integer> findFreePorts() throws IOException {
    try (Closer closer = Closer.create()) {
      List<Integer> ports = new ArrayList<>();
      while (ports.size() < NODE_COUNT * PORTS_PER_NODE) {
        ports.add(
            closer
                .register(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()))
                .getLocalPort());
      }
      return ports;
    }
  }
}
