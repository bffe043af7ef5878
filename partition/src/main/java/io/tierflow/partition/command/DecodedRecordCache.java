package io.tierflow.partition.command;

import com.google.protobuf.ByteString;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.LoopContext;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The decoded form of immutable records, such as compiled processes, for one term. It references
 * results weakly, so it adds nothing to the memory that the decoder's own cache bounds.
 */
final class DecodedRecordCache {
  private static final int MAX_RECORD_COUNT = 1024;

  private record Failure(RuntimeException cause) {}

  private final BlockingExecutor compilerPool;
  private final LinkedHashMap<ByteString, WeakReference<Object>> results =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Map<ByteString, List<Consumer<Object>>> waitersByKey = new HashMap<>();

  DecodedRecordCache(LoopContext context) {
    this.compilerPool = context.bindExecutor(context.compilerPool());
  }

  /** {@code pinnedResults} holds what {@link #decodeRecord} has given to the calling command. */
  @Nullable Object getDecoded(ByteString key, Map<ByteString, Object> pinnedResults) {
    WeakReference<Object> cached = results.get(key);
    Object result = pinnedResults.getOrDefault(key, cached == null ? null : cached.get());
    if (result instanceof Failure failure) {
      throw new IllegalStateException(
          "A stored record cannot be decoded: " + failure.cause().getMessage(), failure.cause());
    }
    return result;
  }

  /**
   * Reads and decodes on the compiler pool, so that only the records being decoded are in memory.
   */
  void decodeRecord(
      ByteString key,
      Supplier<@Nullable ByteString> reader,
      Function<ByteString, ?> decoder,
      Consumer<Object> waiter) {
    List<Consumer<Object>> waiters = waitersByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    waiters.add(waiter);
    if (waiters.size() > 1) {
      return;
    }
    compilerPool.submit(
        () -> runDecoder(reader.get(), decoder),
        result -> {
          results.put(key, new WeakReference<>(result));
          if (results.size() > MAX_RECORD_COUNT) {
            results.pollFirstEntry();
          }
          waitersByKey.remove(key);
          waiters.forEach(each -> each.accept(result));
        });
  }

  private static Object runDecoder(@Nullable ByteString value, Function<ByteString, ?> decoder) {
    try {
      return value == null
          ? new Failure(new IllegalStateException("the record does not exist"))
          : decoder.apply(value);
    } catch (RuntimeException failure) {
      return new Failure(failure);
    }
  }
}
