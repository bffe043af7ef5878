package io.tierflow.engine.outbox;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The entries of an {@link Outbox} that share a limit of unanswered commands. */
final class Window {
  final SequencedSet<TrackedEntry> waitingEntries = new LinkedHashSet<>();

  /** The entries that are neither answered nor timed out. */
  int sentCount;
}
