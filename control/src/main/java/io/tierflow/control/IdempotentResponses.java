package io.tierflow.control;

import static java.util.concurrent.TimeUnit.HOURS;

import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.IdempotentResponse;
import io.tierflow.protocol.schema.MutationBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Answers the repeat of a request with an idempotency id from the first one's response. Times count
 * from the start of the term, so a new leader extends a retention, and no clock can shorten one.
 */
final class IdempotentResponses {
  private static final long RETENTION_MILLIS = HOURS.toMillis(1);
  private static final long MAX_STORED_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private record Entry(ControlResponse response, long expiryMillis) {
    int getSizeBytes() {
      return ENTRY_OVERHEAD_BYTES + response.getSerializedSize();
    }
  }

  private final RequestExecutor executor;

  /** In the order of expiry. */
  private final SequencedMap<Long, Entry> entryById = new LinkedHashMap<>();

  private long storedBytes;

  IdempotentResponses(List<IdempotentResponse> stored, RequestExecutor executor) {
    this.executor = executor;
    stored.forEach(response -> addEntry(response, 0));
  }

  /** Adds the response to {@code batch} if a repeat must get it. */
  ControlResponse executeRequest(
      ControlRequest request, long nowMillis, MutationBatch.Builder batch) {
    if (!request.hasIdempotencyId()) {
      return executor.executeRequest(request);
    }
    Entry first = entryById.get(request.getIdempotencyId());
    if (first != null) {
      return first.response();
    }
    if (storedBytes >= MAX_STORED_BYTES) {
      return CallClient.createFailure(
          ControlResponse.Status.OVERLOADED,
          "the last hour's deployments and deletions with an idempotency-key take %d bytes; retry later"
              .formatted(storedBytes));
    }
    ControlResponse response = executor.executeRequest(request);
    if (response.getStatus() == ControlResponse.Status.OK) {
      IdempotentResponse stored =
          IdempotentResponse.newBuilder()
              .setIdempotencyId(request.getIdempotencyId())
              .setResponse(response)
              .build();
      addEntry(stored, nowMillis);
      ControlStore.putResponse(batch, stored);
    }
    return response;
  }

  boolean hasExpired(long nowMillis) {
    return !entryById.isEmpty() && entryById.firstEntry().getValue().expiryMillis() < nowMillis;
  }

  /** The caller must propose the result. */
  MutationBatch.Builder deleteExpired(long nowMillis) {
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    while (hasExpired(nowMillis)) {
      var oldest = entryById.pollFirstEntry();
      storedBytes -= oldest.getValue().getSizeBytes();
      ControlStore.deleteResponse(batch, oldest.getKey());
    }
    return batch;
  }

  private void addEntry(IdempotentResponse stored, long nowMillis) {
    Entry entry = new Entry(stored.getResponse(), nowMillis + RETENTION_MILLIS);
    entryById.put(stored.getIdempotencyId(), entry);
    storedBytes += entry.getSizeBytes();
  }
}
