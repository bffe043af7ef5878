package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftMessage.Append;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import org.junit.jupiter.api.Test;

class SafetyCheckerTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");
  private final SafetyChecker checker = new SafetyChecker();

  @Test
  void rejectsTwoLeadersInOneTerm() {
    checker.recordLeader(2, 0);
    assertThatThrownBy(() -> checker.recordLeader(2, 1)).hasMessageContaining("leader of term 2");
  }

  @Test
  void rejectsEqualPositionsWithDifferentPrefixes() {
    Append append =
        Append.newBuilder()
            .setPreviousTerm(1)
            .addEntries(LogEntry.newBuilder().setIndex(5).setTerm(3))
            .build();
    checker.recordAppend(append);
    assertThatThrownBy(() -> checker.recordAppend(append.toBuilder().setPreviousTerm(2).build()))
        .hasMessageContaining("entry at");
  }

  @Test
  void rejectsDivergingStores() {
    checker.recordState(5, 1);
    assertThatThrownBy(() -> checker.recordState(5, 2)).hasMessageContaining("state at index 5");
  }

  @Test
  void rejectsLostWrite() {
    checker.recordAcknowledgement(2, 5, KEY);
    assertThatThrownBy(() -> checker.checkCompleteness(3, new SimulatedKeyValueStore()))
        .hasMessageContaining("is lost");
    assertThatThrownBy(() -> checker.recordAcknowledgement(3, 5, KEY))
        .hasMessageContaining("index 5");
  }
}
