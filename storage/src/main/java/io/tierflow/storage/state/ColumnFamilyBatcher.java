package io.tierflow.storage.state;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Group commit for the creation and removal of column families. RocksDB rewrites the options of all
 * of them in each call, so one call for each would take quadratic time. Thread-safe.
 */
final class ColumnFamilyBatcher {
  /** A batch that waited for a slow disk must not delay the next one as much. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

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
    private List<Request<T>> requests = new ArrayList<>();

    /** Guarded by {@code db}. */
    private long lastBatchNanos;

    Batcher(BatchOperation<T> operation) {
      this.operation = operation;
    }

    ColumnFamilyHandle runOperation(T argument) {
      Request<T> request = new Request<>(argument, new CompletableFuture<>());
      if (addRequest(request)) {
        // The Java binding adds each handle to a list that is not thread-safe.
        synchronized (db) {
          // Collects concurrent requests, and keeps the rewrites to half of a core.
          LockSupport.parkNanos(lastBatchNanos);
          long startNanos = System.nanoTime();
          runBatch(takeRequests());
          lastBatchNanos = Math.min(MAX_DELAY_NANOS, System.nanoTime() - startNanos);
        }
      }
      return FlushScheduler.awaitResult(request.result);
    }

    /** Returns whether {@code request} is the first of a batch, which its caller must then run. */
    private synchronized boolean addRequest(Request<T> request) {
      requests.add(request);
      return requests.size() == 1;
    }

    private synchronized List<Request<T>> takeRequests() {
      List<Request<T>> batch = requests;
      requests = new ArrayList<>();
      return batch;
    }

    private void runBatch(List<Request<T>> batch) {
      try {
        List<ColumnFamilyHandle> handles =
            operation.apply(batch.stream().map(Request::argument).toList());
        for (int index = 0; index < batch.size(); index++) {
          batch.get(index).result.complete(handles.get(index));
        }
      } catch (RocksDBException e) {
        batch.forEach(
            request -> request.result.completeExceptionally(RocksFailures.createIoException(e)));
      } catch (RuntimeException e) {
        batch.forEach(request -> request.result.completeExceptionally(e));
      }
    }
  }
}
