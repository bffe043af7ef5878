package io.tierflow.engine.execution.job;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.JobDefinition;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.event.EventRecorder;
import io.tierflow.engine.execution.Durations;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.job.JobConsumer;
import io.tierflow.engine.job.JobDispatcher;
import io.tierflow.engine.schema.BacklogEntry;
import io.tierflow.engine.schema.ElementRef;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.JobRecord;
import io.tierflow.engine.schema.LeaseRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.UnverifiedDowntime;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The states of a job. Each state has one index entry: the backlog, the lease index, a backoff task
 * or an incident. A job that becomes activatable gets its entry at the end of the transaction,
 * which is a lease if a gateway has credit.
 */
public final class Jobs {
  private static final int MAX_DIRECT_LEASE_COUNT = 64;

  private final FlowContext execution;
  private Set<Element> activatable = Set.of();
  private int pushedBytes;

  public Jobs(FlowContext execution) {
    this.execution = execution;
  }

  /** Returns the live element that has the job, or null. */
  public @Nullable Element findJob(long jobKey) {
    InstanceRef location = execution.getServices().jobDispatcher().findJobLocation(jobKey);
    if (location != null && Keys.getSlot(jobKey) == execution.getTransaction().getSlot()) {
      // Once the instance is loaded, resolving the key reads no key record.
      execution.getState().findInstance(location);
    }
    Element element = execution.getState().findLiveElement(jobKey);
    return element != null && element.getDetails().hasJob() ? element : null;
  }

  /** Creates the element's job. An empty {@code headersJson} selects the headers of the model. */
  public void createJob(Element element, JobDefinition definition, String headersJson)
      throws StepFailure {
    createJob(element, definition, JobRecord.newBuilder().setHeadersJson(headersJson));
  }

  /** Creates the element's job from {@code job}, which lacks the type and the retries. */
  public void createJob(Element element, JobDefinition definition, JobRecord.Builder job)
      throws StepFailure {
    String type = execution.getEvents().evaluateName(element, "job type", definition.type());
    long nowMillis = execution.getTimeMillis();
    int retries =
        StepFailure.evaluateOrFail(
            () -> definition.retries().evaluateInteger(element.getVariables(), nowMillis));
    element.indexKey();
    if (element.getInstance().needsKeyBlock()) {
      // A retry of a completion may no longer find the instance.
      execution.getServices().requestRecords().moveCompletions(execution, element.getInstance());
      element.getInstance().startKeyBlock();
    }
    element.editDetails().setJob(job.setType(type).setRetries(retries));
    execution.getState().getBudget().chargeBytes(job.getHeadersJson().length());
    execution.getEventRecorder().recordJob(element, Job.State.CREATED);
    addActivatable(element);
  }

  /** Ends the job's lease, backoff or failure, and offers the job to workers again. */
  public void activateJob(Element element) {
    changeState(element, JobRecord.State.ACTIVATABLE).clearWaitingSinceMillis();
    addActivatable(element);
  }

  /** Tells the gateway that delivered the job that its worker no longer has it. */
  public void releaseWorker(long jobKey) {
    execution.getServices().jobDispatcher().endLease(execution.getTransaction(), jobKey);
  }

  /** Ends a lease that no worker has got. The job keeps its age in the backlog. */
  public void revokeLease(Element element) {
    changeState(element, JobRecord.State.ACTIVATABLE);
    addActivatable(element);
  }

  /** Revokes the lease {@code leaseId}, unless it has ended. */
  public void revokeLease(long jobKey, long leaseId) {
    Element element = findJob(jobKey);
    if (element != null && isInState(element, JobRecord.State.LEASED, leaseId)) {
      String type = element.getDetails().getJob().getType();
      execution.getServices().jobDispatcher().recordReturn(execution.getTransaction(), type);
      revokeLease(element);
    }
  }

  public void delayJob(Element element, long backoffMillis) {
    JobRecord.Builder job = changeState(element, JobRecord.State.BACKING_OFF);
    long dueMillis = addDuration(backoffMillis);
    recordDuration(element, backoffMillis);
    job.setDeadlineMillis(dueMillis)
        .setWaitingSinceMillis(execution.getServices().host().getTimeMillis());
    execution
        .getServices()
        .jobDispatcher()
        .addBackoff(execution.getTransaction(), element.getKey());
    execution.getDueTasks().scheduleJobBackoff(element, dueMillis);
  }

  /** Ends the due backoff of {@code element}, unless it must be postponed. */
  public void expireBackoff(Element element) {
    long dueMillis = element.getDetails().getJob().getDeadlineMillis();
    long postponedMillis = dueMillis + takePostponementMillis(element);
    if (postponedMillis > execution.getTimeMillis()) {
      element.editDetails().getJobBuilder().setDeadlineMillis(postponedMillis);
      execution.getDueTasks().scheduleJobBackoff(element, postponedMillis);
    } else {
      activateJob(element);
    }
  }

  public void failJob(Element element, ErrorType type, String message) {
    failJob(element, type, "", message);
  }

  /** {@code errorCode} is that of a thrown error which nothing has caught. */
  public void failJob(Element element, ErrorType type, String errorCode, String message) {
    execution.getEventRecorder().recordJob(element, Job.State.FAILED, errorCode, message);
    changeState(element, JobRecord.State.FAILED);
    execution.getIncidents().raiseIncident(element, type, message);
  }

  /** Moves the deadline of the job's lease, which is then no longer offered to its gateway. */
  public void extendLease(Element element, long timeoutMillis) {
    long leaseId = element.getDetails().getJob().getSequence();
    recordDuration(element, timeoutMillis);
    moveLease(element, LeaseRecord.newBuilder().setLeaseId(leaseId), timeoutMillis);
  }

  void moveLease(Element element, LeaseRecord.Builder lease, long timeoutMillis) {
    // The lease continues, so this does not go through changeState, which would report its end.
    execution.getServices().leases().delete(execution.getTransaction(), createLeaseKey(element));
    putLease(element, lease, timeoutMillis);
  }

  /** Leases the job of a backlog entry, unless it has left the backlog since the entry was read. */
  public void leaseFromBacklog(KeyValue entry, JobConsumer consumer) {
    Element element =
        execution.getState().findElement(Records.parseRecord(ElementRef.parser(), entry.value()));
    if (isInState(element, JobRecord.State.ACTIVATABLE, KeyBuilder.readLastLong(entry.key()))) {
      if (execution
          .getSubscriptionBarrier()
          .acceptsInput(requireNonNull(element).getInstance(), null)) {
        if (!leaseJob(element, consumer)) {
          JobDispatcher dispatcher = execution.getServices().jobDispatcher();
          dispatcher.recordSkippedJob(execution.getTransaction(), consumer, entry);
        }
      } else {
        String type = element.getDetails().getJob().getType();
        execution
            .getServices()
            .jobDispatcher()
            .recordHeldJob(execution.getTransaction(), type, entry.key());
        HeldJob.holdJob(execution, element, consumer);
      }
    }
  }

  /**
   * Makes the job of a due lease entry activatable, unless that lease has ended or changed, or must
   * be postponed. A shortened lease is not postponed.
   */
  void expireLease(KeyValue entry) {
    Element element = findLeasedJob(entry);
    if (element == null) {
      return;
    }
    LeaseRecord.Builder lease =
        Records.parseRecord(LeaseRecord.parser(), entry.value()).toBuilder();
    long postponementMillis = takePostponementMillis(element);
    long remainingMillis =
        DueIndex.getDueMillis(entry.key()) + postponementMillis - execution.getTimeMillis();
    if (remainingMillis > 0 && !lease.hasOriginalDeadlineMillis()) {
      lease.setPostponementMillis(lease.getPostponementMillis() + postponementMillis);
      moveLease(element, lease, remainingMillis);
    } else {
      execution.getEventRecorder().recordJob(element, Job.State.TIMED_OUT);
      // It queues behind the others, or a job that always times out would keep them waiting.
      activateJob(element);
    }
  }

  /** Returns the job of a lease entry, or null if that lease has ended or changed. */
  @Nullable Element findLeasedJob(KeyValue entry) {
    LeaseRecord lease = Records.parseRecord(LeaseRecord.parser(), entry.value());
    Element element = execution.getState().findElement(lease.getJob());
    return element != null
            && isInState(element, JobRecord.State.LEASED, lease.getLeaseId())
            && element.getDetails().getJob().getDeadlineMillis()
                == DueIndex.getDueMillis(entry.key())
        ? element
        : null;
  }

  /** Returns whether {@code element} is live and its job has this state and sequence. */
  public static boolean isInState(@Nullable Element element, JobRecord.State state, long sequence) {
    return element != null
        && element.getDetails().hasJob()
        && element.getDetails().getJob().getState() == state
        && element.getDetails().getJob().getSequence() == sequence
        && element.isLive();
  }

  public void deleteJob(Element element) {
    if (element.getDetails().hasJob()) {
      execution.getEventRecorder().recordJob(element, Job.State.CANCELED);
      if (element.getDetails().getJob().getState() == JobRecord.State.LEASED) {
        execution
            .getServices()
            .jobDispatcher()
            .cancelLease(execution.getTransaction(), element.getKey());
      }
      deleteIndexEntry(element);
      element.editDetails().clearJob();
    }
  }

  public void dispatchActivatableJobs() {
    if (activatable.isEmpty()) {
      return;
    }
    JobDispatcher dispatcher = execution.getServices().jobDispatcher();
    Map<String, List<JobConsumer>> reservedByType = new HashMap<>();
    int leaseCount = 0;
    for (Element element : List.copyOf(activatable)) {
      JobRecord.Builder job = element.editDetails().getJobBuilder();
      List<JobConsumer> reserved =
          reservedByType.computeIfAbsent(job.getType(), _ -> new ArrayList<>());
      boolean mayLease =
          execution.getStepGuard().allowsStep()
              && leaseCount < MAX_DIRECT_LEASE_COUNT
              && pushedBytes < Limits.BATCH_BYTES;
      JobConsumer consumer =
          mayLease
                  && element.isLive()
                  && execution.getSubscriptionBarrier().isSettled(element.getInstance())
              ? dispatcher.selectConsumer(job.getType(), reserved)
              : null;
      if (consumer == null) {
        addToBacklog(element);
      } else {
        leaseCount++;
        reserved.add(consumer);
        leaseJob(element, consumer);
      }
    }
  }

  private void addActivatable(Element element) {
    if (activatable.isEmpty()) {
      activatable = new LinkedHashSet<>(2);
    }
    activatable.add(element);
  }

  private void addToBacklog(Element element) {
    Transaction transaction = execution.getTransaction();
    JobRecord.Builder job = element.editDetails().getJobBuilder();
    if (job.getWaitingSinceMillis() == 0) {
      job.setSequence(transaction.generateKey())
          .setWaitingSinceMillis(execution.getServices().host().getTimeMillis());
    } else {
      // The job's key precedes the sequences of all jobs that were created after it.
      job.setSequence(element.getKey());
    }
    BacklogEntry entry =
        BacklogEntry.newBuilder()
            .setInstance(element.getRef().getInstance())
            .setElementKey(element.getRef().getElementKey())
            .setSinceMillis(job.getWaitingSinceMillis())
            .build();
    execution
        .getServices()
        .jobDispatcher()
        .addToBacklog(transaction, job.getType(), job.getSequence(), entry);
  }

  /** Returns false, and leaves the job unchanged, if it exceeds the consumer's payload limit. */
  boolean leaseJob(Element element, JobConsumer consumer) {
    boolean isSkipped = false;
    try {
      execution.getStepGuard().beginStep(execution.getState(), element);
      pushLeasedJob(element, consumer);
    } catch (StepFailure failure) {
      isSkipped = consumer.hasPayloadLimit();
      if (!isSkipped) {
        failJob(element, failure.getType(), String.valueOf(failure.getMessage()));
      }
    }
    execution.getStepGuard().endStep();
    return !isSkipped;
  }

  private static List<JsonVariable> loadVariables(Element element, List<String> names, int maxBytes)
      throws StepFailure {
    try {
      return element.getVariables().selectVisible(names).loadAll(maxBytes);
    } catch (LimitExceededException e) {
      throw new StepFailure(
          ErrorType.MESSAGE_SIZE_EXCEEDED,
          "The job with key '%d' cannot be activated: %s. Remove or shrink variables, or make the worker fetch fewer."
              .formatted(element.getKey(), e.getMessage()));
    }
  }

  private void pushLeasedJob(Element element, JobConsumer consumer) throws StepFailure {
    JobSubscription subscription = consumer.getSubscription();
    ByteString headers = ByteString.copyFromUtf8(element.getJobHeadersJson());
    int maxBytes =
        consumer.hasPayloadLimit() ? subscription.getMaxPayloadBytes() : Limits.MAX_RETURNED_BYTES;
    List<JsonVariable> variables =
        loadVariables(element, subscription.getFetchVariablesList(), maxBytes - headers.size());
    LeasedJob.Builder job =
        LeasedJob.newBuilder()
            .setInstanceKey(element.getProcess().getKey())
            .setRootInstanceKey(element.getInstance().getKey())
            .setDefinition(element.getDefinition().metadata())
            .setElementId(element.getNode().getId())
            .setElementInstanceKey(element.getPublicElement().getKey())
            .setRecordsWorker(EventRecorder.hasJobEvents(element))
            .setCustomHeaders(headers)
            .setRetries(element.getDetails().getJob().getRetries())
            .setVariables(Records.joinVariables(variables))
            .addAllTags(element.getInstance().getAttributes().getTagsList());
    if (element.getDetails().getJob().hasListener()) {
      job.setListener(element.getDetails().getJob().getListener());
    }
    int byteCount = job.getVariables().size() + job.getCustomHeaders().size();
    pushedBytes += byteCount;
    execution.getState().getBudget().chargeBytes(byteCount);
    LeaseRecord.Builder lease =
        LeaseRecord.newBuilder()
            .setLeaseId(execution.getTransaction().generateKey())
            .setGatewayNodeId(consumer.getGateway().nodeId())
            .setGatewayIncarnation(consumer.getGateway().incarnation());
    changeState(element, JobRecord.State.LEASED).clearWorker();
    recordDuration(element, subscription.getTimeoutMillis());
    putLease(element, lease, subscription.getTimeoutMillis());
    job.getLeaseBuilder()
        .setJobKey(element.getKey())
        .setLeaseId(lease.getLeaseId())
        .setDeadlineMillis(element.getDetails().getJob().getDeadlineMillis());
    execution
        .getServices()
        .jobDispatcher()
        .pushJob(execution.getTransaction(), consumer, job, element.getInstance().getRef());
  }

  private void putLease(Element element, LeaseRecord.Builder lease, long timeoutMillis) {
    element
        .editDetails()
        .getJobBuilder()
        .setSequence(lease.getLeaseId())
        .setDeadlineMillis(addDuration(timeoutMillis));
    lease.setJob(element.getRef());
    DueIndex leases = execution.getServices().leases();
    leases.putEntry(execution.getTransaction(), createLeaseKey(element), lease.build());
  }

  private JobRecord.Builder changeState(Element element, JobRecord.State state) {
    if (element.getDetails().getJob().getState() == JobRecord.State.LEASED) {
      releaseWorker(element.getKey());
    }
    deleteIndexEntry(element);
    return element
        .editDetails()
        .getJobBuilder()
        .setState(state)
        .clearSequence()
        .clearDeadlineMillis()
        .clearDurationMillis()
        .clearUnverifiedDowntimeMillis();
  }

  private void deleteIndexEntry(Element element) {
    Transaction transaction = execution.getTransaction();
    JobDispatcher dispatcher = execution.getServices().jobDispatcher();
    JobRecord job = element.getDetails().getJob();
    switch (job.getState()) {
      case ACTIVATABLE -> {
        if (activatable.isEmpty() || !activatable.remove(element)) {
          dispatcher.removeFromBacklog(
              transaction, job.getType(), job.getSequence(), job.getWaitingSinceMillis());
        }
      }
      case LEASED -> execution.getServices().leases().delete(transaction, createLeaseKey(element));
      case BACKING_OFF -> {
        execution.getDueTasks().cancelJobBackoff(element, job.getDeadlineMillis());
        // A backoff of directory version 1 has neither this time nor an entry.
        if (job.getWaitingSinceMillis() != 0) {
          dispatcher.removeBackoff(transaction, element.getKey());
        }
      }
      default -> {}
    }
  }

  ByteString createLeaseKey(Element element) {
    long deadlineMillis = element.getDetails().getJob().getDeadlineMillis();
    int slot = execution.getTransaction().getSlot();
    return execution
        .getServices()
        .leases()
        .startKey(slot, deadlineMillis)
        .addLong(element.getKey())
        .build();
  }

  private void recordDuration(Element element, long durationMillis) {
    element
        .editDetails()
        .getJobBuilder()
        .setDurationMillis(Durations.clampMillis(durationMillis))
        .setUnverifiedDowntimeMillis(
            execution.getTransaction().getUnverifiedDowntime().getTotalMillis());
  }

  /**
   * Returns the unverified downtime that the job's deadline does not allow for yet, and marks it as
   * allowed for. A late end only delays a job, whereas an early one can give it to two workers.
   */
  private long takePostponementMillis(Element element) {
    JobRecord.Builder job = element.editDetails().getJobBuilder();
    Transaction transaction = execution.getTransaction();
    UnverifiedDowntime downtime = transaction.getUnverifiedDowntime();
    long addedMillis = downtime.getTotalMillis() - job.getUnverifiedDowntimeMillis();
    long maxDeadlineMillis =
        downtime.getEndMillis() + transaction.getTimeOffset().getMillis() + job.getDurationMillis();
    job.setUnverifiedDowntimeMillis(downtime.getTotalMillis());
    return Math.max(0, Math.min(addedMillis, maxDeadlineMillis - job.getDeadlineMillis()));
  }

  private long addDuration(long durationMillis) {
    return execution.getTimeMillis() + Durations.clampMillis(durationMillis);
  }
}
