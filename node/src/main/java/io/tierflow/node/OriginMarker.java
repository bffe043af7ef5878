package io.tierflow.node;

import io.tierflow.control.DiskOrigin;
import io.tierflow.storage.disk.DiskFileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Recognises a data directory whose files were copied. An empty file has its own creation time in
 * its name, and a copy of it has a later one. Each start replaces it, so that a restore that skips
 * unchanged files brings an earlier one back. A snapshot of a whole volume is not recognised.
 */
final class OriginMarker {
  private static final String PREFIX = "created-";
  private static final String TEMPORARY_FILE = "created.tmp";

  private OriginMarker() {}

  /** Blocks. */
  static DiskOrigin inspectDirectory(Path root) throws IOException {
    boolean isCopy = false;
    for (Path marker : listMarkers(root)) {
      isCopy |= !marker.equals(computeMarkerPath(marker));
    }
    if (!isCopy) {
      replaceMarkers(root);
    }
    return new DiskOrigin(
        isCopy, hasQuarantinedDisk(root), isCopy ? () -> replaceMarkers(root) : () -> {});
  }

  private static void replaceMarkers(Path root) {
    try {
      List<Path> previous = listMarkers(root);
      Path temporary = root.resolve(TEMPORARY_FILE);
      Files.deleteIfExists(temporary);
      Path marker = computeMarkerPath(Files.createFile(temporary));
      Files.move(temporary, marker, StandardCopyOption.ATOMIC_MOVE);
      for (Path path : previous) {
        if (!path.equals(marker)) {
          Files.delete(path);
        }
      }
      new DiskFileStore(root).syncDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path computeMarkerPath(Path file) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    return file.resolveSibling(PREFIX + attributes.creationTime().to(TimeUnit.MILLISECONDS));
  }

  private static List<Path> listMarkers(Path root) throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      return paths.filter(path -> path.getFileName().toString().startsWith(PREFIX)).toList();
    }
  }

  private static boolean hasQuarantinedDisk(Path root) throws IOException {
    Path quarantine = root.resolve("quarantine");
    if (!Files.isDirectory(quarantine)) {
      return false;
    }
    try (Stream<Path> disks = Files.list(quarantine)) {
      return disks.findAny().isPresent();
    }
  }
}
