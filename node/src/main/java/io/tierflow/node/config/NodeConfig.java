package io.tierflow.node.config;

import io.netty.util.NetUtil;
import io.tierflow.control.ControlSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** The values of all settings. A flag overrides the environment, which overrides the file. */
public final class NodeConfig {
  public static final int MAX_PARTITION_COUNT = ControlSettings.MAX_PARTITION_COUNT;
  public static final int MAX_REPLICAS_PER_NODE = ControlSettings.MAX_REPLICAS_PER_NODE;

  static final String ENVIRONMENT_PREFIX = "TIERFLOW_NODE_";

  /** The variables that Kubernetes defines for a service named tierflow-node. */
  private static final Pattern SERVICE_LINK =
      Pattern.compile(ENVIRONMENT_PREFIX + "(SERVICE|PORT)(_.*)?");

  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,9}) ?([A-Za-z]+)");
  private static final Pattern MEMBER = Pattern.compile("(\\d{1,9})=(\\S+:\\d{1,5})");
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30);
  private static final Map<String, Long> MICROS_BY_UNIT =
      Map.of("us", 1L, "ms", 1000L, "s", 1_000_000L, "m", 60_000_000L, "h", 3_600_000_000L);

  private final Map<Setting, String> values = new EnumMap<>(Setting.class);

  public NodeConfig(
      @Nullable Path file, Map<String, String> environment, Map<Setting, String> flags) {
    if (file != null) {
      readFile(file)
          .forEach((key, value) -> values.put(findSetting(key, Setting::getKey, file), value));
    }
    boolean hasServiceLinks = environment.containsKey(ENVIRONMENT_PREFIX + "SERVICE_HOST");
    environment.forEach((name, value) -> {
      boolean isSetting =
          name.startsWith(ENVIRONMENT_PREFIX)
              || name.equals(Setting.AUTO_INIT.getEnvironmentVariable());
      if (isSetting && !(hasServiceLinks && SERVICE_LINK.matcher(name).matches())) {
        values.put(findSetting(name, Setting::getEnvironmentVariable, "the environment"), value);
      }
    });
    values.putAll(flags);
    if (getString(Setting.FAILED_NODE_LEASE).equalsIgnoreCase("off")) {
      values.remove(Setting.FAILED_NODE_LEASE);
    }
    String dataDirectory = getString(Setting.DATA_DIR);
    if (dataDirectory.isEmpty() || dataDirectory.startsWith("~")) {
      throw createInvalidValue(
          Setting.DATA_DIR,
          "a path that does not start with '~', such as '.' or '/var/lib/tierflow'");
    }
  }

  /** Writes settings by key, after checking that each key names one. */
  public static void writeFile(Path file, Map<String, String> settings) throws IOException {
    settings.keySet().forEach(NodeConfig::findSetting);
    DumpSettings style = DumpSettings.builder().setDefaultFlowStyle(FlowStyle.BLOCK).build();
    Files.writeString(file, new Dump(style).dumpToString(settings));
  }

  public String getString(Setting setting) {
    return values.getOrDefault(setting, setting.getDefaultValue()).strip();
  }

  public boolean isSet(Setting setting) {
    return !getString(setting).isEmpty();
  }

  public int getInt(Setting setting, int min, int max) {
    String text = getString(setting);
    if (!text.matches("\\d{1,18}") || Long.parseLong(text) < min || Long.parseLong(text) > max) {
      throw createInvalidValue(setting, "an integer from " + min + " to " + max);
    }
    return Integer.parseInt(text);
  }

  public int getNodeId() {
    return getInt(Setting.ID, 0, 999_999);
  }

  public int getPort(Setting setting) {
    return getInt(setting, 1, 65_535);
  }

  public boolean getBoolean(Setting setting) {
    return switch (getString(setting).toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw createInvalidValue(setting, "true or false");
    };
  }

  public long getBytes(Setting setting, long minBytes) {
    return parseQuantity(
        setting,
        BYTES_BY_UNIT,
        minBytes,
        "a size of at least " + minBytes + " B, with the unit B, KiB, MiB or GiB");
  }

  public Duration getDuration(Setting setting, long minMillis) {
    long micros =
        parseQuantity(
            setting,
            MICROS_BY_UNIT,
            minMillis * 1000,
            "a duration of at least " + minMillis + " ms, with the unit us, ms, s, m or h");
    return Duration.of(micros, ChronoUnit.MICROS);
  }

  public Duration getDuration(Setting setting, long minMillis, long maxMillis) {
    Duration duration = getDuration(setting, minMillis);
    if (duration.compareTo(Duration.ofMillis(maxMillis)) > 0) {
      throw createInvalidValue(setting, "a duration of at most " + maxMillis + " ms");
    }
    return duration;
  }

  /** Returns the HOST:PORT by which others reach the listener on {@code portSetting}. */
  public String getAdvertisedAddress(Setting portSetting) {
    Setting hostSetting = isSet(Setting.ADVERTISED_HOST) ? Setting.ADVERTISED_HOST : Setting.HOST;
    String host = getString(hostSetting);
    if (host.contains(":") && (host.startsWith("[") || !NetUtil.isValidIpV6Address(host))) {
      throw createInvalidValue(hostSetting, "a name or an IP address, without a port or brackets");
    }
    if (host.equals("0.0.0.0") || host.equals("::")) {
      throw createInvalidValue(
          Setting.ADVERTISED_HOST, "this machine's name, because host is " + host);
    }
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + getPort(portSetting);
  }

  /** Returns the cluster addresses of the initial members by node id. */
  public SortedMap<Integer, String> getMembers() {
    SortedMap<Integer, String> members = new TreeMap<>();
    if (!isSet(Setting.MEMBERS)) {
      members.put(getNodeId(), getAdvertisedAddress(Setting.CLUSTER_PORT));
      return members;
    }
    for (String member : getString(Setting.MEMBERS).split(",", -1)) {
      Matcher matcher = MEMBER.matcher(member.strip());
      if (!matcher.matches()
          || members.put(Integer.valueOf(matcher.group(1)), matcher.group(2)) != null) {
        throw createInvalidValue(Setting.MEMBERS, "a list of ID=HOST:PORT with distinct ids");
      }
    }
    return members;
  }

  public ConfigException createInvalidValue(Setting setting, String expected) {
    return new ConfigException(
        "The setting '%s' must be %s, but is '%s'"
            .formatted(setting.getKey(), expected, getString(setting)));
  }

  private long parseQuantity(
      Setting setting, Map<String, Long> factorByUnit, long min, String expected) {
    long quantity = parseQuantity(getString(setting), factorByUnit);
    if (quantity < Math.max(0, min)) {
      throw createInvalidValue(setting, expected);
    }
    return quantity;
  }

  /** Returns -1 unless {@code text} is a size with its unit. */
  public static long parseBytes(String text) {
    return parseQuantity(text, BYTES_BY_UNIT);
  }

  private static long parseQuantity(String text, Map<String, Long> factorByUnit) {
    Matcher matcher = QUANTITY.matcher(text);
    Long factor = matcher.matches() ? factorByUnit.get(matcher.group(2)) : null;
    return factor == null ? -1 : Long.parseLong(matcher.group(1)) * factor;
  }

  /** Returns each value as it is written: YAML would read the zone 1.10 as the number 1.1. */
  private static Map<String, String> readFile(Path file) {
    Optional<Node> document;
    try (InputStream input = Files.newInputStream(file)) {
      document =
          new Compose(LoadSettings.builder().setLabel(file.toString()).build())
              .composeInputStream(input)
              .filter(node -> !node.getTag().equals(Tag.NULL));
    } catch (IOException | YamlEngineException failure) {
      throw new ConfigException(
          "Cannot read the configuration file %s: %s"
              .formatted(
                  file,
                  failure.getCause() instanceof CharacterCodingException
                      ? "it is not UTF-8 text. Save it as UTF-8"
                      : failure));
    }
    if (document.isEmpty()) {
      return Map.of();
    }
    if (!(document.get() instanceof MappingNode mapping)) {
      throw new ConfigException(file + " must consist of 'setting: value' lines");
    }
    Map<String, String> valuesByKey = new LinkedHashMap<>();
    for (NodeTuple line : mapping.getValue()) {
      String key = formatValue(line.getKeyNode(), file);
      if (valuesByKey.put(key, formatValue(line.getValueNode(), file)) != null) {
        throw new ConfigException("%s has the setting '%s' twice".formatted(file, key));
      }
    }
    return valuesByKey;
  }

  private static String formatValue(Node value, Path file) {
    return switch (value) {
      case ScalarNode scalar -> scalar.getTag().equals(Tag.NULL) ? "" : scalar.getValue();
      case SequenceNode items when !items.isRecursive() ->
          items.getValue().stream()
              .map(item -> formatValue(item, file))
              .collect(Collectors.joining(","));
      default -> throw new ConfigException(file + " must consist of 'setting: value' lines");
    };
  }

  public static Setting findSetting(String key) {
    return findSetting(key, Setting::getKey, "the given settings");
  }

  private static Setting findSetting(String name, Function<Setting, String> naming, Object source) {
    for (Setting setting : Setting.values()) {
      if (naming.apply(setting).equals(name)) {
        return setting;
      }
    }
    throw new ConfigException(
        "Unknown setting '%s' in %s. The settings are: %s"
            .formatted(
                name,
                source,
                Arrays.stream(Setting.values()).map(naming).collect(Collectors.joining(", "))));
  }
}
