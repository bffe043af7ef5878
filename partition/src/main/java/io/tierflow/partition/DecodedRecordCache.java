package io.tierflow.partition;

import com.google.protobuf.ByteString;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.LoopContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The decoded form of immutable records, such as compiled processes, for one term. */
final class DecodedRecordCache {
  private static final int MAX_RECORD_COUNT = 1024;

  private record Failure(RuntimeException cause) {}

  private final BlockingExecutor backgroundPool;
  private final LinkedHashMap<ByteString, Object> results = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<ByteString, List<Runnable>> waitersByKey = new HashMap<>();

  DecodedRecordCache(LoopContext context) {
    this.backgroundPool = context.bindExecutor(context.backgroundPool());
  }

  @Nullable Object getDecoded(ByteString key) {
    Object result = results.get(key);
    if (result instanceof Failure failure) {
      throw new IllegalStateException("A stored record cannot be decoded", failure.cause());
    }
    return result;
  }

  /** Runs {@code waiter} once {@link #getDecoded} has a result for {@code key}. */
  void decodeRecord(ByteString key, Supplier<Object> decoder, Runnable waiter) {
    List<Runnable> waiters = waitersByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    waiters.add(waiter);
    if (waiters.size() > 1) {
      return;
    }
    backgroundPool.submit(
        () -> runDecoder(decoder),
        result -> {
          results.put(key, result);
          if (results.size() > MAX_RECORD_COUNT) {
            results.pollFirstEntry();
          }
          waitersByKey.remove(key);
          waiters.forEach(Runnable::run);
        });
  }

  private static Object runDecoder(Supplier<Object> decoder) {
    try {
      return decoder.get();
    } catch (RuntimeException failure) {
      return new Failure(failure);
    }
  }
}
