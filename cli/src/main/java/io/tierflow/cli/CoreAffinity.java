package io.tierflow.cli;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The cores on which a process may run. Changing them needs {@code taskset}. */
final class CoreAffinity {
  private static final String STATUS_PREFIX = "Cpus_allowed_list:";

  /** A pass misses the threads that start during it, and fails if one ends. */
  private static final int PASS_COUNT = 3;

  private CoreAffinity() {}

  static List<Integer> readCores(long pid) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
        .filter(line -> line.startsWith(STATUS_PREFIX))
        .flatMap(line ->
            Splitter.on(',').trimResults().splitToStream(line.substring(STATUS_PREFIX.length())))
        .map(range -> Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList())
        .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
        .toList();
  }

  static void setCores(long pid, List<Integer> cores) throws IOException, InterruptedException {
    String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      new ProcessBuilder("taskset", "--all-tasks", "--pid", "--cpu-list", list, Long.toString(pid))
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start()
          .waitFor();
    }

    if (!readCores(pid).equals(cores)) {
      throw new IOException("taskset did not move process %d to cores %s".formatted(pid, list));
    }
  }
}
