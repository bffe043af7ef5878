package io.tierflow.storage.state.table;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;

import com.google.protobuf.ByteString;
import io.tierflow.storage.state.compaction.TableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileWriter;

/** Tables that RocksDB writes in the supported format version, but with other options. */
class TableReaderTest {
  private static final int KEY_COUNT = 5_000;

  @TempDir Path directory;

  @Test
  void findsEachKeyWithTheDefaultOptions() throws Exception {
    assertThat(countFoundKeys(writeTable("", "nullptr"))).isEqualTo(KEY_COUNT);
  }

  /** A high threshold makes RocksDB mark these keys as evenly distributed. */
  @Test
  void findsEachKeyInAnIndexWithTheMarkOfUniformKeys() throws Exception {
    assertThat(countFoundKeys(writeTable("uniform_cv_threshold=1000", "nullptr")))
        .isEqualTo(KEY_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "separate_key_value_in_data_block=true, nullptr",
    "data_block_index_type=kDataBlockBinaryAndHash, nullptr",
    "index_type=kTwoLevelIndexSearch, nullptr",
    "whole_key_filtering=false, fixed:4",
    "filter_policy=ribbonfilter:10:-1, nullptr"
  })
  void reportsNoStoredKeyAsAbsent(String tableOption, String prefixExtractor) throws Exception {
    TableFile table = writeTable(tableOption, prefixExtractor);

    // An IOException leaves the whole store to RocksDB.
    assertThat(catchException(() -> countFoundKeys(table)))
        .satisfiesAnyOf(
            failure -> assertThat(failure).isNull(),
            failure -> assertThat(failure).isInstanceOf(IOException.class));
  }

  /** Fails unless each key has its value or is left to RocksDB. */
  private int countFoundKeys(TableFile table) throws IOException {
    int foundCount = 0;
    try (TableReader reader = new TableReader(directory, table, new MetadataBudget(1 << 20))) {
      for (int index = 0; index < KEY_COUNT; index++) {
        byte[] key = createKey(index);
        Lookup lookup = reader.findKey(key, KeyHash.computeHash(key), true);
        assertThat(lookup)
            .isIn(Lookup.UNDECIDED, new Lookup(Lookup.Outcome.FOUND, ByteString.copyFrom(key)));
        foundCount += lookup.outcome() == Lookup.Outcome.FOUND ? 1 : 0;
      }
    }
    return foundCount;
  }

  private TableFile writeTable(String tableOption, String prefixExtractor) throws Exception {
    RocksDB.loadLibrary();
    Properties properties = new Properties();
    properties.setProperty("compression", "kNoCompression");
    properties.setProperty("prefix_extractor", prefixExtractor);
    properties.setProperty(
        "block_based_table_factory",
        "{format_version=%d;checksum=kCRC32c;%s%s}"
            .formatted(
                TableFormat.VERSION,
                tableOption.startsWith("filter_policy") ? "" : "filter_policy=bloomfilter:10;",
                tableOption));
    Path file = directory.resolve("000001.sst");
    try (ColumnFamilyOptions family =
            ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties);
        DBOptions database = new DBOptions();
        Options options = new Options(database, family);
        EnvOptions environment = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(environment, options)) {
      writer.open(file.toString());
      for (int index = 0; index < KEY_COUNT; index++) {
        writer.put(createKey(index), createKey(index));
      }
      writer.finish();
    }
    return new TableFile(
        file.getFileName().toString(),
        Files.size(file),
        ByteString.copyFrom(createKey(0)),
        ByteString.copyFrom(createKey(KEY_COUNT - 1)),
        KEY_COUNT,
        0);
  }

  private static byte[] createKey(int index) {
    return "key-%06d".formatted(index).getBytes(US_ASCII);
  }
}
