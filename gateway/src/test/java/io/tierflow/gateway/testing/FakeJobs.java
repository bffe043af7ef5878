package io.tierflow.gateway.testing;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.EmptyBacklog;
import io.tierflow.protocol.schema.JobBacklog;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeaseOffer;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The engine's side of the job protocol, for jobs of type {@link #TYPE}. Leases never expire. */
public final class FakeJobs {
  public static final String TYPE = "print-label";
  public static final ProcessDefinition DEFINITION =
      ProcessDefinition.newBuilder()
          .setProcessId("shipment")
          .setVersion(1)
          .setDefinitionKey(7)
          .build();

  private static final class Job {
    long key;
    ByteString variables = ByteString.EMPTY;
    @Nullable Lease lease;
    long incarnation;
    long createdMillis;
    @Nullable Registration registration;
  }

  private record SessionId(int partitionId, long incarnation) {}

  private static final class Registration {
    SessionId id;
    int gatewayNodeId;
    JobDemand demand;
    long eventSequence;
    long lastLeaseSequence;
    final Map<Long, Long> issuedCounts = new HashMap<>();
    final Set<Long> backloggedIds = new HashSet<>();
    final Map<Long, EmptyBacklog> confirmations = new HashMap<>();
    final List<JobEvent> events = new ArrayList<>();

    void addEvent(JobEvent.Builder event) {
      events.add(
          event.setRegistration(demand.getRegistration()).setSequence(++eventSequence).build());
    }
  }

  /** The leases that a ReturnJob ended. */
  public final Set<Long> returnedLeaseIds = ConcurrentHashMap.newKeySet();

  public final Set<Long> confirmedLeaseIds = ConcurrentHashMap.newKeySet();

  public final Map<Long, String> workerByJobKey = new ConcurrentHashMap<>();

  /** Whether the jobs have events. */
  public boolean recordsWorker;

  private final FakeCluster cluster;
  private final Supplier<Long> clockMillis;
  private final Map<Long, Job> jobsByKey = new LinkedHashMap<>();
  private final Set<Job> waitingJobs = new LinkedHashSet<>();
  private final Map<SessionId, Registration> registrations = new LinkedHashMap<>();
  private long counter = Keys.FIRST_COUNTER;

  FakeJobs(FakeCluster cluster, Supplier<Long> clockMillis) {
    this.cluster = cluster;
    this.clockMillis = clockMillis;
  }

  public long createJob(int slot, String variables) {
    long key = addJob(slot, variables);
    leaseJobs();
    return key;
  }

  /** Creates the jobs of one commit, whose leases share a batch. */
  public void createJobs(int slot, int count) {
    for (int index = 0; index < count; index++) {
      addJob(slot, "");
    }
    leaseJobs();
  }

  private long addJob(int slot, String variables) {
    Job job = new Job();
    job.key = Keys.createKey(slot, ++counter);
    job.variables = ByteString.copyFromUtf8(variables);
    job.createdMillis = clockMillis.get();
    jobsByKey.put(job.key, job);
    waitingJobs.add(job);
    return job.key;
  }

  public int getJobCount() {
    return jobsByKey.size();
  }

  public int getLeasedCount() {
    return jobsByKey.size() - waitingJobs.size();
  }

  /** Returns the credit that all partitions hold. */
  public long getUnusedCredit() {
    long credit = 0;
    for (Registration registration : registrations.values()) {
      for (JobSubscription subscription : registration.demand.getSubscriptionsList()) {
        credit +=
            Math.max(
                0,
                subscription.getIssueLimit()
                    - registration.issuedCounts.getOrDefault(subscription.getSubscriptionId(), 0L));
      }
    }
    return credit;
  }

  /** Returns whether a gateway has sent a demand after it received a job. */
  public boolean hasReportedReceipt() {
    return registrations.values().stream()
        .anyMatch(registration -> registration.demand.getReceivedBytes() > 0);
  }

  /** Returns whether a gateway may still return a job, according to its last demand. */
  public boolean hasUnsettledLeases() {
    return registrations.values().stream()
        .anyMatch(registration ->
            registration.demand.getSettledEventSequence() < registration.lastLeaseSequence);
  }

  void dropRegistrations(int partitionId) {
    registrations.keySet().removeIf(id -> id.partitionId() == partitionId);
  }

  void updateDemand(int partitionId, int gatewayNodeId, long incarnation, JobDemand demand) {
    SessionId id = new SessionId(partitionId, incarnation);
    Registration registration = registrations.get(id);
    if (registration == null || demand.getRegistration() > registration.demand.getRegistration()) {
      registration = new Registration();
      registration.id = id;
      registration.gatewayNodeId = gatewayNodeId;
      registration.demand = demand;
      registrations.put(id, registration);
      offerLeases(registration);
    } else if (demand.getRegistration() < registration.demand.getRegistration()
        || demand.getSequence() < registration.demand.getSequence()) {
      return;
    }
    registration.demand = demand;
    serveRegistration(registration);
    if (demand.getRequestSync()) {
      registration.addEvent(JobEvent.newBuilder().setSynced(demand.getSequence()));
    }
  }

  void offerLeases(int partitionId) {
    registrations.values().stream()
        .filter(registration -> registration.id.partitionId() == partitionId)
        .forEach(this::offerLeases);
  }

  private void offerLeases(Registration registration) {
    LeaseOffer.Builder offer = LeaseOffer.newBuilder();
    for (Job job : jobsByKey.values()) {
      if (job.lease != null
          && job.incarnation == registration.id.incarnation()
          && isOwned(job, registration)) {
        offer.addLeases(job.lease);
      }
    }
    registration.addEvent(JobEvent.newBuilder().setOffer(offer));
  }

  void leaseJobs() {
    registrations.values().forEach(this::serveRegistration);
    for (Registration registration : registrations.values()) {
      if (!registration.events.isEmpty()) {
        cluster.sendEvents(
            registration.id.partitionId(),
            registration.gatewayNodeId,
            registration.id.incarnation(),
            registration.events);
        registration.events.clear();
      }
    }
  }

  private void serveRegistration(Registration registration) {
    for (JobSubscription subscription : registration.demand.getSubscriptionsList()) {
      long id = subscription.getSubscriptionId();
      boolean hasBacklog = false;
      long oldestMillis = 0;
      int limitBytes = subscription.getMaxPayloadBytes();
      Iterator<Job> jobs = waitingJobs.iterator();
      while (subscription.getJobType().equals(TYPE) && jobs.hasNext() && !hasBacklog) {
        Job job = jobs.next();
        if (isOwned(job, registration) && (limitBytes == 0 || job.variables.size() <= limitBytes)) {
          oldestMillis = job.createdMillis;
          hasBacklog =
              registration.issuedCounts.getOrDefault(id, 0L) >= subscription.getIssueLimit();
          if (!hasBacklog) {
            jobs.remove();
            leaseJob(job, registration, subscription);
          }
        }
      }
      if (!hasBacklog && subscription.getHasShortPoll()) {
        confirmEmptyBacklog(registration, id, limitBytes);
      }
      if (hasBacklog ? registration.backloggedIds.add(id) : registration.backloggedIds.remove(id)) {
        registration.addEvent(
            JobEvent.newBuilder()
                .setBacklog(
                    JobBacklog.newBuilder()
                        .setSubscriptionId(id)
                        .setHasBacklog(hasBacklog)
                        .setOldestMillis(oldestMillis)));
      }
    }
  }

  private void confirmEmptyBacklog(Registration registration, long subscriptionId, int limitBytes) {
    EmptyBacklog.Builder evidence =
        EmptyBacklog.newBuilder()
            .setSubscriptionId(subscriptionId)
            .setDemandSequence(registration.demand.getSequence())
            .setMaxPayloadBytes(limitBytes);
    EmptyBacklog scope = evidence.build();
    if (scope.equals(registration.confirmations.put(subscriptionId, scope))) {
      return;
    }
    for (int start = 0, end = 1; start < Slots.COUNT; end++) {
      if (end == Slots.COUNT || cluster.getOwner(end) != cluster.getOwner(start)) {
        if (cluster.getOwner(start) == registration.id.partitionId()) {
          evidence.addSlots(Slots.createRange(start, end));
        }
        start = end;
      }
    }
    registration.addEvent(JobEvent.newBuilder().setEmptyBacklog(evidence));
  }

  private void leaseJob(Job job, Registration registration, JobSubscription subscription) {
    registration.issuedCounts.merge(subscription.getSubscriptionId(), 1L, Long::sum);
    job.incarnation = registration.id.incarnation();
    job.registration = registration;
    job.lease =
        Lease.newBuilder()
            .setJobKey(job.key)
            .setLeaseId(++counter)
            .setDeadlineMillis(clockMillis.get() + subscription.getTimeoutMillis())
            .build();
    registration.addEvent(
        JobEvent.newBuilder()
            .setLeased(
                LeasedJob.newBuilder()
                    .setSubscriptionId(subscription.getSubscriptionId())
                    .setLease(job.lease)
                    .setDefinition(DEFINITION)
                    .setInstanceKey(job.key - 1)
                    .setElementInstanceKey(job.key)
                    .setElementId("task")
                    .setRetries(3)
                    .setRecordsWorker(recordsWorker)
                    .setVariables(job.variables)));
    registration.lastLeaseSequence = registration.eventSequence;
  }

  private boolean isOwned(Job job, Registration registration) {
    return cluster.getOwner(Keys.getSlot(job.key)) == registration.id.partitionId();
  }

  /** Returns null if the command is not one that this class models. */
  Response.@Nullable Status executeCommand(Request request) {
    if (request.hasCompleteJob()) {
      Job job = jobsByKey.remove(request.getCompleteJob().getJobKey());
      waitingJobs.remove(job);
      if (job != null && job.lease != null && isOwned(job, job.registration)) {
        job.registration.addEvent(JobEvent.newBuilder().setEnded(job.lease));
      }
      return job == null ? Response.Status.NOT_FOUND : Response.Status.OK;
    }
    if (request.hasUpdateJob() && !request.hasRequestId()) {
      if (request.getUpdateJob().getConfirmDelivery()) {
        confirmedLeaseIds.add(request.getUpdateJob().getLeaseId());
      }
      if (!request.getUpdateJob().getWorker().isEmpty()) {
        workerByJobKey.put(request.getUpdateJob().getJobKey(), request.getUpdateJob().getWorker());
      }
      return jobsByKey.containsKey(request.getUpdateJob().getJobKey())
          ? Response.Status.OK
          : Response.Status.NOT_FOUND;
    }
    if (request.hasReturnJob()) {
      Job job = jobsByKey.get(request.getReturnJob().getJobKey());
      if (job != null
          && job.lease != null
          && job.lease.getLeaseId() == request.getReturnJob().getLeaseId()) {
        returnedLeaseIds.add(job.lease.getLeaseId());
        job.lease = null;
        waitingJobs.add(job);
      }
      return Response.Status.OK;
    }
    return null;
  }
}
