package io.tierflow.cli;

import io.tierflow.loadtest.BenchCommand;
import io.tierflow.loadtest.ChaosCommand;
import io.tierflow.node.StartupException;
import io.tierflow.node.config.ConfigException;
import io.tierflow.protocol.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code tierflow}. */
@Command(
    name = "tierflow",
    description = "A replicated BPMN workflow cluster for Zeebe clients.",
    versionProvider = Main.VersionProvider.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT)
public final class Main {
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Tierflow " + Release.getVersion()};
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    // The JVM decodes all invalid bytes to one character, so distinct keys would become equal.
    if (Arrays.stream(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
      System.err.println("Error: An argument is not valid UTF-8, or contains U+FFFD");
      System.exit(CommandLine.ExitCode.USAGE);
    }
    // The search for Groovy's classes would open every jar.
    System.setProperty("picocli.disable.closures", "true");
    CommandLine command =
        arguments.length > 1 && arguments[0].equals("node") && arguments[1].equals("start")
            ? createNodeStartCommand()
            : createCommandLine();
    int exitCode = command.execute(arguments);
    command.getOut().flush();
    // System.out does not throw when a write fails.
    if (exitCode == 0 && System.out.checkError() && !isOutputPipe()) {
      System.err.println("Error: The command has run, but writing to standard output failed");
      exitCode = 1;
    }
    System.exit(exitCode);
  }

  /** A pipe fails only if its reader has ended, as {@code head} does once it has enough. */
  private static boolean isOutputPipe() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString().startsWith("pipe:");
    } catch (IOException e) {
      return false;
    }
  }

  /** Reflecting on other commands would delay a restart, in which groups can lack a majority. */
  private static CommandLine createNodeStartCommand() {
    NodeStartCommand.startPreloading();
    CommandLine node = new CommandLine(CommandSpec.create().name("node"));
    return createRootCommand(node.addSubcommand(new CommandLine(NodeStartCommand.class)));
  }

  public static CommandLine createCommandLine() {
    return createRootCommand(
        DemoCommand.class,
        NodeCommand.class,
        ClusterCommand.class,
        LocalCommand.class,
        StatusCommand.class,
        ResizeCommand.class,
        UpgradeCommand.class,
        BackupCommand.class,
        RestoreCommand.class,
        StandbyCommand.class,
        CertificatesCommand.class,
        DeployCommand.class,
        ResourceCommand.class,
        DecisionCommand.class,
        InstanceCommand.class,
        MessageCommand.class,
        IncidentCommand.class,
        BatchCommand.class,
        HistoryCommand.class,
        ExportCommand.class,
        AutoComplete.GenerateCompletion.class,
        new BenchCommand(new AdminSlotDirectory()),
        new ChaosCommand(
            directory -> new LocalClusterUnderTest(LocalCluster.open(directory)),
            new AdminSlotDirectory()));
  }

  /** Each of {@code subcommands} is a command, its class or its command line. */
  private static CommandLine createRootCommand(Object... subcommands) {
    CommandLine root = new CommandLine(new Main());
    // Only the constructor of CommandLine applies the model transformers.
    Arrays.stream(subcommands)
        .map(command -> command instanceof CommandLine line ? line : new CommandLine(command))
        .forEach(root::addSubcommand);
    return root.setExpandAtFiles(false).setExecutionExceptionHandler(Main::reportFailure);
  }

  private static int reportFailure(
      Exception failure, CommandLine command, CommandLine.ParseResult parseResult)
      throws Exception {
    if (failure instanceof CommandException
        || failure instanceof ConfigException
        || failure instanceof StartupException) {
      command.getErr().println("Error: " + failure.getMessage());
    } else if (failure instanceof IOException
        || failure instanceof GeneralSecurityException
        || failure instanceof UncheckedIOException) {
      command.getErr().println("Error: " + failure);
    } else {
      throw failure;
    }
    return 1;
  }
}
