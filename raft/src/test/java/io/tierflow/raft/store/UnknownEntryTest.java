package io.tierflow.raft.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnknownEntryTest {
  private static final UnknownFieldSet UNKNOWN_FIELD =
      UnknownFieldSet.newBuilder()
          .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  @Test
  void anEntryWithAnUnknownPayloadDoesNotAdvanceTheAppliedIndex() {
    SimulatedKeyValueStore store = new SimulatedKeyValueStore();
    RaftAppliedState applied = RaftAppliedState.newBuilder().setIndex(1).build();
    for (LogEntry.Builder entry :
        List.of(
            LogEntry.newBuilder().setUnknownFields(UNKNOWN_FIELD),
            LogEntry.newBuilder().setMutations(UNKNOWN_FIELD.toByteString()))) {
      assertThatThrownBy(() -> StoreRecords.writeEntries(store, List.of(entry.build()), applied))
          .isInstanceOf(UnknownFormatException.class);
    }
    assertThat(StoreRecords.readAppliedState(store).getIndex()).isZero();
  }
}
