package io.tierflow.storage.state;

import static io.tierflow.storage.state.StoreFixture.createKey;
import static io.tierflow.storage.state.StoreFixture.createValue;
import static io.tierflow.storage.state.StoreFixture.getFiles;
import static io.tierflow.storage.state.StoreFixture.getTables;
import static io.tierflow.storage.state.StoreFixture.measureTableBytes;
import static io.tierflow.storage.state.StoreFixture.putRecords;
import static io.tierflow.storage.state.StoreFixture.waitUntil;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.KeyValueStore;
import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.SortedRun;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java binding prints "unexpected exception" if the deletion ends the compaction. */
class DeletionDuringCompactionTest {
  @Test
  void otherStoreStaysIntactAndWritable(@TempDir Path directory) throws Exception {
    try (RocksStateStorage storage = RocksStateStorage.create(directory, StateSettings.DEFAULT)) {
      KeyValueStore deleted = storage.openStore(1);
      KeyValueStore kept = storage.openStore(2);
      putRecords(deleted, range(0, 20_000), 0, 1000);
      deleted.flush();
      long initialBytes = measureTableBytes(directory);
      Compaction compaction = new Compaction(getFiles(deleted), SortedRun.LAST_LEVEL, 256 << 10, 0);
      FutureTask<Boolean> task =
          new FutureTask<>(() -> getTables(deleted).compactFiles(compaction));
      Thread.ofPlatform().start(task);
      waitUntil(
          "the compaction has an output",
          () -> task.isDone() || measureTableBytes(directory) > initialBytes);

      storage.deleteStores(1);

      task.get();
      putRecords(kept, range(0, 1), 0, 1000);
      kept.flush();
      assertThat(storage.getDamageCount()).isZero();
    }
    try (RocksStateStorage storage = RocksStateStorage.open(directory, StateSettings.DEFAULT)) {
      assertThat(storage.openStore(2).get(createKey(0))).isEqualTo(createValue(0, 0, 1000));
      assertThat(storage.openStore(1).get(createKey(0))).isNull();
    }
  }
}
