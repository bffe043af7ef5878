package io.tierflow.archive;

import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.schema.StoredObject;
import java.util.ArrayList;
import java.util.List;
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

  public static OptionalInt findMissingSlot(BackupManifest manifest) {
    return new SlotSources(manifest).findMissingSlot();
  }

  public static int countDeployments(BackupManifest manifest) {
    List<StoredObject> objects = manifest.getDeploymentsList();
    return objects.isEmpty() ? 0 : objects.getLast().getEnd() - 1;
  }
}
