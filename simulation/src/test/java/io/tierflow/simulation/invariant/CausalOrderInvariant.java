package io.tierflow.simulation.invariant;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.ClusterObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * No cut has an effect without its cause. Clients put unique markers into their variables, and this
 * finds the first committed entry that stores each marker in each slot. It reads no envelope.
 */
public final class CausalOrderInvariant implements ClusterObserver {
  private static final Pattern MARKER = Pattern.compile("marker-\\d+;");

  /** The storing of {@code marker} in {@code slot}. */
  public record Write(String marker, int slot) {}

  private final Map<Write, Long> checkpointByWrite = new HashMap<>();
  private int markerCount;

  public String createMarker() {
    return "marker-" + markerCount++ + ";";
  }

  @Override
  public void beforeEntriesApplied(
      int groupId, SimulatedKeyValueStore store, List<MutationBatch> entries) {
    if (groupId == Groups.CONTROL_GROUP_ID) {
      return;
    }
    PartitionRecords records = PartitionRecords.readFrom(store);
    for (MutationBatch entry : entries) {
      records = records.applyEntry(entry);
      long checkpoint = records.parseHeader().getCheckpoint();
      for (KeyValue record : PartitionRecords.decodeSlotValues(entry)) {
        int slot = StorageKeys.getSlotOrNamespace(record.key());
        MARKER
            .matcher(record.value().toString(ISO_8859_1))
            .results()
            .forEach(match ->
                checkpointByWrite.merge(new Write(match.group(), slot), checkpoint, Math::min));
      }
    }
  }

  public long getCheckpoint(Write write) {
    Long checkpoint = checkpointByWrite.get(write);
    Violation.require(checkpoint != null, "an acknowledged write is stored", () -> write);
    return checkpoint;
  }

  public boolean hasApplied(List<Write> writes) {
    return checkpointByWrite.keySet().containsAll(writes);
  }

  /** Each of {@code writes} is a cause of the next one. */
  public void verifyChain(List<Write> writes) {
    for (int index = 1; index < writes.size(); index++) {
      Write cause = writes.get(index - 1);
      Write effect = writes.get(index);
      Violation.require(
          getCheckpoint(cause) <= getCheckpoint(effect),
          "a cut has the cause of each effect",
          () ->
              "%s has checkpoint %d, and its effect %s has %d"
                  .formatted(cause, getCheckpoint(cause), effect, getCheckpoint(effect)));
    }
  }
}
