package io.tierflow.storage.state;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The name of a store's column family. */
record StoreName(int groupId, long generation) {
  static final String MARKER_PREFIX = "DAMAGED-";
  private static final String PREFIX = "group:";

  /** Returns the names in an existing database, in ascending order of generation. */
  static List<StoreName> listNames(Path directory) throws RocksDBException {
    try (Options options = new Options()) {
      return RocksDB.listColumnFamilies(options, directory.toString()).stream()
          .map(name -> new String(name, US_ASCII))
          .filter(name -> name.startsWith(PREFIX))
          .map(StoreName::parseName)
          .sorted(Comparator.comparingLong(StoreName::generation))
          .toList();
    }
  }

  private static StoreName parseName(String name) {
    int separator = name.lastIndexOf(':');
    return new StoreName(
        Integer.parseInt(name.substring(PREFIX.length(), separator)),
        Long.parseLong(name.substring(separator + 1)));
  }

  ColumnFamilyDescriptor createDescriptor(RocksOptions options) {
    return new ColumnFamilyDescriptor(
        (PREFIX + groupId + ":" + generation).getBytes(US_ASCII), options.columnFamily);
  }

  String getMarkerFile() {
    return MARKER_PREFIX + groupId + "-" + generation;
  }
}
