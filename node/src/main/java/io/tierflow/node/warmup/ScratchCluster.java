package io.tierflow.node.warmup;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoopGroup;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.control.ControlSettings;
import io.tierflow.gateway.ClientServer;
import io.tierflow.gateway.ClientServerSettings;
import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.gateway.connections.CallAccess;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.node.core.NodeCore;
import io.tierflow.node.monitoring.EventMetrics;
import io.tierflow.node.replica.CoreSettings;
import io.tierflow.node.replica.NodeDisk;
import io.tierflow.partition.host.PartitionSettings;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.raft.api.RaftSettings;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import io.tierflow.storage.DataDirectory;
import io.tierflow.storage.SoleReplicas;
import io.tierflow.storage.StorageSettings;
import io.tierflow.storage.log.LogSettings;
import io.tierflow.storage.state.StateSettings;
import io.tierflow.transport.NettyEventLoop;
import io.tierflow.transport.loop.LoopPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/**
 * Two temporary nodes that share nothing with the real one except its classes. They exchange
 * messages in memory. Their one gateway listens on loopback and answers only to a random secret.
 */
public final class ScratchCluster implements AutoCloseable {
  public static final String HOST = "127.0.0.1";
  static final Metadata.Key<String> SECRET_HEADER =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  /** The logging configuration drops the lines of threads that have this key. */
  private static final String LOG_CONTEXT_KEY = "warmUp";

  /** Recorded in the metadata, and never dialled. */
  private static final String UNUSED_ADDRESS = "warm-up.invalid:1";

  private static final Map<Integer, String> MEMBERS =
      Map.of(0, "first." + UNUSED_ADDRESS, 1, "second." + UNUSED_ADDRESS);
  private static final StorageSettings STORAGE =
      new StorageSettings(
          LogSettings.DEFAULT.withMaxBytes(32 << 20),
          new StateSettings(32 << 20, 1, 0),
          1 << 20,
          null);

  private final String secret = UUID.randomUUID().toString();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private final LoopPool loopPool = new LoopPool("warm-up-loop", 1, this::recordFailure);
  private final EventLoopGroup clientLoops = loopPool.createGroup("client", 1);
  private final NettyEventLoop loop =
      new NettyEventLoop(loopPool.createLoop("main"), this::recordFailure);
  private final ExecutorService logWriter = createPool(1);
  private final ExecutorService stateWriter = createPool(1);
  private final ExecutorService sharedPool = createPool(4);
  private final ProcessCache processes = ProcessCache.createTrusting();
  private final List<DataDirectory> directories = new ArrayList<>();
  private final List<NodeCore> cores = new ArrayList<>();
  private @Nullable ClientServer clientServer;

  /** Returns the gRPC port. */
  int start(Path directory) throws IOException {
    loop.execute(ScratchCluster::suppressThreadLogging);
    LoopContext context = addNode(0, directory.resolve("0"));
    addNode(1, directory.resolve("1"));
    loop.execute(() -> cores.forEach(NodeCore::start));
    NodeCore core = cores.getFirst();
    clientServer =
        ClientServer.start(
            new ClientServerSettings(
                HOST,
                0,
                0,
                clientLoops,
                null,
                null,
                List.of(),
                (_, authorization) ->
                    secret.equals(authorization)
                        ? CallAccess.ALLOWED
                        : new CallAccess(
                            Status.UNAUTHENTICATED.withDescription("This port is internal"), null),
                List.of(),
                _ -> new HttpReply(403, "text/plain", new byte[0], Map.of())),
            core.getGateway(),
            context,
            (request, timeoutMillis, callback) ->
                loop.execute(
                    () -> core.getControlPlane().submitRequest(request, timeoutMillis, callback)),
            processes,
            core.getControlPlane().getDeploymentReader());
    return clientServer.getGrpcPort();
  }

  String getSecret() {
    return secret;
  }

  /** Moves the leaderships of the gateway's node to the other node. */
  void transferLeaderships() {
    loop.execute(() -> cores.getFirst().getReplicaLoops().handOverLeadership(() -> {}));
  }

  /**
   * Tells each node that the other's connection was reset. The gateway then probes for the leaders
   * and repeats its calls, the followers campaign, and the leaders take back their jobs.
   */
  void resetConnections() {
    loop.execute(() -> {
      cores.get(0).onConnectionReset(1);
      cores.get(1).onConnectionReset(0);
    });
  }

  /** Throws if a task of the cluster has thrown. */
  @Override
  public void close() {
    if (clientServer != null) {
      clientServer.shutdown(0);
    }
    clientLoops.shutdownGracefully().awaitUninterruptibly();
    loop.close();
    List.of(logWriter, stateWriter, sharedPool).forEach(ExecutorService::close);
    directories.forEach(DataDirectory::close);
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new IllegalStateException("A task of the warm-up cluster failed", failure);
    }
  }

  private LoopContext addNode(int nodeId, Path root) {
    DataDirectory directory =
        DataDirectory.open(
            root, nodeId, STORAGE, _ -> SoleReplicas.NONE, logWriter, sharedPool, sharedPool);
    directories.add(directory);
    LoopContext context =
        new LoopContext(
            nodeId,
            loop,
            new SplittableRandom(),
            new MemoryNetwork(nodeId),
            sharedPool,
            stateWriter,
            sharedPool,
            sharedPool,
            sharedPool,
            sharedPool);
    String clusterAddress = MEMBERS.getOrDefault(nodeId, UNUSED_ADDRESS);
    EventMetrics events = new EventMetrics();
    NodeCore core =
        new NodeCore(
            List.of(context),
            new CoreSettings(
                RaftSettings.createDefault(),
                ControlSettings.createDefault(
                        clusterAddress, UNUSED_ADDRESS, UNUSED_ADDRESS, MEMBERS)
                    .withAutomaticInit(true),
                PartitionSettings.createDefault(),
                GatewaySettings.createDefault()),
            new NodeDisk(
                directory.getLogStorage(),
                directory.getStateStorage(),
                directory.getMetadataFiles()),
            processes,
            events);
    core.getGateway().setCallObserver(events);
    cores.add(core);
    return context;
  }

  private ExecutorService createPool(int threadCount) {
    Thread.Builder builder =
        Thread.ofPlatform()
            .name("warm-up-pool")
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> recordFailure(failure));
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        work ->
            builder.unstarted(() -> {
              suppressThreadLogging();
              work.run();
            }),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  private static void suppressThreadLogging() {
    MDC.put(LOG_CONTEXT_KEY, "true");
  }

  private void recordFailure(Throwable failure) {
    firstFailure.compareAndSet(null, failure);
  }

  /** Serializes what it sends to the other node, because the parsers are hot code too. */
  private final class MemoryNetwork implements Network {
    private final int localNodeId;

    MemoryNetwork(int localNodeId) {
      this.localNodeId = localNodeId;
    }

    @Override
    public void send(int nodeId, Envelope envelope) {
      try {
        Envelope received =
            nodeId == localNodeId ? envelope : Envelope.parseFrom(envelope.toByteArray());
        loop.execute(() -> cores.get(nodeId).onMessage(localNodeId, received));
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void setPeerAddress(int nodeId, String address) {}

    @Override
    public void setClusterId(long clusterId) {}
  }
}
