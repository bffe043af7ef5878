package io.tierflow.engine.job;

import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.Lease;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The live leases that this engine has pushed most recently. */
final class PushedJobs {
  private static final int MAX_COUNT = 16_384;

  /** {@code instance} is null once the job has been cancelled. */
  private record PushedJob(
      Lease lease, @Nullable InstanceRef instance, GatewayRegistration registration) {}

  private final SequencedMap<Long, PushedJob> jobsByKey = new LinkedHashMap<>();

  void addJob(Lease lease, InstanceRef instance, GatewayRegistration registration) {
    jobsByKey.putLast(lease.getJobKey(), new PushedJob(lease, instance, registration));
    if (jobsByKey.size() > MAX_COUNT) {
      jobsByKey.pollFirstEntry();
    }
  }

  /** Knowing the instance saves the job's commands a cold read. */
  @Nullable InstanceRef findInstance(long jobKey) {
    PushedJob job = jobsByKey.get(jobKey);
    return job == null ? null : job.instance();
  }

  /** Unless the job's lease has ended, its worker still has it. {@link #endLease} follows. */
  void cancelLease(long jobKey) {
    PushedJob job =
        jobsByKey.computeIfPresent(
            jobKey, (_, live) -> new PushedJob(live.lease(), null, live.registration()));
    if (job != null && !job.registration().isExpired) {
      job.registration().sendEvent(JobEvent.newBuilder().setCancelled(job.lease()));
    }
  }

  /**
   * Tells the gateway of the lease, whose worker may have answered through another gateway. Returns
   * false if that gateway is unknown.
   */
  boolean endLease(long jobKey) {
    PushedJob job = jobsByKey.remove(jobKey);
    if (job != null && !job.registration().isExpired) {
      job.registration().sendEvent(JobEvent.newBuilder().setEnded(job.lease()));
      return true;
    }
    return false;
  }
}
