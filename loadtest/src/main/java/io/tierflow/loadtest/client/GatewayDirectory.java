package io.tierflow.loadtest.client;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyRequest;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Tracks which gateways are up, as a load balancer would. A broken connection marks a gateway down
 * at once. A periodic Topology probe finds gateways that are silent or have returned. Thread-safe.
 */
public final class GatewayDirectory implements AutoCloseable {
  private static final long PROBE_INTERVAL_MS = 100;
  private static final long PROBE_TIMEOUT_MS = 1_000;

  final RetryPolicy retryPolicy;
  private final List<InetSocketAddress> addresses;
  final Credentials credentials;
  private final EventLoop probeLoop;
  private final Consumer<String> progress;
  private final AtomicIntegerArray upFlags;
  private final Set<Link> links = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;
  private volatile Status lastProbeStatus = Status.DEADLINE_EXCEEDED;

  /** {@code probeLoop} must carry no load, or a busy client would look like a silent gateway. */
  public GatewayDirectory(
      List<InetSocketAddress> addresses,
      Credentials credentials,
      RetryPolicy retryPolicy,
      EventLoop probeLoop,
      Consumer<String> progress) {
    this.retryPolicy = retryPolicy;
    this.progress = progress;
    this.credentials = credentials;
    this.addresses = List.copyOf(addresses);
    this.probeLoop = probeLoop;
    upFlags = new AtomicIntegerArray(addresses.size());
  }

  public void startProbes() {
    for (int gateway = 0; gateway < addresses.size(); gateway++) {
      probeGateway(openLink(gateway, probeLoop));
    }
  }

  public int getGatewayCount() {
    return addresses.size();
  }

  public int[] getUpGateways() {
    return IntStream.range(0, addresses.size()).filter(this::isUp).toArray();
  }

  public String describeLastProbe() {
    return String.valueOf(lastProbeStatus.asException().getMessage());
  }

  InetSocketAddress getAddress(int gateway) {
    return addresses.get(gateway);
  }

  boolean isUp(int gateway) {
    return upFlags.get(gateway) == 1 && !isClosed;
  }

  boolean isClosed() {
    return isClosed;
  }

  Link openLink(int gateway, EventLoop loop) {
    Link link = new Link(gateway, addresses.get(gateway), credentials, loop);
    links.add(link);
    return link;
  }

  /** A link that this client closed itself says nothing about its gateway. */
  void reportDisconnect(Link link) {
    if (!link.isClosed()) {
      markDown(link.gateway, "a connection failed");
      link.closeGracefully();
    }
  }

  private void markDown(int gateway, String reason) {
    if (upFlags.getAndSet(gateway, 0) == 1) {
      InetSocketAddress address = addresses.get(gateway);
      progress.accept(
          "clients leave gateway %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), reason));
    }
  }

  private void probeGateway(Link link) {
    link.startCall(
        GatewayGrpc.getTopologyMethod(),
        TopologyRequest.getDefaultInstance(),
        new Metadata(),
        PROBE_TIMEOUT_MS,
        _ -> {},
        (status, outcome) -> Loops.runOn(probeLoop, () -> handleProbe(link, status, outcome)));
  }

  private void handleProbe(Link link, Status status, Link.Outcome outcome) {
    int gateway = link.gateway;
    if (isClosed) {
      return;
    }
    lastProbeStatus = status;
    if (status.isOk()) {
      if (upFlags.getAndSet(gateway, 1) == 0) {
        links.removeIf(Link::isTerminated);
      }
    } else if (outcome == Link.Outcome.DISCONNECTED) {
      reportDisconnect(link);
      links.remove(link);
    } else if (status.getCode() == Status.Code.UNAVAILABLE) {
      markDown(gateway, "it reports UNAVAILABLE");
    } else if (outcome == Link.Outcome.UNKNOWN && isUp(gateway) && getUpGateways().length > 1) {
      markDown(gateway, "no answer to Topology in " + PROBE_TIMEOUT_MS + " ms");
      links.stream().filter(each -> each.gateway == gateway).forEach(Link::abortCalls);
    }
    Loops.runLater(
        probeLoop,
        PROBE_INTERVAL_MS,
        () -> {
          if (!isClosed) {
            probeGateway(link.isClosed() ? openLink(gateway, probeLoop) : link);
          }
        });
  }

  /** Ends all calls and retries. */
  @Override
  public void close() {
    isClosed = true;
    links.forEach(Link::abortCalls);
  }
}
