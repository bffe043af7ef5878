package io.tierflow.archive.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore getStore() {
    return new DirectoryStore(directory);
  }

  @Override
  int getContestCount() {
    return 100;
  }

  @Test
  void doesNotListTheTemporaryFileOfAnInterruptedWrite() throws IOException {
    getStore().putObject("a/b", new byte[1]);
    Files.createFile(directory.resolve("a/c.1234.tmp"));

    assertThat(getStore().listObjects("a")).containsExactly("a/b");
  }

  @Test
  void failsWithoutItsDirectory() {
    assertEveryCallFails(
        new DirectoryStore(directory.resolve("unmounted")), "unmounted is not a directory");
  }
}
