package io.tierflow.storage.state;

import static io.tierflow.storage.state.StoreFixture.copyParts;
import static io.tierflow.storage.state.StoreFixture.deleteRecords;
import static io.tierflow.storage.state.StoreFixture.deleteSlots;
import static io.tierflow.storage.state.StoreFixture.getFiles;
import static io.tierflow.storage.state.StoreFixture.getTables;
import static io.tierflow.storage.state.StoreFixture.putRecords;
import static io.tierflow.storage.state.StoreFixture.waitUntil;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.StorePart;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.StoreDamage;
import io.tierflow.runtime.StoreExport;
import io.tierflow.runtime.StoreImport;
import io.tierflow.storage.disk.DiskFileStore;
import io.tierflow.storage.state.compaction.SortedRun;
import io.tierflow.storage.state.compaction.TableFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store of one database is copied to another as table files. */
class StoreTransferTest {
  private static final StateSettings SETTINGS = new StateSettings(64 << 20, 2, 0);
  private static final int KEY_COUNT = 3_000;

  @TempDir Path senderDirectory;
  @TempDir Path receiverDirectory;
  private RocksStateStorage sender;
  private RocksStateStorage receiver;
  private KeyValueStore source;
  private int version;

  @BeforeEach
  void openStorages() {
    sender = RocksStateStorage.create(senderDirectory, SETTINGS);
    receiver = RocksStateStorage.create(receiverDirectory, SETTINGS);
    source = sender.openStore(1);
  }

  @AfterEach
  void closeStorages() {
    sender.close();
    receiver.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void copyOfAChangingStoreEqualsItAndTakesLaterWrites(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    range(0, 20).forEach(_ -> flushRandomWrites(random, List.of(source)));
    waitUntil("the runs are merged", () -> getRuns(source).getLast().files().size() > 1);
    // The snapshot keeps several versions of a key, and range deletions, in the merged files.
    try (KeyValueStore.Snapshot _ = source.createSnapshot()) {
      range(0, 12).forEach(_ -> flushRandomWrites(random, List.of(source)));
      waitUntil("the runs are merged again", () -> getRuns(source).size() < 12);
    }

    List<KeyValue> expected;
    KeyValueStore copy;
    try (StoreExport export = source.createExport();
        StoreImport storeImport = receiver.createImport(1)) {
      for (int step = 0; step < 12; step++) {
        copyParts(export, storeImport, 2);
        flushRandomWrites(random, List.of(source));
      }
      putRecords(source, range(0, 10), ++version, 100);
      export.finishIncrements();
      expected = readRecords(source);
      copyParts(export, storeImport, Integer.MAX_VALUE);
      assertThat(readRecords(storeImport.completeImport())).isEqualTo(expected);
      copy = storeImport.promoteStore();
    }
    assertNoTransferFiles();

    range(0, 10).forEach(_ -> flushRandomWrites(random, List.of(source, copy)));
    waitUntil("the copy's runs are merged", () -> getRuns(copy).size() < 12);
    receiver.close();
    receiver = RocksStateStorage.open(receiverDirectory, SETTINGS);
    assertThat(readRecords(receiver.openStore(1))).isNotEmpty().isEqualTo(readRecords(source));
    for (int id = 0; id < KEY_COUNT; id++) {
      ByteString key = StoreFixture.createKey(id);
      assertThat(receiver.openStore(1).get(key)).isEqualTo(source.get(key));
    }
  }

  @Test
  void storeCanReturnToTheNodeThatStillHasItsFiles() throws IOException {
    putRecords(source, range(0, 100), 1, 100);
    source.flush();
    KeyValueStore copy = StoreFixture.stageCopy(source, receiver, 1).promoteStore();
    putRecords(copy, range(50, 150), 2, 100);
    KeyValueStore returned = StoreFixture.stageCopy(copy, sender, 1).promoteStore();
    assertThat(readRecords(returned)).hasSize(151).isEqualTo(readRecords(copy));
  }

  @Test
  void writesAfterTheLastIncrementAreNotExported() throws IOException {
    putRecords(source, range(0, 10), 1, 100);
    try (StoreExport export = source.createExport();
        StoreImport storeImport = receiver.createImport(1)) {
      export.finishIncrements();
      List<KeyValue> expected = readRecords(source);
      putRecords(source, range(0, 20), 2, 100);
      source.flush();
      copyParts(export, storeImport, Integer.MAX_VALUE);
      assertThat(readRecords(storeImport.completeImport())).isEqualTo(expected);
    }
  }

  @Test
  void senderReportsItsOwnDamagedTable() throws IOException {
    putRecords(source, range(0, 500), 1, 1_000);
    source.flush();
    List<StoreDamage> damages = new CopyOnWriteArrayList<>();
    source.setDamageListener(damages::add);
    StoreFixture.flipBit(senderDirectory.resolve(getFiles(source).getFirst().name()), 100_000);
    assertThatThrownBy(() -> StoreFixture.stageCopy(source, receiver, 1))
        .isInstanceOf(IOException.class);
    assertThat(damages).singleElement().matches(StoreDamage::hasFailedRead);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST"})
  void receiverRefusesACorruptFile(String namePart) throws IOException {
    assertImportFails(
        namePart,
        data -> {
          byte[] bytes = data.toByteArray();
          bytes[bytes.length / 2] ^= 1;
          return ByteString.copyFrom(bytes);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST"})
  void receiverRefusesATruncatedFile(String namePart) throws IOException {
    assertImportFails(namePart, data -> data.substring(0, data.size() - 20));
  }

  private void assertImportFails(String namePart, UnaryOperator<ByteString> change)
      throws IOException {
    putRecords(receiver.openStore(1), range(0, 1), 1, 10);
    putRecords(source, range(0, 500), 1, 1_000);
    source.flush();
    List<StorePart> parts = new ArrayList<>();
    try (StoreExport export = source.createExport()) {
      for (StorePart part; (part = export.readPart(1 << 20)) != null; ) {
        parts.add(
            part.getFileName().contains(namePart)
                ? part.toBuilder().setData(change.apply(part.getData())).build()
                : part);
      }
    }
    try (StoreImport storeImport = receiver.createImport(1)) {
      assertThatThrownBy(
              () -> {
                for (StorePart part : parts) {
                  storeImport.writePart(part);
                }
                storeImport.completeImport();
              })
          .isInstanceOf(IOException.class);
    }
    assertNoTransferFiles();
    assertThat(readRecords(receiver.openStore(1))).hasSize(2);
  }

  @Test
  void fileNameCannotLeaveTheTransferDirectory() {
    try (StoreImport storeImport = receiver.createImport(1)) {
      StorePart part = StorePart.newBuilder().setFileName("../../000001.sst").build();
      assertThatThrownBy(() -> storeImport.writePart(part)).hasMessageContaining("file_name");
    }
  }

  @Test
  void restartDeletesTheFilesOfUnfinishedTransfers() throws IOException {
    putRecords(source, range(0, 500), 1, 1_000);
    source.flush();
    copyParts(source.createExport(), receiver.createImport(1), 2);
    assertThat(receiverDirectory).isDirectoryContaining("glob:**/transfer-*");
    closeStorages();
    sender = RocksStateStorage.open(senderDirectory, SETTINGS);
    receiver = RocksStateStorage.open(receiverDirectory, SETTINGS);
    assertNoTransferFiles();
  }

  /** On btrfs, the manifest's record of an import can survive a power loss without the links. */
  @Test
  void restartIgnoresAnImportWhoseTablesAreMissing() throws IOException {
    KeyValueStore current = receiver.openStore(1);
    putRecords(current, range(0, 100), 1, 100);
    current.flush();
    List<KeyValue> expected = readRecords(current);
    List<String> keptNames = getFiles(current).stream().map(TableFile::name).toList();
    putRecords(source, range(0, 100), 2, 100);
    source.flush();
    StoreFixture.stageCopy(source, receiver, 1);
    receiver.close();
    DiskFileStore files = new DiskFileStore(receiverDirectory);
    List<String> importedNames =
        files.listFiles().stream()
            .filter(name -> name.endsWith(".sst") && !keptNames.contains(name))
            .toList();
    assertThat(importedNames).isNotEmpty();
    importedNames.forEach(files::deleteFile);

    DatabaseOpener.checkDatabase(receiverDirectory, SETTINGS, _ -> true, Map.of());
    receiver = RocksStateStorage.open(receiverDirectory, SETTINGS);

    assertThat(readRecords(receiver.openStore(1))).isEqualTo(expected);
    assertThat(receiver.getDamageCount()).isZero();
  }

  private void assertNoTransferFiles() {
    assertThat(senderDirectory).isDirectoryNotContaining("glob:**/transfer-*");
    assertThat(receiverDirectory).isDirectoryNotContaining("glob:**/transfer-*");
  }

  private void flushRandomWrites(SplittableRandom random, List<KeyValueStore> stores) {
    int[] putIds = random.ints(400, 0, KEY_COUNT).toArray();
    int[] deletedIds = random.ints(50, 0, KEY_COUNT).toArray();
    int startSlot = random.nextInt(15_000);
    version++;
    for (KeyValueStore store : stores) {
      putRecords(store, Arrays.stream(putIds), version, 300);
      deleteRecords(store, Arrays.stream(deletedIds));
      deleteSlots(store, startSlot, startSlot + 1_000);
      store.flush();
    }
  }

  private static List<SortedRun> getRuns(KeyValueStore store) {
    return getTables(store).getLayout().runs();
  }

  private static List<KeyValue> readRecords(KeyValueReader store) {
    KeyRange allKeys = new KeyRange(ByteString.EMPTY, StorageKeys.getPrefix(0xFFFF));
    return store.scan(List.of(allKeys), Integer.MAX_VALUE, Integer.MAX_VALUE).getFirst();
  }
}
