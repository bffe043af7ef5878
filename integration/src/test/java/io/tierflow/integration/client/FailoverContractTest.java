package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.client.api.command.ClientException;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.LeaderKillTest;
import io.tierflow.integration.support.Polls;
import io.tierflow.integration.support.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Duplicates, losses and stalled instances that clients could observe around a leader change or a
 * resize.
 */
class FailoverContractTest extends LeaderKillTest {
  private static final int INSTANCE_COUNT = 16;

  @Test
  void appliesEachCreationAndMessageOnceAndInOrder() throws Exception {
    deployCollectors();
    deployModel(
        Bpmn.createExecutableProcess(qualifyName("task"))
            .startEvent()
            .serviceTask("work", setJobType("work"))
            .done());
    Queue<Long> createdKeys = new ConcurrentLinkedQueue<>();

    int[] messageCounts =
        publishDuring(
            () -> {
              killLeader();
              return null;
            },
            () ->
                createdKeys.add(
                    client
                        .newCreateInstanceCommand()
                        .bpmnProcessId(qualifyName("task"))
                        .latestVersion()
                        .execute()
                        .getProcessInstanceKey()));

    assertCollected(messageCounts);
    assertThat(activateJobs("work", createdKeys.size()))
        .map(ActivatedJob::getProcessInstanceKey)
        .containsExactlyInAnyOrderElementsOf(createdKeys);
    assertNoJob("work");
  }

  @Test
  void createsAtMostOneInstanceForARequestThatTimesOut() throws Exception {
    deployOneTask();
    createInstance("{'index':-1}");
    List<Integer> pausedIds = List.of(leaderId, (leaderId + 2) % 3);
    try {
      for (int nodeId : pausedIds) {
        cluster.faults.pauseNode(nodeId);
      }
      IntStream.range(0, INSTANCE_COUNT)
          .mapToObj(index ->
              prepareCreation("{'index':" + index + "}")
                  .requestTimeout(Duration.ofSeconds(3))
                  .send())
          .toList()
          .forEach(
              creation -> assertThatThrownBy(creation::join).isInstanceOf(ClientException.class));
    } finally {
      for (int nodeId : pausedIds) {
        cluster.faults.resumeNode(nodeId);
      }
    }
    restoreCluster();

    List<Object> indexes = new ArrayList<>();
    var activation = prepareActivation("work", 100);
    activation.requestTimeout(Duration.ofSeconds(2));
    for (List<ActivatedJob> jobs = activateJobs("work", 1);
        !jobs.isEmpty();
        jobs = Polls.pollUntilAnswered(activation)) {
      jobs.forEach(job -> indexes.add(job.getVariable("index")));
    }
    assertThat(indexes).contains(-1).doesNotHaveDuplicates();
  }

  @Test
  void pushesJobsToAnOldStreamAfterABackoffOnTheOldLeader() throws Exception {
    deployOneTask();
    IntStream.range(0, INSTANCE_COUNT).forEach(index -> createInstance("{}"));
    List<ActivatedJob> jobs = activateJobs("work", INSTANCE_COUNT);
    Queue<Long> pushedKeys = new ConcurrentLinkedQueue<>();
    var stream =
        client
            .newStreamJobsCommand()
            .jobType(qualifyName("work"))
            .consumer(job -> {
              pushedKeys.add(job.getProcessInstanceKey());
              // A stream holds few unfinished jobs until its worker has shown its capacity.
              client.newCompleteCommand(job).send();
            })
            .send();
    List<Long> expectedKeys = new ArrayList<>();
    for (ActivatedJob job : jobs) {
      client.newFailCommand(job).retries(1).retryBackoff(Duration.ofSeconds(2)).execute();
      expectedKeys.add(job.getProcessInstanceKey());
    }

    killLeader();
    IntStream.range(0, INSTANCE_COUNT).forEach(index -> expectedKeys.add(createInstance("{}")));

    waitUntil(() -> assertThat(pushedKeys).containsExactlyInAnyOrderElementsOf(expectedKeys));
    assertThat(stream.isDone()).isFalse();
    stream.cancel(true);
  }

  @Test
  void correlatesOnAnAddedPartition() throws Exception {
    deployCollectors();

    int[] messageCounts =
        publishDuring(
            () -> {
              var resize =
                  TestCluster.runCommand(
                      "resize", "--partitions=5", "--wait", "--address", cluster.getAddressList());
              return assertThat(resize.exitCode()).as(resize.errorOutput()).isZero();
            },
            () -> LockSupport.parkNanos(Duration.ofMillis(20).toNanos()));

    assertCollected(messageCounts);
    String status =
        TestCluster.runCommand("status", "--json", "--address", cluster.getAddressList()).output();
    assertThat(parseJson(status).findValues("slotCount"))
        .hasSize(5)
        .allMatch(slotCount -> slotCount.asInt() > 3000);
  }

  /** Each instance appends every message to a list, through a subscription in another slot. */
  private void deployCollectors() {
    deployModel(
        startModel()
            .intermediateCatchEvent()
            .message(setMessage("begin", "\"home-\" + key"))
            .serviceTask("hold", setJobType("hold"))
            .boundaryEvent()
            .cancelActivity(false)
            .message(setMessage("update", "key"))
            .zeebeOutputExpression("append(values, value)", "values")
            .done());
    for (int index = 0; index < INSTANCE_COUNT; index++) {
      createInstance("{'key':'%d','values':[]}".formatted(index));
      publishMessage("begin", "home-" + index, "{}");
    }
  }

  /** Publishes on every key before, during and after {@code event}. Returns the count per key. */
  private int[] publishDuring(Callable<?> event, Runnable afterEachMessage) throws Exception {
    int[] messageCounts = new int[INSTANCE_COUNT];
    AtomicBoolean hasEnded = new AtomicBoolean();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> publishers = new ArrayList<>();
      IntStream.range(0, INSTANCE_COUNT)
          .forEach(index ->
              publishers.add(
                  executor.submit(() -> {
                    for (int remaining = 3; remaining > 0; remaining -= hasEnded.get() ? 1 : 0) {
                      publishMessage(
                          "update", "" + index, "{'value':" + messageCounts[index]++ + "}");
                      afterEachMessage.run();
                    }
                  })));
      try {
        Thread.sleep(300);
        event.call();
      } finally {
        hasEnded.set(true);
      }
      for (Future<?> publisher : publishers) {
        publisher.get();
      }
    }
    return messageCounts;
  }

  private void assertCollected(int[] messageCounts) {
    for (ActivatedJob job : activateJobs("hold", INSTANCE_COUNT)) {
      int count = messageCounts[Integer.parseInt((String) job.getVariable("key"))];
      waitUntil(() ->
          assertJson(
              getInstance(job.getProcessInstanceKey()).at("/variables/values"),
              IntStream.range(0, count).boxed().toList().toString()));
    }
  }
}
