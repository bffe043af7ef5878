package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.KeyRecord;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestId;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SetVariables;
import io.tierflow.protocol.schema.UpdateJob;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Different operations of the client API whose idempotency keys give them one request id. */
class IdempotencyScopeTest extends EngineFixture {
  private static final RequestId ID =
      RequestId.newBuilder().setHigh(1).setLow(2).setClientSupplied(true).build();
  private static final String RECEIVER =
      connectItems(START, createCatch("wait", createMessage("scan")), createTask("work"));

  @Test
  void publishesAfterACorrelationAndRepeatsNeither() {
    deployAndStart("{'key':'k'}", RECEIVER);
    Response correlation = client.sendAndExpectOk(createCorrelation());
    Response publication = client.sendAndExpectOk(createPublication(TestClient.TTL_MILLIS));

    assertThat(client.sendAndExpectOk(createCorrelation()).getKey())
        .isEqualTo(correlation.getKey());
    assertThat(client.sendAndExpectOk(createPublication(TestClient.TTL_MILLIS)).getKey())
        .isEqualTo(publication.getKey());
    assertThat(client.getActiveElementIds(createReceiver())).containsExactly("work");
    assertThat(client.getActiveElementIds(createReceiver())).containsExactly("wait");
  }

  @Test
  void evaluatesACorrelationAfterAPublication() {
    client.sendAndExpectOk(createPublication(0));

    assertThat(client.sendRequest(createCorrelation()).getStatus())
        .isEqualTo(Response.Status.NOT_FOUND);
  }

  @Test
  void publishesAfterARecordedRejectionOfACorrelation() {
    assertThat(client.sendRequest(createCorrelation().setIsRetry(true)).getStatus())
        .isEqualTo(Response.Status.NOT_FOUND);

    assertThat(client.sendRequest(createPublication(0)).getStatus()).isEqualTo(Response.Status.OK);
  }

  @Test
  void updatesTheTimeoutOfAJobAfterItsRetries() {
    deployAndStart("", connectItems(START, createTask("work")));
    long jobKey = client.activateJob("work").getLease().getJobKey();
    updateJob(jobKey, UpdateJob.newBuilder().setRetries(7));
    updateJob(jobKey, UpdateJob.newBuilder().setTimeoutMillis(10));
    updateJob(jobKey, UpdateJob.newBuilder().setRetries(8));
    cluster.advanceTime(TestClient.JOB_TIMEOUT_MILLIS / 2);

    assertThat(client.activateJobs("work"))
        .singleElement()
        .satisfies(job -> assertThat(job.getRetries()).isEqualTo(7));
  }

  /** The record of SetVariables has the key and the fields of a publication's in format 2. */
  @Test
  void aPublicationRecordOfFormat2AnswersOnlyAPublication() {
    long instanceKey = deployAndStart("{'key':'k'}", RECEIVER);
    SetVariables.Builder update = SetVariables.newBuilder().setElementInstanceKey(instanceKey);
    Response stored =
        client.sendAndExpectOk(
            client.startRequestForKey(instanceKey).setRequestId(ID).setSetVariables(update));

    assertThat(client.sendAndExpectOk(createPublication(0)).getKey()).isEqualTo(stored.getKey());
    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("wait");
    client.sendAndExpectOk(createCorrelation());
    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("work");
  }

  /** The record of a creation has the key and the fields of a correlation's in format 2. */
  @Test
  void aCorrelationRecordOfFormat2AnswersOnlyACorrelation() {
    client.deployResource(createProcess(PROCESS, RECEIVER));
    long instanceKey = client.sendAndExpectOk(createCreation("{'key':'k'}")).getKey();

    assertThat(client.sendAndExpectOk(createCorrelation()).getKey()).isEqualTo(instanceKey);
    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("wait");
    client.sendAndExpectOk(createPublication(0));
    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("work");
  }

  @Test
  void refusesToReturnTheResultOfACreationWithoutResult() {
    client.deployResource(createProcess(PROCESS, connectItems(START, createTask("work"))));
    Request.Builder creation = createCreation("");
    creation.getCreateInstanceBuilder().clearStoreResult();
    long instanceKey = client.sendAndExpectOk(creation).getKey();

    Response refusal = client.sendRequest(createCreation(""));

    assertThat(refusal.getStatus()).isEqualTo(Response.Status.ALREADY_EXISTS);
    assertThat(refusal.getErrorMessage()).contains(Long.toString(instanceKey));
    assertThat(client.activateJobs("work")).hasSize(1);
  }

  @Test
  void keepsAResultAsLongAsTheIdempotencyKeyOfItsCreation() {
    client.deployResource(createProcess(PROCESS, connectItems(START, createTask("work"), END)));
    long instanceKey = client.sendAndExpectOk(createCreation("")).getKey();
    long expiryMillis = cluster.nowMillis + Limits.IDEMPOTENCY_RETENTION_MILLIS;
    client.completeJob("work", "{'price':3}");
    cluster.advanceTime(expiryMillis - cluster.nowMillis - 1_000);

    assertThat(client.sendAndExpectOk(createCreation("")).getKey()).isEqualTo(instanceKey);
    Response result = client.sendAndExpectOk(client.createAwaitRequest(instanceKey));
    assertThat(TestClient.parseVariables(result.getInstance().getVariables()))
        .containsEntry("price", "3");
    cluster.assertNoRecordRemains();
  }

  /** The creation has no key, because a record of version 2 does not tell whether it had one. */
  @ParameterizedTest
  @CsvSource({"2,OK", "3,NOT_FOUND"})
  void keepsTheResultOfAnInstanceOfFormat2ForAnHour(int version, Response.Status expectedStatus) {
    client.deployResource(createProcess(PROCESS, connectItems(START, createTask("work"), END)));
    cluster.featureLevel = 3;
    long instanceKey = client.createInstance(PROCESS, "", "");
    cluster.featureLevel = FeatureLevels.SUPPORTED.getMax();
    setRecordVersion(instanceKey, version);
    client.completeJob("work", "");
    cluster.advanceTime(Limits.IDEMPOTENCY_RETENTION_MILLIS - 10_000);
    cluster.runFor(1_000);

    assertThat(client.sendRequest(client.createAwaitRequest(instanceKey)).getStatus())
        .isEqualTo(expectedStatus);
    cluster.assertNoRecordRemains();
  }

  /** Versions 2 and 3 of an instance's record have the same layout. */
  private void setRecordVersion(long instanceKey, int version) {
    ByteString key = RecordKind.PUBLIC_KEY.createKey(instanceKey);
    KeyRecord record = Records.parseRecord(KeyRecord.parser(), cluster.store.get(key));
    byte[] section = record.getInstance().toByteArray();
    section[0] = (byte) (0x80 | version);
    ByteString value =
        record.toBuilder().setInstance(ByteString.copyFrom(section)).build().toByteString();
    cluster.store.put(key, value);
    cluster.values.put(key, value);
    cluster.decoded.remove(key);
    restartPartitions();
  }

  private long createReceiver() {
    return client.createInstance(PROCESS, "k", "{'key':'k'}");
  }

  private Request.Builder createCreation(String variables) {
    return client.createInstanceRequest(PROCESS, "k", variables).setRequestId(ID);
  }

  private Request.Builder createPublication(long ttlMillis) {
    return client.createPublishRequest("scan", "k", ttlMillis, "").setRequestId(ID);
  }

  private Request.Builder createCorrelation() {
    Request.Builder request = createPublication(0);
    request.getPublishMessageBuilder().setRequireCorrelation(true);
    return request;
  }

  private void updateJob(long jobKey, UpdateJob.Builder update) {
    client.sendAndExpectOk(
        client.startRequestForKey(jobKey).setRequestId(ID).setUpdateJob(update.setJobKey(jobKey)));
  }
}
