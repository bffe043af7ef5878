package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateConditionalRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.grpc.CallOptions;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.tierflow.gateway.feed.BatchResult;
import io.tierflow.gateway.feed.MessageBatch;
import io.tierflow.gateway.feed.MessageResult;
import io.tierflow.gateway.grpc.FeedService;
import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
@Tag("slow")
class GrpcServerTest {
  private static final PublishMessageRequest MESSAGE =
      PublishMessageRequest.newBuilder().setName("tracking").setCorrelationKey("k").build();
  private static final ActivateJobsRequest POLL =
      ActivateJobsRequest.newBuilder()
          .setType(FakeJobs.TYPE)
          .setWorker("w")
          .setTimeout(60_000)
          .setMaxJobsToActivate(1)
          .setRequestTimeout(50_000)
          .build();

  private ServerFixture fixture;
  private GatewayGrpc.GatewayBlockingStub stub;

  /** Collects the responses and the status of a call. */
  private static final class Recorder<T> implements StreamObserver<T> {
    final List<T> responses = new CopyOnWriteArrayList<>();
    final CompletableFuture<Status.Code> end = new CompletableFuture<>();

    @Override
    public void onNext(T response) {
      responses.add(response);
    }

    @Override
    public void onError(Throwable error) {
      end.complete(Status.fromThrowable(error).getCode());
    }

    @Override
    public void onCompleted() {
      end.complete(Status.Code.OK);
    }
  }

  @BeforeEach
  void startServer() throws Exception {
    fixture = new ServerFixture();
    stub = GatewayGrpc.newBlockingStub(fixture.channel);
  }

  @AfterEach
  void stopServer() {
    fixture.close();
  }

  private StreamObserver<MessageBatch> openFeed(Recorder<BatchResult> recorder) {
    return ClientCalls.asyncBidiStreamingCall(
        fixture.channel.newCall(FeedService.PUBLISH_MESSAGES, CallOptions.DEFAULT), recorder);
  }

  private void electAllLeaders() throws Exception {
    fixture.callOnLoop(() -> {
      IntStream.rangeClosed(1, 4)
          .mapToObj(fixture.cluster::electLeader)
          .forEach(fixture.core::onLeaderHint);
      return null;
    });
  }

  private void deposeAllLeaders() throws Exception {
    fixture.callOnLoop(() -> {
      IntStream.rangeClosed(1, 4).forEach(fixture.cluster::deposeLeader);
      return null;
    });
  }

  @Test
  void badInputGetsItsStatus() {
    assertThatThrownBy(() -> stub.publishMessage(MESSAGE.toBuilder().setVariables("[1]").build()))
        .hasMessageStartingWith("INVALID_ARGUMENT: variables");
    assertThatThrownBy(() ->
            stub.publishMessage(MESSAGE.toBuilder().setCorrelationKey("é".repeat(513)).build()))
        .hasMessageStartingWith("INVALID_ARGUMENT: correlationKey");
    assertThatThrownBy(() -> stub.activateJobs(POLL.toBuilder().setTimeout(0).build()).hasNext())
        .hasMessageStartingWith("INVALID_ARGUMENT: timeout");
    assertThatThrownBy(
            () -> stub.evaluateConditional(EvaluateConditionalRequest.getDefaultInstance()))
        .hasMessageStartingWith("UNIMPLEMENTED");
    assertThat(fixture.cluster.appliedRequests).isEmpty();
  }

  @Test
  void anIdempotencyKeyAppliesACallOnce() {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("idempotency-key", Metadata.ASCII_STRING_MARSHALLER), "k1");
    var keyedStub = stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    assertThat(keyedStub.publishMessage(MESSAGE)).isEqualTo(keyedStub.publishMessage(MESSAGE));
    assertThat(fixture.cluster.appliedRequests).hasSize(1);
  }

  @Test
  void aCallThatNoLeaderTookIsUnavailableBeforeItsDeadline() throws Exception {
    stub.publishMessage(MESSAGE);
    deposeAllLeaders();
    assertThatThrownBy(() -> stub.withDeadlineAfter(2, SECONDS).publishMessage(MESSAGE))
        .hasMessageStartingWith("UNAVAILABLE");
  }

  @Test
  void aCancelledPollKeepsNoJob() throws Exception {
    try (Context.CancellableContext context = Context.current().withCancellation()) {
      context.run(() -> GatewayGrpc.newStub(fixture.channel).activateJobs(POLL, new Recorder<>()));
      fixture.waitForWorkers(1);
    }
    fixture.waitForWorkers(0);
    long jobKey = fixture.callOnLoop(() -> fixture.cluster.jobs.createJob(0, ""));
    assertThat(stub.activateJobs(POLL).next().getJobs(0).getKey()).isEqualTo(jobKey);
  }

  @Test
  void shutdownAnswersPollsClosesStreamsAndFinishesCalls() throws Exception {
    deposeAllLeaders();
    Recorder<ActivateJobsResponse> poll = new Recorder<>();
    Recorder<ActivatedJob> stream = new Recorder<>();
    Recorder<PublishMessageResponse> publication = new Recorder<>();
    Recorder<BatchResult> feed = new Recorder<>();
    GatewayGrpc.GatewayStub asyncStub = GatewayGrpc.newStub(fixture.channel);
    openFeed(feed).onNext(MessageBatch.getDefaultInstance());
    asyncStub.publishMessage(MESSAGE, publication);
    asyncStub.activateJobs(POLL, poll);
    asyncStub.streamActivatedJobs(
        StreamActivatedJobsRequest.newBuilder().setType("t").setTimeout(1).build(), stream);
    fixture.waitForWorkers(2);
    fixture.waitUntil(
        () -> fixture.core.getStats().pendingCallCount() == 1 && !feed.responses.isEmpty());
    Thread shutdown = Thread.startVirtualThread(() -> fixture.server.shutdown(50_000));
    assertThat(List.of(poll.end.get(), stream.end.get(), feed.end.get()))
        .containsOnly(Status.Code.UNAVAILABLE);
    fixture.execute(() -> IntStream.rangeClosed(1, 4).forEach(fixture.cluster::electLeader));
    assertThat(publication.end.get()).isEqualTo(Status.Code.OK);
    shutdown.join();
  }

  @Test
  void aPortInUseIsNamed() {
    int port = fixture.server.getGrpcPort();
    assertThatThrownBy(
            () -> fixture.startServer(ClientServerSettings.createPlaintext("127.0.0.1", port, 0)))
        .hasMessageContaining("gRPC on 127.0.0.1:" + port);
    assertThatThrownBy(
            () -> fixture.startServer(ClientServerSettings.createPlaintext("127.0.0.1", 0, port)))
        .hasMessageContaining("HTTP on 127.0.0.1:" + port);
  }

  @Test
  void aFeedKeepsTheOrderOfEachKeyThroughRefusalsAndLeaderChanges() throws Exception {
    RandomGenerator random = new SplittableRandom(1);
    fixture.cluster.responder =
        request ->
            FakeCluster.createResponse(
                random.nextInt(5) == 0 ? Response.Status.OVERLOADED : Response.Status.OK);
    Recorder<BatchResult> recorder = new Recorder<>();
    StreamObserver<MessageBatch> feed = openFeed(recorder);
    for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
      MessageBatch.Builder batch = MessageBatch.newBuilder();
      for (int index = 0; index < 100; index++) {
        batch.addMessages(
            MESSAGE.toBuilder()
                .setCorrelationKey("k" + index % 20)
                .setTimeToLive(100 * batchIndex + index));
      }
      feed.onNext(batch.addMessages(MESSAGE.toBuilder().setVariables("{")).build());
      fixture.execute(() -> fixture.cluster.electLeader(1));
    }
    feed.onCompleted();
    assertThat(recorder.end.get()).isEqualTo(Status.Code.OK);
    assertThat(recorder.responses)
        .hasSize(10)
        .allSatisfy(result ->
            assertThat(result.getResultsList())
                .extracting(MessageResult::getCode)
                .hasSize(101)
                .containsOnlyOnce(3)
                .endsWith(0, 3));
    Map<String, List<Long>> orderByKey =
        fixture.cluster.appliedRequests.stream()
            .map(Request::getPublishMessage)
            .collect(
                Collectors.groupingBy(
                    PublishMessage::getCorrelationKey,
                    Collectors.mapping(PublishMessage::getTimeToLiveMillis, Collectors.toList())));
    assertThat(orderByKey.values())
        .hasSize(20)
        .allSatisfy(order -> assertThat(order).hasSize(50).isSorted());
  }

  @Test
  void aFeedPipelinesOneKeyAndRepeatsTheMessagesBehindADuplicate() throws Exception {
    fixture.cluster.responder =
        request ->
            FakeCluster.createResponse(
                request.getPublishMessage().getTimeToLiveMillis() % 100 == 99
                    ? Response.Status.ALREADY_EXISTS
                    : Response.Status.OK);
    MessageBatch.Builder batch = MessageBatch.newBuilder();
    IntStream.range(0, 500)
        .forEach(index -> batch.addMessages(MESSAGE.toBuilder().setTimeToLive(index)));
    Recorder<BatchResult> recorder = new Recorder<>();
    StreamObserver<MessageBatch> feed = openFeed(recorder);
    feed.onNext(batch.build());
    feed.onCompleted();
    assertThat(recorder.end.get()).isEqualTo(Status.Code.OK);
    assertThat(recorder.responses.getFirst().getResultsList())
        .filteredOn(result -> result.getCode() != 0)
        .hasSize(5)
        .allMatch(result -> result.getCode() == Status.Code.ALREADY_EXISTS.value());
    List<PublishMessage> published =
        fixture.cluster.appliedRequests.stream().map(Request::getPublishMessage).toList();
    assertThat(published).extracting(PublishMessage::getTimeToLiveMillis).hasSize(495).isSorted();
    assertThat(published).filteredOn(PublishMessage::hasPredecessor).hasSizeGreaterThan(400);
  }

  @Test
  void feedsShareOneLimitOfUnansweredBytes() throws Exception {
    deposeAllLeaders();
    // Each feed keeps 12 MiB unanswered, of which only the first message reaches the core.
    MessageBatch.Builder batch = MessageBatch.newBuilder().addMessages(MESSAGE);
    PublishMessageRequest large =
        MESSAGE.toBuilder().setVariables("{\"a\":\"" + "x".repeat(3 << 20) + "\"}").build();
    batch.addAllMessages(Collections.nCopies(4, large));
    for (int feedCount = 1; feedCount <= 11; feedCount++) {
      int expectedCount = feedCount;
      openFeed(new Recorder<>()).onNext(batch.build());
      fixture.waitUntil(() -> fixture.core.getStats().pendingCallCount() == expectedCount);
    }
    assertThat(publishThroughNewFeed()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);

    fixture.callOnLoop(() -> {
      IntStream.rangeClosed(1, 4)
          .forEach(
              partitionId -> fixture.core.onLeaderHint(fixture.cluster.electLeader(partitionId)));
      return null;
    });
    fixture.waitUntil(() -> fixture.cluster.appliedRequests.size() == 55 && fixture.core.isIdle());
    assertThat(publishThroughNewFeed()).isEqualTo(Status.Code.OK);
  }

  private Status.Code publishThroughNewFeed() throws Exception {
    Recorder<BatchResult> recorder = new Recorder<>();
    StreamObserver<MessageBatch> feed = openFeed(recorder);
    feed.onNext(MessageBatch.newBuilder().addMessages(MESSAGE).build());
    feed.onCompleted();
    return recorder.end.get();
  }

  @Test
  void aFeedSendsNothingAfterAMessageOfTheSameKeyFailed() throws Exception {
    deposeAllLeaders();
    Recorder<BatchResult> recorder = new Recorder<>();
    openFeed(recorder)
        .onNext(MessageBatch.newBuilder().addMessages(MESSAGE).addMessages(MESSAGE).build());
    fixture.waitUntil(() -> fixture.core.getStats().pendingCallCount() == 1);
    fixture.execute(fixture.core::expirePendingCalls);
    assertThat(recorder.end.get()).isEqualTo(Status.Code.ABORTED);
    assertThat(recorder.responses.getFirst().getResults(1).getCode())
        .isEqualTo(Status.Code.ABORTED.value());
    assertThat(fixture.callOnLoop(fixture.core::getStats).submittedCallCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @Timeout(120)
  @CsvSource({"grpc-node-js/1.0, false", "other, false", "grpc-node-js/1.0, true"})
  void aPollThatCannotConfirmTheBacklogFailsAndTheNodeSdkFirstWaitsForLeaders(
      String userAgent, boolean isLeaderElected) throws Exception {
    deposeAllLeaders();
    ManagedChannel channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", fixture.server.getGrpcPort())
            .usePlaintext()
            .userAgent(userAgent)
            .build();
    Recorder<ActivateJobsResponse> recorder = new Recorder<>();

    GatewayGrpc.newStub(channel)
        .activateJobs(POLL.toBuilder().setRequestTimeout(-1).build(), recorder);
    if (isLeaderElected) {
      // Other polls are ended after 5 s without any leader.
      Thread.sleep(6_000);
      assertThat(recorder.end).isNotDone();
      electAllLeaders();
    }

    assertThat(recorder.end.get())
        .isEqualTo(isLeaderElected ? Status.Code.OK : Status.Code.UNAVAILABLE);
    channel.shutdownNow();
  }
}
