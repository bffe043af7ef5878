package io.tierflow.storage.state;

import static io.tierflow.storage.state.StoreFixture.createKey;
import static io.tierflow.storage.state.StoreFixture.createValue;
import static io.tierflow.storage.state.StoreFixture.flipBit;
import static io.tierflow.storage.state.StoreFixture.getFiles;
import static io.tierflow.storage.state.StoreFixture.putRecords;
import static io.tierflow.storage.state.StoreFixture.waitUntil;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.StoreDamage;
import io.tierflow.storage.disk.DamagedDiskException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only table of group 1 is damaged, and group 2 is intact. */
class StoreDamageTest {
  private static final StateSettings SETTINGS = new StateSettings(16 << 20, 1, 0);

  @TempDir Path directory;
  private final List<StoreDamage> damages = new CopyOnWriteArrayList<>();
  private RocksStateStorage storage;
  private Path table;

  @BeforeEach
  void writeTables() {
    storage = RocksStateStorage.create(directory, SETTINGS);
    for (int groupId : List.of(1, 2)) {
      putRecords(storage.openStore(groupId), range(0, 100), 0, 1000);
      storage.openStore(groupId).flush();
    }
    table = directory.resolve(getFiles(storage.openStore(1)).getFirst().name());
    storage.close();
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  @Test
  void readOfACorruptBlockThrowsUnlessAListenerCanDiscardItsResult() throws IOException {
    flipBit(table, 50);
    storage = RocksStateStorage.open(directory, SETTINGS);
    KeyValueStore store = storage.openStore(1);
    assertThatThrownBy(() -> store.get(createKey(0))).isInstanceOf(DamagedDiskException.class);
    store.setDamageListener(damages::add);
    assertThat(store.get(createKey(0))).isNull();
    assertThat(damages).extracting(StoreDamage::hasFailedRead).endsWith(true);
    assertOnlyGroup1IsRebuilt();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 50_000})
  void scanOfACorruptBlockReportsAFailedReadBeforeItReturns(int offset) throws IOException {
    flipBit(table, offset);
    storage = RocksStateStorage.open(directory, SETTINGS);
    KeyValueStore store = storage.openStore(1);
    store.setDamageListener(damages::add);
    List<KeyRange> ranges =
        List.of(new KeyRange(StorageKeys.getPrefix(0), StorageKeys.getPrefix(Slots.COUNT)));

    try (KeyValueStore.Snapshot snapshot = store.createSnapshot()) {
      for (var reader : List.of(store, snapshot)) {
        damages.clear();
        reader.scan(ranges, Integer.MAX_VALUE, Integer.MAX_VALUE);
        assertThat(damages).anyMatch(StoreDamage::hasFailedRead);
      }
    }
  }

  /** The offsets are in a data block and in the footer. */
  @ParameterizedTest
  @ValueSource(ints = {50_000, -3})
  void verificationFindsAFlippedBitThatNoReadHasMet(int offset) throws IOException {
    flipBit(table, offset);
    assertVerificationFindsDamage();
  }

  @Test
  void verificationFindsAMissingTable() throws IOException {
    Files.delete(table);
    assertVerificationFindsDamage();
  }

  /** Each read of a directory fails, like one of a bad sector. */
  @Test
  void verificationFindsAnUnreadableTable() throws IOException {
    Files.delete(table);
    Files.createDirectories(table.resolve("child"));
    assertVerificationFindsDamage();
  }

  @Test
  void compactionThatMeetsDamageReportsItAndStopsNoStore() throws IOException {
    flipBit(table, 50_000);
    storage = RocksStateStorage.open(directory, SETTINGS);
    KeyValueStore store = storage.openStore(1);
    store.setDamageListener(damages::add);
    for (int version = 1; version < 9; version++) {
      putRecords(store, range(100, 200), version, 1000);
      store.flush();
    }
    waitUntil("the damage is reported", () -> !damages.isEmpty());
    putRecords(store, range(0, 1), 1, 1000);
    store.flush();
    assertOnlyGroup1IsRebuilt();
  }

  /** RocksDB seeks the new table's first key in the tables that it overlaps. */
  @Test
  void flushThatMeetsDamageReportsAFailedReadAndStopsNoOtherStore() throws IOException {
    flipBit(table, 50);
    storage = RocksStateStorage.open(directory, SETTINGS);
    KeyValueStore store = storage.openStore(1);
    store.setDamageListener(damages::add);

    putRecords(store, range(0, 100), 1, 1000);
    store.flush();
    putRecords(store, range(200, 201), 1, 1000);
    store.flush();

    assertThat(damages).anyMatch(StoreDamage::hasFailedRead);
    assertThat(store.getIfCached(createKey(99))).as("the outdated value").isNull();
    assertThat(getFiles(store)).as("the tables skip no write").hasSize(1);
    assertOnlyGroup1IsRebuilt();
  }

  private void assertVerificationFindsDamage() throws IOException {
    storage = RocksStateStorage.open(directory, SETTINGS);
    storage.openStore(1).setDamageListener(damages::add);
    storage.listVerificationTasks().forEach(task -> task.work().run());
    assertThat(storage.listDamages()).hasSize(1);
    // If the thread that loads the filters has found it first, there was no verification task, and
    // that thread may still be writing the marker.
    waitUntil("the damage is reported", () -> !damages.isEmpty());
    assertThat(damages).noneMatch(StoreDamage::hasFailedRead);
    assertOnlyGroup1IsRebuilt();
  }

  private void assertOnlyGroup1IsRebuilt() throws IOException {
    assertThat(storage.getDamageCount()).isEqualTo(1);
    putRecords(storage.openStore(2), range(0, 1), 1, 1000);
    storage.openStore(2).flush();
    reopenStorage();
    assertThat(storage.listDamages())
        .singleElement()
        .asString()
        .contains("group 1", String.valueOf(table.getFileName()));

    putRecords(storage.openStore(3), range(0, 1), 2, 1000);
    StoreFixture.stageCopy(storage.openStore(3), storage, 1).promoteStore();
    reopenStorage();
    storage.listVerificationTasks().forEach(task -> task.work().run());
    assertThat(storage.listDamages()).isEmpty();
    assertThat(storage.openStore(1).get(createKey(0))).isEqualTo(createValue(0, 2, 1000));
    assertThat(storage.openStore(2).get(createKey(0))).isEqualTo(createValue(0, 1, 1000));
  }

  private void reopenStorage() {
    storage.close();
    storage = RocksStateStorage.open(directory, SETTINGS);
  }
}
