package io.tierflow.node.warmup;

import com.google.common.io.Resources;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.FailJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.tierflow.transport.NettyEventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Closed-loop clients and workers for warm-up.bpmn. All of them run on one thread. */
public final class SyntheticLoad implements AutoCloseable {
  private static final int CONCURRENT_INSTANCES = 256;
  private static final int MESSAGES_PER_INSTANCE = 12;
  private static final int WORKER_COUNT = 8;

  /** Workers reconnect this often, because a returning node accepts many connections at once. */
  private static final int POLLS_PER_CONNECTION = 4;

  private static final int JOBS_PER_FAILURE = 32;
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * Throttled clients all call at multiples of this period. Spread evenly, their calls would form
   * no batches, and cost nearly as much as the full load.
   */
  private static final long THROTTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final String JOB_TYPE = "work";
  private static final String PADDING = "0123456789".repeat(12);
  private static final Metadata.Key<String> IDEMPOTENCY_KEY =
      Metadata.Key.of("idempotency-key", Metadata.ASCII_STRING_MARSHALLER);

  private final NettyEventLoop loop = new NettyEventLoop("warm-up-client", _ -> {});
  private final int port;
  private final String secret;
  private final BooleanSupplier isThrottled;
  private final List<ManagedChannel> openChannels = new ArrayList<>();
  private final ManagedChannel channel;
  private final AtomicLong callCount = new AtomicLong();
  private long instanceCount;
  private final AtomicLong jobCount = new AtomicLong();

  /**
   * While {@code isThrottled} holds, each client pauses after each call. It must be thread-safe.
   */
  public SyntheticLoad(int port, String secret, BooleanSupplier isThrottled) {
    this.isThrottled = isThrottled;
    this.port = port;
    this.secret = secret;
    channel = openChannel();
  }

  public void start() throws IOException {
    byte[] model = Resources.toByteArray(Resources.getResource(getClass(), "warm-up.bpmn"));
    DeployResourceRequest.Builder deployment = DeployResourceRequest.newBuilder();
    deployment.addResourcesBuilder().setName("warm-up.bpmn").setContent(ByteString.copyFrom(model));
    loop.execute(() ->
        sendCommand(GatewayGrpc.getDeployResourceMethod(), deployment.build(), this::startClients));
  }

  public long getCallCount() {
    return callCount.get();
  }

  long getJobCount() {
    return jobCount.get();
  }

  @Override
  public void close() {
    loop.execute(() -> List.copyOf(openChannels).forEach(ManagedChannel::shutdownNow));
    loop.close();
  }

  private void startClients() {
    for (int index = 0; index < WORKER_COUNT; index++) {
      pollJobs(openChannel(), POLLS_PER_CONNECTION);
    }
    startCall(
        channel,
        GatewayGrpc.getStreamActivatedJobsMethod(),
        StreamActivatedJobsRequest.newBuilder()
            .setType(JOB_TYPE)
            .setWorker("stream")
            .setTimeout(TIMEOUT_MILLIS)
            .build(),
        this::finishJob,
        () -> {});
    for (int index = 0; index < CONCURRENT_INSTANCES; index++) {
      createInstance();
    }
  }

  private void createInstance() {
    String key = "instance-" + ++instanceCount;
    sendCommand(
        GatewayGrpc.getCreateProcessInstanceMethod(),
        CreateProcessInstanceRequest.newBuilder()
            .setBpmnProcessId("warm-up")
            .setVersion(-1)
            .setVariables(
                "{\"key\":\""
                    + key
                    + "\",\"total\":0,\"urgent\":false,\"note\":\""
                    + PADDING
                    + "\"}")
            .build(),
        () -> publishMessage(key, MESSAGES_PER_INSTANCE));
  }

  /** The reply goes to another slot than the instance's, and the last update ends the loop. */
  private void publishMessage(String key, int remainingCount) {
    boolean isReply = remainingCount == MESSAGES_PER_INSTANCE / 2;
    int action = remainingCount == 1 ? -1 : remainingCount % 5 == 0 ? 1 : 0;
    sendCommand(
        GatewayGrpc.getPublishMessageMethod(),
        PublishMessageRequest.newBuilder()
            .setName(isReply ? "reply" : "update")
            .setCorrelationKey(isReply ? "reply-" + key : key)
            .setMessageId(key + ":" + remainingCount)
            .setTimeToLive(TIMEOUT_MILLIS)
            .setVariables(
                "{\"value\":"
                    + instanceCount
                    + ",\"action\":"
                    + action
                    + ",\"note\":\""
                    + PADDING
                    + "\"}")
            .build(),
        remainingCount == 1 ? this::createInstance : () -> publishMessage(key, remainingCount - 1));
  }

  private void pollJobs(ManagedChannel connection, int remainingCount) {
    if (remainingCount == 0) {
      openChannels.remove(connection.shutdown());
      sendCommand(
          GatewayGrpc.getTopologyMethod(),
          TopologyRequest.getDefaultInstance(),
          () -> pollJobs(openChannel(), POLLS_PER_CONNECTION));
      return;
    }
    startCall(
        connection,
        GatewayGrpc.getActivateJobsMethod(),
        ActivateJobsRequest.newBuilder()
            .setType(JOB_TYPE)
            .setWorker("poll-" + remainingCount % 2)
            .setTimeout(TIMEOUT_MILLIS)
            .setMaxJobsToActivate(4)
            .build(),
        response -> response.getJobsList().forEach(this::finishJob),
        () -> pollJobs(connection, remainingCount - 1));
  }

  private void finishJob(ActivatedJob job) {
    if (jobCount.incrementAndGet() % JOBS_PER_FAILURE == 0) {
      sendCommand(
          GatewayGrpc.getFailJobMethod(),
          FailJobRequest.newBuilder().setJobKey(job.getKey()).setRetries(1).build(),
          () -> {});
    } else {
      sendCommand(
          GatewayGrpc.getCompleteJobMethod(),
          CompleteJobRequest.newBuilder()
              .setJobKey(job.getKey())
              .setVariables("{\"result\":" + jobCount + "}")
              .build(),
          () -> {});
    }
  }

  private <Q, R> void sendCommand(MethodDescriptor<Q, R> method, Q request, Runnable onSuccess) {
    startCall(channel, method, request, _ -> {}, onSuccess);
  }

  /** Repeats a failed call until the loop is closed. */
  private <Q, R> void startCall(
      ManagedChannel connection,
      MethodDescriptor<Q, R> method,
      Q request,
      Consumer<R> onResponse,
      Runnable onSuccess) {
    Metadata headers = new Metadata();
    headers.put(ScratchCluster.SECRET_HEADER, secret);
    if (request instanceof CreateProcessInstanceRequest && instanceCount % 2 == 0) {
      headers.put(IDEMPOTENCY_KEY, Long.toString(instanceCount));
    }
    ClientCall<Q, R> call =
        connection.newCall(
            method, CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(R response) {
            loop.execute(() -> onResponse.accept(response));
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            if (status.isOk()) {
              callCount.incrementAndGet();
              if (isThrottled.getAsBoolean()) {
                loop.schedule(
                    THROTTLE_NANOS - Math.floorMod(System.nanoTime(), THROTTLE_NANOS), onSuccess);
              } else {
                loop.execute(onSuccess);
              }
            } else {
              loop.schedule(
                  RETRY_NANOS, () -> startCall(connection, method, request, onResponse, onSuccess));
            }
          }
        },
        headers);
    call.request(Integer.MAX_VALUE);
    call.sendMessage(request);
    call.halfClose();
  }

  private ManagedChannel openChannel() {
    ManagedChannel opened =
        NettyChannelBuilder.forAddress(
                new InetSocketAddress(InetAddresses.forString(ScratchCluster.HOST), port))
            .eventLoopGroup(loop.getIoEventLoop())
            .channelType(NettyEventLoop.getChannelType())
            .usePlaintext()
            .directExecutor()
            .disableRetry()
            .build();
    openChannels.add(opened);
    return opened;
  }
}
