package io.tierflow.transport;

import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * This process's incarnation, and the newest incarnations that are known to be superseded. Nodes
 * exchange the latter when they connect, so a restarted node learns them again from the voters that
 * admit it. Confined to the network's loop.
 */
final class Incarnations {
  private final long localIncarnation = new SecureRandom().nextLong() | 1;
  private final SequencedSet<Long> superseded = new LinkedHashSet<>();

  ProcessIdentity createIdentity(boolean isVerification) {
    return new ProcessIdentity(localIncarnation, isVerification, List.copyOf(superseded));
  }

  boolean isSuperseded(long incarnation) {
    return superseded.contains(incarnation);
  }

  boolean isLocalProcessSuperseded() {
    return isSuperseded(localIncarnation);
  }

  /** Returns whether {@code incarnation} was not known as superseded. */
  boolean addSuperseded(long incarnation) {
    boolean isNew = superseded.add(incarnation);
    if (superseded.size() > ProcessIdentity.MAX_SUPERSEDED_COUNT) {
      superseded.removeFirst();
    }
    return isNew;
  }
}
