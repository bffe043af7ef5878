package io.tierflow.engine.request;

import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.state.Channel;
import io.tierflow.engine.state.KeyBuilder;
import io.tierflow.engine.state.Mailbox;
import io.tierflow.engine.state.RecordKind;
import io.tierflow.engine.state.Subscriber;
import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the instances of a correlation key in that key's slot. A subscriber's close may be on its
 * way, and its instance may be unsettled, so the gateway confirms each hit at its instance.
 */
final class KeySearch {
  private final Execution execution;
  private final SearchCall call;
  private final Mailbox mailbox;
  private final int limit;
  private final Map<Long, ConfirmHit.Builder> hitsByInstanceKey = new TreeMap<>();

  KeySearch(Execution execution, SearchCall call) {
    this.execution = execution;
    this.call = call;
    Request request = call.request();
    mailbox = execution.getState().getMailbox(request.getFindInstances().getCorrelationKey());
    limit = SearchCall.clampLimit(request.getFindInstances().getLimit());
  }

  /** Reads the mailbox now, and scans for its spilled records after the transaction. */
  void startSearch() {
    if (mailbox.getInstanceKey() != 0) {
      addHit(mailbox.getInstanceKey());
    }
    for (Channel channel : mailbox.getInlineChannels()) {
      channel.getLoadedSubscribers().forEach(this::addSubscriber);
    }
    List<KeyRange> ranges =
        Stream.of(RecordKind.PLACED_INSTANCE, RecordKind.SUBSCRIBER, RecordKind.CHANNEL)
            .map(kind -> mailbox.startKey(kind).buildRange())
            .toList();
    execution
        .getTransaction()
        .runAfterSuccess(() -> call.scanRanges(ranges, limit, this::finishSearch));
  }

  private void finishSearch(List<List<KeyValue>> results) {
    if (call.tryRefuseMovedSlot()) {
      return;
    }
    results.get(0).forEach(entry -> addHit(KeyBuilder.readLastLong(entry.key())));
    results.get(1).forEach(entry -> addSubscriber(Subscriber.parse(entry.value())));
    for (KeyValue entry : results.get(2)) {
      mailbox.parseInlineSubscribers(entry.value()).forEach(this::addSubscriber);
    }
    Page.Builder page =
        Page.newBuilder()
            .setHasMoreInstances(
                hitsByInstanceKey.size() >= limit
                    || results.stream().anyMatch(entries -> entries.size() == limit));
    hitsByInstanceKey.values().stream()
        .limit(limit)
        .forEach(hit -> page.addInstanceKeys(hit.getKey()).addUnconfirmedHits(hit));
    call.sendPage(page);
  }

  private void addSubscriber(Subscriber subscriber) {
    addHit(subscriber.getProcessInstanceKey()).addSubscriptionKeys(subscriber.getKey());
  }

  private ConfirmHit.Builder addHit(long instanceKey) {
    return hitsByInstanceKey.computeIfAbsent(
        instanceKey,
        key -> ConfirmHit.newBuilder().setKey(key).setCorrelationKey(mailbox.getCorrelationKey()));
  }
}
