package io.tierflow.node;

import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.StateStorage;

/** The durable state of one node. */
public record NodeDisk(LogStorage log, StateStorage state, FileStore metadataFiles) {}
