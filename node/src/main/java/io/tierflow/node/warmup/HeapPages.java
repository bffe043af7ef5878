package io.tierflow.node.warmup;

import io.tierflow.storage.disk.Libc;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the heap's pages before their first use, so that no request or collection waits for their
 * faults. That changes no byte, so it runs beside the other threads.
 */
final class HeapPages {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);

  /** One huge page. Each call blocks changes of the address space while it runs. */
  private static final long STEP_BYTES = 2 << 20;

  record Mapping(long startAddress, long sizeBytes) {}

  private HeapPages() {}

  /** Blocks. Does nothing before Linux 5.14. */
  static void mapPages() {
    try {
      findHeap(
              Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1),
              Runtime.getRuntime().totalMemory())
          .ifPresent(HeapPages::mapPages);
    } catch (IOException e) {
      LOG.debug("The heap's pages are mapped at their first use", e);
    }
  }

  private static void mapPages(Mapping heap) {
    for (long offset = 0; offset < heap.sizeBytes(); offset += STEP_BYTES) {
      Libc.populatePages(
          heap.startAddress() + offset, Math.min(STEP_BYTES, heap.sizeBytes() - offset));
    }
  }

  /**
   * Returns the writable anonymous mapping whose size is nearest to {@code heapBytes}, and no
   * larger. The objects of the AOT cache take a part of the heap, which is a mapping of a file.
   */
  static Optional<Mapping> findHeap(List<String> mappingLines, long heapBytes) {
    return mappingLines.stream()
        .map(line -> line.strip().split("[ -]+", 0))
        .filter(fields -> fields.length == 7 && fields[2].equals("rw"))
        .map(fields -> {
          long startAddress = Long.parseUnsignedLong(fields[0], 16);
          return new Mapping(startAddress, Long.parseUnsignedLong(fields[1], 16) - startAddress);
        })
        .filter(mapping -> mapping.sizeBytes() <= heapBytes && mapping.sizeBytes() > heapBytes / 2)
        .max(Comparator.comparingLong(Mapping::sizeBytes));
  }
}
