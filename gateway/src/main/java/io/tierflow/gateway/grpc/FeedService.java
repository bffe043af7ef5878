package io.tierflow.gateway.grpc;

import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.tierflow.gateway.api.CoreBridge;
import io.tierflow.gateway.feed.BatchResult;
import io.tierflow.gateway.feed.MessageBatch;
import io.tierflow.gateway.grpc.transport.GrpcCall;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The service tierflow.v1.Feed. */
public final class FeedService {
  private static final String SERVICE_NAME = "tierflow.v1.Feed";

  /** The descriptor that a Java client passes to {@code ClientCalls}. */
  public static final MethodDescriptor<MessageBatch, BatchResult> PUBLISH_MESSAGES =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(MessageBatch.getDefaultInstance()),
              ProtoUtils.marshaller(BatchResult.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName(
              MethodDescriptor.generateFullMethodName(SERVICE_NAME, "PublishMessages"))
          .build();

  /** Each stream can buffer one HTTP/2 window besides its counted batches. */
  private static final int MAX_STREAMS = 64;

  private final CoreBridge bridge;
  private final Set<FeedStream> streams = ConcurrentHashMap.newKeySet();
  private final AtomicLong totalPendingBytes = new AtomicLong();

  public FeedService(CoreBridge bridge) {
    this.bridge = bridge;
  }

  public ServerServiceDefinition createDefinition() {
    return ServerServiceDefinition.builder(SERVICE_NAME)
        .addMethod(
            PUBLISH_MESSAGES, (call, _) -> openStream((GrpcCall<MessageBatch, BatchResult>) call))
        .build();
  }

  /** Each stream answers the batches that it has read, and then ends with UNAVAILABLE. */
  public void stopStreams() {
    streams.forEach(FeedStream::requestStop);
  }

  private ServerCall.Listener<MessageBatch> openStream(GrpcCall<MessageBatch, BatchResult> call) {
    if (streams.size() >= MAX_STREAMS) {
      GrpcCalls.sendStatus(
          call, Status.Code.RESOURCE_EXHAUSTED, "A node serves at most " + MAX_STREAMS + " feeds");
      return new ServerCall.Listener<>() {};
    }
    FeedStream stream = new FeedStream(bridge, call, totalPendingBytes, streams::remove);
    streams.add(stream);
    return stream;
  }
}
