package io.tierflow.engine.request;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.execution.Durations;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.RequestRecords;
import io.tierflow.engine.execution.message.Correlator;
import io.tierflow.engine.execution.message.LiveMessages;
import io.tierflow.engine.execution.message.PendingCorrelations;
import io.tierflow.engine.hold.GatewayCall;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.schema.ChannelAttributes;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.protocol.PublicationAnswers;
import io.tierflow.protocol.schema.PrecedingMessage;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Publishes messages. An ordinary publish uses its log entry as request record. */
final class MessageCommands {
  private final MessageContext execution;
  private final Request request;

  MessageCommands(MessageContext execution, Request request) {
    this.execution = execution;
    this.request = request;
  }

  /** Returns whether the request's success is recorded in the message log and nowhere else. */
  boolean isRecordedInLog() {
    return request.hasPublishMessage()
        && request.hasRequestId()
        && !request.getRequestId().getClientSupplied()
        && !request.getPublishMessage().getRequireCorrelation();
  }

  static long getMaxAnswerDelayMillis(Request request, long nowMillis) {
    return PublicationAnswers.hasTimeToLive(request)
        ? PublicationAnswers.getMaxDelayMillis(request, nowMillis - request.getIssuedAtMillis())
        : GatewayCall.NO_EXPIRY;
  }

  /**
   * Answers a request whose {@code success} is stored. The leader cannot tell whether another call
   * with that idempotency key has been acknowledged. So a concurrent repeat's retry keeps the
   * message, and a success that such a call may have got is never replaced.
   */
  Response answerRepeat(Response success, RequestRecords records) {
    BufferedMessage message =
        PublicationAnswers.hasTimeToLive(request) ? findMessage(success.getKey()) : null;
    if (message == null) {
      return success;
    }
    // Only the attempts of one call share an issue time, and so this expiry.
    boolean isFirstCall =
        message.getRequestExpiryMillis() == RequestRecords.getExpiryMillis(request);
    boolean wasRepeated = RequestRecords.isRepeated(success);
    if (!isFirstCall && !wasRepeated) {
      records.markRepeated(execution.getTransaction(), request);
    }
    if (!isFirstCall
        && request.getIssuedAtMillis()
            >= message.getPublishTimeMillis() + SlotCommandTimes.TOLERANCE_MILLIS) {
      return success;
    }
    Response answer = answerRetry(message);
    if (answer.getStatus() != Response.Status.OK
        && isFirstCall
        && !wasRepeated
        && request.getRequestId().getClientSupplied()) {
      records.putResponse(execution, request, createStoredFailure(answer));
    }
    return answer;
  }

  private @Nullable BufferedMessage findMessage(long messageKey) {
    return getChannel()
        .getLog()
        .findDuplicateCandidates(createMessage(request.getPublishMessage()))
        .stream()
        .filter(message -> message.getKey() == messageKey)
        .findFirst()
        .orElse(null);
  }

  /** A client's repeat must not get the success that the gateway's retry was denied. */
  private static Response createStoredFailure(Response denial) {
    return denial.toBuilder()
        .setStatus(Response.Status.INTERNAL)
        .setErrorMessage(
            denial.getErrorMessage()
                + ", so a wait may have missed it. Publishing it again needs a new idempotency key")
        .build();
  }

  /**
   * Restarts the TTL of the message that an unanswered attempt of this call has published. If the
   * message must stay expired, the gateway reports an unknown outcome.
   */
  private Response answerRetry(BufferedMessage message) {
    if (request.getIsRetry()
        && PublicationAnswers.hasTimeToLive(request)
        && !execution.getCorrelator().tryRestartTimeToLive(getChannel(), message)) {
      return new Rejection(
              Response.Status.REQUEST_EXPIRED,
              "The message expired before its publication was acknowledged")
          .toResponse();
    }
    return Response.newBuilder().setKey(message.getKey()).build();
  }

  /** Returns whether a rejected retry on this publish's channel may have left a request record. */
  boolean mayHaveRequestRecord() {
    return getChannel().getAttributes().getRequestRecordsUntilMillis() > execution.getTimeMillis();
  }

  void trackRequestRecord() {
    ChannelAttributes.Builder channel = getChannel().editAttributes();
    channel.setRequestRecordsUntilMillis(
        Math.max(channel.getRequestRecordsUntilMillis(), RequestRecords.getExpiryMillis(request)));
  }

  /** Returns null if the response follows when an instance has applied the message. */
  @Nullable Response publishMessage(GatewayId gateway) throws Rejection {
    PublishMessage command = request.getPublishMessage();
    if (command.getName().isEmpty()) {
      throw new Rejection(
          Response.Status.INVALID_ARGUMENT, "Expected a message name, but it is empty");
    }
    if (Channel.isReserved(command.getName())) {
      throw new Rejection(Response.Status.INVALID_ARGUMENT, "The message name is reserved");
    }
    Channel channel = getChannel();
    if (command.getRequireCorrelation()) {
      awaitCorrelation(gateway, channel);
      return null;
    }
    BufferedMessage message = createMessage(command);
    List<BufferedMessage> candidates = channel.getLog().findDuplicateCandidates(message);
    for (int index = 0; index < candidates.size(); index++) {
      BufferedMessage candidate = candidates.get(index);
      if (isRecordedInLog() && candidate.getRequestId().equals(message.getRequestId())) {
        return answerRetry(candidate);
      }
    }
    if (command.hasPredecessor() && !canFollowPredecessor(command)) {
      throw new Rejection(
          Response.Status.FAILED_PRECONDITION, "The preceding message is not published yet");
    }
    for (int index = 0; index < candidates.size(); index++) {
      BufferedMessage candidate = candidates.get(index);
      if (!command.getMessageId().isEmpty()
          && candidate.getMessageId().equals(message.getMessageId())
          && hasUnexpiredId(channel, candidate)) {
        // The key makes this rejection wait like the answer to the first publication.
        return Response.newBuilder()
            .setStatus(Response.Status.ALREADY_EXISTS)
            .setKey(candidate.getKey())
            .setErrorMessage(
                "Expected to publish a new message with id '%s', but a message with that id was already published"
                    .formatted(command.getMessageId()))
            .build();
      }
    }
    // A response that is not stored has its call's id at once, which saves a copy.
    return Response.newBuilder()
        .setKey(execution.getCorrelator().publishMessage(channel, message))
        .setCallId(isRecordedInLog() ? request.getCallId() : 0)
        .build();
  }

  private void awaitCorrelation(GatewayId gateway, Channel channel) throws Rejection {
    long pendingKey = PendingCorrelations.findMessageKey(channel, request);
    long messageKey = pendingKey == 0 ? startCorrelation(channel) : pendingKey;
    HeldAnswers answers = execution.getServices().holds().getAnswers();
    GatewayCall call = new GatewayCall(gateway, request.getCallId());
    execution.runUntilIdle();
    // These conditions let a timeout name the started instance.
    List<HeldAnswers.Condition> conditions =
        new RequestGate(execution, request).listConditions(null, Response.getDefaultInstance());
    conditions.add(new HeldAnswers.OutcomeKnown(messageKey));
    execution
        .getTransaction()
        .runAfterSuccess(() -> answers.addAnswer(call, Response.getDefaultInstance(), conditions));
  }

  /**
   * Returns whether publishing now has the same result as after the predecessor's response. While
   * that response is held, only a message that queues behind it in the same channel, and that no
   * wait can miss, has.
   */
  private boolean canFollowPredecessor(PublishMessage command) {
    PrecedingMessage predecessor = command.getPredecessor();
    Channel channel = getChannel().getMailbox().getChannel(predecessor.getName());
    BufferedMessage message =
        channel.getLog().findRecentMessage(RequestRecords.encodeId(predecessor.getRequestId()));
    if (message == null || execution.getPendingStarts().isPending(message.getKey())) {
      return false;
    }
    return !LiveMessages.isLive(channel, message.getKey())
        || (predecessor.getName().equals(command.getName()) && command.getTimeToLiveMillis() > 0);
  }

  /** The TTL of a live message, or of one whose instances have not settled, has not started. */
  private boolean hasUnexpiredId(Channel channel, BufferedMessage message) {
    return message.getExpiryMillis() > execution.getTimeMillis()
        || (message.getTimeToLiveMillis() > 0
            && (channel.getUnansweredMessages().isHeldAsLive(message.getPosition())
                || execution.getPendingStarts().isPending(message.getKey())));
  }

  /** Publishes the message and returns its key. */
  private long startCorrelation(Channel channel) throws Rejection {
    Correlator correlator = execution.getCorrelator();
    if (!channel.hasSubscribers() && !correlator.canStartInstance(channel)) {
      throw new Rejection(Response.Status.NOT_FOUND, PendingCorrelations.formatNotFound(channel));
    }
    if (channel.getAttributes().getPendingCorrelationsCount()
        >= PendingCorrelations.MAX_COUNT_PER_CHANNEL) {
      throw new Rejection(
          Response.Status.OVERLOADED, "Too many correlations are pending for this name and key");
    }
    correlator.requireLocalStart();
    long position = channel.getLog().getEndPosition();
    long messageKey =
        correlator.publishMessage(channel, createMessage(request.getPublishMessage()));
    PendingCorrelations.addRequest(channel, request, messageKey, position);
    return messageKey;
  }

  private BufferedMessage createMessage(PublishMessage command) {
    long nowMillis = execution.getTimeMillis();
    long timeToLiveMillis = command.getRequireCorrelation() ? 0 : command.getTimeToLiveMillis();
    BufferedMessage message =
        new BufferedMessage(
            nowMillis,
            Durations.clampMillis(timeToLiveMillis),
            ByteString.copyFromUtf8(command.getMessageId()),
            command.getVariables());
    if (isRecordedInLog() || PublicationAnswers.hasTimeToLive(request)) {
      message.setRequest(
          RequestRecords.encodeId(request.getRequestId()),
          RequestRecords.getExpiryMillis(request) - nowMillis);
    }
    return message;
  }

  private Channel getChannel() {
    PublishMessage command = request.getPublishMessage();
    return execution
        .getState()
        .getMailbox(command.getCorrelationKey())
        .getChannel(command.getName());
  }
}
