package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.PollClaim;
import io.tierflow.protocol.schema.PollResult;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.Response.Status;
import io.tierflow.protocol.schema.StorePollResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PollClaimTest extends EngineFixture {
  private static final long CLAIM_MILLIS = 60_000;
  private static final PollResult ONE_JOB =
      PollResult.newBuilder().addJobs(LeasedJob.getDefaultInstance()).build();

  private long idempotencyKey = 1;
  private boolean isShort = true;

  @Test
  void secondCallWithAnIdempotencyKeyPollsOnlyAfterTheClaimOfTheFirst() {
    assertThat(claimKey(1)).isEqualTo(Status.NOT_FOUND);
    assertThat(claimKey(2)).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(claimKey(1)).isEqualTo(Status.NOT_FOUND);
    idempotencyKey = 2;
    assertThat(claimKey(2)).isEqualTo(Status.NOT_FOUND);
    idempotencyKey = 1;

    cluster.runFor(1_500);

    assertThat(claimKey(2)).isEqualTo(Status.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void neitherCallStoresAnEmptyResultWhileTheOtherMayHoldJobs(long claimantId) {
    claimKeyTwice();

    assertThat(storeEmptyResult(claimantId)).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(storeResult(3 - claimantId, ONE_JOB).getPollResult()).isEqualTo(ONE_JOB);
    assertThat(storeResult(claimantId, PollResult.getDefaultInstance()).getPollResult())
        .isEqualTo(ONE_JOB);
  }

  @Test
  void lastCallWithoutAJobStoresTheEmptyResult() {
    claimKeyTwice();

    assertThat(storeEmptyResult(1)).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(storeEmptyResult(2)).isEqualTo(Status.OK);
    assertThat(claimKey(3)).isEqualTo(Status.OK);
    assertThat(storeResult(3, ONE_JOB).getPollResult().getJobsList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void releaseInvalidatesOnlyTheFinalCheckOfAShortPoll(boolean isShortPoll) {
    isShort = isShortPoll;
    claimKeyTwice();

    sendCommand(1, StorePollResult.newBuilder().setReleaseClaim(true));

    assertThat(storeEmptyResult(2)).isEqualTo(isShort ? Status.ALREADY_EXISTS : Status.OK);
    assertThat(storeEmptyResult(2)).isEqualTo(isShort ? Status.ALREADY_EXISTS : Status.OK);
    claimKey(3);
    assertThat(storeEmptyResult(3)).isEqualTo(Status.OK);
  }

  @Test
  void callsThatSplitTheJobsStoreNeitherPart() {
    claimKeyTwice();

    assertThat(storeExhaustiveResult(2)).isEqualTo(Status.ALREADY_EXISTS);
    sendCommand(2, StorePollResult.newBuilder().setReleaseClaim(true));
    assertThat(storeExhaustiveResult(1)).isEqualTo(Status.ALREADY_EXISTS);
    sendCommand(1, StorePollResult.newBuilder().setReleaseClaim(true));

    claimKey(3);
    assertThat(storeExhaustiveResult(3)).isEqualTo(Status.OK);
  }

  @Test
  void callWithRejectedJobsKeepsItsClaimAndCannotStoreThemLater() {
    claimKeyTwice();

    assertThat(storeExhaustiveResult(1)).isEqualTo(Status.ALREADY_EXISTS);

    assertThat(storeEmptyResult(2)).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(storeExhaustiveResult(1)).isEqualTo(Status.ALREADY_EXISTS);
  }

  @Test
  void claimOfAKilledNodeExpires() {
    claimKey(1);

    cluster.runFor(CLAIM_MILLIS);

    claimKey(2);
    assertThat(storeEmptyResult(1)).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(storeEmptyResult(2)).isEqualTo(Status.OK);
  }

  private void claimKeyTwice() {
    assertThat(claimKey(1)).isEqualTo(Status.NOT_FOUND);
    if (isShort) {
      cluster.runFor(1_500);
    }
    assertThat(claimKey(2)).isEqualTo(Status.NOT_FOUND);
  }

  private Status claimKey(long claimantId) {
    PollClaim.Builder claim =
        PollClaim.newBuilder().setIsShort(isShort).setDurationMillis(CLAIM_MILLIS);
    return sendCommand(claimantId, StorePollResult.newBuilder().setClaim(claim)).getStatus();
  }

  private Status storeEmptyResult(long claimantId) {
    return storeResult(claimantId, PollResult.getDefaultInstance()).getStatus();
  }

  private Status storeExhaustiveResult(long claimantId) {
    StorePollResult.Builder command =
        StorePollResult.newBuilder().setResult(ONE_JOB).setImpliesEmptyBacklog(true);
    return sendCommand(claimantId, command).getStatus();
  }

  private Response storeResult(long claimantId, PollResult result) {
    return sendCommand(claimantId, StorePollResult.newBuilder().setResult(result));
  }

  private Response sendCommand(long claimantId, StorePollResult.Builder command) {
    Request.Builder request = client.startRequest(0);
    request.getRequestIdBuilder().setHigh(0).setLow(idempotencyKey).setClientSupplied(true);
    return client.sendRequest(request.setStorePollResult(command.setClaimantId(claimantId)));
  }
}
