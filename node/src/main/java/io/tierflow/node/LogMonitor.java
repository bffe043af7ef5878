package io.tierflow.node;

import io.tierflow.control.StoredMetadata;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.LoopContext;
import io.tierflow.storage.log.WriteAheadLog;

/** Tells the write-ahead log, which has no clock, of the changes that no write shows it. */
record LogMonitor(LoopContext context, NodeCore core, DiskMonitor disk, WriteAheadLog log) {
  private static final long INTERVAL_NANOS = 200_000_000;

  /** Repeats itself until the loop stops. */
  void updateLog() {
    Metadata metadata = core.getMetadata();
    if (metadata.getGroupsCount() > 0) {
      log.setHasSoleReplica(!StoredMetadata.listSoleGroupIds(metadata, context.nodeId()).isEmpty());
    }
    if (disk.isNearlyFull()) {
      log.releaseDiskSpace();
    }
    context.loop().schedule(INTERVAL_NANOS, this::updateLog);
  }
}
