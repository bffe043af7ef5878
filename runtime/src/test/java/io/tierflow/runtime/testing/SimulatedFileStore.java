package io.tierflow.runtime.testing;

import io.tierflow.runtime.FileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A directory in memory that outlives processes. Killing a process leaves it unchanged, with the
 * unsynced writes still unsynced; {@link #losePower} damages them. For a slow or stalled disk, see
 * {@link SimulatedProcess#setDiskLatency}.
 */
public final class SimulatedFileStore implements FileStore {
  public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  private final RandomGenerator random;
  private final TreeMap<String, FileContents> files = new TreeMap<>();
  private final TreeMap<String, FileContents> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, FileContents>>> unsyncedOperations = new ArrayList<>();
  private final Set<String> unreadableNames = new HashSet<>();
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private long operationsUntilCrash = Long.MAX_VALUE;
  private boolean syncFailing;
  private long syncCount;

  public SimulatedFileStore(RandomGenerator random) {
    this.random = random;
  }

  /** Drops, tears or keeps each unsynced write and directory operation, at random. */
  public void losePower() {
    boolean inOrder = random.nextBoolean();
    int prefixLength = random.nextInt(unsyncedOperations.size() + 1);
    for (int index = 0; index < unsyncedOperations.size(); index++) {
      if (inOrder ? index < prefixLength : random.nextBoolean()) {
        unsyncedOperations.get(index).accept(durableFiles);
      }
    }
    reloadDirectory();
    files.values().forEach(contents -> contents.losePower(random));
  }

  /** A power loss that keeps nothing unsynced. */
  public void dropUnsyncedWrites() {
    reloadDirectory();
    files.values().forEach(FileContents::dropUnsyncedOperations);
  }

  private void reloadDirectory() {
    cancelCrash();
    unsyncedOperations.clear();
    files.clear();
    files.putAll(durableFiles);
  }

  /**
   * Lets {@code operationCount} modifications and syncs succeed. Later ones throw {@link
   * SimulatedCrash}, which terminates the calling process, until a power loss or {@link
   * #cancelCrash}.
   */
  public void crashAfterOperations(long operationCount) {
    operationsUntilCrash = operationCount;
  }

  public void cancelCrash() {
    operationsUntilCrash = Long.MAX_VALUE;
  }

  /** See {@link FileContents#markPagesClean}. */
  public void markPagesClean() {
    files.values().forEach(FileContents::markPagesClean);
  }

  /** While true, syncs throw UncheckedIOException. */
  public void setSyncFailing(boolean failing) {
    syncFailing = failing;
  }

  /** A write that would grow the files beyond {@code capacityBytes} throws. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(FileContents::getSize).sum();
  }

  public long getSyncCount() {
    return syncCount;
  }

  public void flipBit(String name, int offset, int bitIndex) {
    getContents(name).flipBit(offset, bitIndex);
  }

  /** Fails each read of the file until it is truncated to 0 bytes. */
  public void makeUnreadable(String name) {
    unreadableNames.add(name);
  }

  /** Flips one bit of a random file, outside its trailing zeros. Returns where, or null. */
  public @Nullable String flipRandomBit() {
    return damageRandomFile((contents, offset) -> contents.flipBit(offset, random.nextInt(8)));
  }

  /** Durably truncates a random file within its written part. Returns where, or null. */
  public @Nullable String truncateRandomFile() {
    return damageRandomFile((contents, offset) -> {
      contents.truncate(offset);
      contents.sync();
    });
  }

  private @Nullable String damageRandomFile(ObjIntConsumer<FileContents> damage) {
    List<String> names = listFiles().stream().filter(name -> getWrittenSize(name) > 0).toList();
    if (names.isEmpty()) {
      return null;
    }
    String name = names.get(random.nextInt(names.size()));
    int offset = random.nextInt(getWrittenSize(name));
    damage.accept(getContents(name), offset);
    return name + " at offset " + offset;
  }

  /** Returns the size of a file without its trailing zeros. */
  public int getWrittenSize(String name) {
    return getContents(name).getWrittenSize();
  }

  /** Returns a backup in which everything written so far is durable. */
  public SimulatedFileStore createCopy() {
    SimulatedFileStore copy = new SimulatedFileStore(random);
    copy.restoreFrom(this);
    return copy;
  }

  public void restoreFrom(SimulatedFileStore backup) {
    durableFiles.clear();
    backup.files.forEach((name, contents) -> durableFiles.put(name, contents.copyAsDurable()));
    reloadDirectory();
  }

  public void wipeFiles() {
    durableFiles.clear();
    reloadDirectory();
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File openFile(String name) {
    if (!files.containsKey(name)) {
      FileContents contents = new FileContents();
      modifyDirectory(directory -> directory.put(name, contents));
    }
    return new OpenFile(name, getContents(name));
  }

  @Override
  public void renameFile(String source, String target) {
    FileContents contents = getContents(source);
    modifyDirectory(directory -> {
      directory.values().remove(contents);
      directory.put(target, contents);
    });
  }

  @Override
  public void deleteFile(String name) {
    modifyDirectory(directory -> directory.remove(name));
  }

  @Override
  public void syncDirectory() {
    beginSync();
    unsyncedOperations.forEach(operation -> operation.accept(durableFiles));
    unsyncedOperations.clear();
  }

  @Override
  public long getUsableBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public long getTotalBytes() {
    return capacityBytes;
  }

  private FileContents getContents(String name) {
    FileContents contents = files.get(name);
    if (contents == null) {
      throw createIoException("No such file: " + name);
    }
    return contents;
  }

  private void modifyDirectory(Consumer<Map<String, FileContents>> operation) {
    beginOperation();
    operation.accept(files);
    unsyncedOperations.add(operation);
  }

  private void beginOperation() {
    if (operationsUntilCrash-- <= 0) {
      throw new SimulatedCrash();
    }
  }

  private void beginSync() {
    beginOperation();
    if (syncFailing) {
      throw createIoException("Input/output error");
    }
    syncCount++;
  }

  private static UncheckedIOException createIoException(String message) {
    return new UncheckedIOException(new IOException(message));
  }

  private final class OpenFile implements File {
    private final String name;
    private @Nullable FileContents contents;

    OpenFile(String name, FileContents contents) {
      this.name = name;
      this.contents = contents;
    }

    private FileContents getOpenContents() {
      if (contents == null) {
        throw createIoException("File is closed: " + name);
      }
      return contents;
    }

    @Override
    public long getSize() {
      return getOpenContents().getSize();
    }

    @Override
    public void read(long offset, ByteBuffer target) {
      if (!tryRead(offset, target)) {
        throw createIoException("Input/output error: " + name);
      }
    }

    @Override
    public boolean tryRead(long offset, ByteBuffer target) {
      getOpenContents().read(offset, target);
      return !unreadableNames.contains(name);
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      beginOperation();
      long growthBytes = offset + source.remaining() - getSize();
      if (growthBytes > 0 && growthBytes > getUsableBytes()) {
        throw createIoException("No space left on device: " + name);
      }
      getOpenContents().write(offset, source);
    }

    @Override
    public void truncate(long size) {
      beginOperation();
      getOpenContents().truncate(size);
      if (size == 0) {
        unreadableNames.remove(name);
      }
    }

    @Override
    public void sync() {
      beginSync();
      getOpenContents().sync();
    }

    @Override
    public void evictCachedPages() {
      getOpenContents().evictCleanPages();
    }

    @Override
    public void close() {
      contents = null;
    }
  }
}
