package io.tierflow.engine.batch;

import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.protocol.schema.BatchItem;

/**
 * What a scan has found: a key that may belong to a process instance, or an incident.
 *
 * @param elementKey equal to {@code key}, or the element that has the incident
 */
record Candidate(long key, InstanceRef instance, long processKey, long elementKey) {
  void prefetchInstance(Transaction transaction) {
    transaction.prefetchKey(
        instance.getMailboxKey().isEmpty()
            ? RecordKind.PUBLIC_KEY.createKey(instance.getInstanceKey())
            : Mailbox.createStorageKey(transaction.getSlot(), instance.getMailboxKey()));
  }

  BatchItem.Builder describeItem() {
    return BatchItem.newBuilder()
        .setKey(key)
        .setInstanceKey(processKey)
        .setRootInstanceKey(instance.getInstanceKey());
  }
}
