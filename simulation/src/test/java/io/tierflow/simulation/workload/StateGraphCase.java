package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.simulation.workload.RandomStateGraph.StartKind;
import io.tierflow.simulation.workload.StateGraphHistory.Action;
import io.tierflow.simulation.workload.StateGraphHistory.Complete;
import io.tierflow.simulation.workload.StateGraphHistory.Correlate;
import io.tierflow.simulation.workload.StateGraphHistory.ListUserTasks;
import io.tierflow.simulation.workload.StateGraphHistory.Observe;
import io.tierflow.simulation.workload.StateGraphHistory.Publish;
import io.tierflow.simulation.workload.StateGraphHistory.SearchByKey;
import io.tierflow.simulation.workload.StateGraphHistory.Start;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Up to three clients make random calls on one instance of a {@link RandomStateGraph}, mostly each
 * directly after the previous answer. A job starts a call too. The history must be linearizable.
 */
final class StateGraphCase extends WorkloadCase {
  private static final int MAX_JOB_OBSERVATIONS = 12;
  private static final int LISTED_TASK_COUNT = 4;

  private final RandomStateGraph graph;
  private final StateGraphHistory history;
  private int remainingCallCount = random.nextInt(6, 24);
  private int remainingJobCount = MAX_JOB_OBSERVATIONS;
  private int callsBeforeStart = random.nextInt(4);
  private int runningClientCount;
  private int lastLabel;
  private long rootKey;

  /** The key of the graph's own process instance, once a call has shown it. */
  private long instanceKey;

  /** The user task of the latest query, or 0, and the length of that query's trace. */
  private long userTaskKey;

  private int userTaskTraceLength;

  StateGraphCase(Workload workload, String id, RandomStateGraph graph) {
    super(workload, id);
    this.graph = graph;
    history = new StateGraphHistory(graph);
  }

  @Override
  void start() {
    setStep("the random calls");
    runningClientCount = random.nextInt(1, 4);
    for (int count = runningClientCount; count > 0; count--) {
      runAfterThinkTime(this::runClient);
    }
  }

  @Override
  void onJob(LeasedJob job, JsonNode variables) {
    workload.getJobHistory().markInterruptible(job.getLease().getJobKey());
    if (runningClientCount > 0 && remainingJobCount-- > 0) {
      history.addCall(0, new Observe(Commands.toIntegers(variables.path("trace"))), 0, getNanos());
      runningClientCount++;
      publishMessage(this::finishClient);
    }
  }

  private void runClient() {
    Runnable next =
        random.nextInt(4) == 0 ? () -> runAfterThinkTime(this::runClient) : this::runClient;
    int choice = random.nextInt(10);
    if (callsBeforeStart-- == 0) {
      startInstance(next);
    } else if (remainingCallCount-- <= 0) {
      finishClient();
    } else if (choice < 4) {
      publishMessage(next);
    } else if (choice == 4) {
      correlateMessage(next);
    } else if (choice == 5 || instanceKey == 0) {
      searchByKey(RandomStateGraph.getKeyIndex(pickChannel()), next);
    } else if (choice == 6) {
      listUserTasks(next);
    } else if (userTaskKey != 0) {
      completeUserTask(next);
    } else {
      queryInstance(_ -> next.run());
    }
  }

  private void finishClient() {
    if (--runningClientCount == 0) {
      verifyHistory();
    }
  }

  private void verifyHistory() {
    if (instanceKey == 0) {
      setStep("a search that finds the instance");
      sendSearch(RandomStateGraph.getKeyIndex(pickChannel()), _ -> verifyHistory());
      return;
    }
    setStep("the final query");
    queryInstance(trace -> {
      require(
          history.isLinearizable(trace),
          "every call sees the waits and deliveries of each step that was shown before",
          () -> "final trace " + trace + " of " + history);
      cancelInstance(rootKey == 0 ? instanceKey : rootKey, () -> setStep(null));
    });
  }

  private void startInstance(Runnable next) {
    ObjectNode variables = Commands.createVariables(id);
    variables.put("key0", getKey(0)).put("key1", getKey(1)).put("key2", getKey(2));
    variables.putArray("trace");
    String name = graph.getStartName();
    Request.Builder request =
        switch (graph.startKind()) {
          case CREATION, CALL_ACTIVITY ->
              Commands.createInstance(graph.getRootProcessId(), variables);
          case MESSAGE -> Commands.publishMessage(name, getKey(0), 0, variables);
          case KEYLESS_MESSAGE -> Commands.publishMessage(name, "", 0, variables);
          case SIGNAL -> Commands.broadcastSignal(name, variables);
        };
    long startNanos = getNanos();
    client.sendUntilAnswered(
        request,
        id + "-start",
        result -> {
          requireOutcome(result, Outcome.OK, "a deployed process can be started");
          history.addCall(0, new Start(), startNanos, getNanos());
          rootKey = result.response().getInstance().getInstanceKey();
          if (graph.startKind() == StartKind.CREATION) {
            instanceKey = rootKey;
          }
          next.run();
        });
  }

  private void publishMessage(Runnable next) {
    int label = ++lastLabel;
    Publish publish = new Publish(pickChannel(), random.nextInt(3) == 0);
    Request.Builder request =
        createPublication(publish.channel(), publish.isBuffered() ? LONG_TTL_MILLIS : 0, label);
    if (publish.isBuffered() && random.nextBoolean()) {
      // The repeat's ALREADY_EXISTS acknowledges the message, as the first answer would have.
      request.getPublishMessageBuilder().setMessageId("message-" + label);
      long startNanos = getNanos();
      client.sendUntilAnswered(
          request,
          null,
          _ -> {
            history.addCall(label, publish, startNanos, getNanos());
            next.run();
          });
    } else {
      new Command(request, label, _ -> publish, next).sendAttempt();
    }
  }

  private void correlateMessage(Runnable next) {
    int label = ++lastLabel;
    int channel = pickChannel();
    Request.Builder request = createPublication(channel, 0, label);
    request.getPublishMessageBuilder().setRequireCorrelation(true);
    new Command(request, label, isFound -> new Correlate(channel, isFound), next).sendAttempt();
  }

  private void completeUserTask(Runnable next) {
    int label = ++lastLabel;
    int traceLength = userTaskTraceLength;
    Request.Builder request = Request.newBuilder();
    request
        .getCompleteUserTaskBuilder()
        .setUserTaskKey(userTaskKey)
        .setVariables(ByteString.copyFromUtf8("{\"value\":" + label + "}"));
    userTaskKey = random.nextBoolean() ? 0 : userTaskKey;
    new Command(request, label, isFound -> new Complete(traceLength, isFound), next).sendAttempt();
  }

  private void queryInstance(Consumer<List<Integer>> next) {
    long startNanos = getNanos();
    client.sendUntilAnswered(
        Commands.getInstance(instanceKey),
        null,
        result -> {
          InstanceView view = result.response().getInstance();
          require(
              result.isOk() && view.getIncidentsCount() == 0, "an instance runs on", () -> result);
          List<Integer> trace =
              Commands.toIntegers(Commands.parseVariables(view.getVariables()).path("trace"));
          history.addCall(0, new Observe(trace), startNanos, getNanos());
          userTaskTraceLength = trace.size();
          userTaskKey =
              view.getActiveElementsList().stream()
                  .filter(element -> element.getElementType().equals("userTask"))
                  .mapToLong(ElementView::getElementInstanceKey)
                  .findFirst()
                  .orElse(0);
          next.accept(trace);
        });
  }

  /** A search by the main key also finds an instance that does not wait for it. */
  private void searchByKey(int keyIndex, Runnable next) {
    long startNanos = getNanos();
    sendSearch(
        keyIndex,
        isFound -> {
          if (keyIndex != 0) {
            history.addCall(0, new SearchByKey(keyIndex, isFound), startNanos, getNanos());
          }
          next.run();
        });
  }

  private void sendSearch(int keyIndex, Consumer<Boolean> next) {
    Request.Builder request = Request.newBuilder();
    request.getFindInstancesBuilder().setCorrelationKey(getKey(keyIndex));
    client.sendUntilAnswered(
        request,
        null,
        result -> {
          List<Long> keys = result.response().getPage().getInstanceKeysList();
          if (graph.startKind() != StartKind.CALL_ACTIVITY || rootKey != 0) {
            keys.stream().filter(key -> key != rootKey).forEach(key -> instanceKey = key);
          }
          next.accept(!keys.isEmpty());
        });
  }

  /** Lists the instance's tasks, or all tasks from the instance or from the start of its slot. */
  private void listUserTasks(Runnable next) {
    long startNanos = getNanos();
    int slot = Keys.getSlot(instanceKey);
    Request.Builder request = Request.newBuilder();
    ListRecords.Builder list = request.getListUserTasksBuilder().setStartKey(instanceKey);
    switch (random.nextInt(3)) {
      case 0 -> list.setInstanceKey(instanceKey);
      case 1 -> list.setLimit(LISTED_TASK_COUNT);
      default -> list.setLimit(LISTED_TASK_COUNT).setStartKey(Keys.createKey(slot, 0));
    }
    client.sendUntilAnswered(
        request,
        null,
        result -> {
          Page page = result.response().getPage();
          boolean isFound =
              page.getUserTasksList().stream()
                  .anyMatch(task -> task.getInstanceKey() == instanceKey);
          // A page ends early if its slot has moved.
          if (isFound || !page.hasNextKey() || Keys.getSlot(page.getNextKey()) > slot) {
            history.addCall(0, new ListUserTasks(isFound), startNanos, getNanos());
          }
          next.run();
        });
  }

  private Request.Builder createPublication(int channel, long timeToLiveMillis, int label) {
    return Commands.publishMessage(
        RandomStateGraph.getMessageName(channel),
        getKey(RandomStateGraph.getKeyIndex(channel)),
        timeToLiveMillis,
        Commands.createVariables(id).put("value", label));
  }

  private int pickChannel() {
    List<Integer> channels = graph.getChannels();
    return channels.get(random.nextInt(channels.size()));
  }

  private String getKey(int keyIndex) {
    return id + "-key" + keyIndex;
  }

  private long getNanos() {
    return workload.getScheduler().getNowNanos();
  }

  /**
   * A call that changes state. It is sent once, or until it is answered with an idempotency key.
   */
  private final class Command {
    private final Request.Builder request;
    private final int label;
    private final Function<Boolean, Action> createAction;
    private final Runnable next;
    private final @Nullable String idempotencyKey;
    private final long startNanos = getNanos();
    private boolean hasUnknownAttempt;

    Command(
        Request.Builder request, int label, Function<Boolean, Action> createAction, Runnable next) {
      this.request = request;
      this.label = label;
      this.createAction = createAction;
      this.next = next;
      idempotencyKey = random.nextBoolean() ? id + "-" + label : null;
    }

    void sendAttempt() {
      client.sendOnce(request, idempotencyKey, this::recordResult);
    }

    private void recordResult(CallResult result) {
      hasUnknownAttempt |= result.outcome() == Outcome.UNKNOWN;
      if (idempotencyKey != null && !ClusterClient.isAnswer(result)) {
        client.retryLater(this::sendAttempt);
        return;
      }
      // A rejection does not bind an earlier attempt through another gateway, or a duplicate.
      if (!result.isOk() && (hasUnknownAttempt || workload.getCluster().hasDuplicatedMessages())) {
        history.addUnknownCall(label, createAction.apply(true), startNanos);
      } else if (ClusterClient.isAnswer(result)) {
        history.addCall(label, createAction.apply(result.isOk()), startNanos, getNanos());
      }
      next.run();
    }
  }
}
