package io.tierflow.engine.job;

import io.tierflow.protocol.schema.RequestId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Lets one call per idempotency key poll at a time. Concurrent calls would split the existing jobs,
 * and only one part would be stored. A claim is not replicated: the stored result stays unique
 * without it.
 */
public final class PollClaims {
  /** Exceeds the time in which a poll finds the existing jobs and submits its result. */
  private static final long CLAIM_DURATION_MILLIS = 1_500;

  private record Claim(long claimantId, long expiryMillis) {}

  /** Oldest first. */
  private final SequencedMap<RequestId, Claim> claims = new LinkedHashMap<>();

  /** Returns false while another claimant has the claim. {@code nowMillis} is monotonic. */
  public boolean tryClaimKey(RequestId key, long claimantId, long nowMillis) {
    while (!claims.isEmpty() && claims.firstEntry().getValue().expiryMillis() <= nowMillis) {
      claims.pollFirstEntry();
    }
    Claim claim =
        claims.computeIfAbsent(key, _ -> new Claim(claimantId, nowMillis + CLAIM_DURATION_MILLIS));
    return claim.claimantId() == claimantId;
  }
}
