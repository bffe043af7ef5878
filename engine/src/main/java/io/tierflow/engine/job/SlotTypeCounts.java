package io.tierflow.engine.job;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.BacklogEstimate;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.BacklogEntry;
import io.tierflow.runtime.KeyValue;
import java.util.HashMap;
import java.util.Map;

/**
 * One slot's backlog by job type, for metrics. Jobs mostly leave in order, so the rest have waited
 * at most as long as the last one that left.
 */
final class SlotTypeCounts {
  /** Models can compute types, so further ones are not counted. */
  private static final int MAX_TYPE_COUNT = 8;

  private final Map<ByteString, BacklogEstimate> backlogByType = new HashMap<>(2);

  void addEntry(KeyValue entry) {
    ByteString type = BacklogKeys.getEncodedType(entry.key());
    if (backlogByType.size() < MAX_TYPE_COUNT || backlogByType.containsKey(type)) {
      long sinceMillis = Records.parseRecord(BacklogEntry.parser(), entry.value()).getSinceMillis();
      backlogByType.merge(type, new BacklogEstimate(1, sinceMillis), BacklogEstimate::addBacklog);
    }
  }

  void removeEntry(ByteString key, long sinceMillis) {
    backlogByType.computeIfPresent(
        BacklogKeys.getEncodedType(key),
        (_, backlog) ->
            backlog.count() == 1
                ? null
                : new BacklogEstimate(
                    backlog.count() - 1, Math.max(backlog.sinceMillis(), sinceMillis)));
  }

  void clearCounts() {
    backlogByType.clear();
  }

  /** Omits the jobs in backoff, and the types that the keys have only as a digest. */
  void addTo(Map<String, BacklogEstimate> totals) {
    backlogByType.forEach((type, backlog) -> {
      if (type.byteAt(0) > 0) {
        totals.merge(type.substring(1).toStringUtf8(), backlog, BacklogEstimate::addBacklog);
      }
    });
  }
}
