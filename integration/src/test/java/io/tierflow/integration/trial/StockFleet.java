package io.tierflow.integration.trial;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientException;
import io.camunda.client.api.command.ProblemException;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.worker.JobClient;
import io.camunda.zeebe.model.bpmn.Bpmn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Workers with one default client each, and the creation of their jobs at a fixed rate. */
final class StockFleet {
  private static final Logger LOG = LoggerFactory.getLogger(StockFleet.class);
  private static final String NAME = "trial";
  private static final Duration HANDLER_TIME = Duration.ofMillis(200);
  private static final Duration COMPLETION_RETRY_DELAY = Duration.ofMillis(500);
  private static final int CREATOR_COUNT = 12;

  record Options(int threadCount, boolean isPollOnly, boolean retriesCompletions) {}

  private final BalancedCluster cluster;
  private final JobLog log;
  private final Options options;
  private final List<CamundaClient> clients = new ArrayList<>();
  private final ScheduledExecutorService creators = Executors.newScheduledThreadPool(CREATOR_COUNT);

  StockFleet(BalancedCluster cluster, JobLog log, Options options) {
    this.cluster = cluster;
    this.log = log;
    this.options = options;
  }

  void deployProcess() {
    var model =
        Bpmn.createExecutableProcess(NAME)
            .startEvent()
            .serviceTask("work", task -> task.zeebeJobType(NAME))
            .done();
    openClient(0).newDeployResourceCommand().addProcessModel(model, "trial.bpmn").execute();
  }

  /** {@code nodeId} is the only address that the workers know. */
  void startWorkers(int workerCount, int nodeId) {
    for (int index = 0; index < workerCount; index++) {
      openClient(nodeId)
          .newWorker()
          .jobType(NAME)
          .handler((client, job) -> handleJob(client, job, nodeId != BalancedCluster.BALANCER_ID))
          .streamEnabled(!options.isPollOnly() && index % 2 == 0)
          .open();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The tasks catch their failures.
  void startCreating(int jobsPerSecond, int maxBacklog) {
    long periodMicros = 1_000_000L * CREATOR_COUNT / jobsPerSecond;
    for (int index = 0; index < CREATOR_COUNT; index++) {
      CamundaClient client = openClient(BalancedCluster.BALANCER_ID);
      creators.scheduleAtFixedRate(
          () -> createInstance(client, maxBacklog),
          periodMicros * index / CREATOR_COUNT,
          periodMicros,
          TimeUnit.MICROSECONDS);
    }
  }

  void stopCreating() {
    creators.close();
  }

  private void createInstance(CamundaClient client, int maxBacklog) {
    if (log.getBacklog() >= maxBacklog) {
      return;
    }
    long sentNanos = System.nanoTime();
    try {
      var instance =
          client.newCreateInstanceCommand().bpmnProcessId(NAME).latestVersion().execute();
      log.recordCreation(instance.getProcessInstanceKey(), sentNanos);
    } catch (ClientException unknownOutcome) {
      // The report covers only acknowledged instances.
    }
  }

  private void handleJob(JobClient client, ActivatedJob job, boolean isDirect)
      throws InterruptedException {
    long instanceKey = job.getProcessInstanceKey();
    log.recordStart(instanceKey, isDirect);
    Thread.sleep(HANDLER_TIME);
    while (true) {
      try {
        client.newCompleteCommand(job).execute();
        break;
      } catch (ClientException failure) {
        if (failure instanceof ProblemException problem && problem.code() == 404) {
          break;
        }
        LOG.info("The completion of instance {} failed: {}", instanceKey, failure.toString());
        if (!options.retriesCompletions()) {
          throw failure;
        }
        Thread.sleep(COMPLETION_RETRY_DELAY);
      }
    }
    log.recordCompletion(instanceKey);
  }

  private CamundaClient openClient(int nodeId) {
    clients.add(
        CamundaClient.newClientBuilder()
            .grpcAddress(cluster.getGrpcAddress(nodeId))
            .restAddress(cluster.getRestAddress(nodeId))
            .numJobWorkerExecutionThreads(options.threadCount())
            .build());
    return clients.getLast();
  }
}
