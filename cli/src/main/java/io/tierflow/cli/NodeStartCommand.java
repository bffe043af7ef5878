package io.tierflow.cli;

import io.tierflow.node.NodeProcess;
import io.tierflow.node.StartupPreloader;
import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description =
        "Runs one node in the foreground. SIGTERM hands over its leaderships and stops it.",
    footer =
        "%nEach setting is also a key of the file, and a variable such as TIERFLOW_NODE_DATA_DIR.",
    sortOptions = false,
    modelTransformer = NodeStartCommand.SettingOptions.class)
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class NodeStartCommand implements Callable<Integer> {
  /** Adds one option per setting. */
  static final class SettingOptions implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec command) {
      for (Setting setting : Setting.values()) {
        String defaultValue = setting.getDefaultValue();
        OptionSpec.Builder option =
            OptionSpec.builder("--" + setting.getKey())
                .type(String.class)
                .paramLabel(setting.getValueLabel())
                .description(
                    setting.getDescription()
                        + (defaultValue.isEmpty() ? "" : " Default: " + defaultValue + "."));
        if (defaultValue.equals("false")) {
          option.arity("0..1").fallbackValue("true");
        }
        command.addOption(option.build());
      }
      return command;
    }
  }

  /** The launcher sets it to the path of the installation's AOT cache, if that exists. */
  static final String AOT_CACHE_PROPERTY = "tierflow.aot-cache";

  /** Null unless {@link #startPreloading} has run. */
  private static @Nullable StartupPreloader preloader;

  @Spec CommandSpec command;

  @Option(names = "--config", paramLabel = "FILE", description = "A YAML file of settings.")
  @Nullable Path configFile;

  /** Call before the command line is parsed. */
  static void startPreloading() {
    preloader = StartupPreloader.startPreloading();
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    // A peer with a new IP address is accepted only once its name resolves to it. By default, the
    // JVM caches an address for 30 s and a failure for 10 s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    Map<Setting, String> flags = new EnumMap<>(Setting.class);
    for (Setting setting : Setting.values()) {
      String value = command.findOption("--" + setting.getKey()).getValue();
      if (value != null) {
        flags.put(setting, value);
      }
    }
    NodeConfig config = new NodeConfig(configFile, System.getenv(), flags);
    redirectNativeLibraries(Path.of(config.getString(Setting.DATA_DIR)).toAbsolutePath());
    Optional.ofNullable(preloader).ifPresent(StartupPreloader::awaitLogging);
    NodeProcess node = NodeProcess.start(config);
    Runtime.getRuntime().addShutdownHook(new Thread(node::stop, "shutdown"));
    if (System.getProperty(AOT_CACHE_PROPERTY) == null) {
      LoggerFactory.getLogger(NodeStartCommand.class)
          .info(
              "There is no AOT cache for these jars and this JDK. 'tierflow node train' creates one, which shortens each start");
    }
    node.awaitStop();
    return 0;
  }

  /**
   * They are extracted before they are loaded, and only the data directory must allow execution.
   */
  private static void redirectNativeLibraries(Path dataDirectory) {
    System.getProperties().putIfAbsent("io.netty.native.workdir", dataDirectory.toString());
    System.getProperties().putIfAbsent("ZstdTempFolder", dataDirectory.toString());
  }
}
