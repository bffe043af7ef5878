package io.tierflow.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tierflow.runtime.FreshnessToken;
import io.tierflow.storage.disk.DiskFileStore;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the {@link FreshnessToken} of one data directory from a file in tmpfs. Three lines follow
 * the token: the kernel's boot id, the identity of a file of the log, and the directory's path. The
 * token is not valid if they differ from the actual ones, so also for a file-by-file copy.
 */
final class TokenFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final List<Path> MACHINE_NAME_FILES =
      List.of(Path.of("/etc/machine-id"), Path.of("/proc/sys/kernel/hostname"));
  private static final Path OWN_PROCESS = Path.of("/proc/self");
  private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs");
  private static final String SUFFIX = ".freshness";
  private static final int LABEL_LINE_COUNT = 3;
  private static final int MAX_LABEL_BYTES = 8192;

  private final FileChannel channel;
  private final Path root;
  private final Path logFile;
  private final FreshnessToken token;

  private TokenFile(FileChannel channel, Path path, Path root, Path logFile) throws IOException {
    this.channel = channel;
    this.root = root;
    this.logFile = logFile;
    if (channel.tryLock() == null) {
      throw new IOException("another process uses the token of " + root);
    }
    String label = readLabel(channel);
    if (!label.startsWith(readBootId())) {
      // The write allocates the page, so that no store to the mapping can fail.
      channel.truncate(0).write(ByteBuffer.allocate(FreshnessToken.SIZE_BYTES), 0);
      writeLabel();
    }
    MemorySegment memory =
        channel.map(FileChannel.MapMode.READ_WRITE, 0, FreshnessToken.SIZE_BYTES, Arena.ofAuto());
    token = new FreshnessToken(memory, computeLocationId(path), new SecureRandom());
    if (!label.equals(createLabel())) {
      token.distrustDisk();
    }
  }

  /**
   * Returns null, with a warning, if {@code directory} cannot hold a token.
   *
   * @param root the data directory, which the caller has locked
   * @param logFile a file that each copy of the log includes, and that the log never replaces
   */
  static @Nullable TokenFile tryOpen(Path directory, Path root, Path logFile) {
    try {
      prepareDirectory(directory);
      Path realRoot = root.toRealPath();
      Path path =
          directory.resolve(UUID.nameUUIDFromBytes(realRoot.toString().getBytes(UTF_8)) + SUFFIX);
      deleteOrphans(directory, path);
      FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS);
      try {
        return new TokenFile(channel, path.toRealPath(), realRoot, logFile);
      } catch (IOException failure) {
        channel.close();
        throw failure;
      }
    } catch (IOException failure) {
      LOG.warn(
          "No freshness token can be kept in {} ({}), so the next start of this node needs all"
              + " other voters, as after a reboot. Set token-dir to a private directory in tmpfs",
          directory,
          failure.toString());
      return null;
    }
  }

  /** A token on a disk could be restored together with the data. */
  private static void prepareDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    String type = Files.getFileStore(directory).type();
    if (!MEMORY_FILE_SYSTEMS.contains(type)) {
      throw new IOException("its file system is " + type + ", not tmpfs");
    }
    // Any user can create the default directory first. Containers get volumes that root owns.
    int ownerId = (int) Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS);
    if (ownerId != 0 && ownerId != getUserId()) {
      throw new IOException("it belongs to user " + ownerId);
    }
  }

  /** Bounds the directory: a token outlasts its data directory only until any node starts. */
  private static void deleteOrphans(Path directory, Path ownPath) throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path path : paths) {
        if (!path.equals(ownPath)) {
          deleteIfOrphan(path);
        }
      }
    }
  }

  private static void deleteIfOrphan(Path path) {
    try (FileChannel other = FileChannel.open(path, READ, WRITE, NOFOLLOW_LINKS)) {
      List<String> lines = List.of(readLabel(other).split("\n", LABEL_LINE_COUNT));
      // The data directory of a running node may be in another mount namespace.
      if (lines.size() == LABEL_LINE_COUNT
          && Files.notExists(Path.of(lines.getLast()))
          && other.tryLock() != null) {
        Files.delete(path);
      }
    } catch (NoSuchFileException _) {
      // Another node has deleted it.
    } catch (IOException | InvalidPathException failure) {
      LOG.warn("Cannot check the freshness token {}: {}", path, failure.toString());
    }
  }

  FreshnessToken getToken() {
    return token;
  }

  /** Call again once the log is open, which may have created its files. */
  void writeLabel() {
    try {
      ByteBuffer label = UTF_8.encode(createLabel());
      channel.truncate(FreshnessToken.SIZE_BYTES + channel.write(label, FreshnessToken.SIZE_BYTES));
    } catch (IOException failure) {
      LOG.warn("Cannot write the freshness token of {}: {}", root, failure.toString());
    }
  }

  /** Inode numbers are reused, and some file systems have no creation time, so it takes both. */
  private String createLabel() throws IOException {
    return String.join(
        "\n",
        readBootId(),
        Files.exists(logFile)
            ? new TreeMap<>(Files.readAttributes(logFile, "unix:ino,creationTime")).toString()
            : "",
        root.toString());
  }

  /** Many container images have no machine id. The name of {@code path} covers the directory. */
  private static long computeLocationId(Path path) throws IOException {
    StringBuilder location = new StringBuilder(path.toString());
    for (Path file : MACHINE_NAME_FILES) {
      location.append(Files.isReadable(file) ? Files.readString(file) : "");
    }
    return UUID.nameUUIDFromBytes(location.toString().getBytes(UTF_8)).getLeastSignificantBits();
  }

  private static String readBootId() throws IOException {
    return Files.readString(BOOT_ID_FILE).strip();
  }

  private static String readLabel(FileChannel channel) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_LABEL_BYTES);
    channel.read(buffer, FreshnessToken.SIZE_BYTES);
    return UTF_8.decode(buffer.flip()).toString();
  }

  static int getUserId() {
    return DiskFileStore.callIo(
        "inspect", OWN_PROCESS, () -> (int) Files.getAttribute(OWN_PROCESS, "unix:uid"));
  }

  /** Releases the lock. The token stays for the next process. */
  @Override
  public void close() {
    DiskFileStore.runIo("close the token of", root, channel::close);
  }
}
