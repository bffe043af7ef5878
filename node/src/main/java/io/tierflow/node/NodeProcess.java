package io.tierflow.node;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.archive.store.StoreLocations;
import io.tierflow.bpmn.BpmnCompiler;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.gateway.ClientServer;
import io.tierflow.gateway.ClientServerSettings;
import io.tierflow.gateway.ControlClient;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.node.admin.AdminService;
import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.console.ConsoleFiles;
import io.tierflow.node.core.DiskMonitor;
import io.tierflow.node.core.LogMonitor;
import io.tierflow.node.core.NodeCore;
import io.tierflow.node.history.NodeHistory;
import io.tierflow.node.monitoring.EventMetrics;
import io.tierflow.node.monitoring.Monitoring;
import io.tierflow.node.replica.NodeDisk;
import io.tierflow.node.security.AccessControl;
import io.tierflow.node.security.NodeSecurity;
import io.tierflow.node.warmup.WarmUp;
import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.raft.host.ReplicaHost;
import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.LoopContext;
import io.tierflow.storage.DataDirectory;
import io.tierflow.storage.DataDirectoryException;
import io.tierflow.storage.disk.DiskFileStore;
import io.tierflow.transport.KnownProcessFile;
import io.tierflow.transport.MemoryHolder;
import io.tierflow.transport.NettyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link NodeCore} on real threads, sockets and files. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final long CLIENT_DRAIN_TIMEOUT_MILLIS = 2000;

  private final NodeThreads threads;
  private final DataDirectory directory;
  private final NettyNetwork network;
  private final NodeCore core;
  private final Monitoring monitoring;
  private final NodeHistory history;
  private final WarmUp warmUp;
  private final ClientServer clientServer;
  private final Duration shutdownGrace;
  private final long handoverTimeoutMillis;
  private final DeliveryFile deliveryFile;
  private final @Nullable NodeSecurity security;
  private final boolean shortensLeases;
  private final CountDownLatch stopped = new CountDownLatch(1);

  private NodeProcess(NodeSettings settings, NodeThreads threads, DataDirectory directory)
      throws IOException {
    this.threads = threads;
    this.directory = directory;
    shutdownGrace = settings.shutdownGrace();
    shortensLeases = settings.core().engine().failedGatewayLeaseMillis() > 0;
    deliveryFile = new DeliveryFile(settings.dataDirectory());
    handoverTimeoutMillis = ReplicaHost.getMaxHandoverMillis(settings.core().raft()) + 1_000;
    security = settings.security();
    network =
        new NettyNetwork(
            threads.loop, settings.nodeId(), security == null ? null : security.clusterContexts());
    KnownProcessFile knownProcesses =
        new KnownProcessFile(new DiskFileStore(settings.dataDirectory()), threads.backgroundPool);
    knownProcesses.attachNetwork(network);
    MemoryHolder.startProcess();
    network.bind(settings.host(), settings.clusterPort());
    network.setAdvertisedAddress(settings.core().control().localMember().getClusterAddress());
    List<LoopContext> contexts = threads.createContexts(settings.nodeId(), network);
    LoopContext context = contexts.getFirst();
    ProcessCache processes = new ProcessCache();
    NodeDisk disk =
        new NodeDisk(
            directory.getLogStorage(),
            directory.getStateStorage(),
            directory.getMetadataFiles(),
            directory.hasQuarantinedDisk());
    EventMetrics events = new EventMetrics();
    directory.getLogStorage().setSyncListener(events::recordFsync);
    core = new NodeCore(contexts, settings.core(), disk, processes, events);
    core.getGateway().setCallObserver(events);
    core.getGateway().setClusterHealth(core.getClusterHealth());
    core.setTrafficSource(() -> events.summarizeTraffic(core.getGateway().getStats()));
    DiskSpace diskSpace = disk.state().getDiskSpace();
    DiskMonitor diskMonitor = new DiskMonitor(context, diskSpace, directory::getTotalBytes, core);
    monitoring = new Monitoring(context.loop(), core, events);
    addDiskMeters(monitoring, directory, diskSpace);
    monitoring.addLoopMeters(threads.loopPool);
    io.tierflow.runtime.Trial.start();
    core.setSurgeListener(threads.loopPool::prepareForSurge);
    history =
        new NodeHistory(
            context.loop(), core, settings.dataDirectory(), directory.getTotalBytes(), diskSpace);
    Optional.ofNullable(settings.searchDatabase()).ifPresent(history::searchOnDatabase);
    monitoring.addMeterUpdate(history::createMeterUpdate);
    core.setDamageSource(directory::listDamages);
    core.setArchiveAccess(
        new ArchiveAccess(
            location -> StoreLocations.openStore(location, System.getenv()),
            (_, purpose) -> threads.createArchivePool(purpose.getThreadCount())));
    core.setFeatureLevelListener(level -> raiseFileVersions(knownProcesses, level));
    if (security != null) {
      monitoring.addGauge(
          "certificate.expiry.timestamp.seconds", security.certificateExpiry()::getEpochSecond);
      security.accessServices().start(settings.dataDirectory(), monitoring::addGauge);
    }
    warmUp =
        new WarmUp(
            context.loop(),
            core,
            processes,
            settings.dataDirectory().resolve("warm-up"),
            diskSpace,
            settings.warmUpDuration());
    clientServer = startClientServer(settings, context, core, processes, monitoring);
    monitoring.addGauge("client.connections", clientServer.getConnectionLimiter()::getCount);
    monitoring.addGauge(
        "client.connections.limit", clientServer.getConnectionLimiter()::getMaxCount);
    threads.loop.execute(() -> startComponents(context, diskMonitor));
  }

  private void startComponents(LoopContext context, DiskMonitor diskMonitor) {
    network.start(core);
    core.start();
    warmUp.start();
    diskMonitor.measureUsage();
    new LogMonitor(context, core, diskMonitor, directory.getLogStorage()).updateLog();
    monitoring.sampleNode();
    core.startBalancingWorkers(monitoring::isReady);
  }

  private void raiseFileVersions(KnownProcessFile knownProcesses, int featureLevel) {
    threads.backgroundPool.execute(() -> {
      directory.raiseVersion(featureLevel);
      knownProcesses.raiseVersion(network, featureLevel);
    });
  }

  private static void addDiskMeters(
      Monitoring monitoring, DataDirectory directory, DiskSpace diskSpace) {
    monitoring.addGauge("disk.free.bytes", diskSpace::getUsableBytes);
    monitoring.addGauge("disk.reserved.bytes", diskSpace::getReservedBytes);
    monitoring.addGauge("disk.damages", () -> directory.listDamages().size());
    monitoring.addCounter("disk.damages.found", directory::getDamageCount);
    monitoring.addCounter("disk.verified.bytes", directory::getVerifiedBytes);
    monitoring.addGauge("state.index.bytes", directory::getTableMetadataBytes);
    monitoring.addCounter("state.loop.read.hits", directory.getLoopReadCounts().hits()::sum);
    monitoring.addCounter("state.loop.read.misses", directory.getLoopReadCounts().misses()::sum);
  }

  /** Returns once the listeners are open. The node then joins its cluster. */
  public static NodeProcess start(NodeConfig config) {
    NodeSettings settings = NodeSettings.create(config);
    NodeThreads threads = new NodeThreads(settings.partitionLoopCount());
    threads.loopPool.setMinPeriod(settings.minLoopPeriod());
    threads.deploymentPool.execute(BpmnCompiler::warmUpCompiler);
    DataDirectory directory = null;
    try {
      directory =
          DataDirectory.open(
              settings.dataDirectory(),
              settings.nodeId(),
              settings.storage(),
              settings::findSoleReplicas,
              threads.loopPool.deferToIterationEnd(threads.logWriter),
              threads.readPool,
              threads.backgroundPool);
      LOG.info(
          directory.getLogStorage().getToken().isValid()
              ? "The freshness token is valid: the disk is as the last process here left it"
              : "The disk has no valid freshness token, so its replicas need all other voters");
      NodeProcess node = new NodeProcess(settings, threads, directory);
      node.confirmSavedDeliveries();
      LOG.info(
          "Node {} listens on {} {} TLS: gRPC {}, HTTP {}, cluster {}",
          settings.nodeId(),
          settings.host(),
          settings.security() == null ? "without" : "with",
          settings.grpcPort(),
          settings.httpPort(),
          settings.clusterPort());
      return node;
    } catch (IOException
        | UncheckedIOException
        | DataDirectoryException
        | UnknownFormatException failure) {
      threads.stop();
      if (directory != null) {
        directory.close();
      }
      throw new StartupException(String.valueOf(failure.getMessage()), failure);
    }
  }

  /** Waits for delivered jobs, hands over all leaderships, finishes calls and closes the files. */
  public void stop() {
    LOG.info("Stopping: waiting for delivered jobs");
    monitoring.reportStopping();
    warmUp.cancel();
    // Before the handover: if all nodes are stopping, none would take the leaderships.
    int jobCount = clientServer.drainJobs(shutdownGrace.toMillis());
    if (jobCount > 0) {
      LOG.warn("{} delivered jobs have not ended. Their workers must use another node", jobCount);
    }
    LOG.info("Stopping: handing over leaderships");
    CompletableFuture<Boolean> handedOver = new CompletableFuture<>();
    threads.loop.execute(
        () -> core.getReplicaLoops().handOverLeadership(() -> handedOver.complete(true)));
    handedOver.completeOnTimeout(false, handoverTimeoutMillis, TimeUnit.MILLISECONDS).join();
    history.stop();
    clientServer.shutdown(CLIENT_DRAIN_TIMEOUT_MILLIS);
    if (security != null) {
      security.accessServices().stop();
    }
    saveUnconfirmedDeliveries();
    network.close();
    threads.stop();
    directory.close();
    LOG.info("Stopped");
    stopped.countDown();
  }

  private void confirmSavedDeliveries() {
    List<Lease> leases = deliveryFile.readLeases();
    threads.loop.execute(() -> core.getGateway().confirmDeliveries(leases));
  }

  private void saveUnconfirmedDeliveries() {
    CompletableFuture<List<Lease>> leases = new CompletableFuture<>();
    threads.loop.execute(() ->
        leases.complete(
            shortensLeases ? core.getGateway().listUnconfirmedDeliveries() : List.of()));
    deliveryFile.writeLeases(leases.completeOnTimeout(List.of(), 1, TimeUnit.SECONDS).join());
  }

  public void awaitStop() throws InterruptedException {
    stopped.await();
  }

  private ClientServer startClientServer(
      NodeSettings settings,
      LoopContext context,
      NodeCore core,
      ProcessCache processes,
      Monitoring monitoring)
      throws IOException {
    ClientServerSettings serverSettings =
        new ClientServerSettings(
            settings.host(),
            settings.grpcPort(),
            settings.httpPort(),
            threads.clientLoops,
            security == null ? null : security.grpcContext(),
            security == null ? null : security.httpContext(),
            List.of(
                AdminService.createService(context.loop(), core),
                monitoring.getHealthService(),
                history.createService()),
            security == null ? GrpcAuthorizer.ALLOW_ALL : security.getAccessControl(),
            Stream.of(
                    monitoring.createRoutes(),
                    ConsoleFiles.createRoutes(
                        security == null ? null : security.accessServices().getConsoleLogin()),
                    List.of(
                        AccessControl.createIdentityRoute(
                            security == null ? null : security.getAccessControl())))
                .flatMap(List::stream)
                .toList(),
            security == null ? _ -> null : security.getAccessControl());
    ControlClient control =
        (request, timeoutMillis, callback) ->
            context
                .loop()
                .execute(
                    () -> core.getControlPlane().submitRequest(request, timeoutMillis, callback));
    return ClientServer.start(
        serverSettings,
        core.getGateway(),
        context,
        control,
        processes,
        core.getControlPlane().getDeploymentReader());
  }
}
