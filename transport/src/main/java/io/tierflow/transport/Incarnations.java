package io.tierflow.transport;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private final List<Waiter> waiters = new ArrayList<>();
  private Map<Integer, VerifiedProcess> savedProcessesByNodeId = Map.of();
  private Consumer<Snapshot> changeListener = this::onSaved;

  private record Waiter(int nodeId, Runnable action) {}

  void restoreSnapshot(Snapshot snapshot) {
    processesByNodeId.putAll(snapshot.processesByNodeId());
    snapshot.superseded().forEach(this::addSuperseded);
  }

  /** {@code listener} must pass each snapshot that it has made durable to {@link #onSaved}. */
  void setChangeListener(Consumer<Snapshot> listener) {
    changeListener = listener;
    savedProcessesByNodeId = Map.of();
  }

  /**
   * Supersedes the node's previous process. Only an address that the cluster has recorded can
   * supersede a process at another one, since a copy of the node may listen at any other.
   */
  void recordVerified(int nodeId, VerifiedProcess process, boolean isAddressRecorded) {
    VerifiedProcess previous = processesByNodeId.getOrDefault(nodeId, process);
    if (isAddressRecorded || previous.address().equals(process.address())) {
      processesByNodeId.put(nodeId, process);
      if (previous.incarnation() != process.incarnation()) {
        addSuperseded(previous.incarnation());
      }
    }
  }

  boolean isLastProcess(int nodeId, long incarnation) {
    VerifiedProcess process = processesByNodeId.get(nodeId);
    return process != null && process.incarnation() == incarnation;
  }

  long getLocalIncarnation() {
    return localIncarnation;
  }

  boolean isSaved(int nodeId) {
    return Objects.equals(savedProcessesByNodeId.get(nodeId), processesByNodeId.get(nodeId));
  }

  void requestSave(int nodeId) {
    if (!isSaved(nodeId)) {
      reportChange();
    }
  }

  /** Runs {@code action} once no crash can make this node forget the last process of the node. */
  void runWhenSaved(int nodeId, Runnable action) {
    if (isSaved(nodeId)) {
      action.run();
    } else {
      waiters.add(new Waiter(nodeId, action));
      reportChange();
    }
  }

  void onSaved(Snapshot snapshot) {
    savedProcessesByNodeId = snapshot.processesByNodeId();
    List<Waiter> resumed = List.copyOf(waiters);
    waiters.clear();
    resumed.forEach(waiter -> runWhenSaved(waiter.nodeId(), waiter.action()));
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

  void reportChange() {
    changeListener.accept(new Snapshot(new TreeMap<>(processesByNodeId), List.copyOf(superseded)));
  }
}
