package io.tierflow.gateway.http;

import io.grpc.Status;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ConnectionLimiter;
import io.tierflow.gateway.connections.Listener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts HTTP/1.1 connections, guards against web pages of other origins, and routes requests. */
public final class HttpServer {
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);

  /** Longer than clients keep a pooled connection, so that they don't write to a closed one. */
  private static final int IDLE_SECONDS = 600;

  /** A stopping server waits this long for clients to read the 503 on their idle connections. */
  private static final long LINGER_NANOS = 300_000_000;

  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)(localhost|127(\\.\\d{1,3}){3}|\\[::1\\])(:\\d+)?");

  private record CompiledRoute(HttpRoute route, Pattern path) {}

  private final EventLoopGroup ioThreads;
  private final @Nullable SslContext sslContext;
  private final List<CompiledRoute> routes;
  private final HttpFilter filter;
  private final AtomicInteger openCallCount = new AtomicInteger();
  final BufferBudget uploadBudget = new BufferBudget(System::nanoTime);
  final BufferBudget responseBudget;
  private volatile boolean isLoopback;
  private volatile boolean isAccepting = true;
  private volatile boolean isKeepingConnections = true;
  private @Nullable Listener listener;
  private final Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();
  private volatile long stoppedNanos;

  public HttpServer(
      EventLoopGroup ioThreads,
      @Nullable SslContext sslContext,
      List<HttpRoute> routes,
      HttpFilter filter,
      BufferBudget responseBudget) {
    this.ioThreads = ioThreads;
    this.sslContext = sslContext;
    this.routes = routes.stream().map(HttpServer::compileRoute).toList();
    this.filter = filter;
    this.responseBudget = responseBudget;
  }

  private static CompiledRoute compileRoute(HttpRoute route) {
    String regex =
        Pattern.quote(route.pathPattern())
            .replace("{}", "\\E([^/]+)\\Q")
            .replace("*", "\\E(.*)\\Q");
    return new CompiledRoute(route, Pattern.compile(regex));
  }

  public void bind(InetSocketAddress address, ConnectionLimiter limiter) throws IOException {
    isLoopback = !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    listener =
        Listener.bind(
            new ServerBootstrap().group(ioThreads),
            address,
            sslContext,
            limiter,
            this::addHandlers);
  }

  private void addHandlers(Channel channel) {
    HttpConnection connection = new HttpConnection(this, channel);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_SECONDS),
            new HttpServerCodec(HeaderChecker.createDecoderConfig()),
            new HeaderChecker(this, connection),
            new BodyLimiter(uploadBudget, connection),
            new HttpObjectAggregator(HeaderChecker.MAX_BODY_BYTES),
            connection);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
  }

  public int getPort() {
    return listener == null ? 0 : listener.getPort();
  }

  /**
   * Ends each connection with its next response. That and the expiry of its keep-alive time are the
   * only ends of an HTTP/1.1 connection that cannot coincide with a request. A stock worker whose
   * completion meets a closing connection fails its job, which then runs twice.
   */
  public void retireConnections() {
    isKeepingConnections = false;
  }

  /** Returns whether a client may still send a request on a connection that it has used before. */
  public boolean hasReusableConnection() {
    return connections.stream().anyMatch(HttpConnection::isReusable);
  }

  /** Closes the port and refuses further requests. Calls in progress are still answered. */
  public void stopAccepting() {
    retireConnections();
    isAccepting = false;
    if (listener != null) {
      listener.close();
    }
    stoppedNanos = System.nanoTime();
    connections.forEach(HttpConnection::refuseNextCall);
  }

  /** Call after {@link #stopAccepting}. */
  public boolean isIdle() {
    return openCallCount.get() == 0
        && (connections.isEmpty() || System.nanoTime() - stoppedNanos > LINGER_NANOS);
  }

  boolean isKeepingConnections() {
    return isKeepingConnections;
  }

  void countCalls(int difference) {
    openCallCount.addAndGet(difference);
  }

  /** Sets the call's refusal and authentication from its headers. */
  void checkAccess(HttpCall call) {
    call.isAuthenticated = true;
    call.refusal = filter.checkRequest(call);
    if (isForeignRequest(call)) {
      call.setRefusal(
          403,
          "PERMISSION_DENIED",
          "The Origin header must name this server, and on a loopback listener so must Host");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It fails only if the server has stopped.
  void serveCall(HttpCall call) {
    call.isStarted = true;
    HttpRoute route = call.refusal == null && isAccepting ? findRoute(call) : null;
    if (route == null) {
      refuseCall(call);
    } else if (call.recorder == null) {
      runHandler(call, route, Status.OK);
    } else {
      call.recorder
          .recordRequest(null, call.estimateHeapBytes())
          .thenAcceptAsync(status -> runHandler(call, route, status), call.getExecutor());
    }
  }

  private void refuseCall(HttpCall call) {
    call.releaseRequest();
    if (call.refusal != null) {
      call.respond(call.refusal);
    } else if (isAccepting) {
      call.respondWithProblem(404, "NOT_FOUND", "No endpoint has this method and path");
    } else {
      call.respondWithProblem(503, "UNAVAILABLE", "The node is shutting down");
    }
  }

  private static void runHandler(HttpCall call, HttpRoute route, Status recordStatus) {
    try {
      // The body can arrive long after the token was first checked.
      Status status = recordStatus.isOk() ? call.checkToken() : recordStatus;
      if (status.isOk()) {
        route.handler().handleCall(call);
      } else {
        call.respond(HttpReply.createAccessRefusal(status, call.getPath()));
      }
    } catch (RuntimeException e) {
      LOG.error("An HTTP handler failed", e);
      call.respondWithProblem(500, "INTERNAL", "The handler failed; see the node's log");
    } finally {
      call.releaseRequest();
    }
  }

  /**
   * Detects a page of another origin, and one whose host name was rebound to a loopback address.
   */
  private boolean isForeignRequest(HttpCall call) {
    String host = call.getHeader("host");
    String origin = call.getHeader("origin");
    if (origin != null
        && !origin.equalsIgnoreCase("http://" + host)
        && !origin.equalsIgnoreCase("https://" + host)) {
      return true;
    }
    // With TLS, the browser rejects the certificate for a rebound name.
    return isLoopback
        && sslContext == null
        && host != null
        && !LOOPBACK_HOST.matcher(host).matches();
  }

  /** Also sets the call's path parameters. */
  private @Nullable HttpRoute findRoute(HttpCall call) {
    // Load balancers probe with these methods, and need the status that GET has.
    String method =
        call.getMethod().equals("HEAD") || call.getMethod().equals("OPTIONS")
            ? "GET"
            : call.getMethod();
    for (CompiledRoute candidate : routes) {
      if (!candidate.route().method().equals(method)) {
        continue;
      }
      Matcher matcher = candidate.path().matcher(call.getPath());
      if (matcher.matches()) {
        call.pathParameters =
            IntStream.rangeClosed(1, matcher.groupCount()).mapToObj(matcher::group).toList();
        return candidate.route();
      }
    }
    return null;
  }
}
