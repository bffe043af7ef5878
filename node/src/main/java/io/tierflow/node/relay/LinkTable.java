package io.tierflow.node.relay;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.LinkReport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which direct links work, according to the peers' reports. A link counts only if it works in both
 * directions. Time is counted in this node's ticks, so its own pause cuts no link.
 */
final class LinkTable {
  private static final int TIMEOUT_TICKS = 5;

  /** Below the timeout, so that no node offers a route to a dead peer once another needs one. */
  private static final int OFFER_TICKS = 3;

  /** The transport's handshake timeout. Until then, a first connection may only be slow. */
  private static final int FIRST_CONNECTION_TICKS = 20;

  private static final class Link {
    long silentTickCount;

    /** Counts the ticks since the peer last reported that it hears this node. */
    long unconfirmedTickCount;

    /** Counts the ticks in which a relay has reached the peer, and this link has not. */
    long routedTickCount;

    /** The peer's process with which the link last worked, or 0 if the peer has since been down. */
    long confirmedProcessId;

    boolean isLoggedAsCut;
    boolean isHeard;

    /** The nodes to which the peer offers to relay. */
    List<Integer> linkedNodeIds = List.of();

    boolean isOffered() {
      return isHeard && unconfirmedTickCount < OFFER_TICKS;
    }

    boolean isCut() {
      return unconfirmedTickCount >= TIMEOUT_TICKS;
    }
  }

  private final NavigableMap<Integer, Link> linksByNodeId = new TreeMap<>();

  void setPeerIds(Collection<Integer> peerIds) {
    linksByNodeId.keySet().retainAll(peerIds);
    peerIds.forEach(nodeId -> linksByNodeId.computeIfAbsent(nodeId, _ -> new Link()));
  }

  Set<Integer> getPeerIds() {
    return linksByNodeId.keySet();
  }

  void advanceTick() {
    for (Link link : linksByNodeId.values()) {
      link.isHeard &= ++link.silentTickCount < TIMEOUT_TICKS;
      link.unconfirmedTickCount++;
    }
  }

  /** Returns whether the peer was not heard before this report of its process {@code processId}. */
  boolean mergeReport(int nodeId, long processId, LinkReport report) {
    Link link = linksByNodeId.get(nodeId);
    if (link == null) {
      return false;
    }
    boolean wasHeard = link.isHeard;
    link.isHeard = true;
    link.silentTickCount = 0;
    link.linkedNodeIds = report.getLinkedNodeIdsList();
    if (report.getHearsReceiver()) {
      link.unconfirmedTickCount = 0;
      link.confirmedProcessId = processId;
    }
    return !wasHeard;
  }

  /** A report that another node has relayed says nothing about the link to {@code nodeId}. */
  void mergeRelayedReport(int nodeId, LinkReport report) {
    Link link = linksByNodeId.get(nodeId);
    if (link != null) {
      link.linkedNodeIds = report.getLinkedNodeIdsList();
    }
  }

  /** Returns a report without the field that depends on its receiver. */
  LinkReport.Builder createReport() {
    LinkReport.Builder report = LinkReport.newBuilder();
    linksByNodeId.forEach((nodeId, link) -> {
      if (link.isOffered()) {
        report.addLinkedNodeIds(nodeId);
      }
    });
    return report;
  }

  /**
   * Returns true once the route has lasted for the timeout. Until then the peer may just have died,
   * which the relay and this node do not notice at the same time. A link that has never worked with
   * the peer's process {@code processId} has the timeout of a first connection.
   */
  boolean countRoutedTick(int nodeId, long processId) {
    Link link = requireNonNull(linksByNodeId.get(nodeId));
    boolean hasWorked = processId != 0 && processId == link.confirmedProcessId;
    boolean wasLogged = link.isLoggedAsCut;
    link.isLoggedAsCut |=
        ++link.routedTickCount >= (hasWorked ? TIMEOUT_TICKS : FIRST_CONNECTION_TICKS);
    return link.isLoggedAsCut && !wasLogged;
  }

  /** Returns whether {@link #countRoutedTick} has returned true since the last call. */
  boolean endRoute(int nodeId) {
    Link link = requireNonNull(linksByNodeId.get(nodeId));
    boolean wasLogged = link.isLoggedAsCut;
    link.isLoggedAsCut = false;
    link.routedTickCount = 0;
    if (link.isCut()) {
      // The verification of the peer's next process can be as slow as its first connection.
      link.confirmedProcessId = 0;
    }
    return wasLogged;
  }

  boolean isHeard(int nodeId) {
    Link link = linksByNodeId.get(nodeId);
    return link != null && link.isHeard;
  }

  boolean isCut(int nodeId) {
    Link link = linksByNodeId.get(nodeId);
    return link != null && link.isCut();
  }

  /**
   * Returns a peer that satisfies {@code isReachable} and has a link to {@code targetId}. Starts
   * the search after {@code targetId}, so that the routes of a node use several relays.
   */
  @Nullable Integer findRelayId(int targetId, IntPredicate isReachable) {
    return Stream.of(linksByNodeId.tailMap(targetId, false), linksByNodeId.headMap(targetId))
        .flatMap(links -> links.entrySet().stream())
        .filter(entry ->
            isReachable.test(entry.getKey()) && entry.getValue().linkedNodeIds.contains(targetId))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }
}
