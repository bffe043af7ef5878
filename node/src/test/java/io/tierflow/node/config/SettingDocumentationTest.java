package io.tierflow.node.config;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keeps the sample configuration and the manual equal to {@link Setting}. */
class SettingDocumentationTest {
  private static final Path SAMPLE_FILE = Path.of("../config/tierflow.yaml");

  @Test
  void sampleFileListsEverySetting() throws IOException {
    assertFileEndsWith(
        SAMPLE_FILE,
        "# Remove the '#' before a setting to change it.\n",
        Arrays.stream(Setting.values())
            .map(setting ->
                "\n# %s (%s)\n%s\n"
                    .formatted(
                        setting.getDescription(),
                        setting.getValueLabel(),
                        ("#" + setting.getKey() + ": " + setting.getDefaultValue()).strip()))
            .collect(joining()));
  }

  @Test
  void manualListsEverySetting() throws IOException {
    assertFileEndsWith(
        Path.of("../docs/configuration.md"),
        "| Setting | Default | Meaning |\n| --- | --- | --- |\n",
        Arrays.stream(Setting.values())
            .map(setting ->
                "| `%s` | %s | %s |\n"
                    .formatted(
                        setting.getKey(), setting.getDefaultValue(), setting.getDescription()))
            .collect(joining()));
  }

  @Test
  void uncommentedSampleFileYieldsTheDefaults(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            Files.readString(SAMPLE_FILE).replaceAll("(?m)^#(?=\\w)", ""));

    NodeConfig config = new NodeConfig(file, Map.of(), Map.of());

    assertThat(Setting.values())
        .allSatisfy(
            setting -> assertThat(config.getString(setting)).isEqualTo(setting.getDefaultValue()));
  }

  private static void assertFileEndsWith(Path file, String marker, String expectedEnd)
      throws IOException {
    String text = Files.readString(file);
    String expected = text.substring(0, text.indexOf(marker)) + marker + expectedEnd;
    if (Boolean.getBoolean("tierflow.regenerate")) {
      Files.writeString(file, expected);
    }
    assertThat(file)
        .as(
            "To update, run: bin/build -pl node -am test -Dtest=SettingDocumentationTest -Dtierflow.regenerate")
        .hasContent(expected);
  }
}
