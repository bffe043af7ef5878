package io.tierflow.gateway;

import static io.grpc.Status.Code.UNAUTHENTICATED;
import static java.net.http.HttpResponse.BodyHandlers.discarding;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.tierflow.gateway.connections.CallAccess;
import io.tierflow.gateway.connections.CallRecorder;
import io.tierflow.gateway.connections.ExpiringToken;
import io.tierflow.gateway.grpc.FeedService;
import io.tierflow.gateway.testing.FakeJobs;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens that expire during a call, and calls that wait for their audit record. */
@Timeout(60)
class OpenCallAccessTest implements CallRecorder {
  /** A token has the form CALLER-NUMBER:ROLE,ROLE. A higher number expires later. */
  private static final String TOKEN = "worker-1:client";

  private static final String AUDITED_TOKEN = "audited-1";
  private static final PublishMessageRequest MESSAGE =
      PublishMessageRequest.newBuilder().setName("tracking").setCorrelationKey("k").build();
  private static final StreamActivatedJobsRequest STREAM =
      StreamActivatedJobsRequest.newBuilder().setType(FakeJobs.TYPE).setTimeout(600_000).build();

  private record OpenCall(BlockingQueue<Object> responses, CompletableFuture<Status.Code> end) {}

  private final Set<String> expiredTokens = ConcurrentHashMap.newKeySet();
  private final AtomicInteger failedCheckCount = new AtomicInteger();
  private final BlockingQueue<CompletableFuture<Status>> records = new LinkedBlockingQueue<>();
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final ServerFixture fixture =
      new ServerFixture(
          ServerFixture.createSettings(
              (_, token) -> createAccess(token),
              List.of(),
              call -> {
                call.setAccess(createAccess(call.getHeader("authorization")));
                return null;
              }));
  private ManagedChannel channel = fixture.channel;

  OpenCallAccessTest() throws Exception {}

  @AfterEach
  void stopServer() {
    httpClient.shutdownNow();
    channel.shutdownNow();
    fixture.close();
  }

  @Test
  void streamsPollsAndFeedsEndWithTheirToken() throws Exception {
    ActivateJobsRequest poll =
        ActivateJobsRequest.newBuilder()
            .setType(FakeJobs.TYPE)
            .setTimeout(600_000)
            .setWorker("w")
            .setMaxJobsToActivate(1)
            .setRequestTimeout(600_000)
            .build();
    List<OpenCall> calls =
        List.of(
            openCall(GatewayGrpc.getStreamActivatedJobsMethod(), STREAM, TOKEN),
            openCall(GatewayGrpc.getActivateJobsMethod(), poll, TOKEN),
            openCall(FeedService.PUBLISH_MESSAGES, null, TOKEN),
            openCall(GatewayGrpc.getPublishMessageMethod(), null, TOKEN));
    CompletableFuture<Integer> restPoll =
        sendPost(
            "jobs/activation",
            "{'type': '%s', 'timeout': 600000, 'maxJobsToActivate': 1, 'requestTimeout': 600000}"
                .formatted(FakeJobs.TYPE),
            TOKEN);
    fixture.waitForWorkers(3);

    expiredTokens.add(TOKEN);

    assertThat(calls).map(call -> call.end().get()).containsOnly(UNAUTHENTICATED);
    assertThat(restPoll.get()).isEqualTo(401);
    fixture.waitForWorkers(0);
  }

  @Test
  void commandThatMayHaveBeenAppliedGetsItsAnswer() throws Exception {
    fixture.execute(() -> IntStream.rangeClosed(1, 4).forEach(fixture.cluster::deposeLeader));
    OpenCall publication = openCall(GatewayGrpc.getPublishMessageMethod(), MESSAGE, TOKEN);
    fixture.waitUntil(() -> fixture.core.getStats().pendingCallCount() == 1);

    expireToken();
    fixture.execute(() -> IntStream.rangeClosed(1, 4).forEach(fixture.cluster::electLeader));

    assertThat(publication.end().get()).isEqualTo(Status.Code.OK);
  }

  @Test
  void streamOfTheNodeSdkGetsNoJobUntilItsCallerShowsANewToken() throws Exception {
    channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", fixture.server.getGrpcPort())
            .usePlaintext()
            .userAgent("grpc-node-js")
            .build();
    OpenCall stream = openCall(GatewayGrpc.getStreamActivatedJobsMethod(), STREAM, TOKEN);
    fixture.waitForWorkers(1);
    expireToken();

    fixture.callOnLoop(() -> fixture.cluster.jobs.createJob(0, ""));
    requestTopology("other-1:client");
    // A new stream waits for 3 s before it takes a backlog. A check tries the call's token twice.
    waitForFailedChecks(8);
    requestTopology("worker-2:viewer");
    waitForFailedChecks(4);
    assertThat(stream.responses()).isEmpty();

    requestTopology("worker-3:client,viewer");
    assertThat(stream.responses().take()).isNotNull();
    assertThat(stream.end()).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(strings = {"other-9:client", "worker-9:viewer", TOKEN})
  void renewalOutlastsALaterCallWithAnotherToken(String laterToken) throws Exception {
    OpenCall stream = openCall(GatewayGrpc.getStreamActivatedJobsMethod(), STREAM, TOKEN);
    fixture.waitForWorkers(1);
    requestTopology("worker-2:client");
    requestTopology(laterToken);
    String witnessToken = "witness-1:client";
    OpenCall witness = openCall(FeedService.PUBLISH_MESSAGES, null, witnessToken);
    requestTopology(laterToken);

    // One check visits the calls in order, so the end of the witness follows that of the stream.
    expiredTokens.add(TOKEN);
    expiredTokens.add(witnessToken);
    assertThat(witness.end().get()).isEqualTo(UNAUTHENTICATED);
    requestTopology("other-1:client");

    assertThat(stream.end()).isNotDone();
    expiredTokens.add("worker-2:client");
    assertThat(stream.end().get()).isEqualTo(UNAUTHENTICATED);
  }

  @ParameterizedTest
  @CsvSource({"OK, 200, 2", "UNAVAILABLE, 503, 0"})
  void callIsAppliedOnlyAfterItsRecord(Status.Code recordStatus, int httpStatus, int appliedCount)
      throws Exception {
    OpenCall call = openCall(GatewayGrpc.getPublishMessageMethod(), MESSAGE, AUDITED_TOKEN);
    CompletableFuture<Integer> restCall =
        sendPost("messages/publication", "{'name': 'a', 'correlationKey': 'b'}", AUDITED_TOKEN);
    List<CompletableFuture<Status>> pendingRecords = List.of(records.take(), records.take());
    requestTopology(TOKEN);
    assertThat(fixture.cluster.appliedRequests).isEmpty();

    pendingRecords.forEach(record -> record.complete(recordStatus.toStatus()));

    assertThat(call.end().get()).isEqualTo(recordStatus);
    assertThat(restCall.get()).isEqualTo(httpStatus);
    assertThat(fixture.cluster.appliedRequests).hasSize(appliedCount);
  }

  @Override
  public CompletableFuture<Status> recordRequest(@Nullable Message request, long requestBytes) {
    CompletableFuture<Status> record = new CompletableFuture<>();
    records.add(record);
    return record;
  }

  @Override
  public void recordOutcome(String status, @Nullable Object response) {}

  private CallAccess createAccess(@Nullable String token) {
    if (token == null) {
      return CallAccess.ALLOWED;
    }
    return new CallAccess(
        Status.OK,
        AUDITED_TOKEN.equals(token) ? this : null,
        new ExpiringToken(
            token.replaceFirst("-.*", ""),
            Set.of(token.replaceFirst("[^:]*:?", "").split(",")),
            Set.of("client"),
            Instant.ofEpochSecond(Long.parseLong(token.replaceAll("\\D", ""))),
            () -> {
              if (!expiredTokens.contains(token)) {
                return Status.OK;
              }
              failedCheckCount.incrementAndGet();
              return Status.UNAUTHENTICATED;
            }));
  }

  private void expireToken() throws Exception {
    expiredTokens.add(TOKEN);
    // One check tries the call's token twice.
    waitForFailedChecks(4);
  }

  private void waitForFailedChecks(int checkCount) throws Exception {
    int expectedCount = failedCheckCount.get() + checkCount;
    fixture.waitUntil(() -> failedCheckCount.get() >= expectedCount);
  }

  private void requestTopology(String token) throws Exception {
    OpenCall call =
        openCall(GatewayGrpc.getTopologyMethod(), TopologyRequest.getDefaultInstance(), token);
    assertThat(call.end().get()).isEqualTo(Status.Code.OK);
  }

  /** Without {@code request}, only the headers are sent. */
  private <Q, R> OpenCall openCall(
      MethodDescriptor<Q, R> method, @Nullable Q request, String token) {
    OpenCall result = new OpenCall(new LinkedBlockingQueue<>(), new CompletableFuture<>());
    ClientCall<Q, R> call =
        channel.newCall(
            method.toBuilder().setType(MethodDescriptor.MethodType.BIDI_STREAMING).build(),
            CallOptions.DEFAULT);
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), token);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(R response) {
            result.responses().add(response);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            result.end().complete(status.getCode());
          }
        },
        headers);
    call.request(Integer.MAX_VALUE);
    if (request != null) {
      call.sendMessage(request);
      call.halfClose();
    }
    return result;
  }

  private CompletableFuture<Integer> sendPost(String path, String body, String token) {
    URI uri = URI.create("http://127.0.0.1:%d/v2/%s".formatted(fixture.server.getHttpPort(), path));
    return httpClient
        .sendAsync(
            HttpRequest.newBuilder(uri)
                .header("authorization", token)
                .header("content-type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build(),
            discarding())
        .thenApply(HttpResponse::statusCode);
  }
}
