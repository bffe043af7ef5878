package io.tierflow.engine.deployment;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Installation;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.protocol.schema.DeletedResource;
import io.tierflow.protocol.schema.Reclamation;

/**
 * Seals or removes deleted definitions. A seal stays for good, since a duplicate can be of any age.
 */
record ReclamationInstallation(Reclamation reclamation) implements Installation {
  @Override
  public int executeStep(int position, Transaction transaction) {
    for (DeletedResource resource : reclamation.getSealedList()) {
      for (long key : resource.getDefinitionKeysList()) {
        transaction.put(
            Definitions.createNumberKey(RecordKind.SEALED_DEFINITION, key), ByteString.EMPTY);
      }
    }
    for (DeletedResource resource : reclamation.getRemovedList()) {
      for (long key : resource.getDefinitionKeysList()) {
        transaction.delete(Definitions.createNumberKey(RecordKind.DEFINITION, key));
      }
      // The store measures a deleted range, but assumes the average size for a deleted key.
      long resourceKey = resource.getDefinitionKeys(0);
      transaction.deleteRange(
          Definitions.createNumberKey(RecordKind.RESOURCE, resourceKey),
          Definitions.createNumberKey(RecordKind.RESOURCE, resourceKey + 1));
    }
    return FINISHED;
  }
}
