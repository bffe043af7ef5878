package io.tierflow.simulation.invariant;

import com.google.protobuf.ByteString;
import io.tierflow.control.state.Groups;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.StoredPage;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.ClusterObserver;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The event pages of all committed entries. It reads no answer to a reader. */
public final class CommittedEvents implements ClusterObserver {
  private final Map<ByteString, StoredPage> pagesByKey =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  @Override
  public void beforeEntriesApplied(
      int groupId, SimulatedKeyValueStore store, List<MutationBatch> entries) {
    if (groupId == Groups.CONTROL_GROUP_ID) {
      return;
    }
    for (MutationBatch entry : entries) {
      for (KeyValue record : PartitionRecords.decodeSlotValues(entry)) {
        if (RecordKind.EVENT_PAGE.isKindOf(record.key())) {
          StoredPage page = EventPages.createPage(record.key(), record.value());
          StoredPage previous = pagesByKey.put(record.key(), page);
          Violation.require(
              previous == null || previous.equals(page), "an event id is unique", () -> page);
        }
      }
    }
  }

  /** Returns what a restore to the end of {@code checkpoint} leaves. */
  public CommittedEvents copyUpTo(long checkpoint) {
    CommittedEvents copy = new CommittedEvents();
    copy.pagesByKey.putAll(pagesByKey);
    copy.pagesByKey.values().removeIf(page -> page.getPosition().getCheckpoint() > checkpoint);
    return copy;
  }

  /** In the order of their slots and positions. */
  public Collection<StoredPage> getPages() {
    return pagesByKey.values();
  }

  public long getSizeBytes() {
    return getPages().stream().mapToLong(page -> page.getValue().size()).sum();
  }
}
