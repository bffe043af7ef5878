package io.tierflow.integration.fault;

import static io.tierflow.integration.fault.TokenCluster.TOKEN_ADMISSION;
import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import io.tierflow.cli.LocalNode;
import io.tierflow.cli.Main;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Kills a real node, by a debugger, at each step of a batch of its log, and starts it with its own
 * disk and with a snapshot from before that batch. It takes minutes, so it needs {@code
 * -Dtierflow.killPoints=true}. {@code LogTokenTest} covers the same steps on a simulated disk.
 */
@Tag("process")
@EnabledIfSystemProperty(named = "tierflow.killPoints", matches = "true")
class TokenKillPointTest {
  private static final String LOG = "io.tierflow.storage.log.";
  private static final String WRITE_BATCH = LOG + "BatchWriter#writeBatch";
  private static final int NODE_ID = 1;

  /** What the batch holds, and the method that buffers it. */
  enum Activity {
    WRITE("io.tierflow.raft.core.ReplicaLog#appendEntry"),
    VOTE("io.tierflow.raft.core.ReplicaLog#saveVote"),
    CATCH_UP("io.tierflow.raft.core.ReplicaLog#appendEntry");

    final String method;

    Activity(String method) {
      this.method = method;
    }
  }

  /** The kill precedes the method. Only a batch that the token covers may be acknowledged. */
  private enum KillPoint {
    BEFORE_WRITE(LOG + "LogFormat#encodeBatchHeader", false),
    BEFORE_SYNC(LOG + "BatchWriter#syncBatch", false),
    BEFORE_TOKEN("io.tierflow.runtime.FreshnessToken#recordSyncedPosition", false),
    BEFORE_CALLBACKS(LOG + "LogIndex#applyRecords", true),
    AFTER_CALLBACKS(WRITE_BATCH, true);

    final String method;
    final boolean isCoveredByToken;

    KillPoint(String method, boolean isCoveredByToken) {
      this.method = method;
      this.isCoveredByToken = isCoveredByToken;
    }
  }

  @TempDir Path directory;
  private int instanceCount;

  @ParameterizedTest
  @EnumSource
  void trustsOnlyADiskThatHoldsAllThatWasAcknowledged(Activity activity) throws Exception {
    try (TokenCluster cluster = new TokenCluster(directory, 3)) {
      for (KillPoint point : KillPoint.values()) {
        for (boolean isRestored : List.of(false, true)) {
          Path snapshot = killNode(cluster, activity, point);
          if (isRestored) {
            cluster.restoreSnapshot(NODE_ID, snapshot);
          }
          int offset = cluster.startNode(NODE_ID);
          cluster.nodes.cluster.start();
          cluster.waitForHealth();

          String log = cluster.readLog(NODE_ID, offset);
          String description = "%s, restored: %s".formatted(point, isRestored);
          assertThat(log.contains("freshness token is valid"))
              .as(description)
              .isEqualTo(!(isRestored && point.isCoveredByToken));
          if (activity == Activity.CATCH_UP && point != KillPoint.AFTER_CALLBACKS) {
            assertThat(log).as(description).doesNotContain(TOKEN_ADMISSION);
          }
        }
      }
      cluster.completeInstances(NODE_ID, instanceCount);
    }
  }

  /** Returns the snapshot. */
  private Path killNode(TokenCluster cluster, Activity activity, KillPoint point) throws Exception {
    cluster.killNodes(NODE_ID);
    if (activity == Activity.CATCH_UP) {
      Path old = cluster.createSnapshot(NODE_ID);
      cluster.startNode(NODE_ID);
      cluster.waitForHealth();
      cluster.createInstance(0, instanceCount++);
      cluster.killNodes(NODE_ID);
      cluster.restoreSnapshot(NODE_ID, old);
    }
    int port = cluster.nodes.getGrpcPort(NODE_ID) + 5;
    try (ChildProcess child = startSuspended(cluster.nodes.cluster.getNode(NODE_ID), port)) {
      waitUntil("the debugger may attach", () -> child.readOutput().contains("Listening for"));
      VirtualMachine machine = attachDebugger(port);
      if (activity == Activity.CATCH_UP) {
        resumeUntilLoaded(machine, activity.method);
        runUntil(machine, activity.method, () -> {});
      } else {
        machine.resume();
        cluster.waitForHealth();
        runUntil(machine, activity.method, () -> provokeActivity(cluster, activity));
      }
      runUntil(machine, WRITE_BATCH, () -> {});
      Path snapshot = cluster.createSnapshot(NODE_ID);
      runUntil(machine, point.method, () -> {});
      return snapshot;
    }
  }

  private interface Action {
    void run() throws Exception;
  }

  private void provokeActivity(TokenCluster cluster, Activity activity) throws Exception {
    if (activity == Activity.VOTE) {
      // Each group has then lost its leader or its quorum, and node 1 votes once they return.
      cluster.killNodes(0, 2);
      cluster.startNode(0);
      cluster.startNode(2);
    } else {
      int instanceId = instanceCount++;
      Thread.ofVirtual().start(() -> cluster.createInstance(0, instanceId));
    }
  }

  private ChildProcess startSuspended(LocalNode node, int port) throws Exception {
    return ChildProcess.start(
        directory,
        Map.of(),
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,address=127.0.0.1:" + port,
            "@" + Path.of(System.getProperty("tierflow.home"), "config", "node-jvm.options"),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "node",
            "start",
            "--config=" + node.getConfigFile(),
            "--data-dir=" + node.getDataDirectory()));
  }

  private static VirtualMachine attachDebugger(int port) throws Exception {
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(candidate -> candidate.transport().name().equals("dt_socket"))
            .findFirst()
            .orElseThrow();
    Map<String, Connector.Argument> arguments = connector.defaultArguments();
    arguments.get("hostname").setValue("127.0.0.1");
    arguments.get("port").setValue(Integer.toString(port));
    VirtualMachine machine = connector.attach(arguments);
    assertThat(removeEvents(machine)).isNotEmpty();
    return machine;
  }

  private static void resumeUntilLoaded(VirtualMachine machine, String method) throws Exception {
    var request = machine.eventRequestManager().createClassPrepareRequest();
    request.addClassFilter(method.substring(0, method.indexOf('#')));
    awaitEvent(machine, request, () -> {});
  }

  /** Resumes the node, runs {@code trigger}, and returns with all Java threads suspended. */
  private static void runUntil(VirtualMachine machine, String method, Action trigger)
      throws Exception {
    String[] names = method.split("#");
    BreakpointRequest request =
        machine
            .eventRequestManager()
            .createBreakpointRequest(
                machine
                    .classesByName(names[0])
                    .getFirst()
                    .methodsByName(names[1])
                    .getFirst()
                    .location());
    assertThat(awaitEvent(machine, request, trigger)).hasOnlyElementsOfType(BreakpointEvent.class);
  }

  private static EventSet awaitEvent(VirtualMachine machine, EventRequest request, Action trigger)
      throws Exception {
    request.addCountFilter(1);
    request.enable();
    machine.resume();
    trigger.run();
    return removeEvents(machine);
  }

  private static EventSet removeEvents(VirtualMachine machine) throws InterruptedException {
    EventSet events = machine.eventQueue().remove(TestCluster.TIMEOUT.toMillis());
    assertThat(events).as("event of the debugger").isNotNull();
    return events;
  }
}
