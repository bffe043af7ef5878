package io.tierflow.archive;

import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.schema.StoredObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalInt;

/** Totals of a manifest. */
public final class Manifests {
  private Manifests() {}

  public static List<StoredObject> listObjects(BackupManifest manifest) {
    List<StoredObject> objects = new ArrayList<>(manifest.getDeploymentsList());
    for (PartitionBackup partition : manifest.getPartitionsList()) {
      objects.addAll(partition.getDefinitionsList());
      objects.addAll(partition.getBaseList());
      objects.addAll(partition.getLogList());
      partition.getOwnedLogsList().forEach(log -> objects.addAll(log.getObjectsList()));
    }
    return objects;
  }

  public static long sumSizeBytes(BackupManifest manifest) {
    return listObjects(manifest).stream().mapToLong(StoredObject::getSizeBytes).sum();
  }

  /** Returns about the space that one replica of all slots takes. */
  public static long sumStateBytes(BackupManifest manifest) {
    return manifest.getPartitionsList().stream()
        .flatMap(partition -> partition.getBaseList().stream())
        .mapToLong(StoredObject::getContentBytes)
        .sum();
  }

  /** Whether the cut has all that its fenced cluster has acknowledged, and will acknowledge. */
  public static boolean isSealed(BackupManifest manifest) {
    return manifest.getPartitionsList().stream()
        .filter(partition -> partition.getDirectory().getEntriesCount() > 0)
        .allMatch(partition -> partition.getHeader().getIsSealed());
  }

  /**
   * Returns the time of a cut that the control leader has ended at {@code controlMillis}, within
   * the times at which {@code parts} have. Their clocks ignore a step that nothing has verified,
   * and count a failover without an agreement.
   */
  public static long computeCutMillis(long controlMillis, Collection<PartitionBackup> parts) {
    LongSummaryStatistics times =
        parts.stream()
            .filter(part -> part.getDirectory().getEntriesCount() > 0)
            .mapToLong(PartitionBackup::getNextTimeMillis)
            .summaryStatistics();
    // Release 0.4.0 stores no time in the parts of a backup.
    return times.getCount() == 0 || times.getMin() == 0
        ? controlMillis
        : Math.clamp(controlMillis, times.getMin(), times.getMax());
  }

  /**
   * Returns the time of the cut by the clocks, if the nodes or a partition ignored a step forward.
   * Nothing shows which of the two was right, so a limit on the time must hold for both.
   */
  public static long computeLatestMillis(BackupManifest cut) {
    return cut.getPartitionsList().stream()
        .filter(part -> part.getHeader().getLagMillis() > 0)
        .mapToLong(part -> part.getNextTimeMillis() + part.getHeader().getLagMillis())
        .reduce(cut.getCutMillis() + cut.getIgnoredStepMillis(), Math::max);
  }

  public static OptionalInt findMissingSlot(BackupManifest manifest) {
    return new SlotSources(manifest).findMissingSlot();
  }

  /** True only for a cut of a cluster that has lost data. */
  public static boolean hasOutdatedOwner(BackupManifest manifest) {
    return new SlotSources(manifest).hasOutdatedOwner();
  }

  public static int countDeployments(BackupManifest manifest) {
    List<StoredObject> objects = manifest.getDeploymentsList();
    return objects.isEmpty() ? 0 : objects.getLast().getEnd() - 1;
  }
}
