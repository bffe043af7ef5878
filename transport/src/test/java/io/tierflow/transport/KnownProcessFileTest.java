package io.tierflow.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.testing.SimulatedFileStore;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KnownProcessFileTest {
  private static final String OLD_TEXT = "version 1\nnode 0 a:1 7\nnode 2 b:1 9\n";

  private final FileStore files = new SimulatedFileStore(new Random(1));

  @Test
  void fileKeepsTheOldFormatBelowFeatureLevel5() {
    assertThat(new String(rewriteFile(4), UTF_8)).isEqualTo(OLD_TEXT);
  }

  @Test
  void noFlippedBitGivesAProcessToAnotherNode() {
    byte[] intact = rewriteFile(5);
    try (TestNode node = new TestNode(5, 0, null)) {
      for (int bit = 0; bit < Byte.SIZE * intact.length; bit++) {
        byte[] damaged = intact.clone();
        damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        writeFile(damaged);
        new KnownProcessFile(files, Runnable::run).attachNetwork(node.network);
        assertThat(findNodeIds(node, 9)).as("bit %d", bit).isEmpty();
      }
      writeFile(intact);
      new KnownProcessFile(files, Runnable::run).attachNetwork(node.network);
      assertThat(findNodeIds(node, 9)).containsExactly(2);
    }
  }

  @Test
  void oldFormatWithARepeatedNodeIsIgnored() {
    writeFile(OLD_TEXT.replace("node 2", "node 0").getBytes(UTF_8));
    try (TestNode node =
        new TestNode(5, 0, null, new KnownProcessFile(files, Runnable::run)::attachNetwork)) {
      assertThat(findNodeIds(node, 9)).isEmpty();
    }
  }

  private static IntStream findNodeIds(TestNode node, long incarnation) {
    return IntStream.range(0, 10)
        .filter(id -> node.network.incarnations.isLastProcess(id, incarnation));
  }

  private byte[] rewriteFile(int featureLevel) {
    writeFile(OLD_TEXT.getBytes(UTF_8));
    KnownProcessFile knownProcesses = new KnownProcessFile(files, Runnable::run);
    try (TestNode node = new TestNode(5, 0, null, knownProcesses::attachNetwork)) {
      knownProcesses.raiseVersion(node.network, featureLevel);
      CompletableFuture.runAsync(
              node.network.incarnations::reportChange, node.network.getLoop()::execute)
          .join();
    }
    try (FileStore.File file = files.openFile("known-processes")) {
      ByteBuffer buffer = ByteBuffer.allocate((int) file.getSize());
      file.read(0, buffer);
      return buffer.array();
    }
  }

  private void writeFile(byte[] content) {
    try (FileStore.File file = files.openFile("known-processes")) {
      file.truncate(0);
      file.write(0, ByteBuffer.wrap(content));
    }
  }
}
