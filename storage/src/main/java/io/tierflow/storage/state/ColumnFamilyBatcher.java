package io.tierflow.storage.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Group commit for the creation and removal of column families. RocksDB rewrites the options of all
 * of them in each call, so one call for each would take quadratic time. Thread-safe.
 */
final class ColumnFamilyBatcher {
  private final RocksDB db;
  private final Batcher<ColumnFamilyDescriptor> creations;
  private final Batcher<ColumnFamilyHandle> removals;

  ColumnFamilyBatcher(RocksDB db) {
    this.db = db;
    creations = new Batcher<>(db::createColumnFamilies);
    removals =
        new Batcher<>(handles -> {
          db.dropColumnFamilies(handles);
          return handles;
        });
  }

  /** Returns when the column family is durable. */
  ColumnFamilyHandle createColumnFamily(ColumnFamilyDescriptor descriptor) {
    return creations.runOperation(descriptor);
  }

  /** Returns when the removal is durable. The handle stays valid until it is closed. */
  void dropColumnFamily(ColumnFamilyHandle handle) {
    removals.runOperation(handle);
  }

  private interface BatchOperation<T> {
    List<ColumnFamilyHandle> apply(List<T> arguments) throws RocksDBException;
  }

  private record Request<T>(T argument, CompletableFuture<ColumnFamilyHandle> result) {}

  private final class Batcher<T> {
    private final BatchOperation<T> operation;
    private final Queue<Request<T>> requests = new ConcurrentLinkedQueue<>();

    Batcher(BatchOperation<T> operation) {
      this.operation = operation;
    }

    ColumnFamilyHandle runOperation(T argument) {
      Request<T> request = new Request<>(argument, new CompletableFuture<>());
      requests.add(request);
      // The Java binding adds each handle to a list that is not thread-safe.
      synchronized (db) {
        if (!request.result.isDone()) {
          runBatch();
        }
      }
      return FlushScheduler.awaitResult(request.result);
    }

    private void runBatch() {
      List<Request<T>> batch = new ArrayList<>();
      while (!requests.isEmpty()) {
        batch.add(requests.remove());
      }
      try {
        List<ColumnFamilyHandle> handles =
            operation.apply(batch.stream().map(Request::argument).toList());
        for (int index = 0; index < batch.size(); index++) {
          batch.get(index).result.complete(handles.get(index));
        }
      } catch (RocksDBException e) {
        batch.forEach(
            request -> request.result.completeExceptionally(RocksFailures.createIoException(e)));
      }
    }
  }
}
