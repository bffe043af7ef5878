package io.tierflow.node;

import io.tierflow.control.ControlSettings;
import io.tierflow.gateway.core.GatewaySettings;
import io.tierflow.partition.PartitionSettings;
import io.tierflow.raft.api.RaftSettings;

/** The settings of a node's deterministic components. */
public record CoreSettings(
    RaftSettings raft,
    ControlSettings control,
    PartitionSettings partition,
    GatewaySettings gateway) {}
