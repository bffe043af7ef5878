package io.tierflow.node.monitoring;

import static java.util.Map.entry;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.util.Map;

/** Gives the node's own meters their help texts. */
final class MetricDescriptions implements MeterFilter {
  private static final Map<String, String> DESCRIPTION_BY_NAME =
      Map.ofEntries(
          entry("request", "Time from the routing of a request to its answer, with all retries"),
          entry(
              "request.samples", "Sampled requests, by the upper bound of their latency's bucket"),
          entry("request.stage.seconds", "Time that those requests have spent in each stage"),
          entry("outcomes", "Ended requests, by outcome"),
          entry("refusals", "Requests refused for overload or a nearly full disk"),
          entry("resends", "Repeated attempts of requests"),
          entry("pending.requests", "Requests in flight"),
          entry("workers", "Open job streams and polls"),
          entry("jobs.delivered", "Jobs delivered to workers"),
          entry("messages.expired", "Messages that expired before any process consumed them"),
          entry("commit", "Time from the proposal of a batch to its commit, on the leader"),
          entry("fsync", "Time of one write and fsync of the log"),
          entry("elections", "Elections that the replicas on this node started"),
          entry(
              "engine.run.work",
              "Counted work of an engine between two yields, in units of about 25 ns"),
          entry("engine.work.failing", "1 if background work has failed within the last 30 s"),
          entry("engine.outbox.wait.seconds", "Age of the oldest unanswered command to a slot"),
          entry("engine.failures", "Commands and tasks that failed without raising an incident"),
          entry(
              "purge.watermark.timestamp.seconds",
              "Unix time before which expired messages can be deleted"),
          entry("deployment.lag", "Deployments and deletions that the partition has not installed"),
          entry("engine.starts", "Engines started on this node"),
          entry("engine.term", "Raft term of the engine; present only on the leader"),
          entry("engine.slots", "Slots that the engine serves; present only on the leader"),
          entry("engine.queued.commands", "Commands that wait for the engine"),
          entry(
              "leader.record.lag.seconds",
              "Time that the engine has run without the control group recording it"),
          entry("job.backlog", "Estimate of the jobs that wait for a worker"),
          entry("job.type.backlog", "Estimate of the jobs of a type that wait for a worker"),
          entry(
              "job.type.oldest.timestamp.seconds",
              "Unix time since which the oldest of them has waited"),
          entry("instances.active", "Running instances of a process; only on the index's node"),
          entry("instances.with.incident", "Running instances of a process that have an incident"),
          entry(
              "index.complete.timestamp.seconds",
              "Unix time before which the index has every change"),
          entry("index.used.bytes", "Estimated size of the index"),
          entry("event.retained.bytes", "Estimated size of the cluster's retained events"),
          entry(
              "event.consumer.advance.timestamp.seconds",
              "When the cursor of a consumer last advanced"),
          entry("replica.admitted", "1 if the local replica votes; group 0 is the control group"),
          entry(
              "replica.unapplied.entries",
              "Committed entries that the local replica has not applied"),
          entry(
              "member.up",
              "1 if this node hears the member, and the control group does not record it as down"),
          entry("member.disk.nearly.full", "1 if the member has reported less than min-free-disk"),
          entry("health", "0 healthy, 1 recovering, 2 cold, 3 degraded"),
          entry("delay.seconds", "Average delay of this node's links, event loops and log"),
          entry("zone.dependent.groups", "Groups that have no majority outside of one zone"),
          entry("ready", "1 if /health/ready answers 200"),
          entry(
              "backup.restorable.timestamp.seconds",
              "Unix time of the newest restorable point, in a backup or the log archive, or 0"),
          entry("archive.interval.seconds", "Interval of the log archive's points, or 0"),
          entry(
              "standby.state.timestamp.seconds",
              "Unix time of the primary's state that a standby has; 0 while it loads a backup; -1 on other clusters"),
          entry("restoring", "1 on a standby, and during a restore"),
          entry("lease.missing", "1 while this node refuses calls for lack of its lease"),
          entry("fenced", "1 once a promotion has fenced the cluster"),
          entry("backup.interval.seconds", "Interval of the backup schedule, or 0"),
          entry("backup.failed", "1 if the last backup that has ended has failed"),
          entry("resize.planned.slots", "Slots that the running resize moves in all"),
          entry("resize.moved.slots", "Slots that the running resize has moved"),
          entry("resize.moved.bytes", "Bytes that the running resize has moved"),
          entry("disk.free.bytes", "Free space in data-dir"),
          entry("disk.reserved.bytes", "Space reserved for snapshots and compactions in progress"),
          entry("disk.damages", "Damaged stores and log segments that are not yet repaired"),
          entry(
              "disk.damages.found", "Damaged stores and log segments that this process has found"),
          entry("disk.verified.bytes", "Bytes whose checksums were verified in the background"),
          entry("state.index.bytes", "Size of the filters and indexes of the state"),
          entry("state.loop.read.hits", "Reads of the state that an event loop served from memory"),
          entry(
              "state.loop.read.misses",
              "Reads of the state that an event loop left to a thread pool"),
          entry("loop.threads", "Threads that run event loops"),
          entry("loop.period.seconds", "Least time between two iterations of a loop thread"),
          entry("loop.busy.seconds", "Time that an event loop has spent on tasks and sockets"),
          entry("client.connections", "Open connections on the gRPC and HTTP ports"),
          entry("client.connections.limit", "Limit of the connections on the gRPC and HTTP ports"),
          entry("oidc.provider.up", "0 if the last fetch of the provider's keys has failed"),
          entry("audit.queued.bytes", "Size of the audit records that are not yet written"),
          entry(
              "certificate.expiry.timestamp.seconds",
              "End of the validity of the node's certificate, in Unix time"));

  @Override
  public Meter.Id map(Meter.Id id) {
    String description = DESCRIPTION_BY_NAME.get(id.getName().replaceFirst("^tierflow\\.", ""));
    return description == null
        ? id
        : new Meter.Id(
            id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), description, id.getType());
  }
}
