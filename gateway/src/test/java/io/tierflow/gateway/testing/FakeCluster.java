package io.tierflow.gateway.testing;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.CreditGrants;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.RoutingTable;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestBatch;
import io.tierflow.protocol.schema.RequestId;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.ResponseBatch;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Partitions that follow the gateway protocol and commit instantly. Nodes 0 to 2 hold every
 * replica. Workflow state is shared, so a leader change or slot move only changes who serves it.
 */
public final class FakeCluster {
  public static final int NODE_COUNT = 3;

  /** Sends a message from a cluster node. */
  public interface Sender {
    void send(int fromNodeId, int toNodeId, Envelope envelope);
  }

  /** The commands that had an effect, in order. */
  public final List<Request> appliedRequests = new CopyOnWriteArrayList<>();

  public final FakeJobs jobs;

  /** Answers the commands that the fake does not model. */
  public volatile Function<Request, Response.@Nullable Builder> responder =
      request -> Response.newBuilder().setKey(1);

  /** Receives each request that {@link #responder} holds, and an action that answers it with OK. */
  public BiConsumer<Request, Runnable> holdListener = (_, _) -> {};

  public boolean isRecordingRequests = true;
  public int demandCount;

  /** While set, batches are only counted. */
  public volatile boolean isDroppingRequests;

  public int droppedRequestCount;

  /** The requests that have arrived but not been passed to {@link #receiveBatch}. */
  public int queuedRequestCount;

  private final Sender sender;
  private final Supplier<Long> clockMillis;
  private final List<LeaderHint> leaders = new ArrayList<>();
  private final BitSet leaderlessPartitions = new BitSet();
  private final RoutingTable slots = new RoutingTable();
  private final List<SlotAssignment> initialSlotMap = new ArrayList<>();
  private final Map<RequestId, Response> records = new HashMap<>();
  private final Map<LeaderHint, CreditGrants> creditGrants = new HashMap<>();
  private long slotEpoch;

  public FakeCluster(int partitionCount, Supplier<Long> clockMillis, Sender sender) {
    this.sender = sender;
    this.clockMillis = clockMillis;
    jobs = new FakeJobs(this, clockMillis);
    for (int index = 0; index < partitionCount; index++) {
      leaders.add(
          LeaderHint.newBuilder()
              .setGroupId(index + 1)
              .setTerm(1)
              .setNodeId(index % NODE_COUNT)
              .build());
      SlotRange range =
          Slots.createRange(
              index * Slots.COUNT / partitionCount, (index + 1) * Slots.COUNT / partitionCount);
      initialSlotMap.add(
          SlotAssignment.newBuilder().setSlots(range).setPartitionId(index + 1).build());
    }
    initialSlotMap.forEach(slots::mergeSlotOwner);
  }

  /** Returns the current leaders with the initial slot map. */
  public Metadata getMetadata() {
    Metadata.Builder metadata =
        Metadata.newBuilder().setReplicationFactor(NODE_COUNT).addAllSlotMap(initialSlotMap);
    Assignment.Builder replicas = Assignment.newBuilder();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      replicas.addReplicasBuilder().setNodeId(nodeId);
      metadata
          .addMembersBuilder()
          .setNodeId(nodeId)
          .setGrpcAddress("127.0.0.1:" + (23_000 + nodeId));
    }
    for (LeaderHint leader : leaders) {
      metadata
          .addGroupsBuilder()
          .setGroupId(leader.getGroupId())
          .setTarget(replicas)
          .setLeaderTerm(leader.getTerm())
          .setLeaderNodeId(leader.getNodeId());
    }
    return metadata.build();
  }

  public LeaderHint getLeader(int partitionId) {
    return leaders.get(partitionId - 1);
  }

  public int getFirstSlot(int partitionId) {
    return initialSlotMap.get(partitionId - 1).getSlots().getStart();
  }

  public int getOwner(int slot) {
    return slots.getPartitionId(slot);
  }

  public void deposeLeader(int partitionId) {
    leaderlessPartitions.set(partitionId);
    jobs.dropRegistrations(partitionId);
  }

  /** Elects the next node in a new term, and tells no gateway. */
  public LeaderHint electLeader(int partitionId) {
    deposeLeader(partitionId);
    leaderlessPartitions.clear(partitionId);
    LeaderHint old = getLeader(partitionId);
    leaders.set(
        partitionId - 1,
        old.toBuilder()
            .setTerm(old.getTerm() + 1)
            .setNodeId((old.getNodeId() + 1) % NODE_COUNT)
            .build());
    return getLeader(partitionId);
  }

  public void moveSlot(int slot, int partitionId) {
    slots.mergeSlotOwner(
        SlotAssignment.newBuilder()
            .setSlots(Slots.createRange(slot, slot + 1))
            .setPartitionId(partitionId)
            .setEpoch(++slotEpoch)
            .build());
    jobs.offerLeases(partitionId);
    jobs.leaseJobs();
  }

  public void receiveBatch(int nodeId, int gatewayNodeId, RequestBatch batch) {
    if (isDroppingRequests) {
      droppedRequestCount += batch.getRequestsCount();
      return;
    }
    int partitionId = batch.getPartitionId();
    boolean isLeader =
        getLeader(partitionId).getNodeId() == nodeId && !leaderlessPartitions.get(partitionId);
    ResponseBatch.Builder answer = createBatch(partitionId, batch.getGatewayIncarnation());
    for (Request request : batch.getRequestsList()) {
      Response.Builder response =
          isLeader
              ? serveRequest(partitionId, request)
              : createResponse(Response.Status.NOT_LEADER);
      if (response != null) {
        answer.addResponses(response.setCallId(request.getCallId()));
        if (response.getStatus() == Response.Status.HELD) {
          ResponseBatch.Builder lateAnswer =
              createBatch(partitionId, batch.getGatewayIncarnation());
          lateAnswer.addResponsesBuilder().setCallId(request.getCallId());
          Envelope envelope = Envelope.newBuilder().setResponses(lateAnswer).build();
          holdListener.accept(request, () -> sender.send(nodeId, gatewayNodeId, envelope));
        }
      }
    }
    if (isLeader) {
      answer.setCredit(
          creditGrants
              .computeIfAbsent(getLeader(partitionId), _ -> new CreditGrants())
              .grantCredit(
                  gatewayNodeId,
                  answer.getResponsesCount(),
                  queuedRequestCount,
                  0,
                  clockMillis.get() * 1_000_000));
      // Every attempt that has arrived has been executed.
      answer.addAllUnknownCallIds(batch.getQueriedCallIdsList());
    }
    if (!isLeader || answer.getResponsesCount() + answer.getUnknownCallIdsCount() > 0) {
      sender.send(
          nodeId,
          gatewayNodeId,
          Envelope.newBuilder()
              .setResponses(isLeader ? answer : answer.clearPartitionTimeMillis())
              .build());
    }
    if (isLeader
        && batch.hasJobDemand()
        && batch.getJobDemand().getTerm() == getLeader(partitionId).getTerm()) {
      demandCount++;
      jobs.updateDemand(
          partitionId, gatewayNodeId, batch.getGatewayIncarnation(), batch.getJobDemand());
    }
    jobs.leaseJobs();
  }

  void sendEvents(int partitionId, int gatewayNodeId, long incarnation, List<JobEvent> events) {
    sender.send(
        getLeader(partitionId).getNodeId(),
        gatewayNodeId,
        Envelope.newBuilder()
            .setResponses(createBatch(partitionId, incarnation).addAllJobEvents(events))
            .build());
  }

  private ResponseBatch.Builder createBatch(int partitionId, long incarnation) {
    return ResponseBatch.newBuilder()
        .setPartitionId(partitionId)
        .setGatewayIncarnation(incarnation)
        .setLeader(getLeader(partitionId))
        .setPartitionTimeMillis(clockMillis.get());
  }

  private Response.@Nullable Builder serveRequest(int partitionId, Request request) {
    if (getOwner(request.getSlot()) != partitionId) {
      return createResponse(Response.Status.SLOT_NOT_OWNED)
          .setSlotOwner(slots.getSlotOwner(request.getSlot()));
    }
    if (request.hasGetInstance() && request.getGetInstance().getInstanceKey() == 0) {
      return createResponse(Response.Status.NOT_FOUND);
    }
    if (!request.hasRequestId()) {
      return executeRequest(request);
    }
    if (request.getIssuedAtMillis() + Limits.REQUEST_RETENTION_MILLIS < clockMillis.get()) {
      return createResponse(Response.Status.REQUEST_EXPIRED);
    }
    Response stored = records.get(request.getRequestId());
    if (stored != null) {
      return stored.toBuilder();
    }
    Response.Builder response =
        lacksPredecessor(request.getPublishMessage())
            ? createResponse(Response.Status.FAILED_PRECONDITION)
            : requireNonNull(executeRequest(request));
    boolean isApplied = response.getStatus() == Response.Status.OK;
    boolean isRejected =
        response.getStatus() == Response.Status.NOT_FOUND
            || response.getStatus() == Response.Status.FAILED_PRECONDITION;
    if (isRecordingRequests && (isApplied || (isRejected && request.getIsRetry()))) {
      records.put(request.getRequestId(), response.build());
    }
    if (isRecordingRequests && isApplied) {
      appliedRequests.add(request);
    }
    return response;
  }

  private boolean lacksPredecessor(PublishMessage message) {
    Response predecessor = records.get(message.getPredecessor().getRequestId());
    return message.hasPredecessor()
        && (predecessor == null || predecessor.getStatus() != Response.Status.OK);
  }

  private Response.@Nullable Builder executeRequest(Request request) {
    Response.Status status = jobs.executeCommand(request);
    return status == null ? responder.apply(request) : createResponse(status);
  }

  public static Response.Builder createResponse(Response.Status status) {
    return Response.newBuilder().setStatus(status).setErrorMessage(status.name());
  }
}
