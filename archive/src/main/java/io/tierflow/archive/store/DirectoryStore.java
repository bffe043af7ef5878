package io.tierflow.archive.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each object is a file. The file system must support hard links, and may be shared by nodes. */
public final class DirectoryStore implements ObjectStore {
  private interface FileRead<T> {
    T run(Path file) throws IOException;
  }

  private final Path root;

  /**
   * All other calls than {@link #createRoot} need {@code root}: a missing mount is no empty store.
   */
  public DirectoryStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  @Override
  public void putObject(String name, byte[] content) throws IOException {
    Path file = resolveName(name);
    Path temporaryFile = createTemporaryPath(file);
    try {
      writeFile(temporaryFile, content);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncDirectories(file);
  }

  @Override
  public boolean createObject(String name, byte[] content) throws IOException {
    Path file = resolveName(name);
    Path temporaryFile = createTemporaryPath(file);
    boolean hasContent = true;
    try {
      writeFile(temporaryFile, content);
      // Unlike a rename, a link never replaces its target.
      Files.createLink(file, temporaryFile);
    } catch (FileAlreadyExistsException exists) {
      hasContent = Files.mismatch(file, temporaryFile) < 0;
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncDirectories(file);
    return hasContent;
  }

  @Override
  public byte @Nullable [] readObject(String name, int maxBytes) throws IOException {
    return readFile(
        resolveName(name),
        file -> {
          try (InputStream input = Files.newInputStream(file)) {
            return input.readNBytes(maxBytes);
          }
        });
  }

  @Override
  public OptionalLong findSizeBytes(String name) throws IOException {
    Long sizeBytes = readFile(resolveName(name), Files::size);
    return sizeBytes == null ? OptionalLong.empty() : OptionalLong.of(sizeBytes);
  }

  @Override
  public List<String> listObjects(String directory) throws IOException {
    List<String> names = new ArrayList<>();
    Path path = resolveName(directory);
    revalidateDirectories(path);
    Files.walkFileTree(
        path,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            names.add(root.relativize(file).toString());
            return FileVisitResult.CONTINUE;
          }

          // The directory may not exist yet, and a concurrent write renames its temporary file.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            return failure instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, failure);
          }
        });
    return names.stream().filter(ObjectNames::isValid).sorted().toList();
  }

  @Override
  public void deleteObject(String name) throws IOException {
    Path file = resolveName(name);
    if (Files.deleteIfExists(file)) {
      syncDirectories(file);
    }
  }

  @Override
  public void deleteDirectory(String directory) throws IOException {
    Path path = resolveName(directory);
    if (Files.exists(path)) {
      try (Stream<Path> files = Files.walk(path)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(file);
        }
      }
      syncDirectories(path);
    }
  }

  @Override
  public void createRoot() throws IOException {
    if (!Files.isDirectory(root)) {
      Files.createDirectories(root);
      syncPath(Objects.requireNonNull(root.getParent()));
    }
  }

  @Override
  public String getLocation(String name) {
    return root.resolve(name).toString();
  }

  @Override
  public void close() {}

  private Path resolveName(String name) throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException(root + " is not a directory");
    }
    return root.resolve(ObjectNames.requireValid(name));
  }

  /** Returns null if the server of the file system lacks {@code file}. */
  private <T> @Nullable T readFile(Path file, FileRead<T> read) throws IOException {
    try {
      return read.run(file);
    } catch (NoSuchFileException possiblyCached) {
      revalidateDirectories(file);
    }
    try {
      return read.run(file);
    } catch (NoSuchFileException absent) {
      return null;
    }
  }

  /**
   * An NFS client repeats that a name is absent for up to a minute, from its cache. Opening a
   * directory makes it ask the server whether that has changed; see close-to-open in nfs(5).
   */
  private void revalidateDirectories(Path file) throws IOException {
    Path directory = root;
    for (Path name : root.relativize(file)) {
      try {
        FileChannel.open(directory).close();
      } catch (NoSuchFileException absent) {
        return;
      }
      directory = directory.resolve(name);
    }
  }

  private static Path createTemporaryPath(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    return file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
  }

  private static void writeFile(Path file, byte[] content) throws IOException {
    Files.write(file, content, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    syncPath(file);
  }

  /** Another writer may have created a directory on the path, and not synced it yet. */
  private void syncDirectories(Path file) throws IOException {
    for (Path directory = file.getParent();
        directory != null && directory.startsWith(root);
        directory = directory.getParent()) {
      syncPath(directory);
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
