package io.tierflow.partition.host;

import com.google.protobuf.ByteString;
import io.tierflow.runtime.BatchTrigger;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.LoopContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads records on the read pool. The reads that all partitions request in one loop iteration share
 * tasks, because a thread wake-up costs as much as a read.
 */
public final class RecordLoader {
  /** Bounds the latency of a task whose reads all reach the disk. */
  private static final int MAX_READS_PER_TASK = 24;

  private record Read(
      KeyValueReader store, ByteString key, Consumer<@Nullable ByteString> callback) {}

  private final BlockingExecutor readPool;
  private final BatchTrigger trigger;
  private List<Read> pendingReads = new ArrayList<>();

  RecordLoader(LoopContext context) {
    this.readPool = context.bindExecutor(context.readPool());
    this.trigger = new BatchTrigger(context.loop(), 0, this::submitPendingReads);
  }

  public void loadRecord(
      KeyValueReader store, ByteString key, Consumer<@Nullable ByteString> callback) {
    pendingReads.add(new Read(store, key, callback));
    if (pendingReads.size() == MAX_READS_PER_TASK) {
      submitPendingReads();
    } else {
      trigger.requestRun();
    }
  }

  private void submitPendingReads() {
    List<Read> reads = pendingReads;
    if (reads.isEmpty()) {
      return;
    }
    pendingReads = new ArrayList<>();
    readPool.submit(
        () -> readValues(reads),
        values -> {
          for (int i = 0; i < reads.size(); i++) {
            reads.get(i).callback().accept(values.get(i));
          }
        });
  }

  private static List<@Nullable ByteString> readValues(List<Read> reads) {
    List<@Nullable ByteString> values = new ArrayList<>(reads.size());
    for (Read read : reads) {
      values.add(read.store().get(read.key()));
    }
    return values;
  }
}
