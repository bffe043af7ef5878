package io.tierflow.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.node.warmup.HeapPages.Mapping;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HeapPagesTest {
  private static final List<String> MAPPING_LINES =
      List.of(
          "08fd0000-48000000 ---p 00000000 00:00 0 ",
          "c0000000-ff800000 rw-p 00000000 00:00 0 ",
          "ff800000-ffba2000 rw-p 06c00000 fe:00 328301   /opt/tierflow/lib/node-0123.aot",
          "7f0000000000-7f0040000000 rw-p 00000000 fe:00 17   /var/lib/large-file",
          "7f1000000000-7f1080000000 rw-p 00000000 00:00 0 ",
          "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0   [vsyscall]");

  @Test
  void heapIsTheWritableAnonymousMappingOfAboutItsSize() {
    assertThat(HeapPages.findHeap(MAPPING_LINES, 1 << 30))
        .contains(new Mapping(0xc000_0000L, 0x3f80_0000L));
    assertThat(HeapPages.findHeap(MAPPING_LINES, 1 << 28)).isEmpty();
  }

  @Test
  void mappingThePagesChangesNoObject() {
    long[] values = new SplittableRandom(1).longs(1 << 20).toArray();

    HeapPages.mapPages();

    assertThat(values).isEqualTo(new SplittableRandom(1).longs(1 << 20).toArray());
  }
}
