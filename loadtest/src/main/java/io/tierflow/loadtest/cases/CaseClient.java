package io.tierflow.loadtest.cases;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tierflow.loadtest.client.Command;
import io.tierflow.loadtest.client.GatewayConnection;
import io.tierflow.loadtest.client.GatewayDirectory;
import io.tierflow.loadtest.client.Reply;
import io.tierflow.loadtest.client.Worker;
import io.tierflow.loadtest.history.Answer;
import io.tierflow.loadtest.load.LoadSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Blocking calls for virtual threads, on connections and event loops apart from the ordinary
 * load's. A wrong or missing answer is an {@link IOException}. Thread-safe.
 */
final class CaseClient implements AutoCloseable {
  private static final int MAX_LOOP_COUNT = 4;

  /** Receives lines for the user. */
  final Consumer<String> progress;

  private final LoadSettings settings;
  private final EventLoopGroup loops;
  private final GatewayDirectory directory;
  private final List<GatewayConnection> connections = new ArrayList<>();
  private final AtomicInteger connectionIndex = new AtomicInteger();
  private final LongAdder refusalCount = new LongAdder();

  CaseClient(LoadSettings settings, Consumer<String> progress) {
    this.progress = progress;
    this.settings = settings;
    int loopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_LOOP_COUNT);
    loops =
        new MultiThreadIoEventLoopGroup(
            loopCount + 1, new DefaultThreadFactory("case", true), EpollIoHandler.newFactory());
    directory =
        new GatewayDirectory(
            settings.resolveAddresses(),
            settings.credentials(),
            settings.options().retryPolicy(),
            loops.next(),
            progress);
    int gatewayCount = directory.getGatewayCount();
    for (int index = 0; index < loopCount; index++) {
      var loop = loops.next();
      for (int gateway = 0; gateway < gatewayCount; gateway++) {
        connections.add(new GatewayConnection(directory, gateway, loop));
      }
    }
    directory.startProbes();
  }

  private GatewayConnection selectConnection() {
    return connections.get(Math.floorMod(connectionIndex.getAndIncrement(), connections.size()));
  }

  Worker createWorker(String jobType, boolean isStreaming, Worker.Listener listener) {
    return new Worker(
        new Worker.Settings("bench-case", jobType, settings.jobTimeout().toMillis(), isStreaming),
        selectConnection().createSibling(),
        listener);
  }

  void countRefusal() {
    refusalCount.increment();
  }

  /** Returns the refused attempts since the last call. */
  long takeRefusalCount() {
    return refusalCount.sumThenReset();
  }

  <Q, R> CompletableFuture<Reply<R>> startCommand(
      Command<Q, R> command, GatewayConnection connection) {
    CompletableFuture<Reply<R>> result = new CompletableFuture<>();
    connection.sendCommand(
        command,
        reply -> {
          refusalCount.add(reply.refusalCount());
          result.complete(reply);
        });
    return result;
  }

  <Q, R> R callCommand(Command<Q, R> command) throws IOException, InterruptedException {
    String method = command.method().getFullMethodName();
    Reply<R> reply = awaitResult(startCommand(command, selectConnection()), method);
    if (!reply.answer().status().isOk() || reply.response() == null) {
      throw new IOException(method + " returned " + reply.answer());
    }
    return reply.response();
  }

  /** Waits for at most the progress timeout. */
  <T> T awaitResult(Future<T> result, String description) throws IOException, InterruptedException {
    return awaitResult(result, description, Duration.ZERO);
  }

  /** Waits for at most the progress timeout plus {@code extraTimeout}. */
  <T> T awaitResult(Future<T> result, String description, Duration extraTimeout)
      throws IOException, InterruptedException {
    Duration timeout = settings.progressTimeout().plus(extraTimeout);
    try {
      return result.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException failure) {
      throw new IOException(description + ": " + failure.getCause(), failure);
    } catch (TimeoutException failure) {
      throw new IOException(
          "%s: no result in %d s".formatted(description, timeout.toSeconds()), failure);
    }
  }

  DeployResourceResponse deployResources(DeployResourceRequest request)
      throws IOException, InterruptedException {
    return callCommand(Command.createRetried(GatewayGrpc.getDeployResourceMethod(), request));
  }

  static CreateProcessInstanceRequest createCreation(String processId, String variables) {
    return CreateProcessInstanceRequest.newBuilder()
        .setBpmnProcessId(processId)
        .setVersion(-1)
        .setVariables(variables)
        .build();
  }

  void createInstance(String processId, int index, String variables)
      throws IOException, InterruptedException {
    callCommand(
        new Command<>(
            GatewayGrpc.getCreateProcessInstanceMethod(),
            createCreation(processId, variables),
            processId + "-" + index,
            false));
  }

  void publishMessage(PublishMessageRequest request) throws IOException, InterruptedException {
    var command = Command.createRetried(GatewayGrpc.getPublishMessageMethod(), request);
    Answer answer =
        awaitResult(startCommand(command, selectConnection()), "PublishMessage").answer();
    if (!answer.isPublished()) {
      throw new IOException("message " + request.getMessageId() + " returned " + answer);
    }
  }

  @Override
  public void close() {
    directory.close();
    loops.shutdownGracefully(50, 2_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
  }
}
