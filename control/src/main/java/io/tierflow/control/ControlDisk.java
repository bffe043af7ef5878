package io.tierflow.control;

import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.FreshnessToken;

/**
 * What the control plane uses of a node's data directory.
 *
 * @param hasQuarantinedDisk whether it holds a damaged disk, and so has belonged to a cluster
 */
public record ControlDisk(
    FileStore metadataFiles, long diskId, boolean hasQuarantinedDisk, FreshnessToken token) {}
