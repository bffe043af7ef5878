package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An instance with many jobs takes their keys from successive blocks. */
class KeyBlockTest extends EngineFixture {
  private static final int JOB_COUNT = 400;

  private long instanceKey;

  @BeforeEach
  void startLoop() {
    instanceKey =
        deployAndStart(
            "{'key':'k'}",
            connectItems(
                START,
                createNode("exclusiveGateway", "again"),
                createCatch("receive", createMessage("scan")),
                createNode("parallelGateway", "fork"),
                "again"),
            connectItems("fork", createTask("work")));
  }

  @Test
  void jobNeedsNoKeyRecord() {
    List<RecordKind> writtenKinds = new ArrayList<>();
    cluster.missProbability = 0;
    cluster.writeInterceptor = key -> writtenKinds.add(RecordKind.getKind(key));
    for (int index = 0; index < JOB_COUNT; index++) {
      client.completeJob(createJob(), "");
      cluster.advanceTime(200_000);
    }
    assertThat(writtenKinds)
        .filteredOn(kind -> kind == RecordKind.PUBLIC_KEY || kind == RecordKind.REQUEST)
        .hasSizeLessThan(JOB_COUNT / 20);
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  @Test
  void jobsAndRetriesOfReleasedBlocksAreFoundInANewTerm() {
    // The instance's own block is never released, so its completions must not fill the instance.
    for (int index = 0; index < 70; index++) {
      client.completeJob(createJob(), "");
    }
    cluster.advanceTime(200_000);
    List<LeasedJob> openJobs = new ArrayList<>();
    List<Request.Builder> completions = new ArrayList<>();
    for (int index = 0; index < JOB_COUNT; index++) {
      LeasedJob job = createJob();
      if (index % 50 == 0) {
        openJobs.add(job);
      } else {
        completions.add(client.createCompleteRequest(job.getLease().getJobKey(), ""));
        client.sendAndExpectOk(completions.getLast());
      }
    }
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    for (Request.Builder completion : completions) {
      client.sendAndExpectOk(completion.setIsRetry(true));
      long jobKey = completion.getCompleteJob().getJobKey();
      assertThat(client.sendRequest(client.createCompleteRequest(jobKey, "")).getStatus())
          .isEqualTo(Response.Status.NOT_FOUND);
    }
    openJobs.forEach(job -> client.completeJob(job, ""));
    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("receive");
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  private LeasedJob createJob() {
    client.publishMessage("scan", "k", 0, "");
    return client.activateJob("work");
  }
}
