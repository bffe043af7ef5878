package io.tierflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSettingsTest {
  @ParameterizedTest
  @CsvSource({"2048, 512", "4096, 1024", "131072, 1024", "32, 16"})
  void defaultStateMemoryIsAQuarterOfTheMemoryUpToOneGibibyte(long totalMib, long expectedMib) {
    NodeConfig config = new NodeConfig(null, Map.of(), Map.of());

    assertThat(NodeSettings.getStateMemoryBytes(config, totalMib << 20))
        .isEqualTo(expectedMib << 20);
  }

  @Test
  void configuredStateMemoryIgnoresTheTotalMemory() {
    NodeConfig config = new NodeConfig(null, Map.of(), Map.of(Setting.STATE_MEMORY, "8GiB"));

    assertThat(NodeSettings.getStateMemoryBytes(config, 2L << 30)).isEqualTo(8L << 30);
  }
}
