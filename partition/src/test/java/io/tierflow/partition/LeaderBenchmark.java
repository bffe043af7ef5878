package io.tierflow.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tierflow.bpmn.BpmnCompiler;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.engine.WorkflowEngine;
import io.tierflow.engine.api.EngineSettings;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.partition.host.PartitionObserver;
import io.tierflow.partition.host.PartitionSettings;
import io.tierflow.partition.host.ReportSink;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestBatch;
import io.tierflow.protocol.schema.RequestId;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.Response;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.ReadResult;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Measures the CPU time and allocation of a partition leader per message of the shipment workload:
 * the engine, the overlay, compression and the effects. Raft and the store are stand-ins.
 *
 * <p>Arguments: the seconds between two messages of one shipment, and the number of rounds.
 */
final class LeaderBenchmark implements Network, ReportSink {
  private static final Path MODELS = Path.of("../loadtest/src/main/resources/io/tierflow/loadtest");
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int POPULATION = 5_000;
  private static final int DEPOT_COUNT = 20;
  private static final int MESSAGES_PER_BATCH = 10;
  private static final int BATCHES_PER_PAUSE = 10;
  private static final int MESSAGES_PER_ROUND = 10_000;
  private static final List<String> JOB_TYPES =
      List.of("print-label", "customs-check", "notify-customer", "send-invoice");

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = new SimulatedProcess(scheduler, 0);
  private final LoopContext context = process.createLoopContext(this);
  private final Metadata.Builder metadata = Metadata.newBuilder();
  private final HashedStore store = new HashedStore();
  private final List<ByteString> proposedBatches = new ArrayList<>();
  private final List<LeasedJob> leasedJobs = new ArrayList<>();
  private final Map<String, LongSummaryStatistics> mutationSizes = new TreeMap<>();
  private final Random random = new Random(1);
  private final int[] shipments = new int[POPULATION];
  private final PartitionHost host;
  private RequestBatch.Builder requests = RequestBatch.newBuilder();
  private int shipmentCount;
  private long sequence;
  private long eventSequence;
  private long elapsedNanos;
  private long allocatedBytes;
  private long mutationCount;
  private long entryBytes;

  private LeaderBenchmark() throws IOException, InvalidModelException {
    Deployment deployment =
        Deployment.newBuilder()
            .setSequence(1)
            .addResources(loadResource("shipment", 1))
            .addResources(loadResource("depot", 2))
            .build();
    process.setDiskLatency(Latency.ofMicros(1, 2));
    host =
        new PartitionHost(
            context,
            PartitionSettings.createDefault(),
            FeatureLevels.SUPPORTED,
            this,
            new PartitionObserver() {},
            engineHost ->
                new WorkflowEngine(
                    engineHost, new ProcessCache(), _ -> deployment, EngineSettings.DEFAULT));
    metadata.setFeatureLevel(FeatureLevels.SUPPORTED.getMax()).addDeployments(deployment);
    metadata.getHistoryBuilder().getSettingsBuilder().setLevel(Level.INSTANCES);
    metadata.addGroupsBuilder().setGroupId(1).addInitialSlots(Slots.createRange(0, Slots.COUNT));
    metadata
        .addSlotMapBuilder()
        .setSlots(Slots.createRange(0, Slots.COUNT))
        .setPartitionId(1)
        .setEpoch(1);
    host.start();
    host.onMetadata(metadata.build());
    FakeSession session =
        new FakeSession(1, 1, new SimulatedKeyValueStore(), context.loop()) {
          @Override
          public KeyValueStore getStore() {
            return LeaderBenchmark.this.store;
          }

          @Override
          public long proposeSerializedEntry(ByteString batch) {
            entryBytes += batch.size();
            proposedBatches.add(batch);
            return super.proposeSerializedEntry(ByteString.EMPTY);
          }
        };
    session.start(host);
    for (int step = 0; step < 100; step++) {
      sendRequests();
    }
  }

  public static void main(String[] arguments) throws IOException, InvalidModelException {
    long pauseMillis =
        1_000L
            * Integer.parseInt(arguments[0])
            * BATCHES_PER_PAUSE
            * MESSAGES_PER_BATCH
            / POPULATION;
    new LeaderBenchmark().run(Duration.ofMillis(pauseMillis), Integer.parseInt(arguments[1]));
  }

  private void run(Duration pause, int roundCount) {
    for (int depot = 0; depot < DEPOT_COUNT; depot++) {
      createInstance("depot", "depot-" + depot, "'depotId':'depot-" + depot + "','depotAction':0");
    }
    for (int index = 0; index < POPULATION; index++) {
      shipments[index] = createShipment(true);
      sendRequests();
    }
    for (int round = 0; round < roundCount; round++) {
      elapsedNanos = allocatedBytes = mutationCount = entryBytes = 0;
      mutationSizes.clear();
      for (int count = 1; count <= MESSAGES_PER_ROUND; count++) {
        addMessage();
        if (count % MESSAGES_PER_BATCH == 0) {
          sendRequests();
        }
        if (count % (BATCHES_PER_PAUSE * MESSAGES_PER_BATCH) == 0) {
          pauseProcess(pause);
        }
      }
      System.out.printf(
          "%.1f us, %d bytes allocated, %.2f mutations, %d bytes in the log%n",
          elapsedNanos / 1_000.0 / MESSAGES_PER_ROUND,
          allocatedBytes / MESSAGES_PER_ROUND,
          (double) mutationCount / MESSAGES_PER_ROUND,
          entryBytes / MESSAGES_PER_ROUND);
    }
    mutationSizes.forEach((kind, sizes) ->
        System.out.printf(
            "%s: %.3f per message, of %.0f bytes%n",
            kind, (double) sizes.getCount() / MESSAGES_PER_ROUND, sizes.getAverage()));
  }

  /** Gives a small population the message interval of a large one, without its idle ticks. */
  private void pauseProcess(Duration pause) {
    for (int step = 0; step < 3; step++) {
      sendRequests();
    }
    process.setPaused(true);
    scheduler.runFor(pause);
    process.setPaused(false);
    long watermarkMillis = context.loop().getWallClockMillis() - 2 * pause.toMillis();
    host.onMetadata(metadata.setPurgeWatermarkMillis(watermarkMillis).build());
  }

  private void sendRequests() {
    for (LeasedJob job : leasedJobs) {
      long jobKey = job.getLease().getJobKey();
      String variables = job.getVariables().toStringUtf8();
      int numberStart = variables.indexOf("\"shipment-") + "\"shipment-".length();
      String reference =
          job.getElementId().equals("customs-check")
              ? ",'reference':'customs-" + variables.substring(numberStart, numberStart + 8) + "'"
              : "";
      addRequest(Keys.getSlot(jobKey))
          .getCompleteJobBuilder()
          .setJobKey(jobKey)
          .setVariables(toJson("{'receipt':5" + reference + "}"));
    }
    leasedJobs.clear();
    if (random.nextInt(BATCHES_PER_PAUSE) == 0) {
      addJobDemand();
    }
    Envelope envelope =
        Envelope.newBuilder()
            .setRequests(requests.setPartitionId(1).setGatewayIncarnation(1))
            .build();
    requests = RequestBatch.newBuilder();
    allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
    elapsedNanos -= THREADS.getCurrentThreadCpuTime();
    runLeader(envelope);
    elapsedNanos += THREADS.getCurrentThreadCpuTime();
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
    List<MutationBatch> batches = proposedBatches.stream().map(StoreRecords::parseBatch).toList();
    batches.forEach(batch -> batch.getMutationsList().forEach(this::countMutation));
    store.write(batches);
    proposedBatches.clear();
  }

  private void countMutation(Mutation mutation) {
    mutationCount++;
    String kind =
        Arrays.stream(RecordKind.values())
            .filter(candidate -> candidate.isKindOf(mutation.getKey()))
            .map(RecordKind::name)
            .findFirst()
            .orElse("OTHER");
    mutationSizes
        .computeIfAbsent(
            kind + (mutation.hasValue() ? " put" : " delete"), _ -> new LongSummaryStatistics())
        .accept(mutation.getSerializedSize());
  }

  private void runLeader(Envelope envelope) {
    host.onMessage(1, 0, envelope);
    scheduler.runFor(Duration.ofMillis(1));
  }

  private void addJobDemand() {
    requests
        .getJobDemandBuilder()
        .setRegistration(1)
        .setTerm(1)
        .setSequence(++sequence)
        .setSettledEventSequence(eventSequence)
        .setReceivedBytes(Long.MAX_VALUE);
    for (int id = 0; id < JOB_TYPES.size(); id++) {
      requests
          .getJobDemandBuilder()
          .addSubscriptionsBuilder()
          .setSubscriptionId(id)
          .setJobType(JOB_TYPES.get(id))
          .setTimeoutMillis(30_000)
          .setIssueLimit(Integer.MAX_VALUE);
    }
  }

  private void addMessage() {
    int index = random.nextInt(POPULATION);
    int choice = random.nextInt(100);
    int action = random.nextInt(10) == 0 ? 1 : 0;
    if (random.nextInt(64) == 0) {
      publishMessage("customs", "customs-" + shipments[index], -1);
      publishMessage("tracking", "shipment-" + shipments[index], -1);
      shipments[index] = createShipment(false);
    } else if (choice < 5) {
      publishMessage("depot", "depot-" + random.nextInt(DEPOT_COUNT), action);
    } else if (choice < 14) {
      publishMessage("customs", "customs-" + shipments[index], action);
    } else {
      publishMessage("tracking", "shipment-" + shipments[index], action);
    }
  }

  private int createShipment(boolean isResumed) {
    int number = 10_000_000 + shipmentCount++;
    createInstance(
        "shipment",
        "shipment-" + number,
        "'shipmentId':'shipment-%d','resumed':%s,'trackingAction':0,'customsCount':0,'customsChecksum':0,'customsAction':0%s"
            .formatted(
                number,
                isResumed,
                isResumed ? ",'customsReference':'customs-" + number + "'" : ""));
    return number;
  }

  private void createInstance(String processId, String placementKey, String variables) {
    addRequest(Slots.getSlotOfCorrelationKey(placementKey))
        .getCreateInstanceBuilder()
        .setProcessId(processId)
        .setVersion(-1)
        .setPlacementKey(placementKey)
        .setVariables(
            toJson(
                "{%s,'count':0,'checksum':0,'receiptSum':0,'details':'%s'}"
                    .formatted(variables, createPadding(330))));
  }

  private void publishMessage(String name, String correlationKey, int action) {
    String variables =
        "{'value':"
            + random.nextInt(1_000_000)
            + ",'action':"
            + action
            + ",'scan':'"
            + createPadding(114)
            + "'}";
    addRequest(Slots.getSlotOfCorrelationKey(correlationKey))
        .getPublishMessageBuilder()
        .setName(name)
        .setCorrelationKey(correlationKey)
        .setMessageId("m" + sequence)
        .setTimeToLiveMillis(600_000)
        .setVariables(toJson(variables));
  }

  private Request.Builder addRequest(int slot) {
    return requests
        .addRequestsBuilder()
        .setCallId(++sequence)
        .setSlot(slot)
        .setRequestId(RequestId.newBuilder().setHigh(0x1234_5678_9ABC_DEF0L).setLow(sequence))
        .setIssuedAtMillis(context.loop().getWallClockMillis());
  }

  private String createPadding(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes).substring(0, length);
  }

  private static ByteString toJson(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }

  private static Resource.Builder loadResource(String processId, long definitionKey)
      throws IOException, InvalidModelException {
    String xml = Files.readString(MODELS.resolve(processId + ".bpmn"));
    byte[] indexTables =
        BpmnCompiler.encodeIndexTables(
            BpmnCompiler.compileResource(processId, xml.getBytes(UTF_8)));
    Resource.Builder resource =
        Resource.newBuilder()
            .setName(processId)
            .setContent(ByteString.copyFromUtf8(xml))
            .setIndexTables(ByteString.copyFrom(indexTables));
    resource
        .addProcessesBuilder()
        .setProcessId(processId)
        .setVersion(1)
        .setDefinitionKey(definitionKey);
    return resource;
  }

  @Override
  public void send(int nodeId, Envelope envelope) {
    if (envelope.hasSlotCommands()) {
      context.loop().execute(() -> host.onMessage(1, 0, envelope));
    }
    for (Response response : envelope.getResponses().getResponsesList()) {
      if (response.getStatus() != Response.Status.OK
          && response.getStatus() != Response.Status.HELD) {
        throw new IllegalStateException("A request has failed: " + response);
      }
    }
    for (JobEvent event : envelope.getResponses().getJobEventsList()) {
      eventSequence = Math.max(eventSequence, event.getSequence());
      if (event.hasLeased()) {
        leasedJobs.add(event.getLeased());
      }
    }
  }

  @Override
  public void setPeerAddress(int nodeId, String address) {}

  @Override
  public void setClusterId(long clusterId) {}

  @Override
  public void reportGroup(GroupReport report) {}

  @Override
  public void withdrawReport(int groupId) {}

  /** Serves point reads from a hash map, whose cost is negligible. Mailboxes are never scanned. */
  private static final class HashedStore extends SimulatedKeyValueStore {
    private final Map<ByteString, ByteString> values = new HashMap<>();

    @Override
    public ByteString get(ByteString key) {
      return values.get(key);
    }

    @Override
    public ReadResult getIfCached(ByteString key) {
      return new ReadResult(get(key));
    }

    @Override
    public void write(List<MutationBatch> batches) {
      MutationBatch.Builder scanned = MutationBatch.newBuilder();
      for (MutationBatch batch : batches) {
        for (Mutation mutation : batch.getMutationsList()) {
          ByteString value =
              mutation.hasValue() ? ByteString.copyFrom(mutation.getValue().toByteArray()) : null;
          if (!mutation.hasRangeEnd()) {
            values.compute(mutation.getKey(), (_, _) -> value);
          }
          if (!RecordKind.MAILBOX.isKindOf(mutation.getKey())) {
            scanned.addMutations(mutation);
          }
        }
      }
      super.write(List.of(scanned.build()));
    }
  }
}
