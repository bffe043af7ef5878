package io.tierflow.loadtest.load;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageResponse;
import io.grpc.Status;
import io.tierflow.loadtest.client.AttemptPacer;
import io.tierflow.loadtest.client.Command;
import io.tierflow.loadtest.client.FeedStream;
import io.tierflow.loadtest.client.GatewayConnection;
import io.tierflow.loadtest.client.GatewayDirectory;
import io.tierflow.loadtest.client.Reply;
import io.tierflow.loadtest.client.RestPublisher;
import io.tierflow.loadtest.client.RetryingCall;
import io.tierflow.loadtest.history.Answer;
import io.tierflow.loadtest.history.HistoryEvent.CreationAnswered;
import io.tierflow.loadtest.history.HistoryEvent.CreationSent;
import io.tierflow.loadtest.history.HistoryEvent.DuplicateAnswered;
import io.tierflow.loadtest.history.HistoryEvent.MessageAnswered;
import io.tierflow.loadtest.history.HistoryEvent.MessageSent;
import io.tierflow.loadtest.metrics.Timing;
import io.tierflow.loadtest.metrics.WindowStats.Measure;
import io.tierflow.loadtest.workload.JobId;
import io.tierflow.loadtest.workload.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a lane's creations and messages to all gateways in turn, and records them in the history.
 * Work with a timing is open-loop load: it is measured, and dropped if refused. Work without one is
 * retried until it is accepted.
 */
final class Publisher {
  /** A node accepts 64 feeds. */
  private static final int MAX_FEED_COUNT = 6;

  /** About one second of a lane's load. A call in flight holds several kilobytes of heap. */
  private static final int MAX_IN_FLIGHT = 16_384;

  /** Clients that repeat refused calls stand for independent callers, which nothing throttles. */
  private static final int MAX_RETRYING_IN_FLIGHT = 8 * MAX_IN_FLIGHT;

  private final @Nullable AttemptPacer pacer;
  private final LaneContext lane;
  private final @Nullable SlotDirectory slotDirectory;
  private final List<FeedStream> feeds;
  private final List<RestPublisher> restPublishers;
  private final List<FeedStream.Publication> batch = new ArrayList<>();
  private final List<GatewayConnection> connections;

  /** The timing of each message whose notification job has not arrived yet. */
  private final Map<JobId, Timing> triggers = new HashMap<>();

  private int connectionIndex;
  private int feedIndex;
  private int inFlightCount;

  Publisher(LaneContext lane, GatewayDirectory directory, int laneIndex, RunOptions options) {
    this.lane = lane;
    pacer = options.retryPolicy().repeatsRefusedCalls() ? new AttemptPacer() : null;
    connections =
        IntStream.range(0, directory.getGatewayCount())
            .mapToObj(gateway -> new GatewayConnection(directory, gateway, lane.loop()))
            .toList();
    slotDirectory = options.slotDirectory();
    PublishOptions publishing = options.publishing();
    restPublishers =
        connections.stream()
            .filter(_ -> publishing.api() == PublishOptions.Api.REST)
            .map(connection -> new RestPublisher(connection, publishing.restPortOffset()))
            .toList();
    int feedCount =
        publishing.api() == PublishOptions.Api.FEED
            ? Math.min(connections.size(), MAX_FEED_COUNT)
            : 0;
    feeds =
        IntStream.range(laneIndex * feedCount, (laneIndex + 1) * feedCount)
            .mapToObj(index -> new FeedStream(connections.get(index % connections.size())))
            .toList();
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  boolean hasCapacity() {
    return inFlightCount < (pacer == null ? MAX_IN_FLIGHT : MAX_RETRYING_IN_FLIGHT);
  }

  int getAwaitedJobCount() {
    return triggers.size();
  }

  void createInstance(
      int instance, int position, @Nullable Timing timing, Consumer<Answer> callback) {
    lane.checker().checkEvent(new CreationSent(instance, position, System.currentTimeMillis()));
    sendCommand(
        new Command<>(
            GatewayGrpc.getCreateProcessInstanceMethod(),
            lane.requests().createCreation(instance, position),
            lane.requests().getInstanceName(instance),
            timing != null),
        reply -> {
          var response = reply.response();
          long instanceKey = response == null ? 0 : response.getProcessInstanceKey();
          lane.checker().checkEvent(new CreationAnswered(instance, reply.answer(), instanceKey));
          if (timing != null) {
            timing.recordReply(Measure.CREATION, reply, reply.answer().status().isOk());
            timing.recordIfRefused(reply);
          }
          callback.accept(reply.answer());
        });
  }

  void publishMessage(
      int instance, int position, @Nullable Timing timing, Consumer<Answer> callback) {
    Message message = lane.plan().getMessage(instance, position);
    lane.checker().checkEvent(new MessageSent(message, System.currentTimeMillis()));
    if (timing != null && message.notifies()) {
      triggers.put(message.getTriggeredJob(), timing);
    }
    var command =
        new Command<>(
            GatewayGrpc.getPublishMessageMethod(),
            lane.requests().createPublication(message),
            null,
            timing != null);
    Consumer<Reply<PublishMessageResponse>> replyHandler =
        reply -> {
          lane.checker().checkEvent(new MessageAnswered(message, reply.answer()));
          if (timing != null) {
            recordPublication(message, command, reply, timing);
          }
          callback.accept(reply.answer());
        };
    switch (timing == null ? PublishOptions.Api.GRPC : lane.publishing().api()) {
      case GRPC -> sendCommand(command, replyHandler);
      case FEED ->
          batch.add(
              new FeedStream.Publication(command.request(), trackResult(command, replyHandler)));
      case REST ->
          restPublishers
              .get(lane.random().nextInt(restPublishers.size()))
              .publishMessage(command.request(), trackResult(command, replyHandler));
    }
  }

  /** A message without a final result counts as an error, and is repeated as a gRPC call. */
  private <R> Consumer<Status> trackResult(
      Command<PublishMessageRequest, R> command, Consumer<Reply<R>> callback) {
    inFlightCount++;
    return status -> {
      inFlightCount--;
      if (status.isOk() || status.getCode() == Status.Code.ALREADY_EXISTS) {
        callback.accept(new Reply<>(new Answer(status, false), null, false, 0, 0, null));
      } else {
        sendCommand(
            Command.createRetried(command.method(), command.request()),
            reply ->
                callback.accept(
                    new Reply<>(
                        new Answer(reply.answer().status(), true),
                        null,
                        true,
                        reply.refusalCount(),
                        reply.errorCount() + 1,
                        status)));
      }
    };
  }

  /** Sends the messages since the last call as one batch, on the next feed. */
  void flushBatch() {
    if (!batch.isEmpty()) {
      feedIndex = (feedIndex + 1) % feeds.size();
      feeds.get(feedIndex).sendBatch(batch);
      batch.clear();
    }
  }

  private void recordPublication(
      Message message, Command<PublishMessageRequest, ?> command, Reply<?> reply, Timing timing) {
    boolean isPublished = reply.answer().isPublished();
    timing.recordReply(Measure.PUBLISH, reply, isPublished);
    timing.recordIfRefused(reply);
    if (isPublished) {
      lane.recorder().recordAcknowledgement();
    }
    if (isPublished && slotDirectory != null && message.stream() == Message.Stream.TRACKING) {
      timing.window().countMessage(slotDirectory.getSlot(command.request().getCorrelationKey()));
    }
    if (!isPublished && message.notifies()) {
      triggers.remove(message.getTriggeredJob());
    }
    if (isPublished && lane.random().nextDouble() < lane.workload().getDuplicateProbability()) {
      sendCommand(
          command,
          second -> {
            lane.checker().checkEvent(new DuplicateAnswered(message, second.answer()));
            timing.recordReply(Measure.PUBLISH, second, false);
          });
    }
  }

  void recordJobArrival(JobId job) {
    Timing timing = triggers.remove(job);
    if (timing != null) {
      timing.recordJobArrival();
    }
  }

  <Q, R> void sendCommand(Command<Q, R> command, Consumer<Reply<R>> callback) {
    inFlightCount++;
    Consumer<Reply<R>> onReply =
        reply -> {
          inFlightCount--;
          callback.accept(reply);
        };
    // A command without a timing can be sent before the lane's ticks begin.
    if (pacer != null && command.isDroppable()) {
      RetryingCall.sendPacedCommand(command, this::selectConnection, lane.loop(), pacer, onReply);
    } else {
      RetryingCall.sendCommand(command, this::selectConnection, lane.loop(), onReply);
    }
  }

  /** Call once per tick. */
  void startDueRetries() {
    if (pacer != null) {
      pacer.startDueAttempts();
    }
  }

  private GatewayConnection selectConnection() {
    connectionIndex = (connectionIndex + 1) % connections.size();
    return connections.get(connectionIndex);
  }
}
