package io.tierflow.engine.execution.job;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.schema.LeaseRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.runtime.KeyValue;

/** The transactions that shorten a lease of a silent gateway, and that undo this. */
public final class LeaseShortening {
  private LeaseShortening() {}

  /**
   * Makes the lease of {@code entry} end after {@code timeoutMillis}, or at its original deadline
   * if that is sooner. Does nothing if the lease has ended or was updated.
   */
  public static void shortenLease(FlowContext execution, KeyValue entry, long timeoutMillis) {
    LeaseRecord.Builder lease =
        Records.parseRecord(LeaseRecord.parser(), entry.value()).toBuilder();
    Element element = execution.getJobs().findLeasedJob(entry);
    // A confirmation since the scan of the entry has left its key unchanged.
    if (element == null || !readLease(execution, element).hasGatewayIncarnation()) {
      return;
    }
    long originalMillis =
        lease.hasOriginalDeadlineMillis()
            ? lease.getOriginalDeadlineMillis()
            : DueIndex.getDueMillis(entry.key());
    long maxTimeoutMillis = originalMillis - execution.getTimeMillis();
    if (timeoutMillis < maxTimeoutMillis) {
      execution
          .getJobs()
          .moveLease(element, lease.setOriginalDeadlineMillis(originalMillis), timeoutMillis);
    } else if (lease.hasOriginalDeadlineMillis()) {
      execution.getJobs().moveLease(element, lease.clearOriginalDeadlineMillis(), maxTimeoutMillis);
    }
  }

  /**
   * Removes the gateway from the lease of {@code element}, and restores its full deadline. It is
   * then neither shortened nor offered to that gateway.
   */
  public static void confirmDelivery(FlowContext execution, Element element) {
    LeaseRecord lease = readLease(execution, element);
    if (lease.hasGatewayIncarnation()) {
      long deadlineMillis =
          lease.hasOriginalDeadlineMillis()
              ? lease.getOriginalDeadlineMillis()
              : element.getDetails().getJob().getDeadlineMillis();
      LeaseRecord.Builder confirmed = LeaseRecord.newBuilder().setLeaseId(lease.getLeaseId());
      execution.getJobs().moveLease(element, confirmed, deadlineMillis - execution.getTimeMillis());
    }
  }

  private static LeaseRecord readLease(FlowContext execution, Element element) {
    ByteString value = execution.getTransaction().get(execution.getJobs().createLeaseKey(element));
    return Records.parseRecord(LeaseRecord.parser(), requireNonNullElse(value, ByteString.EMPTY));
  }

  /** Ends the lease of the due {@code entry}, unless it was shortened and has time remaining. */
  public static void expireLease(FlowContext execution, KeyValue entry, long remainingMillis) {
    LeaseRecord lease = Records.parseRecord(LeaseRecord.parser(), entry.value());
    if (remainingMillis > 0 && lease.getOriginalDeadlineMillis() > execution.getTimeMillis()) {
      shortenLease(execution, entry, remainingMillis);
    } else {
      execution.getJobs().expireLease(entry);
    }
  }
}
