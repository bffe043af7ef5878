package io.tierflow.gateway.core;

import io.tierflow.gateway.call.CallObserver;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.ClusterHealth;
import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.gateway.call.GatewayStats;
import io.tierflow.gateway.call.IdempotencyKeys;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.gateway.event.SearchCalls;
import io.tierflow.gateway.jobs.JobBroker;
import io.tierflow.gateway.jobs.JobHandle;
import io.tierflow.gateway.jobs.JobHost;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.jobs.JobSettings;
import io.tierflow.gateway.jobs.PartitionLink;
import io.tierflow.gateway.jobs.PollRequest;
import io.tierflow.gateway.jobs.ResultAnnouncer;
import io.tierflow.gateway.placement.InstancePlacement;
import io.tierflow.gateway.query.HitConfirmation;
import io.tierflow.gateway.query.InstanceQueries;
import io.tierflow.gateway.query.RecordListings;
import io.tierflow.gateway.routing.AdmissionGates;
import io.tierflow.gateway.routing.CoreContext;
import io.tierflow.gateway.routing.PartitionChannel;
import io.tierflow.gateway.routing.RequestRouter;
import io.tierflow.gateway.routing.RoutingFailures;
import io.tierflow.protocol.Fencing;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.ResponseBatch;
import io.tierflow.protocol.schema.UnansweredResults;
import io.tierflow.protocol.schema.WorkerCounts;
import io.tierflow.runtime.LoopContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The gateway without its servers: a deterministic state machine, confined to the loop of its
 * context. Callbacks run on that loop in a later task, and may call the core again.
 */
public final class GatewayCore {
  /** The longest poll, and the longest wait for an instance's result. */
  public static final long MAX_WAIT_MILLIS = 24 * 3_600_000L;

  private final CoreContext context;
  private final RequestRouter router;
  private final RecordListings listings;
  private final InstanceQueries instanceQueries;
  private final ResultWaits resultWaits;
  private final SearchCalls searchCalls;
  private boolean isWarmingUp;
  private BooleanSupplier hasLease = () -> false;
  private volatile ClusterHealth clusterHealth = ClusterHealth.ALWAYS_HEALTHY;
  private final JobBroker jobs;
  private final ResultAnnouncer resultAnnouncer;
  private volatile Metadata metadata = Metadata.getDefaultInstance();

  /** The version that the router has, which may be ahead of {@link #metadata}. */
  private Metadata routingMetadata = Metadata.getDefaultInstance();

  public GatewayCore(LoopContext loopContext, GatewaySettings settings) {
    context = new CoreContext(loopContext, settings, this::flushRequests);
    router = new RequestRouter(context, this::handleLinkChange);
    searchCalls = new SearchCalls(loopContext, this::getRoutingMetadata, this::findClusterRefusal);
    listings = new RecordListings(context, router);
    instanceQueries = new InstanceQueries(context, router, listings);
    resultWaits = new ResultWaits(context, router);
    JobHost jobHost = new JobRouting(context, router, loopContext, this::getRoutingMetadata);
    resultAnnouncer = new ResultAnnouncer(jobHost);
    jobs =
        new JobBroker(
            jobHost,
            new JobSettings(
                settings.maxJobsPerStream(),
                settings.maxWorkers(),
                settings.maxRememberedLeases()));
  }

  public void onMetadata(Metadata newMetadata) {
    if (newMetadata.getIndex() >= metadata.getIndex()) {
      metadata = newMetadata;
      updateRouting(newMetadata);
    }
  }

  /**
   * Adopts only what need not be durable on this node: the slot map, the groups and the causal
   * context.
   */
  public void updateRouting(Metadata committed) {
    if (committed.getIndex() >= routingMetadata.getIndex()) {
      routingMetadata = committed;
      context.causalContext.mergeMetadata(committed);
      router.mergeMetadata(committed);
    }
  }

  public void onResponses(int fromNodeId, Envelope envelope) {
    ResponseBatch batch = envelope.getResponses();
    if (batch.getGatewayIncarnation() == context.incarnation) {
      context.causalContext.mergeEnvelope(envelope);
      router.handleResponses(fromNodeId, batch);
      jobs.handleEvents(batch);
    }
  }

  public void onUnansweredResults(UnansweredResults results) {
    results.getJobKeysList().forEach(jobs::recordAnnouncedResult);
  }

  public void onLeaderHint(LeaderHint hint) {
    router.mergeLeaderHint(hint);
  }

  public void onConnectionReset(int nodeId) {
    router.handleConnectionReset(nodeId);
    searchCalls.onConnectionReset(nodeId);
  }

  public void setLeaseCheck(BooleanSupplier check) {
    hasLease = check;
  }

  /**
   * Returns why the cluster's state is not the current one, as in a standby or after its promotion.
   */
  public @Nullable CallResult findClusterRefusal() {
    CallResult refusal = RoutingFailures.findClusterRefusal(routingMetadata);
    return refusal == null && lacksLease() ? RoutingFailures.NO_LEASE : refusal;
  }

  /** Whether this node must not serve until it has read the log archive's store again. */
  public boolean lacksLease() {
    BackupState backups = routingMetadata.getBackups();
    return Fencing.requiresLease(backups)
        && backups.getSuccessorClusterId() == 0
        && !hasLease.getAsBoolean();
  }

  public SearchCalls getSearchCalls() {
    return searchCalls;
  }

  /**
   * Sends a command to the partition that owns its slot, and retries it until {@code timeoutMillis}
   * or {@link Limits#MAX_RETRY_MILLIS} has passed.
   *
   * @param request has a slot and a command (see {@link Requests} and {@link InstancePlacement}),
   *     and a request id only if {@link IdempotencyKeys} set it
   */
  public void submitRequest(
      Request request,
      long timeoutMillis,
      @Nullable String idempotencyKey,
      ResultCallback callback) {
    if (request.hasGetInstance()) {
      instanceQueries.submitQuery(request, timeoutMillis, callback);
      return;
    }
    Request keyed = IdempotencyKeys.applyKey(request, idempotencyKey);
    if (keyed.hasCompleteUserTask() || keyed.hasUpdateUserTask() || keyed.hasSetVariables()) {
      resultWaits.changeTask(keyed, timeoutMillis, callback);
      return;
    }
    router.submitCall(
        keyed,
        timeoutMillis,
        HitConfirmation.wrapCallback(
            context, router, keyed, timeoutMillis, trackJobEnd(keyed, callback)));
  }

  /** Returns {@code callback}, extended to free the lease that {@code request} ends. */
  private ResultCallback trackJobEnd(Request request, ResultCallback callback) {
    if (!request.hasCompleteJob() && !request.hasFailJob() && !request.hasThrowError()) {
      return callback;
    }
    long jobKey = Requests.getTargetKey(request);
    Consumer<JobHost.CommandResult> deliveryTracker = jobs.trackJobEnd(request, jobKey);
    Consumer<JobHost.CommandResult> tracker =
        deliveryTracker == null ? resultAnnouncer.trackResult(jobKey) : deliveryTracker;
    ResultCallback tracked =
        result -> {
          tracker.accept(JobRouting.translateResult(result));
          callback.accept(result);
        };
    // The result of a delivery frees its lease, so it outlasts its client's cancellation.
    return deliveryTracker == null ? callback.deriveCallback(tracked) : tracked;
  }

  /** Submits a creation, and answers when the instance has ended or the timeout has expired. */
  public void createWithResult(Request request, long timeoutMillis, ResultCallback callback) {
    resultWaits.createWithResult(request, Math.min(timeoutMillis, MAX_WAIT_MILLIS), callback);
  }

  /**
   * Runs a list_incidents or list_user_tasks request across partitions, until its limit or the last
   * slot is reached. The result's page has {@code next_key} if more records may follow.
   */
  public void listRecords(Request request, long timeoutMillis, ResultCallback callback) {
    listings.listRecords(request, timeoutMillis, callback);
  }

  /** Opens a stream that survives leader changes. Returns null if there are too many workers. */
  public @Nullable JobHandle openJobStream(JobSelection selection, JobReceiver receiver) {
    return jobs.openStream(selection, receiver);
  }

  /**
   * Opens a poll for up to {@code maxJobs} jobs, at least 1. A negative {@code timeoutMillis} asks
   * only for jobs that exist already. Returns null if there are too many workers.
   */
  public @Nullable JobHandle pollJobs(
      JobSelection selection, int maxJobs, long timeoutMillis, JobReceiver receiver) {
    return pollJobs(selection, new PollRequest(maxJobs, timeoutMillis, MAX_WAIT_MILLIS), receiver);
  }

  /** Opens a poll whose client has a deadline. Returns null if there are too many workers. */
  public @Nullable JobHandle pollJobs(
      JobSelection selection, PollRequest request, JobReceiver receiver) {
    return jobs.openPoll(selection, request, receiver);
  }

  /**
   * Returns jobs that were passed to a receiver and that certainly did not reach its client. {@code
   * onReturned} runs once their partitions have answered.
   */
  public void returnJobs(List<LeasedJob> undeliveredJobs, Runnable onReturned) {
    jobs.returnJobs(undeliveredJobs, onReturned);
  }

  /** See {@link JobBroker#returnJobs(List, Runnable, JobReceiver)}. */
  public void returnJobs(
      List<LeasedJob> undeliveredJobs, Runnable onReturned, JobReceiver receiver) {
    jobs.returnJobs(undeliveredJobs, onReturned, receiver);
  }

  /** See {@link JobBroker#settleJobs}. */
  public void settleJobs(List<LeasedJob> assignedJobs) {
    jobs.settleJobs(assignedJobs);
  }

  /**
   * Answers all polls, closes all streams and withdraws all demand. Calls are still served. A later
   * worker is refused through its receiver.
   */
  public void stopJobDelivery() {
    jobs.shutDown();
  }

  public WorkerCounts getWorkerCounts() {
    int streamCount = jobs.getStreamCount();
    return WorkerCounts.newBuilder()
        .setStreamCount(streamCount)
        .setPollCount(jobs.getWorkerCount() - streamCount)
        .build();
  }

  /** Makes streams and polls reconnect, so that a load balancer can send them to other nodes. */
  public void relocateWorkers(WorkerCounts counts) {
    jobs.relocateWorkers(true, counts.getStreamCount());
    jobs.relocateWorkers(false, counts.getPollCount());
  }

  /** Returns whether a worker's result could reach any partition. */
  public boolean hasServingPartition() {
    return jobs.hasServingSession();
  }

  /** Returns whether calls are refused with {@link RoutingFailures#NOT_JOINED}. */
  public boolean isJoinOverdue() {
    return router.isJoinOverdue();
  }

  public boolean isJobDeliveryStopped() {
    return jobs.isShutDown();
  }

  /** Returns the jobs that this gateway has delivered, and that are not known to have ended. */
  public int getUnfinishedJobCount() {
    return jobs.getUnfinishedJobCount();
  }

  /**
   * Call at the end of a shutdown. The next process passes the result to {@link
   * #confirmDeliveries}.
   */
  public List<Lease> listUnconfirmedDeliveries() {
    return jobs.listUnconfirmedDeliveries();
  }

  /** Makes {@code leases} last until their deadlines, although their gateway has stopped. */
  public void confirmDeliveries(List<Lease> leases) {
    jobs.confirmDeliveries(leases);
  }

  /** Ends every pending call as if its timeout had expired. */
  public void expirePendingCalls() {
    router.expireCalls();
  }

  /** Returns whether no call is pending or due, and no serving partition may still push a job. */
  public boolean isIdle() {
    return router.getCallCount() == 0
        && !jobs.hasUnsettledSession()
        && !jobs.hasUnsentConfirmation();
  }

  /** Returns the newest metadata. Thread-safe. */
  public Metadata getMetadata() {
    return metadata;
  }

  /**
   * A call may use a feature only if this is at least the level that introduced it. Thread-safe.
   */
  public int getFeatureLevel() {
    return context.causalContext.getFeatureLevel();
  }

  /** Returns the newest committed members, groups and slot map. It may lack the deployments. */
  public Metadata getRoutingMetadata() {
    return routingMetadata;
  }

  /** Thread-safe. */
  public AdmissionGates getAdmissionGates() {
    return context.gates;
  }

  /** Thread-safe. */
  public GatewaySettings getSettings() {
    return context.settings;
  }

  /** Returns the newest known leader, which may be newer than the metadata's record. */
  public @Nullable LeaderHint getLeader(int partitionId) {
    return router.getLeader(partitionId);
  }

  public void setCallObserver(CallObserver observer) {
    context.callObserver = observer;
  }

  public GatewayStats getStats() {
    long gateRefusalCount = context.gates.getRefusalCount();
    return new GatewayStats(
        router.getCallCount(),
        jobs.getWorkerCount(),
        context.submittedCallCount + gateRefusalCount,
        context.refusedCallCount + gateRefusalCount,
        context.unavailableCallCount,
        context.resentCallCount,
        context.unknownOutcomeCount,
        jobs.getDeliveredJobCount(),
        jobs.getReturnedJobCount());
  }

  private void handleLinkChange(PartitionChannel channel) {
    PartitionLink link = new JobRouting.ChannelLink(context, channel);
    jobs.handleLinkChange(link);
    resultAnnouncer.handleLinkChange(link);
  }

  private void flushRequests() {
    jobs.prepareDemands();
    router.flushChannels();
  }

  public void setClusterHealth(ClusterHealth health) {
    clusterHealth = health;
  }

  /** Thread-safe. */
  public ClusterHealth getClusterHealth() {
    return clusterHealth;
  }

  public void setWarmingUp(boolean warmingUp) {
    if (isWarmingUp && !warmingUp) {
      router.expectReturningClients();
    }
    isWarmingUp = warmingUp;
  }

  public boolean isWarmingUp() {
    return isWarmingUp;
  }
}
