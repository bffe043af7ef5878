package io.tierflow.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Recursive operations on directory trees. */
public final class Directories {
  private Directories() {}

  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      for (Path path : listTree(root).reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Replaces {@code target} with a copy of {@code source}. */
  public static void copyTree(Path source, Path target) throws IOException {
    deleteTree(target);
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
