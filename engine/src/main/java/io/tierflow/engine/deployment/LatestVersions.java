package io.tierflow.engine.deployment;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.StartTrigger;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.definition.MessageStart;
import io.tierflow.engine.schema.LatestDefinition;
import io.tierflow.engine.schema.StartSubscription;
import io.tierflow.engine.schema.StartSubscriptions;
import io.tierflow.protocol.schema.ProcessDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the latest versions of processes in one transaction. It loads its records in two rounds,
 * and writes the subscriptions of each name once, however many processes share the name.
 */
final class LatestVersions {
  /** {@code definition} is null if the process has no version left. */
  record Change(String processId, @Nullable ProcessDefinition definition, StartEvents events) {}

  private final Transaction transaction;
  private final Set<String> processIds = new HashSet<>();
  private final Set<MessageStart> messageStarts = new HashSet<>();
  private final Map<StartTrigger, List<StartSubscription>> additionsByTrigger =
      new LinkedHashMap<>();

  private LatestVersions(Transaction transaction) {
    this.transaction = transaction;
  }

  static StartEventChanges applyChanges(List<Change> changes, Transaction transaction) {
    for (Change change : changes) {
      transaction.prefetchKey(createLatestKey(change));
      transaction.prefetchKey(createTimerKey(change));
    }
    LatestVersions versions = new LatestVersions(transaction);
    changes.forEach(versions::replaceLatest);
    versions.writeSubscriptions();
    List<String> timerProcessIds =
        changes.stream()
            .filter(change -> transaction.get(createTimerKey(change)) != null)
            .map(Change::processId)
            .toList();
    return new StartEventChanges(timerProcessIds, versions.messageStarts);
  }

  private void replaceLatest(Change change) {
    processIds.add(change.processId());
    ByteString key = createLatestKey(change);
    LatestDefinition previous = Records.readRecord(transaction, key, LatestDefinition.parser());
    if (previous != null) {
      previous
          .getStartMessageNamesList()
          .forEach(name -> getAdditions(new StartTrigger(false, name)));
      previous
          .getStartSignalNamesList()
          .forEach(name -> getAdditions(new StartTrigger(true, name)));
    }
    ProcessDefinition definition = change.definition();
    if (definition == null) {
      transaction.delete(key);
      return;
    }
    LatestDefinition.Builder latest =
        LatestDefinition.newBuilder()
            .setDefinition(definition)
            .setInstalledAtMillis(transaction.getCalendarMillis());
    change
        .events()
        .eventIndexByTrigger()
        .forEach((trigger, eventIndex) -> {
          if (trigger.isSignal()) {
            latest.addStartSignalNames(trigger.name());
          } else {
            latest.addStartMessageNames(trigger.name());
            messageStarts.add(new MessageStart(change.processId(), trigger.name()));
          }
          getAdditions(trigger)
              .add(
                  StartSubscription.newBuilder()
                      .setProcessId(change.processId())
                      .setDefinitionKey(definition.getDefinitionKey())
                      .setEventIndex(eventIndex)
                      .build());
        });
    transaction.put(key, latest.build().toByteString());
    if (change.events().hasTimer()) {
      transaction.put(createTimerKey(change), ByteString.copyFromUtf8(change.processId()));
    }
  }

  /** Also marks the subscriptions of {@code trigger} as changed. */
  private List<StartSubscription> getAdditions(StartTrigger trigger) {
    return additionsByTrigger.computeIfAbsent(trigger, _ -> new ArrayList<>());
  }

  private void writeSubscriptions() {
    additionsByTrigger.keySet().forEach(trigger -> transaction.prefetchKey(createKey(trigger)));
    additionsByTrigger.forEach((trigger, additions) -> {
      ByteString key = createKey(trigger);
      StartSubscriptions stored = Records.readRecord(transaction, key, StartSubscriptions.parser());
      StartSubscriptions.Builder updated = StartSubscriptions.newBuilder();
      if (stored != null) {
        stored.getSubscriptionsList().stream()
            .filter(subscription -> !processIds.contains(subscription.getProcessId()))
            .forEach(updated::addSubscriptions);
      }
      if (updated.addAllSubscriptions(additions).getSubscriptionsCount() == 0) {
        transaction.delete(key);
      } else {
        transaction.put(key, updated.build().toByteString());
      }
    });
  }

  private static ByteString createKey(StartTrigger trigger) {
    return Definitions.createNameKey(
        trigger.isSignal() ? RecordKind.SIGNAL_START : RecordKind.MESSAGE_START, trigger.name());
  }

  private static ByteString createLatestKey(Change change) {
    return Definitions.createNameKey(RecordKind.LATEST_VERSION, change.processId());
  }

  private static ByteString createTimerKey(Change change) {
    return Definitions.createNameKey(RecordKind.TIMER_START, change.processId());
  }
}
