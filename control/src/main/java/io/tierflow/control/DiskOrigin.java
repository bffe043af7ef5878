package io.tierflow.control;

/**
 * What a data directory shows about its past, apart from its contents.
 *
 * @param isCopy whether its files were copied or restored since the node last ran in its cluster
 * @param hasQuarantinedDisk whether it holds a damaged disk, and so has belonged to a cluster
 * @param acceptCopy makes {@code isCopy} false for later starts. Blocks.
 */
public record DiskOrigin(boolean isCopy, boolean hasQuarantinedDisk, Runnable acceptCopy) {
  public static final DiskOrigin ORIGINAL = new DiskOrigin(false, false, () -> {});
}
