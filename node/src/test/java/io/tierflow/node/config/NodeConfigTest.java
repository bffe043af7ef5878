package io.tierflow.node.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"1.10", "1e3", "007"})
  void keepsTheTextOfAValueThatLooksLikeANumber(String zone) throws IOException {
    assertThat(readConfig("zone: " + zone).getString(Setting.ZONE)).isEqualTo(zone);
  }

  @Test
  void acceptsTheUsualSpellingsOfSwitchesAndLists() throws IOException {
    NodeConfig config =
        readConfig(
            "insecure: TRUE\nplain-restarts: no\nfailed-node-lease: off\nzone: null\nmembers: [0=a:1, 1=b:1]");

    assertThat(config.getBoolean(Setting.INSECURE)).isTrue();
    assertThat(config.getBoolean(Setting.PLAIN_RESTARTS)).isFalse();
    assertThat(config.isSet(Setting.FAILED_NODE_LEASE)).isFalse();
    assertThat(config.isSet(Setting.ZONE)).isFalse();
    assertThat(config.getMembers()).isEqualTo(Map.of(0, "a:1", 1, "b:1"));
  }

  @ParameterizedTest
  @CsvSource({
    "'data-dir:', data-dir",
    "'data-dir: ~/tf', data-dir",
    "'advertised-host: localhost:25999', without a port",
    "'# Z\u00fcrich', UTF-8",
    "'id: 1\nid: 2', twice"
  })
  void namesTheCauseOfAnAmbiguousFile(String text, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(text).getAdvertisedAddress(Setting.GRPC_PORT))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void acceptsEveryIntegerOfTheStatedRange() throws IOException {
    assertThat(readConfig("id: 2147483647").getInt(Setting.ID, 0, Integer.MAX_VALUE))
        .isEqualTo(Integer.MAX_VALUE);
    assertThatThrownBy(() -> readConfig("id: 2147483648").getInt(Setting.ID, 0, Integer.MAX_VALUE))
        .isInstanceOf(ConfigException.class);
  }

  @Test
  void refusesADurationAboveItsMaximum() throws IOException {
    NodeConfig config = readConfig("min-loop-period: 10001us");

    assertThat(config.getDuration(Setting.MIN_LOOP_PERIOD, 0, 11)).hasNanos(10_001_000);
    assertThatThrownBy(() -> config.getDuration(Setting.MIN_LOOP_PERIOD, 0, 10))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("min-loop-period", "at most 10 ms");
  }

  @Test
  void ignoresTheVariablesOfAKubernetesServiceButNoMisspeltSetting() {
    Map<String, String> environment =
        Map.of(
            "TIERFLOW_NODE_SERVICE_HOST",
            "host",
            "TIERFLOW_NODE_PORT",
            "tcp://host:1",
            "TIERFLOW_NODE_ID",
            "4");

    assertThat(new NodeConfig(null, environment, Map.of()).getNodeId()).isEqualTo(4);
    assertThatThrownBy(() -> new NodeConfig(null, Map.of("TIERFLOW_NODE_PORT", "1"), Map.of()))
        .hasMessageContaining("Unknown setting");
  }

  @Test
  void onlyItsOwnVariableTurnsAutomaticInitOn() {
    Map<String, String> environment = Map.of("TIERFLOW_AUTO_INIT", "true");

    assertThat(new NodeConfig(null, environment, Map.of()).getBoolean(Setting.AUTO_INIT)).isTrue();
    assertThat(new NodeConfig(null, Map.of(), Map.of()).getBoolean(Setting.AUTO_INIT)).isFalse();
  }

  private NodeConfig readConfig(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("node.yaml"), text + "\n", ISO_8859_1);
    return new NodeConfig(file, Map.of(), Map.of());
  }
}
