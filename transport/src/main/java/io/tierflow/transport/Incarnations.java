package io.tierflow.transport;

import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * This process's incarnation, the last verified one of each peer, and the newest ones that are
 * known to be superseded. Nodes exchange the latter when they connect, and {@link KnownProcessFile}
 * stores them. Confined to the network's loop.
 */
final class Incarnations {
  record VerifiedProcess(PeerAddress address, long incarnation) {}

  /** What a restart must preserve. {@code superseded} starts with the oldest. */
  record Snapshot(Map<Integer, VerifiedProcess> processesByNodeId, List<Long> superseded) {}

  private final long localIncarnation = new SecureRandom().nextLong() | 1;
  private final SequencedSet<Long> superseded = new LinkedHashSet<>();
  private final Map<Integer, VerifiedProcess> processesByNodeId = new TreeMap<>();
  private Consumer<Snapshot> changeListener = _ -> {};

  void restoreSnapshot(Snapshot snapshot) {
    processesByNodeId.putAll(snapshot.processesByNodeId());
    snapshot.superseded().forEach(this::addSuperseded);
  }

  void setChangeListener(Consumer<Snapshot> listener) {
    changeListener = listener;
  }

  /** Supersedes the node's previous process, if that had the same address. */
  void recordVerified(int nodeId, VerifiedProcess process) {
    VerifiedProcess previous = processesByNodeId.put(nodeId, process);
    if (previous != null
        && previous.address().equals(process.address())
        && previous.incarnation() != process.incarnation()) {
      addSuperseded(previous.incarnation());
    }
    reportChange();
  }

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
    if (isNew) {
      reportChange();
    }
    return isNew;
  }

  private void reportChange() {
    changeListener.accept(new Snapshot(new TreeMap<>(processesByNodeId), List.copyOf(superseded)));
  }
}
