package io.tierflow.export;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A server from Debian's package, on a loopback port. Its databases sort text by a locale. */
public final class PostgresServer {
  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");

  /** PostgreSQL refuses to run as root. */
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path binaries;
  private final Path directory;
  private final int port = Servers.findFreePort();
  private int databaseCount;

  /** Skips the test if PostgreSQL is not installed. */
  public PostgresServer(Path directory) throws IOException, InterruptedException {
    try (Stream<Path> versions = Files.exists(VERSIONS) ? Files.list(VERSIONS) : Stream.of()) {
      binaries =
          versions
              .map(version -> version.resolve("bin"))
              .filter(path -> Files.exists(path.resolve("initdb")))
              .findAny()
              .orElse(null);
    }
    assumeTrue(binaries != null, "PostgreSQL is not installed");
    this.directory = directory;
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    runProgram(
        "initdb",
        "--username=test",
        "--auth=trust",
        "--no-sync",
        "--encoding=UTF8",
        "--locale=C",
        "--locale-provider=icu",
        "--icu-locale=en");
    startServer();
  }

  /** A killed process loses nothing without fsync. */
  public void startServer() throws IOException, InterruptedException {
    String options =
        "-p " + port + " -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c fsync=off";
    runProgram("pg_ctl", "start", "--log=" + directory.resolve("log"), "--options=" + options);
  }

  /** Ends all connections without a checkpoint, as a crash does. */
  public void killServer() throws IOException, InterruptedException {
    if (Files.exists(directory.resolve("data/postmaster.pid"))) {
      runProgram("pg_ctl", "stop", "--mode=immediate");
    }
  }

  /** Returns the URL of a new database. */
  public String createDatabase(String options) throws SQLException {
    String name = "test" + databaseCount++;
    try (Connection connection = DriverManager.getConnection(formatUrl("postgres"));
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE " + name + " " + options);
    }
    return formatUrl(name);
  }

  private String formatUrl(String databaseName) {
    return "jdbc:postgresql://127.0.0.1:"
        + port
        + "/"
        + databaseName
        + "?user=test&sslmode=disable";
  }

  private void runProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.addAll(
        List.of(binaries.resolve(name).toString(), "--pgdata=" + directory.resolve("data")));
    command.addAll(List.of(arguments));
    Servers.runCommand(command);
  }
}
