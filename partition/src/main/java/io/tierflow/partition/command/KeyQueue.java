package io.tierflow.partition.command;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The commands with one ordering key. The first is parked or about to run, and the others wait for
 * it. Whenever the first is parked, the next ones are prefetched: they run in discarded attempts,
 * which start their loads. One round of reads then serves many commands of a busy key.
 */
final class KeyQueue {
  /** Also bounds the records that the key pins in the cache. */
  private static final int PREFETCH_COUNT = 128;

  private final ArrayDeque<Command> commands = new ArrayDeque<>();
  private int removedSinceReset = PREFETCH_COUNT;

  KeyQueue(Command first) {
    commands.add(first);
  }

  Command getFirst() {
    return commands.getFirst();
  }

  void addCommand(Command command) {
    commands.add(command);
  }

  /** Returns whether commands remain. */
  boolean removeFirst() {
    commands.removeFirst();
    removedSinceReset++;
    return !commands.isEmpty();
  }

  /** Passes the commands that may still miss to {@code prefetcher}. Call when the first missed. */
  void selectPrefetches(Consumer<Command> prefetcher) {
    // A miss of a prefetched command shows that the commands before it have changed what it reads.
    // Resetting once per window limits the discarded attempts if no prefetch can foresee that.
    boolean resets = commands.getFirst().isPrefetched && removedSinceReset >= PREFETCH_COUNT;
    if (resets) {
      removedSinceReset = 0;
    }
    commands.stream()
        .skip(1)
        .limit(PREFETCH_COUNT)
        .filter(command -> resets || !command.isPrefetched)
        .forEach(prefetcher);
  }
}
