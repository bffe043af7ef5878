package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.DefinitionCache;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.protocol.Slots;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One transaction's access to the records of its slot, with the budget for its work. */
public class SlotRecords {
  private final Transaction transaction;
  private final Definitions definitions;
  private final WorkBudget budget;
  private @Nullable Map<ByteString, ByteString> newRecords;

  SlotRecords(Transaction transaction, DefinitionCache cache) {
    this.transaction = transaction;
    this.budget =
        new WorkBudget(
            transaction.getWorkMeter(),
            transaction.getWorkLimit().orElse(WorkBudget.DEFAULT_LIMIT));
    this.definitions = new Definitions(transaction, cache);
  }

  public Transaction getTransaction() {
    return transaction;
  }

  public Definitions getDefinitions() {
    return definitions;
  }

  public WorkBudget getBudget() {
    return budget;
  }

  public <R> @Nullable R readRecord(ByteString key, Parser<R> parser) {
    return Records.readRecord(transaction, key, parser);
  }

  /** Starts a key in the transaction's slot. */
  public KeyBuilder startKey(RecordKind kind) {
    return kind.startKey(transaction.getSlot());
  }

  public boolean ownsCorrelationKey(String correlationKey) {
    return Slots.getSlotOfCorrelationKey(correlationKey) == transaction.getSlot();
  }

  /** Returns the records to put after all others, under keys that have never been used. */
  public Map<ByteString, ByteString> getNewRecords() {
    if (newRecords == null) {
      newRecords = new LinkedHashMap<>();
    }
    return newRecords;
  }

  void saveNewRecords() {
    if (newRecords != null) {
      newRecords.forEach(transaction::put);
    }
  }
}
