package io.tierflow.partition.host;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one command keeps between its attempts, beyond pinned records: memory for large records, and
 * the results of background computations. Only a command that needs either has these.
 */
public final class CommandResources {
  /** A command whose inputs keep changing while it is parked computes on the loop after this. */
  private static final int MAX_OUTDATED_COUNT = 3;

  private static final class Computed {
    final Object key;
    @Nullable Object result;
    @Nullable RuntimeException failure;

    Computed(Object key) {
      this.key = key;
    }
  }

  private final PartitionEnvironment environment;
  private final Runnable resumption;

  /** In the order in which an attempt asks for them. */
  private final List<Computed> computations = new ArrayList<>();

  private int outdatedCount;
  private boolean isReleased;

  /** {@code resumption} makes the parked command run again. */
  public CommandResources(PartitionEnvironment environment, Runnable resumption) {
    this.environment = environment;
    this.resumption = resumption;
  }

  /** Returns false if the command must be parked. It is resumed once it has the memory. */
  public boolean tryReserveMemory(long byteCount) {
    return environment.loadBudget.tryReserve(this, byteCount, resumption);
  }

  public boolean isWaitingForMemory() {
    return environment.loadBudget.isWaiting(this);
  }

  /** Returns null if the command must be parked. It is resumed once the result is there. */
  public @Nullable Object findOrCompute(int position, Object key, LongFunction<?> computation) {
    if (position < computations.size() && computations.get(position).key.equals(key)) {
      Computed known = computations.get(position);
      if (known.failure != null) {
        throw known.failure;
      }
      return known.result;
    }
    long seed = environment.computations.generateSeed();
    if (position < computations.size()) {
      computations.subList(position, computations.size()).clear();
      outdatedCount++;
    }
    if (outdatedCount > MAX_OUTDATED_COUNT) {
      return computation.apply(seed);
    }
    Computed computed = new Computed(key);
    computations.add(computed);
    environment.computations.submitComputation(
        () -> !isReleased,
        () -> {
          try {
            computed.result = computation.apply(seed);
          } catch (RuntimeException failure) {
            computed.failure = failure;
          }
        },
        resumption);
    return null;
  }

  /** The command will not run again. */
  public void release() {
    isReleased = true;
    environment.loadBudget.release(this);
  }
}
