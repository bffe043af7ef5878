package io.tierflow.engine.request;

import io.tierflow.engine.execution.RequestRecords;
import io.tierflow.engine.execution.TransactionContext;
import io.tierflow.engine.query.Rejection;
import io.tierflow.protocol.schema.PollClaim;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.StorePollResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes one {@link StorePollResult}. Until a key has a result, its request record lists the
 * calls that may hold leases. Those jobs are hidden from the other calls, and would be returned if
 * another result were stored. So only a key's sole claimant may store a result which says that no
 * further job exists.
 */
final class PollClaims {
  /**
   * Concurrent short polls would split the existing jobs, so each excludes the next for this long.
   * That exceeds the time in which a poll finds the existing jobs and submits its result.
   */
  private static final long EXCLUSIVE_MILLIS = 1_500;

  private static final int MAX_CLAIM_COUNT = 64;

  private static final Response NO_RESULT =
      new Rejection(Response.Status.NOT_FOUND, "No poll has stored a result for this key")
          .toResponse();
  private static final Response CONFLICT =
      new Rejection(Response.Status.ALREADY_EXISTS, "Another call with this key may hold jobs")
          .toResponse();

  private final TransactionContext execution;
  private final RequestRecords records;
  private final Request request;
  private final StorePollResult command;
  private final List<PollClaim> otherClaims = new ArrayList<>();
  private @Nullable PollClaim ownClaim;

  PollClaims(TransactionContext execution, Request request) {
    this.execution = execution;
    this.request = request;
    records = execution.getServices().requestRecords();
    command = request.getStorePollResult();
  }

  Response executeCommand() {
    Response stored = records.findResponse(execution.getTransaction(), request);
    if (stored != null && stored.hasPollResult()) {
      return stored;
    }
    if (stored != null) {
      stored.getPollClaimsList().forEach(this::loadClaim);
    }
    return switch (command.getActionCase()) {
      case CLAIM -> claimKey();
      case RESULT -> storeResult();
      case RELEASE_CLAIM -> releaseClaim();
      case ACTION_NOT_SET -> NO_RESULT;
    };
  }

  private void loadClaim(PollClaim claim) {
    if (getAgeMillis(claim) >= claim.getDurationMillis()) {
      return;
    }
    if (claim.getClaimantId() == command.getClaimantId()) {
      ownClaim = claim;
    } else {
      otherClaims.add(claim);
    }
  }

  private long getAgeMillis(PollClaim claim) {
    return execution.getTimeMillis() - claim.getStartMillis();
  }

  private Response claimKey() {
    if (ownClaim == null
        && (otherClaims.size() >= MAX_CLAIM_COUNT
            || otherClaims.stream()
                .anyMatch(claim -> claim.getIsShort() && getAgeMillis(claim) < EXCLUSIVE_MILLIS))) {
      return CONFLICT;
    }
    List<PollClaim> claims = new ArrayList<>(otherClaims);
    claims.add(
        command.getClaim().toBuilder()
            .setClaimantId(command.getClaimantId())
            .setStartMillis(execution.getTimeMillis())
            .build());
    storeClaims(claims);
    return NO_RESULT;
  }

  private Response storeResult() {
    boolean hasJobs = command.getResult().getJobsCount() > 0;
    if ((hasJobs && !command.getImpliesEmptyBacklog())
        || (ownClaim != null && !ownClaim.getMayHaveMissedJobs() && otherClaims.isEmpty())) {
      Response response = Response.newBuilder().setPollResult(command.getResult()).build();
      records.putResponse(execution, request, response);
      return response;
    }
    if (ownClaim != null) {
      List<PollClaim> claims = new ArrayList<>(otherClaims);
      if (hasJobs) {
        // The call now returns its jobs, so a late copy of this command must not store them.
        claims.add(ownClaim.toBuilder().setMayHaveMissedJobs(true).build());
      }
      storeClaims(claims);
    }
    return CONFLICT;
  }

  /** The call may have returned jobs after another short poll's final check. */
  private Response releaseClaim() {
    if (ownClaim != null) {
      storeClaims(
          otherClaims.stream()
              .map(claim -> claim.toBuilder().setMayHaveMissedJobs(claim.getIsShort()).build())
              .toList());
    }
    return NO_RESULT;
  }

  private void storeClaims(List<PollClaim> claims) {
    records.putResponse(execution, request, Response.newBuilder().addAllPollClaims(claims).build());
  }
}
