package io.tierflow.archive.store;

import static io.tierflow.archive.store.SeaweedServer.BUCKET;
import static io.tierflow.archive.store.SeaweedServer.SECRET_KEY;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@EnabledIf("isServerInstalled")
class S3StoreTest extends ObjectStoreContract {
  @AutoClose private static SeaweedServer server;

  @AutoClose
  private final ObjectStore store =
      server.openStore(BUCKET, "tests/" + UUID.randomUUID(), SECRET_KEY);

  static boolean isServerInstalled() {
    return SeaweedServer.findProgram().isPresent();
  }

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = new SeaweedServer(directory);
  }

  @Override
  ObjectStore getStore() {
    return store;
  }

  /** This server takes about a second for each concurrent write of one name. */
  @Override
  int getContestCount() {
    return 3;
  }

  @Test
  void failsWithWrongCredentials() {
    try (ObjectStore refused = server.openStore(BUCKET, "", "wrong")) {
      assertEveryCallFails(refused, "s3://backups/a");
    }
  }

  /** This server would create the bucket for a write. */
  @Test
  void doesNotTakeAMissingBucketForAnEmptyOne() {
    try (ObjectStore absent = server.openStore("absent", "", SECRET_KEY)) {
      assertThatThrownBy(() -> absent.readObject("a", 1)).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> absent.listObjects("a")).isInstanceOf(IOException.class);
    }
  }
}
