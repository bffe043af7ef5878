package io.tierflow.gateway.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestId;
import io.tierflow.protocol.schema.Resource;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives request ids from clients' idempotency keys. Thread-safe. */
public final class IdempotencyKeys {
  private IdempotencyKeys() {}

  /**
   * Returns the request with the id of {@code key}, or unchanged if {@code key} is null. The id
   * also covers the command's type and target, so one key never makes unrelated commands share a
   * result. The hash is part of the disk format.
   */
  public static Request applyKey(Request request, @Nullable String key) {
    if (key == null) {
      return request;
    }
    String scopedKey =
        request.getCommandCase().getNumber() + ":" + key.length() + ":" + key + getTarget(request);
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashString(scopedKey, UTF_8).asBytes());
    RequestId.Builder id =
        RequestId.newBuilder()
            .setHigh(hash.getLong())
            .setLow(hash.getLong())
            .setClientSupplied(true);
    return request.toBuilder().setRequestId(id).build();
  }

  /** The target of a deployment is its resources' names and contents. */
  public static ControlRequest applyKey(ControlRequest request, @Nullable String key) {
    if (key == null) {
      return request;
    }
    Hasher hasher = Hashing.sha256().newHasher().putInt(key.length()).putString(key, UTF_8);
    hasher.putLong(request.getDeleteDefinitionKey());
    for (Resource resource : request.getDeploy().getResourcesList()) {
      for (ByteString part : List.of(resource.getNameBytes(), resource.getContent())) {
        hasher.putInt(part.size()).putBytes(part.asReadOnlyByteBuffer());
      }
    }
    return request.toBuilder().setIdempotencyId(hasher.hash().asLong()).build();
  }

  private static String getTarget(Request request) {
    return switch (request.getCommandCase()) {
      case PUBLISH_MESSAGE -> {
        PublishMessage message = request.getPublishMessage();
        yield message.getName().length() + ":" + message.getName() + message.getCorrelationKey();
      }
      case CREATE_INSTANCE ->
          request.getCreateInstance().getDefinitionKey()
              + ":"
              + request.getCreateInstance().getProcessId();
      case BROADCAST_SIGNAL -> request.getBroadcastSignal().getName();
      case CHANGE_BATCH ->
          request.getChangeBatch().getBatchKey()
              + ":"
              + request.getChangeBatch().getSetModeValue()
              + ":"
              + request.getChangeBatch().getCreate().getDefinition().getIsDryRun()
              + request.getChangeBatch().getCreate().getDefinition().getOperationCase().getNumber();
      case STORE_POLL_RESULT -> request.getStorePollResult().getJobType();
      case UPDATE_USER_TASK ->
          request.getUpdateUserTask().getChangeCase().getNumber()
              + ":"
              + Requests.getTargetKey(request);
      default -> Long.toString(Requests.getTargetKey(request));
    };
  }
}
