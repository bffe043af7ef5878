package io.tierflow.engine.batch;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.BatchChange;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives all partitions of a node the same {@link BatchOperation}, which is immutable and can take
 * 20 times the bytes of its definition. Thread-safe.
 */
final class SharedOperations {
  /** The clusters of one JVM, as in tests, have equal keys for different batches. */
  private record OperationId(long batchKey, ByteString digest) {}

  private static final Map<OperationId, WeakReference<BatchOperation>> OPERATIONS_BY_ID =
      new HashMap<>();

  private SharedOperations() {}

  static BatchOperation getOperation(long batchKey, BatchChange.Creation creation) {
    OperationId id = new OperationId(batchKey, Deployments.computeDigest(creation.toByteString()));
    synchronized (OPERATIONS_BY_ID) {
      WeakReference<BatchOperation> known = OPERATIONS_BY_ID.get(id);
      BatchOperation operation = known == null ? null : known.get();
      if (operation == null) {
        OPERATIONS_BY_ID.values().removeIf(reference -> reference.refersTo(null));
        operation = new BatchOperation(batchKey, creation);
        OPERATIONS_BY_ID.put(id, new WeakReference<>(operation));
      }
      return operation;
    }
  }
}
