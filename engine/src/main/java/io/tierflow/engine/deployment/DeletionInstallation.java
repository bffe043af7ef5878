package io.tierflow.engine.deployment;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Installation;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.schema.LatestDefinition;
import io.tierflow.protocol.schema.DefinitionDeletion;
import io.tierflow.protocol.schema.ProcessDefinition;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes every record by which an instance of a definition can start. The definition and its
 * resource remain until a reclamation, because running instances refer to them, and can move here
 * from any partition.
 *
 * @param onPublished receives the result of {@link LatestVersions#applyChanges}
 */
record DeletionInstallation(
    DefinitionDeletion deletion,
    StartEvents restoredEvents,
    Consumer<StartEventChanges> onPublished)
    implements Installation {
  @Override
  public int executeStep(int position, Transaction transaction) {
    ProcessDefinition deleted = deletion.getDefinition();
    String processId = deleted.getProcessId();
    transaction.delete(Definitions.createVersionKey(processId, deleted.getVersion()));
    LatestDefinition latest =
        Records.readRecord(
            transaction,
            Definitions.createNameKey(RecordKind.LATEST_VERSION, processId),
            LatestDefinition.parser());
    // A partition that has skipped removed versions can have another latest version than the
    // deleted.
    if (deletion.hasRestored()
        || (latest != null
            && latest.getDefinition().getDefinitionKey() == deleted.getDefinitionKey())) {
      LatestVersions.Change change =
          new LatestVersions.Change(processId, findRestored(transaction), restoredEvents);
      StartEventChanges changes = LatestVersions.applyChanges(List.of(change), transaction);
      transaction.runAfterSuccess(() -> onPublished.accept(changes));
    }
    return FINISHED;
  }

  /** Returns null also for a skipped version, whose own deletion follows. */
  private @Nullable ProcessDefinition findRestored(Transaction transaction) {
    ProcessDefinition restored = deletion.getRestored();
    ByteString key = Definitions.createVersionKey(restored.getProcessId(), restored.getVersion());
    return deletion.hasRestored() && transaction.get(key) != null ? restored : null;
  }
}
