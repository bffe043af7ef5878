package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.worker.JobHandler;
import io.camunda.client.api.worker.JobWorkerBuilderStep1.JobWorkerBuilderStep3;
import io.camunda.client.api.worker.JobWorkerMetrics;
import io.tierflow.integration.support.ClusterTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Camunda's Java worker runs each job once, on a backlog and on a burst. */
class StockWorkerTest extends ClusterTest {
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final Queue<Long> startedJobKeys = new ConcurrentLinkedQueue<>();
  private final Queue<Long> completedJobKeys = new ConcurrentLinkedQueue<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void streamingWorkerRunsEachJobOfABacklogOnce() {
    deployLoop();
    createJobs(40);

    resources.add(
        prepareWorker(0, 0, createHandler(() -> Thread.sleep(100)))
            .maxJobsActive(4)
            .timeout(Duration.ofSeconds(3))
            .open());

    assertEachJobRanOnce(40);
  }

  /** More jobs than permits would block the client's HTTP thread, which its completions need. */
  @Test
  void streamAndPollsOnDifferentNodesStayWithinTheDefaultCapacity() {
    deployLoop();
    AtomicInteger heldCount = new AtomicInteger();
    AtomicInteger maxHeldCount = new AtomicInteger();
    resources.add(
        prepareWorker(1, 2, createHandler(() -> Thread.sleep(5)))
            .metrics(
                new JobWorkerMetrics() {
                  @Override
                  public void jobActivated(int count) {
                    maxHeldCount.accumulateAndGet(heldCount.addAndGet(count), Math::max);
                  }

                  @Override
                  public void jobHandled(int count) {
                    heldCount.addAndGet(-count);
                  }
                })
            .open());

    createJobs(120);

    assertEachJobRanOnce(120);
    assertThat(maxHeldCount.get()).isBetween(9, 32);
  }

  private interface Work {
    void runWork() throws InterruptedException;
  }

  private JobHandler createHandler(Work work) {
    return (jobs, job) -> {
      startedJobKeys.add(job.getKey());
      work.runWork();
      jobs.newCompleteCommand(job).execute();
      completedJobKeys.add(job.getKey());
    };
  }

  /** The worker streams over gRPC, and polls and completes over REST. */
  private JobWorkerBuilderStep3 prepareWorker(int grpcNodeId, int restNodeId, JobHandler handler) {
    CamundaClient stock =
        configureClient(grpcNodeId, Protocol.REST).restAddress(getRestAddress(restNodeId)).build();
    // Closing waits 5 s for the open poll.
    resources.add(() -> Thread.startVirtualThread(stock::close));
    return stock.newWorker().jobType(qualifyName("work")).handler(handler).streamEnabled(true);
  }

  private void deployLoop() {
    deployModel(
        startModel()
            .serviceTask("work", setJobType("work"))
            .multiInstance(loop -> loop.parallel().zeebeInputCollectionExpression("items"))
            .endEvent()
            .done());
  }

  /** Four instances, which are usually in different partitions. */
  private void createJobs(int count) {
    String variables = "{'items':" + IntStream.range(0, count / 4).boxed().toList() + "}";
    IntStream.range(0, 4).forEach(_ -> createInstance(variables));
  }

  private void assertEachJobRanOnce(int count) {
    waitUntil(() -> assertThat(completedJobKeys).hasSize(count));
    assertThat(startedJobKeys).hasSize(count).doesNotHaveDuplicates();
    assertNoJob("work");
  }
}
