package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.grpc.ServerServiceDefinition;
import io.netty.channel.EventLoopGroup;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.api.CoreBridge;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ConnectionLimiter;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.deployment.DecisionCalls;
import io.tierflow.gateway.deployment.DefinitionQueries;
import io.tierflow.gateway.deployment.Deployer;
import io.tierflow.gateway.deployment.FormQueries;
import io.tierflow.gateway.deployment.ResourceApi;
import io.tierflow.gateway.deployment.ResourceReads;
import io.tierflow.gateway.grpc.FeedService;
import io.tierflow.gateway.grpc.GatewayService;
import io.tierflow.gateway.grpc.QueryService;
import io.tierflow.gateway.grpc.RepairService;
import io.tierflow.gateway.grpc.transport.GrpcServer;
import io.tierflow.gateway.grpc.transport.StubAdapter;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.http.HttpServer;
import io.tierflow.gateway.placement.InstancePlacement;
import io.tierflow.gateway.rest.RestApi;
import io.tierflow.gateway.routing.RoutingFailures;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.runtime.FileDescriptors;
import io.tierflow.runtime.LoopContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The gRPC and HTTP listeners of a gateway. */
public final class ClientServer {
  /** A client presents its token within a few round trips, and then no longer counts. */
  private static final int MAX_ANONYMOUS_CONNECTIONS = 4_096;

  /** An idle connection holds 3 KiB with HTTP and 6.5 KiB with gRPC. */
  private static final int HEAP_BYTES_PER_CONNECTION = 12 << 10;

  private static final long SHUTDOWN_POLL_MILLIS = 5;
  private static final long LAST_ANSWERS_MILLIS = 200;

  /** Without any leader for this long, the whole cluster is stopping and no job can end. */
  private static final long MAX_DRAIN_OUTAGE_NANOS = SECONDS.toNanos(3);

  private final ConnectionLimiter connectionLimiter;
  private final EventLoopGroup ioThreads;
  private final CoreBridge bridge;
  private final FeedService feed;
  private final GrpcServer grpcServer;
  private final HttpServer httpServer;

  private ClientServer(
      ClientServerSettings settings,
      GatewayCore core,
      LoopContext context,
      ControlClient control,
      ProcessCache processCache,
      DeploymentReader deployments) {
    ioThreads = settings.ioLoops();
    connectionLimiter = createConnectionLimiter(settings.grpcAuthorizer(), core);
    bridge = new CoreBridge(core, context.loop(), ioThreads);
    BufferBudget responseBudget = new BufferBudget(System::nanoTime);
    InstancePlacement placement = new InstancePlacement(processCache, deployments);
    ClientApi api =
        new ClientApi(
            bridge, core.getAdmissionGates(), placement, context.compilerPool(), responseBudget);
    ResourceReads reads =
        new ResourceReads(api, placement.getCatalog(), deployments, context.compilerPool());
    ResourceApi resources =
        new ResourceApi(
            new Deployer(
                processCache,
                core::getFeatureLevel,
                context.deploymentPool(),
                createSubmitter(bridge, control)),
            new DecisionCalls(reads, processCache),
            new FormQueries(reads, processCache),
            new DefinitionQueries(reads, processCache));
    feed = new FeedService(bridge);
    List<ServerServiceDefinition> services = new ArrayList<>();
    settings.grpcServices().forEach(service -> services.add(StubAdapter.adaptService(service)));
    services.add(new GatewayService(api, resources).createDefinition());
    services.add(feed.createDefinition());
    services.add(QueryService.createDefinition(api));
    services.add(RepairService.createDefinition(api));
    grpcServer =
        new GrpcServer(
            services, settings.grpcAuthorizer(), core.getAdmissionGates(), responseBudget);
    List<HttpRoute> routes = new ArrayList<>(RestApi.createRoutes(api, resources));
    routes.addAll(settings.httpRoutes());
    httpServer =
        new HttpServer(
            ioThreads, settings.httpSslContext(), routes, settings.httpFilter(), responseBudget);
  }

  /**
   * Binds both ports.
   *
   * @param context the context of {@code core}
   * @throws IOException with a message for the operator, if a port cannot be bound
   */
  public static ClientServer start(
      ClientServerSettings settings,
      GatewayCore core,
      LoopContext context,
      ControlClient control,
      ProcessCache processCache,
      DeploymentReader deployments)
      throws IOException {
    ClientServer server =
        new ClientServer(settings, core, context, control, processCache, deployments);
    String listener = "gRPC on " + settings.bindHost() + ":" + settings.grpcPort();
    try {
      server.grpcServer.bind(
          new InetSocketAddress(settings.bindHost(), settings.grpcPort()),
          server.ioThreads,
          settings.grpcSslContext(),
          server.connectionLimiter);
      listener = "HTTP on " + settings.bindHost() + ":" + settings.httpPort();
      server.httpServer.bind(
          new InetSocketAddress(settings.bindHost(), settings.httpPort()),
          server.connectionLimiter);
      return server;
    } catch (IOException e) {
      server.closeNow();
      throw new IOException(
          "Cannot listen for %s: %s. Stop the process that uses the port, or set another address"
              .formatted(listener, Throwables.getRootCause(e).getMessage()),
          e);
    }
  }

  private static Deployer.Submitter createSubmitter(CoreBridge bridge, ControlClient control) {
    ControlResponse notJoined =
        ControlResponse.newBuilder()
            .setStatus(ControlResponse.Status.UNAVAILABLE)
            .setErrorMessage(RoutingFailures.NOT_JOINED.response().getErrorMessage())
            .build();
    return (request, timeoutMillis, callback) ->
        bridge.runOnCore(core -> {
          if (core.isJoinOverdue()) {
            callback.accept(notJoined);
          } else {
            control.submit(request, timeoutMillis, callback);
          }
        });
  }

  private static ConnectionLimiter createConnectionLimiter(
      GrpcAuthorizer authorizer, GatewayCore core) {
    int maxCount =
        (int)
            Math.min(
                FileDescriptors.getMaxClientConnectionCount(),
                Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION);
    boolean requiresToken =
        !authorizer
            .checkCall(GatewayGrpc.getTopologyMethod().getFullMethodName(), null)
            .status()
            .isOk();
    return new ConnectionLimiter(
        maxCount, requiresToken ? MAX_ANONYMOUS_CONNECTIONS : maxCount, core::getClusterHealth);
  }

  public ConnectionLimiter getConnectionLimiter() {
    return connectionLimiter;
  }

  public int getGrpcPort() {
    return grpcServer.getPort();
  }

  public int getHttpPort() {
    return httpServer.getPort();
  }

  /**
   * Stops delivering jobs, and waits up to {@code timeoutMillis} until the delivered ones have
   * ended and no client keeps a pooled HTTP connection. All other calls are still served, since a
   * worker may know only this node, or send it the result of another node's job. Blocks.
   *
   * @return the number of jobs that have not ended
   */
  public int drainJobs(long timeoutMillis) {
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
    httpServer.retireConnections();
    bridge.runOnCore(GatewayCore::stopJobDelivery);
    AtomicInteger jobCount = new AtomicInteger(-1);
    AtomicLong servedNanos = new AtomicLong(System.nanoTime());
    do {
      bridge.runOnCore(core -> {
        jobCount.set(core.getUnfinishedJobCount());
        if (core.hasServingPartition()) {
          servedNanos.set(System.nanoTime());
        }
      });
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(SHUTDOWN_POLL_MILLIS));
    } while ((jobCount.get() != 0 || httpServer.hasReusableConnection())
        && System.nanoTime() - servedNanos.get() < MAX_DRAIN_OUTAGE_NANOS
        && System.nanoTime() - deadlineNanos < 0);
    return Math.max(0, jobCount.get());
  }

  /**
   * Stops accepting calls, answers polls, closes streams with UNAVAILABLE, and waits up to {@code
   * timeoutMillis} for the calls in flight. Blocks; the core's loop must still be running.
   */
  public void shutdown(long timeoutMillis) {
    if (ioThreads.isShuttingDown()) {
      return;
    }
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
    grpcServer.stopAccepting();
    httpServer.stopAccepting();
    feed.stopStreams();
    bridge.runOnCore(GatewayCore::stopJobDelivery);
    if (!waitUntilDrained(deadlineNanos)) {
      // Closing the connections instead would make every call look safe to retry.
      bridge.runOnCore(GatewayCore::expirePendingCalls);
      waitUntilDrained(System.nanoTime() + MILLISECONDS.toNanos(LAST_ANSWERS_MILLIS));
    }
    closeNow();
  }

  private boolean waitUntilDrained(long deadlineNanos) {
    AtomicBoolean isCoreIdle = new AtomicBoolean();
    while (!isCoreIdle.get() && System.nanoTime() - deadlineNanos < 0) {
      if (grpcServer.isIdle() && httpServer.isIdle()) {
        bridge.runOnCore(core -> isCoreIdle.set(core.isIdle()));
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(SHUTDOWN_POLL_MILLIS));
    }
    return isCoreIdle.get();
  }

  private void closeNow() {
    grpcServer.cancelCalls();
    ioThreads.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }
}
