package io.tierflow.gateway.core;

import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestBatch;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Gateway cores and a fake cluster on a simulated network. */
final class CoreFixture {
  static final int FIRST_GATEWAY_NODE_ID = 10;

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final FakeCluster cluster;

  /** Runs each handling of responses by a gateway, at once. */
  Executor responseRunner = Runnable::run;

  final List<GatewayCore> gateways = new ArrayList<>();
  final List<SimulatedProcess> gatewayProcesses = new ArrayList<>();

  /** If positive, the cluster takes this long per request, one at a time. */
  long serviceNanos;

  /** Is added to the service of each request, and overlaps with that of the others. */
  long queueDelayNanos;

  private final List<Network> endpoints = new ArrayList<>();
  private long busyUntilNanos;
  private long slowdownEndNanos;
  private double slowdownFactor;

  CoreFixture(long seed, int partitionCount) {
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
    cluster =
        new FakeCluster(
            partitionCount,
            this::getTimeMillis,
            (from, to, envelope) -> endpoints.get(from).send(to, envelope));
    for (int nodeId = 0; nodeId < FakeCluster.NODE_COUNT; nodeId++) {
      int receiverId = nodeId;
      endpoints.add(
          attachProcess(
              new SimulatedProcess(scheduler, nodeId),
              (from, envelope) ->
                  serveBatch(receiverId, from, dropExpiringRequests(envelope.getRequests())),
              peer -> {}));
    }
  }

  /** A leader drops a request without a response if its timeout ends in the queue. */
  private RequestBatch dropExpiringRequests(RequestBatch batch) {
    RequestBatch.Builder kept = batch.toBuilder();
    for (int index = batch.getTimeoutsMillisCount() - 1; index >= 0; index--) {
      long timeoutNanos = batch.getTimeoutsMillis(index) * 1_000_000L;
      if (timeoutNanos > 0 && timeoutNanos < queueDelayNanos) {
        kept.removeRequests(index);
      }
    }
    return kept.build();
  }

  private void serveBatch(int nodeId, int gatewayNodeId, RequestBatch batch) {
    // Small parts, so that answers flow steadily as they do from a real leader.
    for (int start = 0; serviceNanos > 0 && start < batch.getRequestsCount(); start += 50) {
      List<Request> requests =
          batch.getRequestsList().subList(start, Math.min(start + 50, batch.getRequestsCount()));
      RequestBatch part =
          batch.toBuilder().clearQueriedCallIds().clearRequests().addAllRequests(requests).build();
      long startNanos = Math.max(busyUntilNanos, scheduler.getNowNanos());
      double factor = startNanos < slowdownEndNanos ? slowdownFactor : 1;
      busyUntilNanos = startNanos + (long) (factor * serviceNanos * requests.size());
      cluster.queuedRequestCount += requests.size();
      scheduler.schedule(
          busyUntilNanos + queueDelayNanos - scheduler.getNowNanos(),
          () -> {
            cluster.queuedRequestCount -= requests.size();
            cluster.receiveBatch(nodeId, gatewayNodeId, part);
          });
    }
    if (serviceNanos == 0) {
      cluster.receiveBatch(nodeId, gatewayNodeId, batch);
    } else if (batch.getQueriedCallIdsCount() > 0) {
      // Answered behind the queued requests, since a real leader does not report those as unknown.
      scheduler.schedule(
          Math.max(0, busyUntilNanos - scheduler.getNowNanos()) + queueDelayNanos,
          () ->
              cluster.receiveBatch(
                  nodeId, gatewayNodeId, batch.toBuilder().clearRequests().build()));
    }
  }

  void pauseService(int durationMillis) {
    busyUntilNanos = scheduler.getNowNanos() + durationMillis * 1_000_000L;
  }

  /** Multiplies {@link #serviceNanos} for the requests whose service starts within the duration. */
  void slowDown(int durationMillis, double factor) {
    slowdownEndNanos = scheduler.getNowNanos() + durationMillis * 1_000_000L;
    slowdownFactor = factor;
  }

  GatewayCore addGateway() {
    GatewayCore core = addGatewayWithoutMetadata(GatewaySettings.createDefault());
    core.onMetadata(cluster.getMetadata());
    return core;
  }

  GatewayCore addGatewayWithoutMetadata(GatewaySettings settings) {
    int index = gateways.size();
    SimulatedProcess process = new SimulatedProcess(scheduler, FIRST_GATEWAY_NODE_ID + index);
    Network endpoint =
        attachProcess(
            process,
            (from, envelope) ->
                responseRunner.execute(() -> gateways.get(index).onResponses(from, envelope)),
            peer -> gateways.get(index).onConnectionReset(peer));
    gatewayProcesses.add(process);
    gateways.add(new GatewayCore(process.createLoopContext(endpoint), settings));
    return gateways.getLast();
  }

  private Network attachProcess(
      SimulatedProcess process,
      BiConsumer<Integer, Envelope> onMessage,
      Consumer<Integer> onReset) {
    SimulatedNetwork.Endpoint endpoint = network.attachProcess(process);
    endpoint.setListener(
        new Network.Listener() {
          @Override
          public void onMessage(int fromNodeId, Envelope envelope) {
            onMessage.accept(fromNodeId, envelope);
          }

          @Override
          public void onConnectionReset(int nodeId) {
            onReset.accept(nodeId);
          }
        });
    return endpoint;
  }

  long getTimeMillis() {
    return SimulatedClock.getTrueWallClockMillis(scheduler);
  }

  void runMillis(long millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  /** Drops what one node sends to the first gateway. */
  void setResponsesCut(int nodeId, boolean isCut) {
    network.setLinkCut(nodeId, FIRST_GATEWAY_NODE_ID, isCut);
  }

  /** Injects one fault that ends by itself. */
  void injectFault(int partitionCount, int slotCount) {
    RandomGenerator random = scheduler.getRandom();
    int partitionId = 1 + random.nextInt(partitionCount);
    int nodeId = random.nextInt(FakeCluster.NODE_COUNT);
    int gatewayIndex = random.nextInt(gateways.size());
    Duration duration = Duration.ofMillis(random.nextInt(1500));
    switch (random.nextInt(5)) {
      case 0 -> {
        cluster.deposeLeader(partitionId);
        scheduler.schedule(duration, () -> cluster.electLeader(partitionId));
      }
      case 1 -> gateways.get(gatewayIndex).onLeaderHint(cluster.electLeader(partitionId));
      case 2 -> network.resetConnection(nodeId, FIRST_GATEWAY_NODE_ID + gatewayIndex);
      case 3 -> cluster.moveSlot(random.nextInt(slotCount), partitionId);
      default -> {
        setResponsesCut(nodeId, true);
        scheduler.schedule(duration, () -> setResponsesCut(nodeId, false));
      }
    }
  }

  static Request createPublication(int slot, String messageId) {
    return Request.newBuilder()
        .setSlot(slot)
        .setPublishMessage(PublishMessage.newBuilder().setMessageId(messageId))
        .build();
  }

  static Request createCompletion(long jobKey) {
    return Requests.addressToSlot(
        Request.newBuilder().setCompleteJob(CompleteJob.newBuilder().setJobKey(jobKey)));
  }

  List<String> getAppliedMessageIds() {
    return cluster.appliedRequests.stream()
        .map(request -> request.getPublishMessage().getMessageId())
        .toList();
  }
}
