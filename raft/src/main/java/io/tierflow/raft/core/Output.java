package io.tierflow.raft.core;

import io.tierflow.protocol.schema.RaftMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the effects of one replica until its driver takes them. */
final class Output {
  private final Deque<Effect> effects = new ArrayDeque<>();
  private List<Runnable> syncContinuations = new ArrayList<>();
  private boolean flushRequested;

  void addEffect(Effect effect) {
    effects.addLast(effect);
  }

  void sendMessage(RaftMessage.Builder message) {
    addEffect(new Effect.SendMessage(message));
  }

  @Nullable Effect pollEffect() {
    return effects.pollFirst();
  }

  void requestFlush() {
    flushRequested = true;
  }

  boolean isFlushRequested() {
    return flushRequested;
  }

  /** Runs {@code continuation} when all earlier changes of the log are durable. */
  void runAfterSync(Runnable continuation) {
    syncContinuations.add(continuation);
    requestFlush();
  }

  /** Clears the flush request, and returns the continuations of the sync that follows. */
  List<Runnable> beginFlush() {
    flushRequested = false;
    if (syncContinuations.isEmpty()) {
      return List.of();
    }
    List<Runnable> continuations = syncContinuations;
    syncContinuations = new ArrayList<>();
    return continuations;
  }
}
