package io.tierflow.engine.execution.flow;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.DueTasks;
import io.tierflow.engine.execution.TransactionContext;
import io.tierflow.engine.schema.DueTask;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Response;

/** The stored outcomes that calls await: of instances, and of the changes of user tasks. */
public final class Results {
  private Results() {}

  /** Keeps {@code result} for as long as its call can be repeated. */
  public static void putResult(
      TransactionContext execution, long key, Response result, boolean hasIdempotencyKey) {
    ByteString resultKey = RecordKind.RESULT.createKey(key);
    execution.getTransaction().put(resultKey, result.toByteString());
    DueTasks tasks = execution.getDueTasks();
    if (hasIdempotencyKey) {
      tasks.scheduleDeletion(resultKey, Limits.IDEMPOTENCY_RETENTION_MILLIS);
    } else {
      long dueMillis = execution.getTimeMillis() + Limits.REQUEST_RETENTION_MILLIS;
      tasks.scheduleTask(dueMillis, DueTask.newBuilder().setRecordExpiry(resultKey));
    }
  }
}
