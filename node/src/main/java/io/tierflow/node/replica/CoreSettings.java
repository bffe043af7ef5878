package io.tierflow.node.replica;

import io.tierflow.control.ControlSettings;
import io.tierflow.engine.api.EngineSettings;
import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.node.health.HealthSettings;
import io.tierflow.partition.host.PartitionSettings;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.raft.api.RaftSettings;

/** The settings of a node's deterministic components. */
public record CoreSettings(
    RaftSettings raft,
    ControlSettings control,
    PartitionSettings partition,
    GatewaySettings gateway,
    HealthSettings health,
    EngineSettings engine) {

  /** Creates settings with the defaults of the health checks and the engine. */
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
        EngineSettings.DEFAULT);
  }

  /** Returns the levels at which this node can run. */
  public VersionRange getFeatureLevels() {
    return control.localMember().getFeatureLevels();
  }
}
