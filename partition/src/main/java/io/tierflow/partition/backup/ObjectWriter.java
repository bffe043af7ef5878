package io.tierflow.partition.backup;

import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.BackupRepository;
import io.tierflow.archive.DataFiles;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.MutationBatch;
import java.util.IntSummaryStatistics;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Stores the objects of one attempt under consecutive names. */
final class ObjectWriter {
  private final ArchiveClient archive;
  private final Function<BackupRepository, DataFiles> files;
  private final String namePrefix;
  private int objectCount;

  ObjectWriter(
      ArchiveClient archive, Function<BackupRepository, DataFiles> files, String namePrefix) {
    this.archive = archive;
    this.files = files;
    this.namePrefix = namePrefix;
  }

  ArchiveClient getArchive() {
    return archive;
  }

  /** {@code content} runs on another thread, and returns at least one mutation. */
  void writeObject(String kind, Supplier<MutationBatch> content, Consumer<StoredObject> onStored) {
    String name = String.format(Locale.ROOT, "%s-%06d-%s", namePrefix, objectCount++, kind);
    archive.callUntilSuccess(
        repository -> {
          MutationBatch batch = content.get();
          IntSummaryStatistics slots =
              batch.getMutationsList().stream()
                  .flatMap(mutation ->
                      mutation.hasRangeEnd()
                          ? Stream.of(mutation.getKey(), mutation.getRangeEnd())
                          : Stream.of(mutation.getKey()))
                  .mapToInt(StorageKeys::getSlotOrNamespace)
                  .summaryStatistics();
          return files
              .apply(repository)
              .writeObject(name, batch, slots.getMin(), slots.getMax() + 1);
        },
        onStored);
  }
}
