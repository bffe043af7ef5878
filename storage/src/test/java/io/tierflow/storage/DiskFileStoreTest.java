package io.tierflow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.FileStore;
import io.tierflow.storage.disk.DiskFileStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFileStoreTest {
  private static final int BLOCK_BYTES = 4_096;
  private static final long WRITTEN_BYTES = 256 << 20;

  @Test
  void blockWritesKeepNoNativeMemory(@TempDir Path directory) throws IOException {
    byte[] contents = new byte[1 << 20];
    new Random(1).nextBytes(contents);
    Path path = Files.createFile(directory.resolve("segment"));
    FileStore.File file = new DiskFileStore(directory).openForBlockWrites("segment", BLOCK_BYTES);
    long initialBytes = readResidentBytes();

    for (long offset = 0; offset < WRITTEN_BYTES; offset += contents.length) {
      file.write(0, ByteBuffer.wrap(contents));
    }
    file.close();

    assertThat(readResidentBytes() - initialBytes).isLessThan(WRITTEN_BYTES / 2);
    assertThat(path).hasBinaryContent(contents);
  }

  private static long readResidentBytes() throws IOException {
    return Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1])
        * BLOCK_BYTES;
  }
}
