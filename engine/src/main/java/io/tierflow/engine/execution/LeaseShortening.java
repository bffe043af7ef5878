package io.tierflow.engine.execution;

import io.tierflow.engine.background.DueIndex;
import io.tierflow.engine.schema.JobRecord;
import io.tierflow.engine.schema.LeaseRecord;
import io.tierflow.engine.state.Element;
import io.tierflow.engine.state.Records;
import io.tierflow.runtime.KeyValue;

/** The transaction that shortens a lease of a failed gateway. */
public final class LeaseShortening {
  private LeaseShortening() {}

  /** Does nothing if the lease of {@code entry} has ended, was updated or ends sooner anyway. */
  public static void shortenLease(Execution execution, KeyValue entry, long timeoutMillis) {
    LeaseRecord lease = Records.parseRecord(LeaseRecord.parser(), entry.value());
    long deadlineMillis = DueIndex.getDueMillis(entry.key());
    Element element = execution.getState().findElement(lease.getJob());
    if (element != null
        && Jobs.isInState(element, JobRecord.State.LEASED, lease.getLeaseId())
        && element.getDetails().getJob().getDeadlineMillis() == deadlineMillis
        && deadlineMillis > execution.getTimeMillis() + timeoutMillis) {
      execution.getJobs().extendLease(element, timeoutMillis);
    }
  }
}
