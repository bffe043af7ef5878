package io.tierflow.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tierflow.runtime.FileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of the local file system. Interrupting a thread closes the file that it uses. */
public final class DiskFileStore implements FileStore {
  /** Bounds the direct buffer that the JDK caches for each thread that transfers heap buffers. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private static final int MAX_TEXT_BYTES = 4096;
  private static final int READ_ATTEMPT_COUNT = 3;

  private static final Logger LOG = LoggerFactory.getLogger(DiskFileStore.class);

  private final Path directory;

  /** Shared by the files for block writes, so that each new log segment allocates none. */
  private @Nullable ByteBuffer alignedBuffer;

  /** Durably creates {@code directory} and its parents if they are absent. */
  public DiskFileStore(Path directory) {
    this.directory = directory.toAbsolutePath();
    Path parent = this.directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      DiskFileStore parentStore = new DiskFileStore(parent);
      callIo("create", directory, () -> Files.createDirectories(directory));
      parentStore.syncDirectory();
    }
  }

  @Override
  public List<String> listFiles() {
    return callIo(
        "list",
        directory,
        () -> {
          try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
          }
        });
  }

  @Override
  public File openFile(String name) {
    Path path = directory.resolve(name);
    FileChannel channel = callIo("open", path, () -> FileChannel.open(path, CREATE, READ, WRITE));
    return new DiskFile(path, channel, channel::write);
  }

  /**
   * Direct I/O saves the page cache's work on each commit, and leaves its memory to the state. It
   * requires blocks of the file system's size, and some file systems refuse it.
   */
  @Override
  public File openForBlockWrites(String name, int blockBytes) {
    Path path = directory.resolve(name);
    try {
      if (blockBytes % Files.getFileStore(path).getBlockSize() == 0) {
        FileChannel channel = FileChannel.open(path, WRITE, getDirectOption());
        return new DiskFile(path, channel, createAlignedWriter(channel, blockBytes));
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOG.debug("Writing {} through the page cache", path, e);
    }
    return openFile(name);
  }

  /** For a heap buffer, JDK 25 allocates an aligned one on each direct write and never frees it. */
  private Transfer createAlignedWriter(FileChannel channel, int blockBytes) {
    if (alignedBuffer == null || alignedBuffer.alignmentOffset(0, blockBytes) != 0) {
      alignedBuffer =
          ByteBuffer.allocateDirect(MAX_TRANSFER_BYTES + blockBytes).alignedSlice(blockBytes);
    }
    ByteBuffer aligned = alignedBuffer;
    return (source, offset) -> channel.write(aligned.clear().put(source).flip(), offset);
  }

  /** The JDK exports this option, but javac has a warning for it that cannot be suppressed. */
  private static OpenOption getDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The module jdk.unsupported is missing", e);
    }
  }

  @Override
  public void renameFile(String source, String target) {
    Path path = directory.resolve(source);
    callIo(
        "rename",
        path,
        () -> Files.move(path, directory.resolve(target), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void deleteFile(String name) {
    Path path = directory.resolve(name);
    callIo("delete", path, () -> Files.deleteIfExists(path));
  }

  @Override
  public void syncDirectory() {
    runIo(
        "sync",
        directory,
        () -> {
          try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
          }
        });
  }

  @Override
  public long getUsableBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public long getTotalBytes() {
    return directory.toFile().getTotalSpace();
  }

  /**
   * Reads the whole file at {@code path}.
   *
   * @throws DamagedDiskException if it is missing, or if a part is unreadable
   */
  public static void requireReadable(Path path) {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_TRANSFER_BYTES);
    try (File file = openExistingFile(path)) {
      for (long offset = 0; offset < file.getSize(); offset += buffer.capacity()) {
        file.read(offset, buffer.clear());
      }
    }
  }

  /** Returns the text of a short file, with the failures of {@link #requireReadable}. */
  public static String readText(Path path) {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_TEXT_BYTES);
    try (File file = openExistingFile(path)) {
      file.read(0, buffer);
    }
    return UTF_8.decode(buffer.flip()).toString();
  }

  private static File openExistingFile(Path path) {
    return callIo(
        "open",
        path,
        () -> {
          try {
            FileChannel channel = FileChannel.open(path, READ);
            return new DiskFile(path, channel, channel::write);
          } catch (NoSuchFileException e) {
            throw new DamagedDiskException(path + " is missing", e);
          }
        });
  }

  public interface IoSupplier<T> {
    T get() throws IOException;
  }

  public interface IoRunnable {
    void run() throws IOException;
  }

  public static <T> T callIo(String verb, Path path, IoSupplier<T> operation) {
    try {
      return operation.get();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot " + verb + " " + path + ": " + e, e);
    }
  }

  public static void runIo(String verb, Path path, IoRunnable operation) {
    callIo(
        verb,
        path,
        () -> {
          operation.run();
          return true;
        });
  }

  private record DiskFile(Path path, FileChannel channel, Transfer writer) implements File {
    @Override
    public long getSize() {
      return callIo("read the size of", path, channel::size);
    }

    @Override
    public void read(long offset, ByteBuffer target) {
      runIo("read", path, () -> transferBytes(offset, target, this::readWithRetry));
    }

    @Override
    public boolean tryRead(long offset, ByteBuffer target) {
      try {
        read(offset, target);
        return true;
      } catch (DamagedDiskException e) {
        LOG.warn("{}", e.getMessage());
        return false;
      }
    }

    /** A read of an open file fails only if the device does. Linux reports a bad sector as EIO. */
    private int readWithRetry(ByteBuffer target, long offset) throws IOException {
      for (int attempt = 1; ; attempt++) {
        try {
          return channel.read(target, offset);
        } catch (ClosedChannelException e) {
          throw e;
        } catch (IOException e) {
          if (attempt == READ_ATTEMPT_COUNT) {
            throw new DamagedDiskException(
                "%d reads of %s at offset %d have failed: %s"
                    .formatted(attempt, path, offset, e.getMessage()),
                e);
          }
        }
      }
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      runIo("write", path, () -> transferBytes(offset, source, writer));
    }

    @Override
    public void truncate(long size) {
      callIo("truncate", path, () -> channel.truncate(size));
    }

    @Override
    public void sync() {
      // fdatasync also persists a changed file size.
      runIo("sync", path, () -> channel.force(false));
    }

    @Override
    public void evictCachedPages() {
      runIo("evict the cached pages of", path, () -> PageCache.evictFile(path));
    }

    @Override
    public void close() {
      runIo("close", path, channel::close);
    }

    private static void transferBytes(long offset, ByteBuffer buffer, Transfer transfer)
        throws IOException {
      int start = buffer.position();
      while (buffer.hasRemaining()) {
        int position = buffer.position();
        ByteBuffer part = buffer.slice(position, Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
        int byteCount = transfer.apply(part, offset + position - start);
        if (byteCount < 0) {
          return;
        }
        buffer.position(position + byteCount);
      }
    }
  }

  private interface Transfer {
    int apply(ByteBuffer buffer, long offset) throws IOException;
  }
}
