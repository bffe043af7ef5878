package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.gateway.call.ClusterHealth;
import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.http.HttpFilter;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.WallClock;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Consumer;

/** A real server and core on loopback ports, in front of a fake cluster on the core's thread. */
final class ServerFixture
    implements WallClock.Source, AutoCloseable, EventLoop, Network, ClusterHealth {
  private final long startNanos = System.nanoTime();
  private final WallClock wallClock = new WallClock(this);
  final ScheduledExecutorService thread = new ScheduledThreadPoolExecutor(1);
  final FakeCluster cluster = new FakeCluster(4, System::currentTimeMillis, this::sendToGateway);
  final LoopContext context =
      new LoopContext(
          9,
          this,
          new SplittableRandom(1),
          this,
          thread,
          thread,
          Thread::startVirtualThread,
          thread,
          Thread::startVirtualThread,
          Thread::startVirtualThread);
  final GatewayCore core = new GatewayCore(context, GatewaySettings.createDefault());
  final ClientServer server;
  final EventLoopGroup channelLoop =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  final ManagedChannel channel;
  volatile Consumer<Request> requestListener = _ -> {};
  volatile boolean isCutOff;
  volatile long monotonicOffsetNanos;

  /** The node hears of no running engine, although it reaches other nodes. */
  volatile boolean hasNoEngine;

  private final Queue<Throwable> loopFailures = new ConcurrentLinkedQueue<>();

  ServerFixture() throws Exception {
    this(ClientServerSettings.createPlaintext("127.0.0.1", 0, 0));
  }

  ServerFixture(HttpRoute extraRoute) throws Exception {
    this(createSettings(GrpcAuthorizer.ALLOW_ALL, List.of(extraRoute), _ -> null));
  }

  ServerFixture(ClientServerSettings settings) throws Exception {
    this(settings, true);
  }

  ServerFixture(ClientServerSettings settings, boolean hasJoined) throws Exception {
    core.setClusterHealth(this);
    if (hasJoined) {
      joinCluster();
    }
    server = startServer(settings);
    channel =
        NettyChannelBuilder.forAddress("127.0.0.1", server.getGrpcPort())
            .eventLoopGroup(channelLoop)
            .channelType(EpollSocketChannel.class)
            .usePlaintext()
            .build();
  }

  /** Plaintext settings for free loopback ports, with one I/O thread. */
  static ClientServerSettings createSettings(
      GrpcAuthorizer authorizer, List<HttpRoute> extraRoutes, HttpFilter httpFilter) {
    return new ClientServerSettings(
        "127.0.0.1",
        0,
        0,
        new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()),
        null,
        null,
        List.of(),
        authorizer,
        extraRoutes,
        httpFilter);
  }

  void joinCluster() {
    execute(() -> core.onMetadata(cluster.getMetadata()));
  }

  ClientServer startServer(ClientServerSettings settings) throws IOException {
    return ClientServer.start(
        settings,
        core,
        context,
        (request, timeoutMillis, callback) ->
            execute(() -> callback.accept(applyDeployment(request.getDeploy()))),
        new ProcessCache(),
        sequence -> core.getMetadata().getDeployments((int) sequence - 1));
  }

  private ControlResponse applyDeployment(Deployment request) {
    if (isCutOff) {
      return ControlResponse.newBuilder().setStatus(ControlResponse.Status.TIMEOUT).build();
    }
    Deployment.Builder deployment =
        request.toBuilder()
            .setSequence(core.getMetadata().getDeploymentsCount() + 1L)
            .setDeploymentKey(6);
    deployment.getResourcesBuilder(0).getProcessesBuilder(0).setVersion(1).setDefinitionKey(7);
    core.onMetadata(core.getMetadata().toBuilder().addDeployments(deployment).build());
    return ControlResponse.newBuilder().setDeployment(deployment).build();
  }

  CamundaClient createClient(boolean prefersRest) {
    return CamundaClient.newClientBuilder()
        .applyEnvironmentVariableOverrides(false)
        .grpcAddress(URI.create("http://127.0.0.1:" + server.getGrpcPort()))
        .restAddress(URI.create("http://127.0.0.1:" + server.getHttpPort()))
        .preferRestOverGrpc(prefersRest)
        .build();
  }

  <T> T callOnLoop(Callable<T> task) throws Exception {
    return thread.submit(task).get();
  }

  /** Evaluates {@code condition} on the loop. The test's timeout bounds the wait. */
  void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!callOnLoop(condition)) {
      Thread.sleep(5);
    }
  }

  void waitForWorkers(int count) throws Exception {
    waitUntil(() -> core.getStats().workerCount() == count);
  }

  private void sendToGateway(int fromNodeId, int toNodeId, Envelope envelope) {
    execute(() -> core.onResponses(fromNodeId, envelope));
  }

  @Override
  public void send(int nodeId, Envelope envelope) {
    envelope.getRequests().getRequestsList().forEach(requestListener);
    if (!isCutOff) {
      execute(() -> cluster.receiveBatch(nodeId, context.nodeId(), envelope.getRequests()));
    }
  }

  @Override
  public boolean hasAnyEngine() {
    return !isCutOff && !hasNoEngine;
  }

  @Override
  public boolean hasEngine(int partitionId) {
    return hasAnyEngine();
  }

  @Override
  public boolean isNodeReachable(int nodeId) {
    return !isCutOff;
  }

  @Override
  public void setPeerAddress(int nodeId, String address) {}

  @Override
  public void setClusterId(long clusterId) {}

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future =
        thread.schedule(
            () -> {
              try {
                task.run();
              } catch (RuntimeException | AssertionError e) {
                loopFailures.add(e);
              }
            },
            delayNanos,
            NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() - startNanos + monotonicOffsetNanos;
  }

  @Override
  public long getSystemMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getSuspendedMillis() {
    return 0;
  }

  @Override
  public long getBootId() {
    return 1;
  }

  @Override
  public boolean isSynchronized() {
    return false;
  }

  @Override
  public WallClock getWallClock() {
    return wallClock;
  }

  @Override
  public void close() {
    channel.shutdownNow();
    server.shutdown(100);
    channelLoop.shutdownGracefully();
    List<Throwable> failures = List.copyOf(loopFailures);
    thread.shutdownNow();
    assertThat(failures).isEmpty();
  }

  /** As a streaming call, it sends each request without waiting for the half-close. */
  <Q, R> ClientCall<Q, R> openStreamingCall(
      MethodDescriptor<Q, R> method, CallOptions options, CompletableFuture<Status> result) {
    ClientCall<Q, R> call =
        channel.newCall(
            method.toBuilder().setType(MethodDescriptor.MethodType.BIDI_STREAMING).build(),
            options);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            result.complete(status);
          }
        },
        new Metadata());
    call.request(1);
    return call;
  }
}
