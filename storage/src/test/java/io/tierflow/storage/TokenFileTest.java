package io.tierflow.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.tierflow.runtime.FreshnessToken;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenFileTest {
  @TempDir Path root;

  @TempDir(factory = MemoryDirectoryFactory.class)
  Path tokenDirectory;

  static final class MemoryDirectoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "tierflow-test");
    }
  }

  @Test
  void tokenIsValidFromTheSecondStartOn() {
    assertThat(List.of(startNode("a"), startNode("a"), startNode("a")))
        .containsExactly(false, true, true);
  }

  @Test
  void tokenOfAnotherBootIsDiscarded() throws IOException {
    startNode("a");
    Path file = listTokens().getFirst();
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    String contents = Files.readString(file, ISO_8859_1);
    assertThat(contents).contains(bootId);
    Files.writeString(file, contents.replace(bootId, "0".repeat(bootId.length())), ISO_8859_1);

    assertThat(startNode("a")).isFalse();
  }

  @Test
  void copyWithEqualContentsAndFileTimesDoesNotInheritTheToken() throws IOException {
    startNode("a");
    Path original = Files.move(root.resolve("a"), root.resolve("original"));
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path path : paths.toList()) {
        Path target = root.resolve("a").resolve(original.relativize(path));
        Files.copy(path, target, StandardCopyOption.COPY_ATTRIBUTES);
      }
    }

    assertThat(startNode("a")).isFalse();
  }

  @Test
  void startWithoutTheTokenInvalidatesIt() {
    startNode("a");
    startNode("a", tokenDirectory.resolve("other"));

    assertThat(startNode("a")).isFalse();
  }

  @Test
  void directoryOnADiskHoldsNoToken() throws IOException {
    assumeFalse(Files.getFileStore(root).type().equals("tmpfs"));
    startNode("a", root.resolve("tokens"));

    assertThat(startNode("a", root.resolve("tokens"))).isFalse();
    assertThat(root.resolve("tokens")).isEmptyDirectory();
  }

  @Test
  void anyStartDeletesTheTokensOfDeletedDataDirectories() throws IOException {
    Stream.of("a", "b", "c").forEach(this::startNode);
    assertThat(listTokens()).hasSize(3);
    Files.move(root.resolve("a"), root.resolve("deleted"));

    startNode("b");

    assertThat(listTokens()).hasSize(2);
    assertThat(startNode("c")).isTrue();
  }

  @Test
  void malformedTokenOfAnotherNodePreventsNoStart() throws IOException {
    Files.writeString(tokenDirectory.resolve("other.freshness"), "\n\0".repeat(100));
    startNode("a");

    assertThat(startNode("a")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3, false", "4, true"})
  void restoredCopyIsOutdatedUnlessAReleaseWithoutTokensMayHaveRunOnIt(
      int version, boolean expected) throws IOException {
    startNode("a");
    Path stamp = DiskOpener.getProcessIdPath(root.resolve("a"));
    Files.delete(stamp);
    Path identity = root.resolve("a/disk/identity");
    ByteBuffer contents = ByteBuffer.wrap(Files.readAllBytes(identity)).putInt(0, version);
    CRC32C checksum = new CRC32C();
    checksum.update(contents.array(), 0, 16);
    Files.write(identity, contents.putInt(16, (int) checksum.getValue()).array());

    assertThat(startNode("a", tokenDirectory, FreshnessToken::isDiskOutdated)).isEqualTo(expected);
  }

  private List<Path> listTokens() throws IOException {
    try (Stream<Path> files = Files.list(tokenDirectory)) {
      return files.toList();
    }
  }

  private boolean startNode(String name) {
    return startNode(name, tokenDirectory);
  }

  /** Opens and closes a data directory, and returns whether its token was valid. */
  private boolean startNode(String name, Path directory) {
    return startNode(name, directory, FreshnessToken::isValid);
  }

  private boolean startNode(String name, Path directory, Predicate<FreshnessToken> check) {
    SimulatedProcess process = new SimulatedProcess(new Scheduler(1), 0);
    StorageSettings defaults = StorageSettings.DEFAULT;
    try (DataDirectory data =
        DataDirectory.open(
            root.resolve(name),
            0,
            new StorageSettings(
                defaults.log(), defaults.state(), defaults.verifyBytesPerSecond(), directory),
            _ -> SoleReplicas.NONE,
            process.createSerialExecutor(),
            process.createConcurrentExecutor(),
            process.createConcurrentExecutor())) {
      return check.test(data.getLogStorage().getToken());
    }
  }
}
