package io.tierflow.node;

import io.tierflow.control.ControlSettings;
import io.tierflow.gateway.core.GatewaySettings;
import io.tierflow.partition.PartitionSettings;
import io.tierflow.raft.RaftSettings;

/** The settings of a node's deterministic components. */
public record CoreSettings(
    RaftSettings raft,
    ControlSettings control,
    PartitionSettings partition,
    GatewaySettings gateway) {}
