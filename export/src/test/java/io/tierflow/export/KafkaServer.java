package io.tierflow.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** One broker with its controller, as a process on loopback ports. */
public final class KafkaServer {
  public static final int PARTITION_COUNT = 3;

  private final int port = Servers.findFreePort();
  private final Path settings;
  private Process process;

  public KafkaServer(Path directory) throws IOException, InterruptedException {
    settings = directory.resolve("server.properties");
    Files.writeString(
        settings,
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
        advertised.listeners=PLAINTEXT://127.0.0.1:%1$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%2$d
        broker.heartbeat.interval.ms=500
        broker.session.timeout.ms=4000
        log.cleaner.dedupe.buffer.size=2097152
        num.partitions=%3$d
        log.dirs=%4$s
        """
            .formatted(port, Servers.findFreePort(), PARTITION_COUNT, directory.resolve("data")));
    Servers.runCommand(
        createCommand(
            "kafka.tools.StorageTool",
            "format",
            "--cluster-id=" + Uuid.randomUuid(),
            "--config=" + settings));
    startServer();
  }

  public String getAddress() {
    return "127.0.0.1:" + port;
  }

  /** Returns before the broker listens. */
  public void startServer() throws IOException {
    process =
        new ProcessBuilder(createCommand("kafka.Kafka", settings.toString()))
            .redirectErrorStream(true)
            .redirectOutput(settings.resolveSibling("log").toFile())
            .start();
  }

  public void killServer() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  private static List<String> createCommand(String... arguments) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> prefix =
        List.of(
            java,
            "-Xmx512m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            Files.readString(Path.of("../export/target/test.classpath")));
    return Stream.concat(prefix.stream(), Stream.of(arguments)).toList();
  }
}
