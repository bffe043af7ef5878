package io.tierflow.node.relay;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LinkReport;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.ProcessCheck;
import io.tierflow.protocol.schema.RelayedEnvelope;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.ProcessVerifier;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends through another member while the direct link to a member is cut. If the link to that relay
 * is cut too, the relayed envelope is itself relayed.
 *
 * <p>A relayed envelope has the guarantee of a connection: it passes only between two processes of
 * which each has verified the other. If a node cannot dial its peer, the relay does that for it.
 * {@link #send} is thread-safe, and all else is confined to the main loop.
 */
public final class RelayNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(RelayNetwork.class);
  private static final long TICK_NANOS = 250_000_000;

  /** {@code targetProcessId} is 0 until a process of the target is verified. */
  private record Route(int relayId, long targetProcessId) {}

  private final LoopContext context;
  private final Network direct;
  private final ProcessVerifier verifier;
  private final long localProcessId;
  private final BiConsumer<Integer, Envelope> receiver;
  private final LinkTable links = new LinkTable();
  private volatile Map<Integer, Route> routesByNodeId = Map.of();

  /**
   * @param context that of the main loop, with the network of direct links
   * @param receiver takes each envelope for this node, with the id of its original sender
   */
  public RelayNetwork(LoopContext context, BiConsumer<Integer, Envelope> receiver) {
    this.context = context;
    this.receiver = receiver;
    direct = context.network();
    verifier = direct.getProcessVerifier();
    localProcessId = verifier.getLocalProcessId();
  }

  public void start() {
    context.loop().schedule(TICK_NANOS, this::runTick);
  }

  public void onMetadata(Metadata metadata) {
    links.setPeerIds(
        metadata.getMembersList().stream()
            .map(Member::getNodeId)
            .filter(nodeId -> nodeId != context.nodeId())
            .collect(Collectors.toSet()));
  }

  /** Returns the members without a working direct link, whether or not they run. */
  public List<Integer> getUnlinkedNodeIds() {
    return links.getPeerIds().stream().filter(links::isCut).toList();
  }

  @Override
  public void send(int nodeId, Envelope envelope) {
    send(routesByNodeId, nodeId, envelope);
  }

  /** The routes of one update form no cycle. */
  private void send(Map<Integer, Route> routes, int nodeId, Envelope envelope) {
    Route route = routes.get(nodeId);
    if (route == null || route.targetProcessId() == 0) {
      direct.send(nodeId, envelope);
      return;
    }
    RelayedEnvelope.Builder relayed =
        RelayedEnvelope.newBuilder()
            .setSourceNodeId(context.nodeId())
            .setSourceProcessId(localProcessId)
            .setTargetNodeId(nodeId)
            .setTargetProcessId(route.targetProcessId())
            .setEnvelope(envelope);
    send(routes, route.relayId(), Envelope.newBuilder().setRelayed(relayed).build());
  }

  @Override
  public void setPeerAddress(int nodeId, String address) {
    direct.setPeerAddress(nodeId, address);
  }

  @Override
  public void setUnrecordedPeerAddress(int nodeId, String address) {
    direct.setUnrecordedPeerAddress(nodeId, address);
  }

  @Override
  public void setClusterId(long clusterId) {
    direct.setClusterId(clusterId);
  }

  @Override
  public double samplePacketLoss(int nodeId) {
    double loss = direct.samplePacketLoss(nodeId);
    return routesByNodeId.containsKey(nodeId) ? 0 : loss;
  }

  /** Takes an envelope that has arrived on the direct link from {@code fromNodeId}. */
  public void onMessage(int fromNodeId, Envelope envelope) {
    if (envelope.hasLinkReport()) {
      onLinkReport(fromNodeId, envelope.getLinkReport());
    } else {
      dispatchEnvelope(fromNodeId, envelope);
    }
  }

  /** {@code envelope} has come from {@code fromNodeId}, directly or through a relay. */
  private void dispatchEnvelope(int fromNodeId, Envelope envelope) {
    switch (envelope.getBodyCase()) {
      case LINK_REPORT -> links.mergeRelayedReport(fromNodeId, envelope.getLinkReport());
      case RELAYED -> onRelayed(fromNodeId, envelope);
      case PROCESS_CHECK -> onProcessCheck(fromNodeId, envelope.getProcessCheck());
      default -> deliverEnvelope(fromNodeId, envelope);
    }
  }

  /** No answer to a new process may go to its predecessor. */
  private void deliverEnvelope(int sourceId, Envelope envelope) {
    Route route = routesByNodeId.get(sourceId);
    if (route != null && route.targetProcessId() != verifier.getProcessId(sourceId)) {
      updateRoutes();
    }
    receiver.accept(sourceId, envelope);
  }

  private void runTick() {
    links.advanceTick();
    LinkReport.Builder report = links.createReport();
    links.getPeerIds().forEach(nodeId -> sendReport(nodeId, report));
    updateRoutes();
    routesByNodeId.forEach((nodeId, route) -> {
      if (links.countRoutedTick(nodeId, route.targetProcessId())) {
        LOG.warn(
            "The link to node {} is cut; node {} relays its messages", nodeId, route.relayId());
      }
      if (route.targetProcessId() == 0) {
        requestProcessCheck(route.relayId(), nodeId);
      } else {
        // This also makes the target verify this process, even if it has only messages to receive.
        send(nodeId, Envelope.newBuilder().setLinkReport(links.createReport()).build());
      }
    });
    start();
  }

  private void sendReport(int nodeId, LinkReport.Builder report) {
    report.setHearsReceiver(links.isHeard(nodeId));
    direct.send(nodeId, Envelope.newBuilder().setLinkReport(report).build());
  }

  private void onLinkReport(int fromNodeId, LinkReport report) {
    if (links.mergeReport(fromNodeId, verifier.getProcessId(fromNodeId), report)) {
      sendReport(fromNodeId, links.createReport());
    }
    if (routesByNodeId.containsKey(fromNodeId) && !links.isCut(fromNodeId)) {
      updateRoutes();
    }
  }

  private void updateRoutes() {
    routesByNodeId = computeRoutes();
    for (int nodeId : links.getPeerIds()) {
      if (!routesByNodeId.containsKey(nodeId) && links.endRoute(nodeId)) {
        LOG.info("The messages for node {} are no longer relayed", nodeId);
      }
    }
  }

  /** A breadth-first search, so that each route has the fewest relays. */
  private Map<Integer, Route> computeRoutes() {
    Map<Integer, Route> routes = new TreeMap<>();
    List<Integer> unlinkedIds = getUnlinkedNodeIds();
    IntPredicate isReachable = nodeId -> !links.isCut(nodeId);
    while (true) {
      Set<Integer> reachedIds = new HashSet<>();
      for (int nodeId : unlinkedIds) {
        Integer relayId =
            routes.containsKey(nodeId) ? null : links.findRelayId(nodeId, isReachable);
        if (relayId != null) {
          Route route = new Route(relayId, verifier.getProcessId(nodeId));
          routes.put(nodeId, route);
          if (route.targetProcessId() != 0) {
            reachedIds.add(nodeId);
          }
        }
      }
      if (reachedIds.isEmpty()) {
        return routes;
      }
      isReachable = reachedIds::contains;
    }
  }

  private void onRelayed(int fromNodeId, Envelope envelope) {
    RelayedEnvelope relayed = envelope.getRelayed();
    int sourceId = relayed.getSourceNodeId();
    int targetId = relayed.getTargetNodeId();
    if (!isPeer(fromNodeId) || !isPeer(sourceId)) {
      return;
    }
    if (targetId != context.nodeId()) {
      if (sourceId == fromNodeId && isPeer(targetId)) {
        direct.send(targetId, envelope);
      }
    } else if (relayed.getSourceProcessId() != verifier.getProcessId(sourceId)) {
      // Only the envelope of each tick causes a check, which limits the relay's dials.
      if (relayed.getEnvelope().hasLinkReport()) {
        // Only the relay of this node's own route is certain to have a link to the source.
        Route route = routesByNodeId.get(sourceId);
        requestProcessCheck(route == null ? fromNodeId : route.relayId(), sourceId);
      }
    } else if (relayed.getTargetProcessId() == localProcessId) {
      dispatchEnvelope(sourceId, relayed.getEnvelope());
    }
  }

  private void requestProcessCheck(int relayId, int nodeId) {
    sendProcessCheck(
        relayId,
        ProcessCheck.newBuilder()
            .setNodeId(nodeId)
            .setRequesterProcessId(localProcessId)
            .setVerificationCount(verifier.getVerificationCount(nodeId)));
  }

  private void onProcessCheck(int fromNodeId, ProcessCheck check) {
    if (!isPeer(fromNodeId) || !isPeer(check.getNodeId())) {
      return;
    }
    if (!check.hasAnswer()) {
      verifier.identifyProcess(
          check.getNodeId(),
          answer -> sendProcessCheck(fromNodeId, check.toBuilder().setAnswer(answer)));
    } else if (check.getRequesterProcessId() == localProcessId) {
      verifier.acceptAnswer(check.getNodeId(), check.getVerificationCount(), check.getAnswer());
    }
  }

  private void sendProcessCheck(int nodeId, ProcessCheck.Builder check) {
    send(nodeId, Envelope.newBuilder().setProcessCheck(check).build());
  }

  private boolean isPeer(int nodeId) {
    return links.getPeerIds().contains(nodeId);
  }
}
