package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientException;
import io.camunda.client.api.command.ClientStatusException;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.grpc.Status;
import io.tierflow.integration.support.ClusterTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Instances that each collect the numbers 0, 1, ... from messages with ids, and their publishers.
 * Most subscriptions are in another slot than their instance.
 */
final class MessageLedger implements AutoCloseable {
  private static final int INSTANCE_COUNT = 48;
  private static final int PUBLISHER_COUNT = 4;
  private static final int PADDING_BYTES = 64 << 10;

  private final List<Long> instanceKeys = new ArrayList<>();
  private final AtomicIntegerArray acknowledgedCounts = new AtomicIntegerArray(INSTANCE_COUNT);
  private final ExecutorService publishers = Executors.newFixedThreadPool(PUBLISHER_COUNT);
  private volatile boolean isStopped;

  /** The padding makes a backup at the lowest rate last for several seconds. */
  MessageLedger(CamundaClient client) {
    client.newDeployResourceCommand().addProcessModel(createModel(), "ledger.bpmn").execute();
    Random random = new Random(1);
    for (int index = 0; index < INSTANCE_COUNT; index++) {
      byte[] padding = new byte[PADDING_BYTES];
      random.nextBytes(padding);
      instanceKeys.add(
          createInstance(client, "key-" + index, Base64.getEncoder().encodeToString(padding)));
    }
  }

  /** Each publisher repeats a message, through the next client, until it is acknowledged. */
  void startPublishers(List<CamundaClient> clients) {
    for (int first = 0; first < PUBLISHER_COUNT; first++) {
      int firstIndex = first;
      publishers.execute(() -> runPublisher(clients, firstIndex));
    }
  }

  List<Integer> getAcknowledgedCounts() {
    return IntStream.range(0, INSTANCE_COUNT).mapToObj(acknowledgedCounts::get).toList();
  }

  /**
   * Publishes every message again. Each instance must end with each number once, whether the backup
   * had it or not.
   *
   * @param requiredCounts the messages that the restored cluster must know already
   */
  void finishAndVerify(CamundaClient client, List<Integer> requiredCounts) {
    Map<Long, Object> expectedByKey = new HashMap<>();
    IntStream.range(0, INSTANCE_COUNT)
        .parallel()
        .forEach(index -> {
          int count = acknowledgedCounts.get(index) + 1;
          for (int value = 0; value < count; value++) {
            boolean isNew = publishValue(client, index, value);
            assertThat(isNew && value < requiredCounts.get(index))
                .as("message %d of instance %d is lost", value, index)
                .isFalse();
          }
          publishValue(client, index, -1);
        });
    for (int index = 0; index < INSTANCE_COUNT; index++) {
      IntStream values = IntStream.rangeClosed(0, acknowledgedCounts.get(index));
      expectedByKey.put(
          instanceKeys.get(index), IntStream.concat(values, IntStream.of(-1)).boxed().toList());
    }
    Map<Long, Object> receivedByKey = new HashMap<>();
    while (receivedByKey.size() < INSTANCE_COUNT) {
      List<ActivatedJob> jobs =
          client
              .newActivateJobsCommand()
              .jobType("report")
              .maxJobsToActivate(INSTANCE_COUNT)
              .fetchVariables("received")
              .execute()
              .getJobs();
      assertThat(jobs).as("jobs after %d", receivedByKey.size()).isNotEmpty();
      for (ActivatedJob job : jobs) {
        receivedByKey.put(job.getProcessInstanceKey(), job.getVariable("received"));
        client.newCompleteCommand(job).execute();
      }
    }
    assertThat(receivedByKey).isEqualTo(expectedByKey);
  }

  static long createInstance(CamundaClient client, String key, String padding) {
    return client
        .newCreateInstanceCommand()
        .bpmnProcessId("ledger")
        .latestVersion()
        .variables(Map.of("id", "id-" + key, "key", key, "received", List.of(), "padding", padding))
        .execute()
        .getProcessInstanceKey();
  }

  /** Stops the publishers. */
  @Override
  public void close() {
    isStopped = true;
    publishers.close();
  }

  private void runPublisher(List<CamundaClient> clients, int firstIndex) {
    int index = firstIndex;
    for (int attempt = 0; !isStopped; attempt++) {
      try {
        publishValue(clients.get(attempt % clients.size()), index, acknowledgedCounts.get(index));
        acknowledgedCounts.incrementAndGet(index);
        index = (index + PUBLISHER_COUNT) % INSTANCE_COUNT;
      } catch (ClientException unknownOutcome) {
        // The next attempt has the same message id.
      }
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  /** Returns false if the cluster has the message's id. */
  private static boolean publishValue(CamundaClient client, int index, int value) {
    try {
      client
          .newPublishMessageCommand()
          .messageName("value")
          .correlationKey("key-" + index)
          .messageId(Integer.toString(value))
          .timeToLive(ClusterTest.HOUR)
          .variable("value", value)
          .execute();
      return true;
    } catch (ClientStatusException failure) {
      if (failure.getStatusCode() != Status.Code.ALREADY_EXISTS) {
        throw failure;
      }
      return false;
    }
  }

  private static BpmnModelInstance createModel() {
    return Bpmn.createExecutableProcess("ledger")
        .zeebeProperty("tierflow:mainCorrelationKey", "=id")
        .startEvent()
        .intermediateCatchEvent("receive")
        .message(message -> message.name("value").zeebeCorrelationKeyExpression("key"))
        .zeebeOutputExpression("append(received, value)", "received")
        .exclusiveGateway("check")
        .conditionExpression("received[-1] = -1")
        .serviceTask("report", task -> task.zeebeJobType("report"))
        .endEvent()
        .moveToLastExclusiveGateway()
        .defaultFlow()
        .connectTo("receive")
        .done();
  }
}
