package io.tierflow.engine.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.schema.CompletionRecord;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.RecordExpiry;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestId;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UpdateJob;
import io.tierflow.runtime.KeyValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored responses that make a retry idempotent. A gateway's request is stored under its expiry
 * time, so that old records form a key range. A request with a client-supplied id has no stable
 * issue time, and is stored under its id with an expiry task.
 */
public final class RequestRecords {
  /** Lets enough records expire in a busy slot to be worth one range deletion. */
  private static final long DELETION_DELAY_MILLIS = 600_000;

  private static final int MAX_STORED_RESULT_BYTES = 4_096;

  private static final byte[] NO_SUFFIX = {};
  private static final byte[] PUBLICATION_SUFFIX = {1};
  private static final byte[] CORRELATION_SUFFIX = {2};

  private final DueIndex index;

  public RequestRecords(EngineHost host) {
    // Release 0.1.0 stored results of any size in this index.
    DueIndex.Settings settings =
        new DueIndex.Settings(
            RecordKind.REQUEST, DELETION_DELAY_MILLIS, Integer.MAX_VALUE, Limits.BATCH_BYTES);
    this.index = new DueIndex(host, settings, RequestRecords::deleteExpired);
  }

  public DueIndex getIndex() {
    return index;
  }

  public static long getExpiryMillis(Request request) {
    return request.getIssuedAtMillis() + Limits.REQUEST_RETENTION_MILLIS;
  }

  public static ByteString encodeId(RequestId id) {
    byte[] bytes = new byte[2 * Long.BYTES];
    KeyBuilder.writeLong(id.getHigh(), bytes, 0);
    KeyBuilder.writeLong(id.getLow(), bytes, Long.BYTES);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  public @Nullable Response findResponse(Transaction transaction, Request request) {
    ByteString key = createKey(transaction, request);
    if (getOperationSuffix(transaction, request).length == 0) {
      return readUnexpired(transaction, key);
    }
    // Formats 1 and 2 stored all operations of a command under the key without a suffix, and
    // feature level 4 all creations of batches.
    ByteString sharedKey = startKey(transaction, request).build();
    transaction.prefetchKey(sharedKey);
    Response response = readUnexpired(transaction, key);
    if (response != null) {
      return response;
    }
    Response shared = readUnexpired(transaction, sharedKey);
    return shared == null || isOfOtherOperation(shared, request) ? null : shared;
  }

  private static @Nullable Response readUnexpired(Transaction transaction, ByteString key) {
    Response stored = Records.readRecord(transaction, key, Response.parser());
    if (stored == null || !stored.hasExpiry()) {
      return stored;
    }
    return stored.getExpiry().getTimeMillis() <= transaction.getTimeMillis()
        ? null
        : stored.toBuilder().clearExpiry().build();
  }

  /** The responses of job updates are all equal, so each counts as that of {@code request}. */
  private static boolean isOfOtherOperation(Response response, Request request) {
    boolean isOfCorrelation =
        response.hasInstance() || response.getStatus() == Response.Status.NOT_FOUND;
    return request.hasPublishMessage()
        && isOfCorrelation != request.getPublishMessage().getRequireCorrelation();
  }

  public void putResponse(TransactionContext execution, Request request, Response response) {
    ByteString key = createKey(execution.getTransaction(), request);
    if (request.getRequestId().getClientSupplied()) {
      DueTasks tasks = execution.getDueTasks();
      Response replaced = Records.readRecord(execution.getTransaction(), key, Response.parser());
      if (replaced != null && replaced.hasExpiry()) {
        tasks.cancelDeletion(replaced.getExpiry());
      }
      RecordExpiry expiry = tasks.scheduleDeletion(key, Limits.IDEMPOTENCY_RETENTION_MILLIS);
      execution
          .getTransaction()
          .put(key, response.toBuilder().setExpiry(expiry).build().toByteString());
    } else {
      index.putEntry(execution.getTransaction(), key, omitLargeResult(response));
    }
  }

  /** A stored response has no call id until {@link #markRepeated}. */
  public static boolean isRepeated(Response stored) {
    return stored.getCallId() != 0;
  }

  /** Records that a client's repeat has got the stored response, whose expiry stays. */
  public void markRepeated(Transaction transaction, Request repeat) {
    ByteString key = createKey(transaction, repeat);
    Response stored = Records.readRecord(transaction, key, Response.parser());
    if (stored != null && transaction.getFeatureLevel() >= 5) {
      transaction.put(key, stored.toBuilder().setCallId(repeat.getCallId()).build().toByteString());
    }
  }

  /** Gives each completion that {@code instance} holds a record of its own. */
  public void moveCompletions(TransactionContext execution, Instance instance) {
    Transaction transaction = execution.getTransaction();
    for (CompletionRecord completion : instance.getCompletions()) {
      KeyBuilder key = index.startKey(transaction.getSlot(), completion.getExpiryMillis());
      key.addBytes(completion.getRequestId().toByteArray());
      index.putEntry(transaction, key.build(), Response.getDefaultInstance());
    }
    instance.getCompletions().clear();
  }

  /**
   * Scans of the index load its values, so they must be small. A retry that gets this response
   * waits for the result, and finds it in the instance's result record.
   */
  private static Response omitLargeResult(Response response) {
    return response.getInstance().getVariables().size() <= MAX_STORED_RESULT_BYTES
        ? response
        : response.toBuilder()
            .setInstance(response.getInstance().toBuilder().clearCompleted().clearVariables())
            .build();
  }

  private ByteString createKey(Transaction transaction, Request request) {
    KeyBuilder key = startKey(transaction, request);
    byte[] suffix = getOperationSuffix(transaction, request);
    return (suffix.length == 0 ? key : key.addBytes(suffix)).build();
  }

  private KeyBuilder startKey(Transaction transaction, Request request) {
    KeyBuilder key =
        request.getRequestId().getClientSupplied()
            ? RecordKind.CLIENT_REQUEST.startKey(transaction.getSlot())
            : index.startKey(transaction.getSlot(), getExpiryMillis(request));
    return key.addBytes(encodeId(request.getRequestId()).toByteArray());
  }

  /**
   * Distinguishes the operations of the client API that share a command, and therefore the id that
   * an idempotency key gives them. The result is part of the disk format.
   */
  private static byte[] getOperationSuffix(Transaction transaction, Request request) {
    if (!request.getRequestId().getClientSupplied()) {
      return NO_SUFFIX;
    }
    UpdateJob update = request.getUpdateJob();
    return switch (request.getCommandCase()) {
      case PUBLISH_MESSAGE ->
          request.getPublishMessage().getRequireCorrelation()
              ? CORRELATION_SUFFIX
              : PUBLICATION_SUFFIX;
      // A pending correlation stores its request without the command.
      case COMMAND_NOT_SET -> CORRELATION_SUFFIX;
      case UPDATE_JOB ->
          new byte[] {(byte) ((update.hasRetries() ? 1 : 0) | (update.hasTimeoutMillis() ? 2 : 0))};
      // The gateway sets the cleared field by its feature level, which can change between repeats.
      case CHANGE_BATCH ->
          request.getChangeBatch().hasCreate() && transaction.getFeatureLevel() >= 5
              ? request.getChangeBatch().getCreate().getDefinition().toBuilder()
                  .clearIncludesCalledInstances()
                  .build()
                  .toByteArray()
              : NO_SUFFIX;
      default -> NO_SUFFIX;
    };
  }

  private static void deleteExpired(Transaction transaction, List<KeyValue> entries) {
    if (entries.size() < DueIndex.MIN_PAGE_SIZE) {
      entries.forEach(entry -> transaction.delete(entry.key()));
    } else {
      KeyBuilder end = RecordKind.REQUEST.startKey(transaction.getSlot());
      transaction.deleteRange(
          entries.getFirst().key(), end.addLong(transaction.getTimeMillis() + 1).build());
    }
  }
}
