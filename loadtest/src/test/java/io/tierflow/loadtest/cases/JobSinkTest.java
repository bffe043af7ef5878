package io.tierflow.loadtest.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.tierflow.loadtest.client.Worker;
import io.tierflow.loadtest.fake.FakeCluster;
import io.tierflow.loadtest.fake.FakeEngine.Defect;
import io.tierflow.loadtest.load.LoadSettings;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobSinkTest {
  private static ActivatedJob createJob(long key, int index, int payloadIndex) {
    return ActivatedJob.newBuilder()
        .setKey(key)
        .setVariables(
            CaseRequests.formatVariables(
                "process", index, CaseRequests.formatPayload(payloadIndex, 10)))
        .build();
  }

  @Test
  void measuresHowFarAnOldJobIsOvertaken() throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE);
        CaseClient client =
            new CaseClient(LoadSettings.createDefault(cluster.getAddresses(), 0.01), _ -> {})) {
      JobSink sink = new JobSink(client, "process", 5, JobSink.expectPayload(10));
      Worker worker = client.createWorker("process", false, sink);

      for (int index : new int[] {0, 2, 3, 4, 1}) {
        sink.onJob(worker, createJob(index + 1, index, index));
      }

      assertThat(sink.computeMaxPositionLag()).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2, 0, 0, job 0 has keys 1 and 2",
    "1, 0, 1, job 0 has unexpected variables",
    "2, 1, 1, has the invalid index 1"
  })
  void reportsAWrongSecondJob(long key, int index, int payloadIndex, String expectedMessage)
      throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE);
        CaseClient client =
            new CaseClient(LoadSettings.createDefault(cluster.getAddresses(), 0.01), _ -> {})) {
      JobSink sink = new JobSink(client, "process", 1, JobSink.expectPayload(10));
      Worker worker = client.createWorker("process", false, sink);

      sink.onJob(worker, createJob(1, 0, 0));
      sink.onJob(worker, createJob(key, index, payloadIndex));

      assertThatThrownBy(sink::verifyJobs).hasMessageContaining(expectedMessage);
    }
  }
}
