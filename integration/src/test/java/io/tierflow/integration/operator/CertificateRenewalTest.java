package io.tierflow.integration.operator;

import static io.tierflow.integration.support.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.integration.support.TestCluster.CommandResult;
import io.tierflow.node.security.NodeSecurity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class CertificateRenewalTest {
  private static final String NEW_TOKEN = "replacement-token-0123456789\n";

  @TempDir Path directory;

  @BeforeEach
  void generateCertificates() {
    assertThat(runCertificates("--hosts=a,b", "--extra-names=lb,10.0.0.1").exitCode()).isZero();
  }

  @Test
  void renewedAndNewHostsKeepTheExtraNamesUntilTheyAreRemoved() throws Exception {
    runCertificates("--hosts=a,c");
    assertThat(readNames("renewals/a"))
        .containsExactly("a", "localhost", "127.0.0.1", "lb", "10.0.0.1");
    assertThat(readNames("nodes/c"))
        .containsExactly("c", "localhost", "127.0.0.1", "lb", "10.0.0.1");

    runCertificates("--hosts=a", "--remove-names=lb", "--extra-names=lb2");
    assertThat(readNames("nodes/a"))
        .containsExactly("a", "localhost", "127.0.0.1", "10.0.0.1", "lb2");
  }

  @Test
  void onlyTheFirstLabelOfAnExtraNameMayBeAWildcard() throws Exception {
    runCertificates("--hosts=a", "--extra-names=*.nodes.test");

    assertThat(readNames("nodes/a")).contains("*.nodes.test");
    assertThat(runCertificates("--hosts=a", "--extra-names=a.*.test").exitCode()).isOne();
    assertThat(runCertificates("--hosts=*.nodes.test").exitCode()).isOne();
  }

  @Test
  void removesANameInAnotherNotation() throws Exception {
    runCertificates("--hosts=a", "--extra-names=fd00::1");

    runCertificates("--hosts=a", "--remove-names=fd00::1,LB");

    assertThat(readNames("nodes/a")).containsExactly("a", "localhost", "127.0.0.1", "10.0.0.1");
  }

  @Test
  void newHostInheritsARemovedNameOnlyAfterItIsAddedAgain() throws Exception {
    runCertificates("--hosts=former");
    runCertificates("--hosts=a", "--remove-names=lb");

    runCertificates("--hosts=c");
    assertThat(readNames("nodes/c")).containsExactly("c", "localhost", "127.0.0.1", "10.0.0.1");

    runCertificates("--hosts=a", "--extra-names=lb");
    runCertificates("--hosts=d");
    assertThat(readNames("nodes/d")).contains("lb");
  }

  @Test
  void renewalContainsNoToken() {
    assertThat(runCertificates("--hosts=a").output())
        .contains("renewals/a")
        .doesNotContain("nodes/a");

    assertThat(directory.resolve("renewals/a").toFile().list())
        .containsExactlyInAnyOrder("tls.crt", "tls.key");
  }

  @Test
  void tokenReplacedInAHostDirectoryStaysAndBlocksNewHosts() throws Exception {
    replaceToken("nodes/a/client.token");

    assertThat(runCertificates("--hosts=a").exitCode()).isZero();

    assertThat(directory.resolve("nodes/a/client.token")).hasContent(NEW_TOKEN);
    assertThat(runCertificates("--hosts=c").errorOutput()).contains("Make them equal first");
    assertThat(directory.resolve("nodes/c")).doesNotExist();
  }

  @Test
  void replacedSharedTokenReachesRenewedAndNewHosts() throws Exception {
    replaceToken("client.token");

    runCertificates("--hosts=a,c");

    assertThat(directory.resolve("nodes/a/client.token")).hasContent(NEW_TOKEN);
    assertThat(directory.resolve("nodes/c/client.token")).hasContent(NEW_TOKEN);
  }

  private void replaceToken(String path) throws Exception {
    Files.writeString(directory.resolve(path), NEW_TOKEN);
    Files.setLastModifiedTime(
        directory.resolve(path), FileTime.from(Instant.now().plusSeconds(60)));
  }

  private List<String> readNames(String path) throws Exception {
    return NodeSecurity.readCertificate(directory.resolve(path).resolve("tls.crt"))
        .getSubjectAlternativeNames()
        .stream()
        .map(name -> name.get(1).toString())
        .toList();
  }

  private CommandResult runCertificates(String... options) {
    return runCommand(
        Stream.concat(Stream.of("certificates", "--dir=" + directory), Stream.of(options))
            .toArray(String[]::new));
  }
}
