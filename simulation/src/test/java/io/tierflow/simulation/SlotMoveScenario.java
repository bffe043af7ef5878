package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlRequest.ResizeAction;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.invariant.Violation;
import io.tierflow.simulation.workload.ClusterClient;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A resize from one partition to two, with clients whose state is in the slots of the first move.
 * The general workload has only 1/128 of its state there.
 */
final class SlotMoveScenario {
  static final int SOURCE_ID = 1;
  static final int TARGET_ID = 2;
  static final SlotRange MOVING_SLOTS = Slots.createRange(Slots.COUNT - 128, Slots.COUNT);
  static final Predicate<Envelope> LAST_CHUNK =
      envelope -> envelope.getHandoff().getChunk().hasSourceHeader();

  final Scenario scenario;
  private final ClusterClient client;
  private final List<Runnable> finalChecks = new ArrayList<>();
  private int idCount;
  private boolean stopped;

  SlotMoveScenario(long seed) {
    // On nine nodes the source, the target and the control group have different leaders.
    scenario = new Scenario(seed, 9, 1);
    client = scenario.workload.getClient();
  }

  /** Returns a new correlation key, whose slot is in MOVING_SLOTS if {@code isMoving}. */
  String createId(boolean isMoving) {
    return Stream.generate(() -> "id-" + idCount++)
        .filter(
            id -> Slots.containsSlot(MOVING_SLOTS, Slots.getSlotOfCorrelationKey(id)) == isMoving)
        .findFirst()
        .orElseThrow();
  }

  /** Returns a new instance, in the slot of {@code id}, that only holds variables. */
  InstanceView createRegister(String id) {
    return requireOk(callCluster(Commands.createRegister(id))).getInstance();
  }

  long createMovingRegister() {
    return createRegister(createId(true)).getInstanceKey();
  }

  CallResult callCluster(Request.Builder request) {
    List<CallResult> results = new ArrayList<>();
    sendRequest(request, results::add);
    return scenario.waitForResult(results);
  }

  /** Starts writers and publishers, and a call that waits for its result on every gateway. */
  SlotMoveScenario startClients() {
    for (int index = 0; index < 4; index++) {
      writeAndRead(createMovingRegister(), 1);
    }
    String sharedId = createId(true);
    startPublisher(sharedId, sharedId);
    startPublisher(createId(true), createId(false));
    startPublisher(createId(false), createId(true));
    scenario.cluster.getRunningNodes().forEach(this::startCallWithResult);
    scenario.runForMillis(100);
    return this;
  }

  /** Starts the resize, and returns when a node sends a message that satisfies {@code trigger}. */
  void resizeUntil(Predicate<Envelope> trigger) {
    List<Envelope> messages = recordMessages(trigger);
    client.sendControlUntilAnswered(
        ControlRequest.newBuilder()
            .setResize(ControlRequest.Resize.newBuilder().setPartitionCount(2))
            .build(),
        _ -> {});
    waitForEvent("a step of the move", () -> !messages.isEmpty());
  }

  /** Evaluates {@code condition} after every event, so that no later step has happened. */
  void waitForEvent(String description, BooleanSupplier condition) {
    scenario.scheduler.waitUntil("progress of " + description, condition, Duration.ofSeconds(30));
  }

  /** The list receives the matching messages that are sent from now on, including dropped ones. */
  List<Envelope> recordMessages(Predicate<Envelope> condition) {
    List<Envelope> messages = new ArrayList<>();
    scenario.cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
            if (condition.test(envelope)) {
              messages.add(envelope);
            }
          }
        });
    return messages;
  }

  void waitForOwner(int partitionId) {
    waitForEvent(
        "the move to partition " + partitionId,
        () -> {
          List<SlotAssignment> slotMap = scenario.cluster.getNewestMetadata().getSlotMapList();
          return slotMap.getLast().getPartitionId() == partitionId;
        });
  }

  /** Ends the resize without its further moves. */
  void cancelResize() {
    scenario.submitOperation(ControlRequest.newBuilder().setResizeAction(ResizeAction.CANCEL));
  }

  /** Ends the resize, and returns the moved slots to the source. This retires the target. */
  void moveSlotsBack() {
    cancelResize();
    waitForEvent("the cancellation", () -> !scenario.cluster.getNewestMetadata().hasResize());
    scenario.startResize(1);
    waitForOwner(SOURCE_ID);
    waitForEvent("the resize", () -> !scenario.cluster.getNewestMetadata().hasResize());
  }

  /** Requires that the first move completes, and that every client gets the right results. */
  void completeMoveAndVerify() {
    waitForOwner(TARGET_ID);
    cancelResize();
    scenario.runForMillis(200);
    stopClientsAndVerify();
  }

  void stopClientsAndVerify() {
    stopped = true;
    scenario.finishAndVerify();
    finalChecks.forEach(Runnable::run);
  }

  static Response requireOk(CallResult result) {
    Violation.require(result.isOk(), "no false rejection", () -> result);
    return result.response();
  }

  private void sendRequest(Request.Builder request, Consumer<CallResult> callback) {
    client.sendUntilAnswered(
        request, request.hasGetInstance() ? null : "request-" + idCount++, callback);
  }

  private void writeAndRead(long instanceKey, int value) {
    Consumer<CallResult> onRead =
        read -> {
          requireOk(read);
          Violation.require(
              Commands.getVariable(read, "value") == value,
              "an acknowledged write is not lost",
              () -> "wrote " + value + ", then got " + read);
          if (!stopped) {
            writeAndRead(instanceKey, value + 1);
          }
        };
    sendRequest(
        Commands.setVariable(instanceKey, "value", value),
        write -> {
          requireOk(write);
          sendRequest(Commands.getInstance(instanceKey), onRead);
        });
  }

  /** The first message proves that the subscription is open. All later ones have TTL 0. */
  private void startPublisher(String instanceId, String correlationKey) {
    Request.Builder creation = Commands.createRegister(instanceId);
    creation
        .getCreateInstanceBuilder()
        .setProcessId("message-boundary")
        .setVariables(
            ByteString.copyFromUtf8(
                "{\"id\":\"%s\",\"key\":\"%s\",\"closed\":false,\"received\":[]}"
                    .formatted(instanceId, correlationKey)));
    long instanceKey = requireOk(callCluster(creation)).getInstance().getInstanceKey();
    requireOk(callCluster(createMessage("event", correlationKey, 60_000, 0)));
    List<Integer> acknowledged = new ArrayList<>(List.of(0));
    verifyReceived(instanceKey, acknowledged);
    publishNext(correlationKey, acknowledged);
    finalChecks.add(() -> verifyReceived(instanceKey, acknowledged));
  }

  private void publishNext(String correlationKey, List<Integer> acknowledged) {
    if (!stopped) {
      sendRequest(
          createMessage("event", correlationKey, 0, acknowledged.size()),
          result -> {
            requireOk(result);
            acknowledged.add(acknowledged.size());
            scenario.scheduler.schedule(
                Duration.ofMillis(10), () -> publishNext(correlationKey, acknowledged));
          });
    }
  }

  private void verifyReceived(long instanceKey, List<Integer> acknowledged) {
    String expected = "\"received\":" + acknowledged.toString().replace(" ", "");
    scenario.cluster.waitUntil(
        "the correlation of each message, once and in order",
        () ->
            requireOk(callCluster(Commands.getInstance(instanceKey)))
                .getInstance()
                .getVariables()
                .toStringUtf8()
                .contains(expected),
        Duration.ofSeconds(10));
  }

  private void startCallWithResult(RunningNode node) {
    String id = createId(true);
    CreateInstance.Builder creation = Commands.createRegister(id).getCreateInstanceBuilder();
    Request request =
        node.placeCreation(
            creation.setStoreResult(true).build(), null, scenario.scheduler.getRandom());
    assertThat(Slots.containsSlot(MOVING_SLOTS, request.getSlot())).isTrue();
    List<CallResult> results = new ArrayList<>();
    node.loop()
        .execute(() -> node.core().getGateway().createWithResult(request, 600_000, results::add));
    finalChecks.add(() -> {
      if (node.process().isAlive()) {
        assertThat(results).isEmpty();
        requireOk(callCluster(createMessage("unused", id, 0, 7)));
        assertThat(Commands.getVariable(scenario.waitForResult(results), "value")).isEqualTo(7);
      }
    });
  }

  private static Request.Builder createMessage(
      String name, String correlationKey, long timeToLiveMillis, int value) {
    Request.Builder request = Request.newBuilder();
    request
        .getPublishMessageBuilder()
        .setName(name)
        .setCorrelationKey(correlationKey)
        .setTimeToLiveMillis(timeToLiveMillis)
        .setVariables(ByteString.copyFromUtf8("{\"value\":" + value + ",\"last\":false}"));
    return request;
  }
}
