package io.tierflow.engine.definition;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.Binding;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.DefinitionRecord;
import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.BindingTarget;
import io.tierflow.protocol.schema.BindingUpdate;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records from a selector to its definition. {@code Bindings} derives their updates. */
public record BindingTable(Transaction transaction) {
  public void applyUpdates(List<BindingUpdate> updates) {
    for (BindingUpdate update : updates) {
      ByteString key = createKey(update.getSelector());
      if (update.hasTarget()) {
        transaction.put(key, update.getTarget().toByteString());
      } else {
        transaction.delete(key);
      }
    }
  }

  public @Nullable BindingTarget findTarget(BindingSelector selector) {
    return Records.readRecord(transaction, createKey(selector), BindingTarget.parser());
  }

  /** Returns the selector for a reference in an element of {@code owner}. */
  public BindingSelector createSelector(Definition owner, Kind kind, String id, Binding binding) {
    BindingSelector.Builder selector = BindingSelector.newBuilder().setKind(kind).setId(id);
    return switch (binding.type()) {
      case LATEST -> selector.build();
      case VERSION_TAG -> selector.setVersionTag(binding.versionTag()).build();
      case DEPLOYMENT -> selector.setDeploymentSequence(readDeploymentSequence(owner)).build();
    };
  }

  private long readDeploymentSequence(Definition definition) {
    ByteString key = Definitions.createNumberKey(RecordKind.DEFINITION, definition.getKey());
    return requireNonNull(Records.readRecord(transaction, key, DefinitionRecord.parser()))
        .getDeploymentSequence();
  }

  private static ByteString createKey(BindingSelector selector) {
    return RecordKind.BINDING
        .startDefinitionKey()
        .addLong(selector.getKindValue())
        .addString(selector.getId())
        .addLong(selector.getConditionCase().getNumber())
        .addString(selector.getVersionTag())
        .addLong(selector.getDeploymentSequence())
        .build();
  }
}
