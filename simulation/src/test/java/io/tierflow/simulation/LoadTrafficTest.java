package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Counts the envelopes per client message on 48 nodes and 64 partitions, with the jobs and workers
 * of the shipment workload. The system property simulation.rate sets the messages per second. See
 * journal/job-credits.md.
 */
@Tag("simulation")
class LoadTrafficTest implements ClusterObserver {
  private static final int MESSAGES_PER_SECOND = Integer.getInteger("simulation.rate", 3_000);
  private static final int WORKERS_PER_TYPE = Integer.getInteger("simulation.workers", 1_000);
  private static final long WINDOW_MILLIS = 1_600;

  /** The model has four jobs, and a shipment has 0.147 jobs per message. */
  private static final double INSTANCES_PER_MESSAGE = 0.147 / 4;

  private final Scenario scenario = new Scenario(1, 48, 64);
  private final RandomGenerator random = scenario.scheduler.getRandom();
  private final Map<String, Long> envelopeCounts = new TreeMap<>();
  private final Map<String, Long> byteCounts = new HashMap<>();

  /** By pair of nodes. Envelopes that are sent at one instant share a system call. */
  private final Map<List<Integer>, Long> lastSendNanos = new HashMap<>();

  private long writeCount;
  private long messageCount;
  private long jobCount;

  @Test
  void fewEnvelopesCarryOnlyJobDemand() {
    List<RunningNode> nodes = scenario.cluster.getRunningNodes();
    for (int index = 0; index < 2 * WORKERS_PER_TYPE; index++) {
      RunningNode node = nodes.get(index / 4 % nodes.size());
      Worker worker = new Worker(node, index % 2 == 0 ? "work" : "report", index % 4 < 2);
      node.loop().execute(worker::requestJobs);
    }
    scenario.runForMillis(100);
    startArrivals(nodes, MESSAGES_PER_SECOND, this::publishMessage);
    startArrivals(nodes, MESSAGES_PER_SECOND * INSTANCES_PER_MESSAGE, this::createInstance);
    scenario.runForMillis(900);
    messageCount = 0;
    jobCount = 0;
    scenario.cluster.addObserver(this);
    scenario.runForMillis(WINDOW_MILLIS);

    envelopeCounts.forEach((kind, count) ->
        System.out.printf(
            Locale.ROOT,
            "%-14s %6.3f envelopes, %5.0f bytes per message%n",
            kind,
            (double) count / messageCount,
            (double) byteCounts.get(kind) / messageCount));
    System.out.printf(
        Locale.ROOT,
        "%d messages, %d jobs, %.3f socket writes per message%n",
        messageCount,
        jobCount,
        (double) writeCount / messageCount);
    assertThat(jobCount).isGreaterThan(messageCount / 10);
    assertThat(envelopeCounts.get("demand only")).isLessThan(jobCount);
  }

  @Override
  public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
    String kind =
        switch (envelope.getBodyCase()) {
          case REQUESTS ->
              envelope.getRequests().getRequestsCount() > 0 ? "requests" : "demand only";
          case RESPONSES ->
              envelope.getResponses().getResponsesCount() > 0 ? "responses" : "events only";
          default -> envelope.getBodyCase().name().toLowerCase(Locale.ROOT);
        };
    envelopeCounts.merge(kind, 1L, Long::sum);
    byteCounts.merge(kind, (long) envelope.getSerializedSize(), Long::sum);
    Long nowNanos = scenario.scheduler.getNowNanos();
    if (fromNodeId != toNodeId
        && !nowNanos.equals(lastSendNanos.put(List.of(fromNodeId, toNodeId), nowNanos))) {
      writeCount++;
    }
  }

  private void startArrivals(
      List<RunningNode> nodes, double perSecond, Consumer<RunningNode> action) {
    scenario.scheduler.schedule(
        (long) (random.nextExponential() / perSecond * 1e9),
        () -> {
          RunningNode node = nodes.get(random.nextInt(nodes.size()));
          node.loop().execute(() -> action.accept(node));
          startArrivals(nodes, perSecond, action);
        });
  }

  private void publishMessage(RunningNode node) {
    messageCount++;
    submitRequest(
        node,
        Requests.addressToSlot(
            Commands.publishMessage(
                "tracking", "key-" + random.nextLong(), 600_000, Commands.createVariables(""))));
  }

  private void createInstance(RunningNode node) {
    Request.Builder creation = Commands.createInstance("jobs", Commands.createVariables(""));
    submitRequest(node, node.placeCreation(creation.getCreateInstance(), null, random));
  }

  private static void submitRequest(RunningNode node, Request request) {
    node.core()
        .getGateway()
        .submitRequest(request, 10_000, null, result -> assertThat(result.isOk()).isTrue());
  }

  /** Has the defaults of the Zeebe Java client, and completes jobs through its own gateway. */
  private final class Worker implements JobReceiver {
    private final RunningNode node;
    private final JobSelection selection;
    private final boolean isStreaming;
    private int activeJobCount;

    Worker(RunningNode node, String jobType, boolean isStreaming) {
      this.node = node;
      this.isStreaming = isStreaming;
      selection = new JobSelection(jobType, 30_000, List.of());
    }

    void requestJobs() {
      GatewayCore gateway = node.core().getGateway();
      if (isStreaming) {
        gateway.openJobStream(selection, this);
      } else {
        gateway.pollJobs(selection, Math.max(1, 32 - activeJobCount), 10_000, this);
      }
    }

    @Override
    public void onJobs(List<LeasedJob> jobs) {
      for (LeasedJob job : jobs) {
        jobCount++;
        activeJobCount++;
        node.loop().schedule((long) (random.nextExponential() * 1e8), () -> completeJob(job));
      }
      if (!isStreaming) {
        node.loop().schedule((long) (random.nextExponential() * 4e6), this::requestJobs);
      }
    }

    private void completeJob(LeasedJob job) {
      activeJobCount--;
      CompleteJob.Builder completion =
          CompleteJob.newBuilder().setJobKey(job.getLease().getJobKey());
      submitRequest(node, Requests.addressToSlot(Request.newBuilder().setCompleteJob(completion)));
    }
  }
}
