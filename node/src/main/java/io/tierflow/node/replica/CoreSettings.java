package io.tierflow.node.replica;

import io.tierflow.control.ControlSettings;
import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.node.health.HealthSettings;
import io.tierflow.partition.host.PartitionSettings;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.raft.api.RaftSettings;

/**
 * The settings of a node's deterministic components.
 *
 * @param failedGatewayLeaseMillis how long leases outlast their gateway's failure, or 0 for no
 *     limit
 */
public record CoreSettings(
    RaftSettings raft,
    ControlSettings control,
    PartitionSettings partition,
    GatewaySettings gateway,
    HealthSettings health,
    long failedGatewayLeaseMillis) {

  /** Creates settings with which every lease lasts until its deadline. */
  public CoreSettings(
      RaftSettings raft,
      ControlSettings control,
      PartitionSettings partition,
      GatewaySettings gateway) {
    this(
        raft,
        control,
        partition,
        gateway,
        HealthSettings.create(raft, HealthSettings.DEFAULT_SLOW_DELAY),
        0);
  }

  /** Returns the levels at which this node can run. */
  public VersionRange getFeatureLevels() {
    return control.localMember().getFeatureLevels();
  }
}
