package io.tierflow.loadtest.chaos;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyRequest;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.tierflow.loadtest.client.Command;
import io.tierflow.loadtest.client.GatewayConnection;
import io.tierflow.loadtest.client.GatewayDirectory;
import io.tierflow.loadtest.client.Reply;
import io.tierflow.loadtest.client.RetryPolicy;
import io.tierflow.loadtest.client.Worker;
import io.tierflow.loadtest.load.LoadRun;
import io.tierflow.loadtest.load.LoadSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lets a few clients lose a gateway before the load starts, without a fault in the cluster.
 * Otherwise the first kill loads the classes of that path, which discards the generator's compiled
 * code, and its lag counts as the cluster's stall. See journal/failover-benchmark.md.
 */
final class FailureRehearsal implements Worker.Listener {
  /** No process has jobs of this type. */
  private static final String JOB_TYPE = "tierflow-chaos-rehearsal";

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Covers a refused probe, and the retries of the workers and of the poll. */
  private static final Duration RETRY_DURATION = Duration.ofMillis(500);

  private static final int PROXIED_GATEWAY = 0;

  private FailureRehearsal() {}

  /** Requires that the first gateway of {@code load} is up. */
  static void loseGateway(LoadSettings load) throws IOException, InterruptedException {
    InetSocketAddress gateway = load.resolveAddresses().getFirst();
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    EventLoop loop = loops.next();
    ResettingProxy proxy = new ResettingProxy(gateway);
    try (GatewayDirectory directory =
        new GatewayDirectory(
            List.of(proxy.getAddress(), gateway),
            load.credentials(),
            RetryPolicy.DEFAULT,
            loop,
            _ -> {})) {
      directory.startProbes();
      awaitStep(() -> directory.getUpGateways().length == 2);
      GatewayConnection connection = new GatewayConnection(directory, PROXIED_GATEWAY, loop);
      for (boolean isStreaming : List.of(false, true)) {
        Worker.Settings settings = new Worker.Settings(JOB_TYPE, JOB_TYPE, 1_000, isStreaming);
        awaitStep(
            new Worker(settings, connection.createSibling(), new FailureRehearsal()).startFetching()
                ::isDone);
      }
      connection.sendCommand(
          Command.createRetried(
              GatewayGrpc.getActivateJobsMethod(),
              ActivateJobsRequest.newBuilder()
                  .setType(JOB_TYPE)
                  .setTimeout(1_000)
                  .setMaxJobsToActivate(1)
                  .setRequestTimeout(TIMEOUT.toMillis())
                  .build()),
          _ -> {});
      // Calls on one loop start in order, so the poll is open once this later call has its answer.
      CompletableFuture<Reply<?>> laterReply = new CompletableFuture<>();
      connection.sendCommand(
          Command.createRetried(
              GatewayGrpc.getTopologyMethod(), TopologyRequest.getDefaultInstance()),
          laterReply::complete);
      awaitStep(laterReply::isDone);
      proxy.close();
      awaitStep(() -> directory.getUpGateways().length == 1);
      Thread.sleep(RETRY_DURATION);
    } finally {
      proxy.close();
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private static void awaitStep(BooleanSupplier isDone) throws IOException, InterruptedException {
    if (!LoadRun.waitUntil(isDone, TIMEOUT)) {
      throw new IOException(
          "the first gateway did not answer for %d s; check the cluster's status"
              .formatted(TIMEOUT.toSeconds()));
    }
  }

  @Override
  public void onJob(Worker worker, ActivatedJob job) {}

  /** The load that follows reports any such status. */
  @Override
  public void onUnexpectedStatus(Status status) {}
}
