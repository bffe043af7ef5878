package io.tierflow.node.replica;

import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.StateStorage;

/** The durable state of one node. */
public record NodeDisk(
    LogStorage log, StateStorage state, FileStore metadataFiles, boolean hasQuarantinedDisk) {
  public NodeDisk(LogStorage log, StateStorage state, FileStore metadataFiles) {
    this(log, state, metadataFiles, false);
  }
}
