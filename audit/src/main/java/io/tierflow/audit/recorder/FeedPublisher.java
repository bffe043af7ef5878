package io.tierflow.audit.recorder;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Outcome;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Publishes messages through a feed without waiting in between, and records each as an attempt. */
record FeedPublisher(Session session, Gateways gateways) {
  private static final int BATCH_SIZE = 5;
  private static final MethodDescriptor<FeedBatch, FeedResults> METHOD =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(FeedBatch.getDefaultInstance()),
              ProtoUtils.marshaller(FeedResults.getDefaultInstance()))
          .setFullMethodName("tierflow.v1.Feed/PublishMessages")
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .build();

  /** Sends the messages without a final result again in a new stream, until none is left. */
  void publishMessages(
      List<Event> templates, Function<Event.Builder, PublishMessageRequest> requestFactory) {
    List<Event> remaining = templates;
    while (!remaining.isEmpty() && !session.isStopped) {
      remaining =
          sendStream(remaining, requestFactory).stream()
              .filter(attempt ->
                  attempt.getOutcome() == Outcome.UNKNOWN
                      || attempt.getOutcome() == Outcome.REFUSED)
              .toList();
      Session.sleepMillis(remaining.isEmpty() ? 0 : 200);
    }
  }

  private List<Event> sendStream(
      List<Event> templates, Function<Event.Builder, PublishMessageRequest> requestFactory) {
    int gatewayIndex = gateways.selectGateway();
    int feedId = session.createToken();
    List<Event.Builder> attempts =
        templates.stream()
            .map(template ->
                template.toBuilder()
                    .setToken(session.createToken())
                    .setFeedId(feedId)
                    .setGatewayIndex(gatewayIndex)
                    .setOutcome(Outcome.UNKNOWN)
                    .setStartMicros(session.getMicros()))
            .toList();
    var call =
        ClientCalls.blockingBidiStreamingCall(
            gateways.getChannel(gatewayIndex),
            METHOD,
            CallOptions.DEFAULT.withDeadlineAfter(20, TimeUnit.SECONDS));
    try {
      for (int offset = 0; offset < attempts.size(); offset += BATCH_SIZE) {
        call.write(
            FeedBatch.newBuilder()
                .addAllMessages(
                    attempts.stream()
                        .skip(offset)
                        .limit(BATCH_SIZE)
                        .map(attempt -> requestFactory.apply(attempt).toByteString())
                        .toList())
                .build());
      }
      call.halfClose();
      Iterator<Event.Builder> unanswered = attempts.iterator();
      for (FeedResults batch; (batch = call.read()) != null; ) {
        for (FeedResults.Result result : batch.getResultsList()) {
          Status status =
              Status.fromCodeValue(result.getCode()).withDescription(result.getErrorMessage());
          unanswered
              .next()
              .setOutcome(
                  status.getCode() == Status.Code.ABORTED
                      ? Outcome.REFUSED
                      : Caller.classifyStatus(status, true))
              .setDetail(result.getErrorMessage());
        }
      }
    } catch (StatusException exception) {
      gateways.reportFailure(gatewayIndex);
    } catch (InterruptedException exception) {
      throw new IllegalStateException("Interrupted in feed " + feedId, exception);
    }
    return attempts.stream().map(session::recordAttempt).toList();
  }
}
