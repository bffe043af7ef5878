package io.tierflow.node.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.tierflow.history.stream.EventSource;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.AcknowledgeResponse;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.schema.ControlResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The service tierflow.v1.Events. Each stream has a thread, so no loop decodes its events. */
final class EventsService {
  private static final Logger LOG = LoggerFactory.getLogger(EventsService.class);
  private static final String SERVICE_NAME = "tierflow.v1.Events";

  /** Every consumer can use this node, and replace a stream whose end it has not noticed yet. */
  private static final int MAX_STREAM_COUNT = 2 * Limits.MAX_CONSUMER_COUNT;

  private static final Duration POLL_TIMEOUT = Duration.ofMinutes(1);

  /** Another thread can see the transport's readiness late. */
  private static final long READINESS_POLL_MILLIS = 100;

  private static final Status INVALID_NAME =
      Status.INVALID_ARGUMENT.withDescription(
          "consumer must have 1 to 64 letters, digits, dots, underscores or hyphens");

  private final LocalEventSource source;
  private final Semaphore streamPermits = new Semaphore(MAX_STREAM_COUNT);
  private final Set<Thread> streamThreads = ConcurrentHashMap.newKeySet();

  EventsService(LocalEventSource source) {
    this.source = source;
  }

  ServerServiceDefinition createDefinition() {
    return ServerServiceDefinition.builder(SERVICE_NAME)
        .addMethod(
            describeMethod(
                "Read",
                MethodType.SERVER_STREAMING,
                ReadRequest.getDefaultInstance(),
                ReadResponse.getDefaultInstance()),
            ServerCalls.asyncServerStreamingCall(this::startStream))
        .addMethod(
            describeMethod(
                "Acknowledge",
                MethodType.UNARY,
                AcknowledgeRequest.getDefaultInstance(),
                AcknowledgeResponse.getDefaultInstance()),
            ServerCalls.asyncUnaryCall(this::acknowledgeCursor))
        .build();
  }

  void stopStreams() {
    streamPermits.drainPermits();
    streamThreads.forEach(Thread::interrupt);
  }

  private void startStream(ReadRequest request, StreamObserver<ReadResponse> observer) {
    if (!Limits.CONSUMER_NAME.matcher(request.getConsumer()).matches()) {
      observer.onError(INVALID_NAME.asException());
      return;
    }
    if (!streamPermits.tryAcquire()) {
      observer.onError(
          Status.RESOURCE_EXHAUSTED
              .withDescription("This node has " + MAX_STREAM_COUNT + " streams of events")
              .asException());
      return;
    }
    var call = (ServerCallStreamObserver<ReadResponse>) observer;
    Semaphore readiness = new Semaphore(0);
    Thread thread =
        Thread.ofPlatform()
            .name("events-" + request.getConsumer())
            .daemon()
            .unstarted(() -> runStream(request, call, readiness));
    call.setOnReadyHandler(readiness::release);
    call.setOnCancelHandler(thread::interrupt);
    streamThreads.add(thread);
    thread.start();
  }

  private void runStream(
      ReadRequest request, ServerCallStreamObserver<ReadResponse> call, Semaphore readiness) {
    Status status;
    try (EventSource.EventStream stream = source.openStream(request)) {
      while (true) {
        ReadResponse response = stream.pollResponse(POLL_TIMEOUT);
        while (!call.isReady()) {
          var _ = readiness.tryAcquire(READINESS_POLL_MILLIS, MILLISECONDS);
        }
        readiness.drainPermits();
        if (response != null) {
          call.onNext(response);
        }
      }
    } catch (InterruptedException e) {
      status = Status.UNAVAILABLE.withDescription("The node is stopping");
    } catch (IOException e) {
      status = Status.UNAVAILABLE.withDescription(e.getMessage());
    } catch (PermanentFailureException e) {
      status = Status.FAILED_PRECONDITION.withDescription(e.getMessage());
    } catch (RuntimeException e) {
      LOG.error("The stream of consumer {} has failed", request.getConsumer(), e);
      status = Status.INTERNAL.withDescription(e.toString());
    } finally {
      streamThreads.remove(Thread.currentThread());
      streamPermits.release();
    }
    call.onError(status.asException());
  }

  private void acknowledgeCursor(
      AcknowledgeRequest request, StreamObserver<AcknowledgeResponse> observer) {
    if (!Limits.CONSUMER_NAME.matcher(request.getConsumer()).matches()) {
      observer.onError(INVALID_NAME.asException());
      return;
    }
    // With a handler set, an answer to a cancelled call is dropped instead of throwing on the loop.
    ((ServerCallStreamObserver<AcknowledgeResponse>) observer).setOnCancelHandler(() -> {});
    source.acknowledgeCursor(
        request,
        response -> {
          if (response.getStatus() == ControlResponse.Status.OK) {
            observer.onNext(AcknowledgeResponse.getDefaultInstance());
            observer.onCompleted();
          } else {
            boolean isRefused = response.getStatus() == ControlResponse.Status.REFUSED;
            observer.onError(
                (isRefused ? Status.FAILED_PRECONDITION : Status.UNAVAILABLE)
                    .withDescription(response.getErrorMessage())
                    .asException());
          }
        });
  }

  private static <Q extends Message, R extends Message> MethodDescriptor<Q, R> describeMethod(
      String name, MethodType type, Q request, R response) {
    return MethodDescriptor.newBuilder(
            ProtoUtils.marshaller(request), ProtoUtils.marshaller(response))
        .setType(type)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name))
        .build();
  }
}
