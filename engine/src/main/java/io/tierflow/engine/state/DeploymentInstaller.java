package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.schema.DefinitionRecord;
import io.tierflow.engine.schema.LatestDefinition;
import io.tierflow.engine.schema.StartSubscription;
import io.tierflow.engine.schema.StartSubscriptions;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Resource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a deployment's definitions and start subscriptions to the definition namespace. */
public final class DeploymentInstaller {
  private static final Logger LOG = LoggerFactory.getLogger(DeploymentInstaller.class);

  private final Transaction transaction;
  private final Definitions definitions;

  public DeploymentInstaller(Transaction transaction, DefinitionCache cache) {
    this.transaction = transaction;
    // The transaction may still fail, so its reads must not reach the engine's cache.
    this.definitions = new Definitions(transaction, new DefinitionCache(cache.processes));
    transaction.runAfterSuccess(cache::onDeploymentInstalled);
  }

  /** Returns the ids of the installed processes that have, or once had, a timer start event. */
  public List<String> installDeployment(Deployment deployment) {
    List<String> timerProcessIds = new ArrayList<>();
    for (Resource resource : deployment.getResourcesList()) {
      if (resource.getProcessesCount() == 0) {
        continue;
      }
      long resourceKey = resource.getProcesses(0).getDefinitionKey();
      transaction.put(
          Definitions.createNumberKey(RecordKind.RESOURCE, resourceKey), resource.toByteString());
      for (ProcessDefinition metadata : resource.getProcessesList()) {
        installDefinition(metadata, resourceKey);
        String processId = metadata.getProcessId();
        if (transaction.get(Definitions.createNameKey(RecordKind.TIMER_START, processId)) != null) {
          timerProcessIds.add(processId);
        }
      }
    }
    return timerProcessIds;
  }

  private void installDefinition(ProcessDefinition metadata, long resourceKey) {
    String processId = metadata.getProcessId();
    DefinitionRecord record =
        DefinitionRecord.newBuilder().setDefinition(metadata).setResourceKey(resourceKey).build();
    transaction.put(
        Definitions.createNumberKey(RecordKind.DEFINITION, metadata.getDefinitionKey()),
        record.toByteString());
    transaction.put(
        Definitions.createVersionKey(processId, metadata.getVersion()), metadata.toByteString());
    LatestDefinition previous = definitions.readLatest(processId);
    if (previous.getDefinition().getVersion() >= metadata.getVersion()) {
      return;
    }
    for (String name : previous.getStartMessageNamesList()) {
      replaceSubscription(RecordKind.MESSAGE_START, name, processId, null);
    }
    for (String name : previous.getStartSignalNamesList()) {
      replaceSubscription(RecordKind.SIGNAL_START, name, processId, null);
    }
    Definition definition = definitions.getDefinition(metadata.getDefinitionKey());
    LatestDefinition.Builder latest = LatestDefinition.newBuilder().setDefinition(metadata);
    for (StartEvent event : definition.process().getStartEvents()) {
      try {
        subscribeStartEvent(definition, event, latest);
      } catch (EvaluationException e) {
        LOG.error("{} of definition {} has no valid name", event, definition.getKey(), e);
      }
    }
    transaction.put(
        Definitions.createNameKey(RecordKind.LATEST_VERSION, processId),
        latest.build().toByteString());
  }

  private void subscribeStartEvent(
      Definition definition, StartEvent event, LatestDefinition.Builder latest)
      throws EvaluationException {
    String processId = definition.getProcessId();
    long nowMillis = transaction.getTimeMillis();
    StartSubscription subscription =
        StartSubscription.newBuilder()
            .setProcessId(processId)
            .setDefinitionKey(definition.getKey())
            .setEventIndex(event.getIndex())
            .build();
    switch (event.getDefinition()) {
      case EventDefinition.Message message -> {
        String name =
            UnicodeText.replaceUnpairedSurrogates(
                message.name().evaluateString(VariableLookup.EMPTY, nowMillis));
        latest.addStartMessageNames(name);
        replaceSubscription(RecordKind.MESSAGE_START, name, processId, subscription);
      }
      case EventDefinition.Signal signal -> {
        String name =
            UnicodeText.replaceUnpairedSurrogates(
                signal.name().evaluateString(VariableLookup.EMPTY, nowMillis));
        latest.addStartSignalNames(name);
        replaceSubscription(RecordKind.SIGNAL_START, name, processId, subscription);
      }
      case EventDefinition.Timer _ ->
          transaction.put(
              Definitions.createNameKey(RecordKind.TIMER_START, processId),
              ByteString.copyFromUtf8(processId));
      default -> {}
    }
  }

  private void replaceSubscription(
      RecordKind kind, String name, String processId, @Nullable StartSubscription replacement) {
    StartSubscriptions.Builder record = StartSubscriptions.newBuilder();
    definitions.readStartSubscriptions(kind, name).stream()
        .filter(subscription -> !subscription.getProcessId().equals(processId))
        .forEach(record::addSubscriptions);
    if (replacement != null) {
      record.addSubscriptions(replacement);
    }
    ByteString key = Definitions.createNameKey(kind, name);
    if (record.getSubscriptionsCount() == 0) {
      transaction.delete(key);
    } else {
      transaction.put(key, record.build().toByteString());
    }
  }
}
