package io.tierflow.engine.job;

import com.google.protobuf.ByteString;
import io.tierflow.engine.EngineHost;
import io.tierflow.engine.GatewayId;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.background.DueIndex;
import io.tierflow.engine.background.SlotProbe;
import io.tierflow.engine.schema.ElementRef;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.state.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyValue;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Matches the gateways' demand with jobs. Only job types with recent demand have a queue, so the
 * heap does not grow with the types that models compute.
 */
public final class JobDispatcher implements SlotProbe.ProbedIndex {
  private static final long QUEUE_RETENTION_MILLIS = 300_000;
  private static final int MAX_LOCATION_COUNT = 16_384;
  private static final int MAX_UNSERVED_TYPES = 1_024;

  /** Leases the job of a backlog entry to {@code consumer}, unless the entry is stale. */
  @FunctionalInterface
  public interface BacklogHandler {
    void leaseJob(Transaction transaction, KeyValue entry, JobConsumer consumer);
  }

  private final EngineHost host;
  private final BacklogHandler handler;
  private final LeaseOffers leaseOffers;
  private final Map<GatewayId, GatewayRegistration> registrations = new LinkedHashMap<>();
  private final Map<String, JobQueue> queues = new LinkedHashMap<>();

  /** The owned slots that have had a backlog of any type. A new queue scans only these. */
  private final BitSet backlogSlots = new BitSet();

  /** For metrics: the backlog of types without a queue, as far as this term has seen it. */
  private final Map<String, Integer> unservedJobCounts = new HashMap<>();

  /** The instances of recently pushed jobs by job key, which saves their commands a cold read. */
  private final SequencedMap<Long, InstanceRef> jobLocations = new LinkedHashMap<>();

  /** The acquired slots for which {@link #backlogSlots} is not yet known. */
  private final BitSet unprobedSlots = new BitSet();

  public JobDispatcher(EngineHost host, DueIndex leases, BacklogHandler handler) {
    this.host = host;
    this.handler = handler;
    this.leaseOffers = new LeaseOffers(host, leases);
  }

  public static ByteString createBacklogKey(int slot, String type, long sequence) {
    return RecordKind.BACKLOG.startKey(slot).addString(type).addLong(sequence).build();
  }

  /**
   * Returns a consumer for a job that would otherwise join the backlog, or null if the backlog
   * needs all credit.
   *
   * @param reserved the consumers to which the current transaction has leased jobs of this type
   */
  public @Nullable JobConsumer selectConsumer(String type, List<JobConsumer> reserved) {
    JobQueue queue = queues.get(type);
    return queue == null || queue.getSpareCredit() <= reserved.size()
        ? null
        : queue.selectConsumer(reserved);
  }

  /** Spends one credit and pushes the job once {@code transaction} has succeeded. */
  public void pushJob(
      Transaction transaction, JobConsumer consumer, LeasedJob.Builder job, InstanceRef instance) {
    transaction.runAfterSuccess(() -> {
      jobLocations.put(job.getLease().getJobKey(), instance);
      if (jobLocations.size() > MAX_LOCATION_COUNT) {
        jobLocations.pollFirstEntry();
      }
      getQueue(consumer.subscription.getJobType()).pushJob(consumer, job);
    });
  }

  /** Returns the instance of a job that this engine pushed recently, or null. */
  public @Nullable InstanceRef findJobLocation(long jobKey) {
    return jobLocations.get(jobKey);
  }

  public void removeJobLocation(Transaction transaction, long jobKey) {
    transaction.runAfterSuccess(() -> jobLocations.remove(jobKey));
  }

  /** Appends a job to the backlog of its type. {@code sequence} is a newly generated key. */
  public void addToBacklog(Transaction transaction, String type, long sequence, ElementRef job) {
    int slot = transaction.getSlot();
    KeyValue entry = new KeyValue(createBacklogKey(slot, type, sequence), job.toByteString());
    transaction.put(entry.key(), entry.value());
    transaction.runAfterSuccess(() -> {
      backlogSlots.set(slot);
      JobQueue queue = queues.get(type);
      if (queue != null) {
        queue.addEntry(slot, entry);
      } else {
        countUnservedJobs(type, 1);
      }
    });
  }

  public long estimateBacklog() {
    return queues.values().stream().mapToLong(JobQueue::estimateBacklog).sum()
        + unservedJobCounts.values().stream().mapToLong(Integer::longValue).sum();
  }

  private void countUnservedJobs(String type, int jobCount) {
    if (jobCount > 0 && unservedJobCounts.size() < MAX_UNSERVED_TYPES) {
      unservedJobCounts.merge(type, jobCount, Integer::sum);
    }
  }

  public void updateDemand(GatewayId gateway, JobDemand demand) {
    GatewayRegistration registration = registrations.get(gateway);
    if (demand.getTerm() != host.getTerm()) {
      return;
    }
    if (registration == null || demand.getRegistration() > registration.number) {
      registration = registerGateway(gateway, demand.getRegistration());
    }
    if (demand.getRegistration() < registration.number
        || demand.getSequence() < registration.demandSequence) {
      return;
    }
    registration.demandSequence = demand.getSequence();
    registration.recordRefresh(demand.getExtraTimeoutMillis());
    registration.isSyncRequested |= demand.getRequestSync();
    replaceConsumers(registration, demand.getSubscriptionsList());
    for (JobConsumer consumer : registration.consumers.values()) {
      getQueue(consumer.subscription.getJobType()).dispatchJobs();
    }
    answerSyncRequest(registration);
  }

  public void suspendDemand(int nodeId) {
    registrations.values().stream()
        .filter(registration -> registration.gateway.nodeId() == nodeId)
        .forEach(this::dropDemand);
  }

  public void acquireSlots(SlotRange slots) {
    unprobedSlots.set(slots.getStart(), slots.getEnd());
    leaseOffers.offerLeases(registrations.values(), slots);
  }

  @Override
  public void onSlotProbed(int slot, ByteString firstKey) {
    unprobedSlots.clear(slot);
    if (SlotProbe.mayHaveEntries(firstKey, RecordKind.BACKLOG)) {
      backlogSlots.set(slot);
      queues.values().forEach(queue -> queue.addSlot(slot));
    }
  }

  @Override
  public void onBatchProbed() {
    leaseOffers.startPass();
    queues.values().forEach(JobQueue::dispatchJobs);
    answerSyncRequests();
  }

  public void releaseSlots(SlotRange slots) {
    backlogSlots.clear(slots.getStart(), slots.getEnd());
    unprobedSlots.clear(slots.getStart(), slots.getEnd());
    queues.values().forEach(queue -> queue.releaseSlots(slots));
  }

  public void onTick() {
    leaseOffers.startPass();
    long nowMillis = host.getMonotonicMillis();
    for (GatewayRegistration registration : registrations.values()) {
      if (registration.isRefreshOverdue(nowMillis)) {
        dropDemand(registration);
      }
    }
    for (JobQueue queue : queues.values()) {
      if (!queue.consumers.isEmpty()) {
        queue.lastUsedMillis = nowMillis;
      }
    }
    queues
        .entrySet()
        .removeIf(entry -> {
          boolean isExpired = nowMillis - entry.getValue().lastUsedMillis > QUEUE_RETENTION_MILLIS;
          if (isExpired) {
            countUnservedJobs(entry.getKey(), entry.getValue().estimateBacklog());
          }
          return isExpired;
        });
    answerSyncRequests();
  }

  private GatewayRegistration registerGateway(GatewayId gateway, long number) {
    for (GatewayRegistration old : List.copyOf(registrations.values())) {
      // A late demand of a dead incarnation must not evict the node's live one.
      if (old.gateway.equals(gateway)
          || (old.isExpired && old.gateway.nodeId() == gateway.nodeId() && isAbandoned(old))) {
        detachConsumers(old);
        old.isReplaced = true;
        registrations.remove(old.gateway);
      }
    }
    GatewayRegistration registration = new GatewayRegistration(host, gateway, number);
    registrations.put(gateway, registration);
    leaseOffers.offerLeases(List.of(registration), Slots.createRange(0, Slots.COUNT));
    return registration;
  }

  private boolean isAbandoned(GatewayRegistration registration) {
    return host.getMonotonicMillis() - registration.refreshedAtMillis > QUEUE_RETENTION_MILLIS;
  }

  private void replaceConsumers(
      GatewayRegistration registration, List<JobSubscription> subscriptions) {
    detachConsumers(registration);
    registration.isExpired = false;
    Map<Long, JobConsumer> previous = new HashMap<>(registration.consumers);
    registration.consumers.clear();
    for (JobSubscription subscription : subscriptions) {
      JobConsumer consumer = previous.get(subscription.getSubscriptionId());
      if (consumer == null) {
        consumer = new JobConsumer(registration, subscription);
      }
      consumer.subscription = subscription;
      registration.consumers.put(subscription.getSubscriptionId(), consumer);
      getQueue(subscription.getJobType()).consumers.add(consumer);
    }
  }

  private void dropDemand(GatewayRegistration registration) {
    registration.requestRefresh();
    detachConsumers(registration);
  }

  private void detachConsumers(GatewayRegistration registration) {
    if (!registration.isExpired) {
      registration.isExpired = true;
      for (JobConsumer consumer : registration.consumers.values()) {
        getQueue(consumer.subscription.getJobType()).consumers.remove(consumer);
      }
    }
  }

  private JobQueue getQueue(String type) {
    JobQueue queue = queues.get(type);
    if (queue == null) {
      queue = new JobQueue(host, type, handler, this::answerSyncRequests);
      queue.lastUsedMillis = host.getMonotonicMillis();
      backlogSlots.stream().forEach(queue::addSlot);
      queues.put(type, queue);
      unservedJobCounts.remove(type);
    }
    return queue;
  }

  private void answerSyncRequests() {
    registrations.values().forEach(this::answerSyncRequest);
  }

  private void answerSyncRequest(GatewayRegistration registration) {
    if (!registration.isSyncRequested || registration.isExpired || !unprobedSlots.isEmpty()) {
      return;
    }
    for (JobConsumer consumer : registration.consumers.values()) {
      if (!getQueue(consumer.subscription.getJobType()).isBacklogKnown()) {
        return;
      }
    }
    registration.isSyncRequested = false;
    registration.sendEvent(JobEvent.newBuilder().setSynced(registration.demandSequence));
  }
}
