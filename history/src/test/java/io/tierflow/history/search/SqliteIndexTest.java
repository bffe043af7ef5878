package io.tierflow.history.search;

import io.tierflow.history.store.Database;
import io.tierflow.history.store.SqliteDatabase;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class SqliteIndexTest extends IndexContract {
  @TempDir Path directory;

  @Override
  protected Database createDatabase() {
    // These characters have a meaning in a JDBC URL.
    return new SqliteDatabase(directory.resolve("an index?a=b#%20.db"));
  }
}
