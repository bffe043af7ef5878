package io.tierflow.storage.state.table;

import io.tierflow.runtime.ReadResult;
import io.tierflow.storage.disk.NativeFile;
import io.tierflow.storage.state.compaction.SortedRun;
import io.tierflow.storage.state.compaction.TableFile;
import io.tierflow.storage.state.compaction.TableLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads single keys from the table files of one store. It has all of them open or none, and what it
 * cannot answer is left to RocksDB. Lookups are thread-safe; the caller serializes the other calls.
 */
public final class DirectTables {
  private static final Logger LOG = LoggerFactory.getLogger(DirectTables.class);

  private final Path directory;
  private final MetadataBudget budget;
  private final Map<String, TableReader> readersByName = new HashMap<>();
  private volatile @Nullable TableView view;
  private boolean hasLoggedFailure;

  public DirectTables(Path directory, MetadataBudget budget) {
    this.directory = directory;
    this.budget = budget;
  }

  /** Whether {@code table} is intact at its end, and has the format that this class reads. */
  public static boolean isSupported(Path table) {
    try (NativeFile file = new NativeFile(table, Files.size(table))) {
      var _ = new BlockReader(file);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  public boolean isOpen() {
    return view != null;
  }

  /** Returns null if RocksDB must answer, or without {@code mayBlock}, if the disk would. */
  public @Nullable ReadResult findKey(byte[] key, boolean mayBlock) {
    TableView current = view;
    return current == null ? null : current.findKey(key, mayBlock);
  }

  /** Blocks. Later lookups see {@code layout}, or nothing if one of its files cannot be opened. */
  public void openTables(TableLayout layout) {
    try {
      // The oldest files are the likeliest to have another format.
      for (TableFile file : layout.getFiles().reversed()) {
        if (!readersByName.containsKey(file.name())) {
          readersByName.put(file.name(), new TableReader(directory, file, budget));
        }
      }
    } catch (IOException e) {
      if (!hasLoggedFailure) {
        hasLoggedFailure = true;
        LOG.info("RocksDB serves the reads of a store, which is slower: {}", e.getMessage());
      }
      closeTables();
      return;
    }
    replaceView(
        new TableView(layout.runs().stream().map(this::listReaders).toArray(TableReader[][]::new)),
        layout.getFiles().stream().map(TableFile::name).collect(Collectors.toSet()));
  }

  /** Waits for the lookups in progress. */
  public void closeTables() {
    replaceView(null, Set.of());
  }

  private TableReader[] listReaders(SortedRun run) {
    return run.files().stream()
        .map(file -> readersByName.get(file.name()))
        .toArray(TableReader[]::new);
  }

  private void replaceView(@Nullable TableView next, Set<String> usedNames) {
    TableView previous = view;
    view = next;
    if (previous != null) {
      previous.retireView();
    }
    readersByName.forEach((name, reader) -> {
      if (!usedNames.contains(name)) {
        reader.close();
      }
    });
    readersByName.keySet().retainAll(usedNames);
  }
}
