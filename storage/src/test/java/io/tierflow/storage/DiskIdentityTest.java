package io.tierflow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.testing.SimulatedCrash;
import io.tierflow.runtime.testing.SimulatedFileStore;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class DiskIdentityTest {
  @Test
  void migrationLeavesTheOldOrTheNewVersionAfterAPowerLossAtAnyPoint() {
    Set<Integer> versions = new TreeSet<>();
    for (int trial = 0; trial < 600; trial++) {
      int oldVersion = 1 + trial / 200;
      SimulatedFileStore files = createFiles(trial, oldVersion);
      DiskIdentity identity = DiskIdentity.read(files);
      files.crashAfterOperations(trial % 10);
      Throwable crash = catchThrowable(() -> identity.raiseVersion(files, 4));
      files.cancelCrash();
      files.losePower();

      assertThat(DiskIdentity.read(files)).isEqualTo(new DiskIdentity(4, 77));
      assertThat(readVersion(files)).isIn(crash == null ? 4 : oldVersion, 4);
      versions.add(readVersion(files));
      identity.raiseVersion(files, 4);
      assertThat(readVersion(files)).isEqualTo(4);
      identity.raiseVersion(files, 3);
      assertThat(readVersion(files)).isEqualTo(4);
    }
    assertThat(versions).containsExactly(1, 2, 3, 4);
  }

  @Test
  void refusesANewerVersionWithoutReportingDamage() {
    int newerVersion = FeatureLevels.SUPPORTED.getMax() + 1;

    assertThatThrownBy(() -> DiskIdentity.read(createFiles(1, newerVersion)))
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageContaining("version " + newerVersion);
  }

  @Test
  void identityThatWasReadAfterAKillSurvivesAPowerLoss() {
    SimulatedFileStore files = new SimulatedFileStore(new SplittableRandom(1));
    DiskIdentity identity = new DiskIdentity(4, 77);
    // The creation and the write succeed, and the sync does not.
    files.crashAfterOperations(2);
    assertThatThrownBy(() -> identity.write(files)).isInstanceOf(SimulatedCrash.class);
    files.cancelCrash();
    assertThat(DiskIdentity.read(files)).isEqualTo(identity);

    files.dropUnsyncedWrites();

    assertThat(DiskIdentity.read(files)).isEqualTo(identity);
  }

  private static SimulatedFileStore createFiles(long seed, int version) {
    ByteBuffer buffer = ByteBuffer.allocate(20).putInt(version).putInt(4).putLong(77);
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.array(), 0, 16);
    SimulatedFileStore files = new SimulatedFileStore(new SplittableRandom(seed));
    try (FileStore.File file = files.openFile("identity")) {
      file.write(0, buffer.putInt((int) checksum.getValue()).flip());
      file.sync();
    }
    files.syncDirectory();
    return files;
  }

  private static int readVersion(FileStore files) {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES);
    try (FileStore.File file = files.openFile("identity")) {
      file.read(0, buffer);
    }
    return buffer.getInt(0);
  }
}
