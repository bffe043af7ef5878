package io.tierflow.engine.execution.message;

import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.schema.PendingCorrelation;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.List;

/**
 * The requests with {@code require_correlation} whose outcome is open. It is known once the message
 * is no longer live and the instances that it started are settled. If no instance has applied the
 * message by then, the request fails and the message is removed.
 */
public final class PendingCorrelations {
  public static final int MAX_COUNT_PER_CHANNEL = 256;

  private PendingCorrelations() {}

  public static void addRequest(Channel channel, Request request, long messageKey, long position) {
    PendingCorrelation.Builder pending = channel.editAttributes().addPendingCorrelationsBuilder();
    pending.setMessageKey(messageKey).setPosition(position);
    if (request.hasRequestId()) {
      pending
          .getRequestBuilder()
          .setRequestId(request.getRequestId())
          .setIssuedAtMillis(request.getIssuedAtMillis());
    }
  }

  /** Returns the key of the message that an earlier attempt of {@code request} published, or 0. */
  public static long findMessageKey(Channel channel, Request request) {
    return channel.getAttributes().getPendingCorrelationsList().stream()
        .filter(pending ->
            pending.hasRequest()
                && pending.getRequest().getRequestId().equals(request.getRequestId()))
        .mapToLong(PendingCorrelation::getMessageKey)
        .findFirst()
        .orElse(0);
  }

  public static String formatNotFound(Channel channel) {
    return "Expected to find a subscription for the message with name '%s' and correlation key '%s', but none was found"
        .formatted(channel.getName(), channel.getMailbox().getCorrelationKey());
  }

  static void onApplied(Channel channel, long messageKey, long instanceKey) {
    setInstanceKey(channel, messageKey, instanceKey, false);
  }

  /** A response names a started instance in preference to one that was waiting. */
  public static void onStarted(Channel channel, long messageKey, long instanceKey) {
    setInstanceKey(channel, messageKey, instanceKey, true);
  }

  /** Records and answers the requests whose outcome is known. Must follow all matching. */
  public static void settleRequests(MessageContext execution, Channel channel) {

    if (channel.getAttributes().getPendingCorrelationsCount() == 0) {
      return;
    }
    List<PendingCorrelation> requests =
        List.copyOf(channel.getAttributes().getPendingCorrelationsList());
    channel.editAttributes().clearPendingCorrelations();
    for (PendingCorrelation pending : requests) {
      Response.Builder response = Response.newBuilder();
      if (channel.getAttributes().getMatchScheduled()
          || LiveMessages.isLive(channel, pending.getMessageKey())
          || (pending.getHasStarted()
              && execution.getPendingStarts().isPending(pending.getMessageKey()))) {
        channel.editAttributes().addPendingCorrelations(pending);
      } else if (pending.getInstanceKey() != 0) {
        response.getInstanceBuilder().setInstanceKey(pending.getInstanceKey());
        answerRequest(execution, pending, response.setKey(pending.getMessageKey()).build());
      } else {
        channel.getLog().removeMessage(pending.getPosition());
        response.setStatus(Response.Status.NOT_FOUND).setErrorMessage(formatNotFound(channel));
        answerRequest(execution, pending, response.build());
      }
    }
  }

  private static void setInstanceKey(
      Channel channel, long messageKey, long instanceKey, boolean isStart) {
    for (int index = 0; index < channel.getAttributes().getPendingCorrelationsCount(); index++) {
      PendingCorrelation pending = channel.getAttributes().getPendingCorrelations(index);
      if (pending.getMessageKey() == messageKey && (isStart || pending.getInstanceKey() == 0)) {
        channel
            .editAttributes()
            .getPendingCorrelationsBuilder(index)
            .setInstanceKey(instanceKey)
            .setHasStarted(isStart);
      }
    }
  }

  private static void answerRequest(
      MessageContext execution, PendingCorrelation pending, Response response) {
    if (pending.hasRequest()) {
      execution
          .getServices()
          .requestRecords()
          .putResponse(execution, pending.getRequest(), response);
    }
    HeldAnswers answers = execution.getServices().holds().getAnswers();
    execution
        .getTransaction()
        .runAfterSuccess(() -> answers.releaseOutcome(pending.getMessageKey(), response));
  }
}
