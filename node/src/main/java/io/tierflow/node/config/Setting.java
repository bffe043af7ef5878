package io.tierflow.node.config;

import io.tierflow.engine.api.EngineSettings;
import java.util.Locale;

/** Every setting of a node. Its name serves as flag, as file key and in an environment variable. */
public enum Setting {
  ID("N", "0", "This node's id, unique in the cluster."),
  DATA_DIR("DIR", "data", "The directory for the log and the state."),
  TOKEN_DIR(
      "DIR",
      "",
      "A directory in tmpfs for the freshness token, with which a restart needs only a majority. Default: /dev/shm/tierflow-UID."),
  HOST("HOST", "127.0.0.1", "The address that all three listeners bind to."),
  ADVERTISED_HOST(
      "HOST", "", "The name by which clients and nodes reach this node. Default: host."),
  GRPC_PORT("PORT", "26500", "The port for gRPC clients and operator commands."),
  HTTP_PORT("PORT", "26501", "The port for REST, the console and metrics."),
  CLUSTER_PORT("PORT", "26502", "The port for traffic between nodes."),
  MEMBERS(
      "ID=HOST:PORT,...",
      "",
      "The cluster addresses of the initial members, at first the same on every node. Later, the nodes to contact; it must agree with the recorded addresses. Default: this node alone."),
  // Gain: a new cluster needs no 'cluster init'. Off because erased initial members then create a
  // second, empty cluster. Turn it on only for a cluster whose data does not matter. See
  // journal/cluster-init.md.
  AUTO_INIT(
      "true|false",
      "false",
      "Create a cluster without 'tierflow cluster init' if all initial members are empty. Only for tests and throwaway clusters. Its variable is TIERFLOW_AUTO_INIT."),
  // Gain: a one-node cluster starts without `cluster confirm --disks` after a reboot or in a new
  // container. Off because the cluster can then never grow. Turn it on for a node that will stay
  // alone. See journal/freshness-token.md.
  STANDALONE(
      "true|false",
      "false",
      "A one-node cluster starts unattended after a reboot, and refuses 'node add' for good."),
  SECURITY_DIR(
      "DIR",
      "",
      "The certificates and tokens from 'tierflow certificates'. Turns TLS on for all ports."),
  INSECURE(
      "true|false",
      "false",
      "Allow a host beyond loopback without security-dir. Only for a trusted network."),
  OIDC_ISSUER(
      "URL",
      "",
      "Also accept the access tokens of this OpenID Connect provider. It needs security-dir."),
  OIDC_AUDIENCE("NAME", "tierflow", "The value that a token's claim 'aud' must contain."),
  OIDC_ROLES_CLAIM(
      "POINTER",
      "/roles",
      "The claim with a token's roles, as a JSON Pointer such as /realm_access/roles."),
  OIDC_CONSOLE_CLIENT(
      "ID",
      "",
      "The id of a public client of the provider, with which the console offers a login."),
  // Gain: a record of each change and its author. Off because nothing rotates the file, and a node
  // that cannot write it refuses changes. Turn it on with a log collector. See journal/access.md.
  AUDIT_LOG(
      "FILE",
      "",
      "Append who deployed, cancelled or changed what to this file. It needs security-dir. Default: off."),
  ZONE("NAME", "", "The failure domain. Replicas are spread over zones."),
  PARTITIONS("N", "4", "The partition count of a new cluster. Ignored afterwards."),
  REPLICAS("N", "", "The replication factor of a new cluster. Default: 3, or all of fewer nodes."),
  STATE_MEMORY(
      "SIZE",
      "",
      "The off-heap memory for state: caches, indexes and write buffers. Default: 1GiB, or a quarter of the memory of the machine or the cgroup if that is less."),
  LOG_RETENTION(
      "SIZE",
      "10GiB",
      "The most log that is kept for a replica that is down or behind; otherwise the retention is 1 GiB at most. Entries that the node's own stores have not flushed can exceed it."),
  MIN_FREE_DISK("SIZE", "1GiB", "Below this free space, new instances and messages are refused."),
  VERIFY_RATE("SIZE", "8MiB", "Bytes per second that the background check of checksums reads."),
  ELECTION_TIMEOUT("TIME", "450ms", "The silence after which followers replace their leader."),
  DEGRADED_DELAY(
      "TIME",
      "50ms",
      "A node hands over its leaderships if its average delay is above this and four times that of its peers. 1h turns that off."),
  PARTITION_LOOPS(
      "N",
      "",
      "The event loops for partitions. With 0, the main loop runs them. Default: one per core, at most 8, and one fewer below 4 cores."),
  // Gain: 4 ms save about 30% of the CPU of 48 nodes at 3,000 messages/s. Off because the median
  // latency then rises from 4 to 24 ms. Use it where idle cores are worth more than that latency.
  // See journal/node-cost.md.
  MIN_LOOP_PERIOD(
      "TIME",
      "0s",
      "The least time between two iterations of the event loops, at most 10ms. A few ms save CPU on many lightly loaded nodes, and add about five times that to each call."),
  WARM_UP(
      "TIME",
      "20s",
      "The longest time for which a synthetic load delays a node's readiness. Leaderships wait up to twice as long. While the node still compiles, half of them wait for up to four times as long."),
  // Gain at 0s: a loss of capacity is refused on arrival after 0.4 s, and no call waits for
  // seconds.
  // Not the default, because the API promises to queue a slowdown of up to 3 s. Lower it if all
  // clients retry refusals and prefer them to a wait. See journal/queueing-delay.md.
  MAX_SLOWDOWN(
      "TIME",
      "3s",
      "How long calls are queued while a partition's capacity is below its usual demand, before the excess is refused. Less than 400ms acts as 400ms."),
  SHUTDOWN_GRACE(
      "TIME", "20s", "How long a stopping node waits for the jobs that it has delivered to end."),
  // Gain: the jobs that a killed or paused node held run again after this time, not after their
  // timeout (5 minutes with the Java client). Off because a worker may still be running such a job,
  // which gives up the promise of one worker per lease. Turn it on if handlers are idempotent or
  // shorter than this time. See journal/job-delivery.md.
  FAILED_NODE_LEASE(
      "TIME",
      "",
      "End the leases of a failed node's jobs after this time, at least 4s. A job may then run twice at once. Default: off."),
  CYCLE_WORK_LIMIT(
      "N",
      Long.toString(EngineSettings.DEFAULT.cycleWorkLimit()),
      "The work, in simple BPMN steps, after which a cycle without a wait state raises an incident. The default allows about 300,000 repetitions."),
  SEARCH_DATABASE(
      "URL",
      "",
      "The PostgreSQL database of a 'tierflow export', on which this node runs its clients' searches. Default: the embedded index."),
  REPLACE_AFTER("TIME", "5m", "How long a node is down before its replicas are replaced."),
  MOVE_RATE("SIZE", "48MiB", "Bytes per second of all slot moves that write to one node."),
  SNAPSHOT_RATE(
      "SIZE",
      "256MiB",
      "Bytes per second at which this node catches others up. Down to 1/8 while requests wait."),
  // Gain: a restarted replica votes at once, so a group serves with one voter down while a second
  // restarts. Off because an old copy of a disk can then lose acknowledged writes. Turn it on only
  // if no disk is ever restored or cloned. See journal/admission.md.
  PLAIN_RESTARTS(
      "true|false", "false", "Trust the disk after a restart. Unsafe if a disk is ever restored.");

  private final String valueLabel;
  private final String defaultValue;
  private final String description;

  Setting(String valueLabel, String defaultValue, String description) {
    this.valueLabel = valueLabel;
    this.defaultValue = defaultValue;
    this.description = description;
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public String getEnvironmentVariable() {
    return (this == AUTO_INIT ? "TIERFLOW_" : NodeConfig.ENVIRONMENT_PREFIX) + name();
  }

  public String getValueLabel() {
    return valueLabel;
  }

  /** Empty if the setting has no constant default. */
  public String getDefaultValue() {
    return defaultValue;
  }

  public String getDescription() {
    return description;
  }
}
