package io.tierflow.runtime.testing;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.ProcessCheck;
import io.tierflow.protocol.schema.RelayedEnvelope;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.ProcessVerifier;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The network between simulated processes. Without faults each link is reliable and ordered. A
 * message reaches whichever incarnation of its target runs when it arrives. Faults never apply to a
 * node's messages to itself.
 */
public final class SimulatedNetwork {
  /**
   * Intercepts each message between two nodes when it is sent. It sees a relayed message first
   * unwrapped, from its source to its target, and then wrapped, from the relay to the target.
   */
  public interface Filter {
    long DROP = -1;
    long PASS = 0;

    /** Returns {@link #DROP}, or an extra delay during which later messages are delivered first. */
    long getDelayNanos(int fromNodeId, int toNodeId, Envelope envelope);
  }

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<Integer, Endpoint> endpoints = new HashMap<>();
  private final Map<Long, Link> links = new HashMap<>();
  private final List<Filter> filters = new ArrayList<>();
  private Latency latency = Latency.ofMicros(100, 500);
  private Latency reorderDelay = Latency.ofMillis(0, 0);
  private double lossProbability;
  private double duplicateProbability;
  private double reorderProbability;
  private boolean addressRequired;
  private long messageCount;
  private long processCount;

  public SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
    random = scheduler.getRandom().split();
  }

  /** Makes {@code process} the current incarnation of its node. */
  public Endpoint attachProcess(SimulatedProcess process) {
    Endpoint endpoint = new Endpoint(process);
    endpoints.put(process.getNodeId(), endpoint);
    process.addTerminationListener(endpoint::onTerminated);
    return endpoint;
  }

  public void setLatency(Latency latency) {
    this.latency = latency;
  }

  public void setLossProbability(double probability) {
    lossProbability = probability;
  }

  public void setDuplicateProbability(double probability) {
    duplicateProbability = probability;
  }

  /** Delays that fraction of the messages, and every duplicate, by {@code extraDelay}. */
  public void setReordering(double probability, Latency extraDelay) {
    reorderProbability = probability;
    reorderDelay = extraDelay;
  }

  /** If true, a process reaches only peers whose address it has set or that have contacted it. */
  public void setAddressRequired(boolean required) {
    addressRequired = required;
  }

  public void addFilter(Filter filter) {
    filters.add(filter);
  }

  public void removeFilter(Filter filter) {
    filters.remove(filter);
  }

  /** Drops or passes the messages of one direction, including those in flight. */
  public void setLinkCut(int fromNodeId, int toNodeId, boolean cut) {
    getLink(fromNodeId, toNodeId).cut = cut && fromNodeId != toNodeId;
  }

  /** Cuts both directions between {@code nodeIds} and all other nodes attached so far. */
  public void isolateNodes(Collection<Integer> nodeIds) {
    for (int outsideId : endpoints.keySet()) {
      if (!nodeIds.contains(outsideId)) {
        for (int insideId : nodeIds) {
          setLinkCut(insideId, outsideId, true);
          setLinkCut(outsideId, insideId, true);
        }
      }
    }
  }

  public void healLinks() {
    links.values().forEach(link -> link.cut = false);
  }

  /** Drops the messages in flight between two live processes, and notifies both. */
  public void resetConnection(int firstNodeId, int secondNodeId) {
    getLink(firstNodeId, secondNodeId).resetCount++;
    getLink(secondNodeId, firstNodeId).resetCount++;
    sendReset(firstNodeId, secondNodeId);
    sendReset(secondNodeId, firstNodeId);
  }

  /** Returns the number of messages sent between different nodes. */
  public long getMessageCount() {
    return messageCount;
  }

  private Link getLink(int fromNodeId, int toNodeId) {
    return links.computeIfAbsent(fromNodeId * 1_000_003L + toNodeId, _ -> new Link());
  }

  private void transmitEnvelope(Endpoint sender, int toNodeId, Envelope envelope) {
    Link link = getLink(sender.nodeId, toNodeId);
    int resetCount = link.resetCount;
    Runnable arrival =
        () -> {
          Endpoint receiver = endpoints.get(toNodeId);
          if (receiver != null && !link.cut && link.resetCount == resetCount) {
            receiver.receiveEnvelope(sender, envelope);
          }
        };
    if (toNodeId == sender.nodeId) {
      scheduler.schedule(1_000, () -> sender.receiveEnvelope(sender, envelope));
      return;
    }
    messageCount++;
    RelayedEnvelope relayed = envelope.getRelayed();
    long extraDelayNanos =
        envelope.hasRelayed() && relayed.getSourceNodeId() == sender.nodeId
            ? applyFilters(sender.nodeId, relayed.getTargetNodeId(), relayed.getEnvelope())
            : applyFilters(sender.nodeId, toNodeId, envelope);
    if (extraDelayNanos == Filter.DROP || link.cut || sampleBernoulli(lossProbability)) {
      return;
    }
    if (sampleBernoulli(reorderProbability)) {
      extraDelayNanos += reorderDelay.sampleNanos(random);
    }
    long delayNanos = reserveArrival(link) + extraDelayNanos;
    scheduler.schedule(delayNanos, arrival);
    if (sampleBernoulli(duplicateProbability)) {
      scheduler.schedule(delayNanos + reorderDelay.sampleNanos(random), arrival);
    }
  }

  private long applyFilters(int fromNodeId, int toNodeId, Envelope envelope) {
    long totalDelayNanos = 0;
    // Indexed, because a filter may add or remove filters.
    for (int index = 0; index < filters.size(); index++) {
      long delayNanos = filters.get(index).getDelayNanos(fromNodeId, toNodeId, envelope);
      if (delayNanos == Filter.DROP) {
        return Filter.DROP;
      }
      totalDelayNanos += delayNanos;
    }
    return totalDelayNanos;
  }

  private boolean sampleBernoulli(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Returns a delay that keeps the link's messages in order. */
  private long reserveArrival(Link link) {
    long nowNanos = scheduler.getNowNanos();
    link.lastArrivalNanos = Math.max(link.lastArrivalNanos, nowNanos + latency.sampleNanos(random));
    return link.lastArrivalNanos - nowNanos;
  }

  private void sendReset(int fromNodeId, int toNodeId) {
    Link link = getLink(fromNodeId, toNodeId);
    Endpoint receiver = endpoints.get(toNodeId);
    if (receiver != null && !link.cut && receiver.connectedPeerIds.remove(fromNodeId)) {
      scheduler.schedule(
          reserveArrival(link),
          () -> receiver.notifyListener(listener -> listener.onConnectionReset(fromNodeId)));
    }
  }

  private static final class Link {
    private boolean cut;
    private int resetCount;
    private long lastArrivalNanos;
  }

  /** One process's attachment. It drops incoming messages until it has a listener. */
  public final class Endpoint implements Network, ProcessVerifier {
    /** Grows with each start, so the highest id that a node has met supersedes the others. */
    private final long processId = ++processCount;

    private final Map<Integer, Long> processIdsByNodeId = new HashMap<>();
    private final SimulatedProcess process;
    private final int nodeId;
    private final Set<Integer> connectedPeerIds = new HashSet<>();
    private final Set<Integer> knownPeerIds = new HashSet<>();
    private @Nullable Listener listener;
    private long clusterId;

    private Endpoint(SimulatedProcess process) {
      this.process = process;
      nodeId = process.getNodeId();
      knownPeerIds.add(nodeId);
    }

    /** The listener runs as a task of the process, outside its event loops. */
    public void setListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void send(int toNodeId, Envelope envelope) {
      if (process.isAlive() && (!addressRequired || knownPeerIds.contains(toNodeId))) {
        transmitEnvelope(this, toNodeId, envelope);
      }
    }

    @Override
    public void setPeerAddress(int peerId, String address) {
      knownPeerIds.add(peerId);
    }

    @Override
    public void setClusterId(long clusterId) {
      this.clusterId = clusterId;
    }

    @Override
    public ProcessVerifier getProcessVerifier() {
      return this;
    }

    @Override
    public long getLocalProcessId() {
      return processId;
    }

    @Override
    public long getProcessId(int peerId) {
      return processIdsByNodeId.getOrDefault(peerId, 0L);
    }

    @Override
    public long getVerificationCount(int peerId) {
      return getProcessId(peerId);
    }

    @Override
    public void identifyProcess(int peerId, Consumer<ProcessCheck.Answer> callback) {
      Endpoint peer = endpoints.get(peerId);
      if (peer != null
          && peer.process.isAlive()
          && !getLink(nodeId, peerId).cut
          && !getLink(peerId, nodeId).cut) {
        callback.accept(ProcessCheck.Answer.newBuilder().setProcessId(peer.processId).build());
      }
    }

    @Override
    public void acceptAnswer(int peerId, long verificationCount, ProcessCheck.Answer answer) {
      processIdsByNodeId.merge(peerId, answer.getProcessId(), Math::max);
    }

    private void receiveEnvelope(Endpoint sender, Envelope envelope) {
      boolean otherCluster =
          clusterId != 0 && sender.clusterId != 0 && clusterId != sender.clusterId;
      if (!process.isAlive() || otherCluster) {
        return;
      }
      if (sender != this && sender.process.isAlive()) {
        connectedPeerIds.add(sender.nodeId);
        sender.connectedPeerIds.add(nodeId);
      }
      knownPeerIds.add(sender.nodeId);
      processIdsByNodeId.merge(sender.nodeId, sender.processId, Math::max);
      notifyListener(target -> target.onMessage(sender.nodeId, envelope));
    }

    private void notifyListener(Consumer<Listener> call) {
      Listener target = listener;
      if (target != null) {
        process.runTask(() -> call.accept(target));
      }
    }

    private void onTerminated(Termination termination) {
      if (termination == Termination.KILL) {
        new TreeSet<>(connectedPeerIds).forEach(peerId -> sendReset(nodeId, peerId));
      }
    }
  }
}
