package io.tierflow.engine.query;

import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.engine.state.message.StartLock;
import io.tierflow.engine.state.message.Subscriber;
import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.FindInstances;
import io.tierflow.protocol.schema.Page;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the instances of a correlation key in that key's slot. A subscriber's close may be on its
 * way, and its instance may be unsettled, so the gateway confirms each hit at its instance. Only
 * the holders of start locks are exact, so that a search finds either an instance or its successor.
 */
public final class KeySearch {
  private static final int SCANNED_RECORD_COUNT = 256;

  /** Bounds the reads of a confirmation, which needs only one subscription that is still open. */
  private static final int MAX_SUBSCRIPTIONS_PER_HIT = 100;

  private final Execution execution;
  private final SearchCall call;
  private final FindInstances search;
  private final Mailbox mailbox;
  private final int limit;
  private final Map<Long, ConfirmHit.Builder> hitsByInstanceKey = new TreeMap<>();
  private final Set<Long> holderKeys = new HashSet<>();

  public KeySearch(Execution execution, SearchCall call) {
    this.execution = execution;
    this.call = call;
    search = call.request().getFindInstances();
    mailbox = execution.getState().getMailbox(search.getCorrelationKey());
    limit = SearchCall.clampLimit(search.getLimit()) - search.getConfirmedKeysCount();
  }

  public void startSearch() {
    if (HolderSearch.lacksHolder(mailbox)) {
      HolderSearch holders = new HolderSearch(execution.getExecutor(), call);
      KeyRange range = mailbox.startKey(RecordKind.PLACED_INSTANCE).buildRange();
      execution.getTransaction().runAfterSuccess(() -> holders.scanInstances(range));
    } else {
      collectHits();
    }
  }

  /** Reads the mailbox now, and scans for its spilled records after the transaction. */
  void collectHits() {
    for (StartLock lock : mailbox.loadStartLocks()) {
      long holderKey = lock.getHolderKey();
      if (holderKey != 0) {
        holderKeys.add(holderKey);
        addHit(holderKey);
      }
    }
    if (mailbox.getInstanceKey() != 0) {
      addHit(mailbox.getInstanceKey());
    }
    for (Channel channel : mailbox.getInlineChannels()) {
      channel.getLoadedSubscribers().forEach(this::addSubscriber);
    }
    Map<RecordKind, KeyRange> ranges = new EnumMap<>(RecordKind.class);
    Stream.of(RecordKind.PLACED_INSTANCE, RecordKind.SUBSCRIBER, RecordKind.CHANNEL)
        .forEach(kind -> ranges.put(kind, mailbox.startKey(kind).buildRange()));
    execution.getTransaction().runAfterSuccess(() -> scanRanges(ranges));
  }

  private void scanRanges(Map<RecordKind, KeyRange> ranges) {
    call.scanRanges(
        List.copyOf(ranges.values()),
        SCANNED_RECORD_COUNT,
        results -> continueSearch(ranges, results));
  }

  /** The limit counts instances, of which a record can have none, or the same as many others. */
  private void continueSearch(Map<RecordKind, KeyRange> ranges, List<List<KeyValue>> results) {
    if (call.tryRefuseMovedSlot()) {
      return;
    }
    Map<RecordKind, KeyRange> remaining = new EnumMap<>(RecordKind.class);
    Iterator<List<KeyValue>> pages = results.iterator();
    ranges.forEach((kind, range) -> {
      List<KeyValue> entries = pages.next();
      entries.forEach(entry -> addRecord(kind, entry));
      if (entries.size() == SCANNED_RECORD_COUNT) {
        remaining.put(kind, range.getRangeAfter(entries.getLast().key()));
      }
    });
    search.getConfirmedKeysList().forEach(hitsByInstanceKey::remove);
    search.getRefutedKeysList().forEach(hitsByInstanceKey::remove);
    if (remaining.isEmpty() || hitsByInstanceKey.size() > limit) {
      sendHits();
    } else {
      scanRanges(remaining);
    }
  }

  private void addRecord(RecordKind kind, KeyValue entry) {
    switch (kind) {
      case SUBSCRIBER -> addSubscriber(Subscriber.parse(entry.value()));
      case CHANNEL -> mailbox.parseInlineSubscribers(entry.value()).forEach(this::addSubscriber);
      default -> addHit(KeyBuilder.readLastLong(entry.key()));
    }
  }

  private void sendHits() {
    Page.Builder page = Page.newBuilder().setHasMoreInstances(hitsByInstanceKey.size() > limit);
    page.addAllInstanceKeys(search.getConfirmedKeysList());
    hitsByInstanceKey.values().stream()
        .limit(limit)
        .forEach(hit -> {
          page.addInstanceKeys(hit.getKey());
          if (!holderKeys.contains(hit.getKey())) {
            page.addUnconfirmedHits(hit);
          }
        });
    call.sendPage(page);
  }

  private void addSubscriber(Subscriber subscriber) {
    if (subscriber.isForSignal() || subscriber.isAnnouncement()) {
      return;
    }
    ConfirmHit.Builder hit = addHit(subscriber.getProcessInstanceKey());
    if (hit.getSubscriptionKeysCount() < MAX_SUBSCRIPTIONS_PER_HIT) {
      hit.addSubscriptionKeys(subscriber.getKey());
    } else {
      // Subscribers are scanned from old to new, and a new one is more likely to be open.
      hit.setSubscriptionKeys(MAX_SUBSCRIPTIONS_PER_HIT - 1, subscriber.getKey());
    }
  }

  private ConfirmHit.Builder addHit(long instanceKey) {
    return hitsByInstanceKey.computeIfAbsent(
        instanceKey,
        key -> ConfirmHit.newBuilder().setKey(key).setCorrelationKey(mailbox.getCorrelationKey()));
  }
}
