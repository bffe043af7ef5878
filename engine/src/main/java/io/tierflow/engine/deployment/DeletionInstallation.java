package io.tierflow.engine.deployment;

import io.tierflow.engine.Installation;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.schema.LatestDefinition;
import io.tierflow.engine.state.Definitions;
import io.tierflow.engine.state.RecordKind;
import io.tierflow.engine.state.Records;
import io.tierflow.protocol.schema.DefinitionDeletion;
import io.tierflow.protocol.schema.ProcessDefinition;
import java.util.List;
import java.util.function.Consumer;

/**
 * Removes every record by which an instance of a definition can start. The definition and its
 * resource remain, because running instances refer to them, and can move here from any partition.
 *
 * @param onPublished receives the result of {@link LatestVersions#applyChanges}
 */
record DeletionInstallation(
    DefinitionDeletion deletion, StartEvents restoredEvents, Consumer<List<String>> onPublished)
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
    if (latest != null && latest.getDefinition().getDefinitionKey() == deleted.getDefinitionKey()) {
      LatestVersions.Change change =
          new LatestVersions.Change(
              processId, deletion.hasRestored() ? deletion.getRestored() : null, restoredEvents);
      List<String> timerProcessIds = LatestVersions.applyChanges(List.of(change), transaction);
      transaction.runAfterSuccess(() -> onPublished.accept(timerProcessIds));
    }
    return FINISHED;
  }
}
