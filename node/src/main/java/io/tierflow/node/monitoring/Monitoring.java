package io.tierflow.node.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.grpc.ServerServiceDefinition;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.node.core.NodeCore;
import io.tierflow.node.status.StatusDocument;
import io.tierflow.node.status.StopCheck;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ClusterViewRequest;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.protocol.schema.Traffic;
import io.tierflow.runtime.EventLoop;
import io.tierflow.transport.loop.LoopPool;
import io.tierflow.transport.loop.MovableLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves metrics, health and status. The core's loop only copies its state a few times per second;
 * rendering has its own thread, and metrics and health still answer when the loop is blocked.
 */
public final class Monitoring {
  private static final long SAMPLE_INTERVAL_NANOS = 250_000_000;
  private static final int MAX_PENDING_CALLS = 32;
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";
  private static final String CAN_STOP_PATH = "/health/can-stop";
  private static final HttpReply OK_REPLY =
      new HttpReply(200, "text/plain", "OK\n".getBytes(UTF_8), Map.of());

  private final EventLoop loop;
  private final NodeCore core;
  private final EventMetrics events;
  private final List<Runnable> meterUpdates = new ArrayList<>();
  private final Health health = new Health();
  private final Semaphore scrapePermits = new Semaphore(MAX_PENDING_CALLS);
  private final Semaphore statusPermits = new Semaphore(MAX_PENDING_CALLS);
  private final Executor renderer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("monitoring").daemon().factory());
  private volatile @Nullable NodeSample latestSample;

  /** Created by the first scrape, so that startup and unmonitored nodes avoid its cost. */
  private @Nullable SampledMetrics sampledMetrics;

  public Monitoring(EventLoop loop, NodeCore core, EventMetrics events) {
    this.loop = loop;
    this.core = core;
    this.events = events;
    addGauge("ready", () -> isReady() ? 1 : 0);
  }

  /** {@code value} must be thread-safe. */
  public void addGauge(String name, Supplier<Number> value) {
    Gauge.builder("tierflow." + name, value).register(events.registry);
  }

  /** {@code count} must be thread-safe. */
  public void addCounter(String name, LongSupplier count) {
    // The registry refers only weakly to a meter's state object, but strongly to its function.
    FunctionCounter.builder("tierflow." + name, count, _ -> count.getAsLong())
        .register(events.registry);
  }

  /** Call it before the first scrape. The result of {@code factory} runs before each one. */
  public void addMeterUpdate(Function<MeterRegistry, Runnable> factory) {
    meterUpdates.add(factory.apply(events.registry));
  }

  public void addLoopMeters(LoopPool pool) {
    addGauge("loop.threads", pool::getThreadCount);
    addGauge("loop.period.seconds", () -> pool.getPeriodNanos() / 1e9);
    for (MovableLoop movable : pool.getLoops()) {
      FunctionCounter.builder("tierflow.loop.busy.seconds", movable, it -> it.getBusyNanos() / 1e9)
          .tag("loop", movable.getName())
          .register(events.registry);
    }
  }

  /** Call on the core's loop. Repeats itself while all loops respond. */
  public void sampleNode() {
    core.getReplicaLoops()
        .collectStatus(local -> {
          core.getClusterHealth()
              .announceEngines(core.getMetadata(), local.replicas(), local.engines());
          NodeSample sample = NodeSample.create(core, local, events);
          latestSample = sample;
          health.onSample(sample);
          loop.schedule(SAMPLE_INTERVAL_NANOS, this::sampleNode);
        });
  }

  public boolean isReady() {
    return health.findReadinessFailure() == null;
  }

  public void reportStopping() {
    health.reportStopping();
  }

  public ServerServiceDefinition getHealthService() {
    return health.getGrpcService();
  }

  public List<HttpRoute> createRoutes() {
    return List.of(
        new HttpRoute("GET", "/metrics", this::serveMetrics),
        new HttpRoute("GET", "/status", call -> serveView(call, Monitoring::renderStatus)),
        new HttpRoute("GET", CAN_STOP_PATH, call -> serveView(call, this::renderStopCheck)),
        new HttpRoute(
            "GET", "/health/live", call -> serveHealth(call, health.findLivenessFailure())),
        new HttpRoute(
            "GET", "/health/ready", call -> serveHealth(call, health.findReadinessFailure())));
  }

  private static void serveHealth(HttpCall call, @Nullable String failureReason) {
    if (failureReason == null) {
      call.respond(OK_REPLY);
    } else {
      call.respondWithProblem(503, "UNAVAILABLE", failureReason);
    }
  }

  private void serveMetrics(HttpCall call) {
    if (acquirePermit(call, scrapePermits)) {
      renderReply(call, scrapePermits, this::renderMetrics);
    }
  }

  private void serveView(HttpCall call, Function<ClusterView, HttpReply> render) {
    if (acquirePermit(call, statusPermits)) {
      loop.execute(() ->
          core.collectClusterView(
              ClusterViewRequest.getDefaultInstance(),
              view -> renderReply(call, statusPermits, () -> render.apply(view))));
    }
  }

  private static boolean acquirePermit(HttpCall call, Semaphore permits) {
    boolean isAcquired = permits.tryAcquire();
    if (!isAcquired) {
      call.respondWithProblem(
          503, "RESOURCE_EXHAUSTED", MAX_PENDING_CALLS + " such requests are pending; retry later");
    }
    return isAcquired;
  }

  private void renderReply(HttpCall call, Semaphore permits, Supplier<HttpReply> reply) {
    renderer.execute(() -> {
      try {
        call.respond(reply.get());
      } finally {
        permits.release();
        call.respondWithProblem(500, "INTERNAL", "Rendering failed; see the node's log");
      }
    });
  }

  private HttpReply renderMetrics() {
    NodeSample sample = latestSample;
    if (sample != null) {
      if (sampledMetrics == null) {
        sampledMetrics = new SampledMetrics(events.registry, sample);
        List.<MeterBinder>of(
                new JvmMemoryMetrics(),
                new JvmGcMetrics(),
                new ProcessorMetrics(),
                new FileDescriptorMetrics(),
                new UptimeMetrics())
            .forEach(binder -> binder.bindTo(events.registry));
      }
      sampledMetrics.updateMeters(sample);
      meterUpdates.forEach(Runnable::run);
    }
    return new HttpReply(200, PROMETHEUS_TEXT, events.registry.scrape().getBytes(UTF_8), Map.of());
  }

  private HttpReply renderStopCheck(ClusterView view) {
    List<String> obstacles = StopCheck.findObstacles(view, Set.of(core.getNodeId()));
    return obstacles.isEmpty()
        ? OK_REPLY
        : HttpReply.createProblem(503, "UNAVAILABLE", String.join(". ", obstacles), CAN_STOP_PATH);
  }

  private static HttpReply renderStatus(ClusterView view) {
    ObjectNode status = StatusDocument.renderJson(view);
    ArrayNode bounds = status.putArray("latencyBoundsMillis");
    EventMetrics.LATENCY_BOUNDS.forEach(bound -> bounds.add((double) bound.toNanos() / 1e6));
    ArrayNode gateways = status.putArray("traffic");
    for (NodeStatus node : view.getNodesList()) {
      Traffic traffic = node.getTraffic();
      ArrayNode latencyCounts =
          gateways
              .addObject()
              .put("node", node.getNodeId())
              .put("uptimeMillis", traffic.getUptimeMillis())
              .put("callCount", traffic.getCallCount())
              .put("refusalCount", traffic.getRefusalCount())
              .putArray("latencyCounts");
      traffic.getLatencyCountsList().forEach(latencyCounts::add);
    }
    return HttpReply.createJson(status);
  }
}
