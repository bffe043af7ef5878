package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobHandle;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job that has events reaches its worker only after its partition has the worker's name. */
class WorkerReportTest {
  private static final JobSelection SELECTION = new JobSelection(FakeJobs.TYPE, 300_000, List.of());

  private final CoreFixture fixture = new CoreFixture(1, 2);
  private final FakeJobs jobs = fixture.cluster.jobs;
  private final GatewayCore core = fixture.addGateway();
  private final Receiver receiver = new Receiver();

  /** Loses the partition's leader between the lease and the report. */
  private final class Receiver implements JobReceiver {
    final List<String> answers = new ArrayList<>();

    @Override
    public void onLeaseAssigned(long remainingMillis) {
      fixture.cluster.deposeLeader(fixture.cluster.getOwner(0));
    }

    @Override
    public void onJobs(List<LeasedJob> delivered) {
      delivered.forEach(
          job -> answers.add("job of " + jobs.workerByJobKey.get(job.getLease().getJobKey())));
    }

    @Override
    public void onMissedJobs() {
      answers.add("refusal");
    }

    @Override
    public String getWorkerName() {
      return "ada";
    }
  }

  @BeforeEach
  void createJob() {
    jobs.recordsWorker = true;
    jobs.createJob(0, "");
  }

  @Test
  void jobWhoseLeaseExpiresMeanwhileIsNotDelivered() {
    core.pollJobs(new JobSelection(FakeJobs.TYPE, 500, List.of()), 1, 30_000, receiver);
    electLeaderAfter(1_000);

    assertThat(receiver.answers).containsExactly("refusal");
  }

  @Test
  void stoppedPartitionDoesNotHoldTheJobOfAnother() {
    jobs.createJob(Slots.COUNT - 1, "");
    core.pollJobs(new JobSelection(FakeJobs.TYPE, 5_000, List.of()), 2, -1, receiver);
    fixture.runMillis(1_000);
    assertThat(receiver.answers).containsExactly("job of ada");
    electLeaderAfter(0);

    assertThat(jobs.returnedLeaseIds).hasSize(1);
  }

  @Test
  void pollGetsItsJobOnceTheNextLeaderHasTheName() {
    core.pollJobs(SELECTION, 1, 30_000, receiver);
    electLeaderAfter(1_000);

    assertThat(receiver.answers).containsExactly("job of ada");
    assertThat(jobs.returnedLeaseIds).isEmpty();
  }

  @Test
  void pollIsRefusedAndReturnsItsJobIfNoLeaderStoresTheName() {
    core.pollJobs(SELECTION, 1, 30_000, receiver);
    electLeaderAfter(12_000);

    assertThat(receiver.answers).containsExactly("refusal");
    assertThat(jobs.returnedLeaseIds).hasSize(1);
  }

  @Test
  void streamThatEndsMeanwhileReturnsItsJob() {
    JobHandle stream = core.openJobStream(SELECTION, receiver);
    fixture.runMillis(5_000);
    assertThat(jobs.getLeasedCount()).isOne();
    stream.close();
    electLeaderAfter(0);

    assertThat(receiver.answers).isEmpty();
    assertThat(jobs.returnedLeaseIds).hasSize(1);
  }

  private void electLeaderAfter(long delayMillis) {
    fixture.runMillis(delayMillis);
    core.onLeaderHint(fixture.cluster.electLeader(fixture.cluster.getOwner(0)));
    fixture.runMillis(3_000);
  }
}
