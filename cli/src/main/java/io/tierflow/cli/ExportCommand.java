package io.tierflow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.ClientCalls;
import io.tierflow.export.DefaultStateFiles;
import io.tierflow.export.GrpcEventSource;
import io.tierflow.export.JsonLinesSink;
import io.tierflow.export.KafkaSink;
import io.tierflow.export.TrackedSink;
import io.tierflow.history.index.FullIndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.store.PostgresDatabase;
import io.tierflow.history.stream.EventConsumer;
import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.loadtest.DurationConverter;
import io.tierflow.node.admin.AdminService;
import io.tierflow.protocol.schema.ClusterViewRequest;
import io.tierflow.protocol.schema.Metadata;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description =
        "Prints events as JSON Lines, or sends them to Kafka or PostgreSQL, until it is stopped. It resumes where the consumer stopped, and may repeat events.")
final class ExportCommand implements Callable<Integer> {
  private static final Pattern KAFKA_URL = Pattern.compile("kafka://([^/]+)/([\\w.-]{1,249})");
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(5);

  /** An idle cluster sends a cursor about every 5 s. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

  /** A database writes less per event in larger transactions. */
  private static final Duration DATABASE_LINGER = Duration.ofMillis(500);

  /** The partitions answer at about the same time, and then share one flush. */
  private static final Duration STREAM_LINGER = Duration.ofMillis(20);

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--consumer",
      paramLabel = "NAME",
      required = true,
      description = "The name under which the cluster stores the cursor and retains events.")
  String consumer = "";

  @Option(
      names = "--to",
      paramLabel = "URL",
      description =
          "kafka://HOST:PORT[,HOST:PORT...]/TOPIC or postgresql://HOST:PORT/DATABASE?user=NAME. Default: standard output.")
  String destination = "";

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Properties for the Kafka producer, such as its credentials.")
  @Nullable Path kafkaConfig;

  @Option(
      names = "--state-file",
      paramLabel = "FILE",
      description =
          "Records what standard output or Kafka has received, so that a restarted export learns of a restore of the cluster. Default: one for each consumer and cluster, in tierflow/exports under XDG_STATE_HOME or ~/.local/state.")
  @Nullable Path stateFile;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long PostgreSQL keeps an ended instance. Default: for ever.")
  Duration retention = Duration.ofDays(1_000_000);

  @Option(
      names = "--max-bytes",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Beyond this estimated size, PostgreSQL's oldest history is deleted.")
  long maxBytes = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isDatabase = destination.matches("(jdbc:)?postgresql:.*");
    try (AdminClient client = connection.openClient()) {
      new EventConsumer(
              consumer,
              new GrpcEventSource(client.openChannels()),
              isDatabase
                  ? createDatabaseSinks()
                  : TrackedSink.createFactory(createStreamSinks(), () -> selectStateFile(client)),
              new EventConsumer.Timing(
                  isDatabase ? DATABASE_LINGER : STREAM_LINGER, MAX_BACKOFF, IDLE_TIMEOUT))
          .copyEvents();
      return 0;
    } catch (PermanentFailureException | IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
  }

  private Path selectStateFile(AdminClient client) throws IOException {
    if (stateFile != null) {
      return stateFile;
    }
    String stateHome =
        System.getenv()
            .getOrDefault("XDG_STATE_HOME", System.getProperty("user.home") + "/.local/state");
    Path outputFile = JsonLinesSink.findOutputFile();
    return new DefaultStateFiles(
            Path.of(stateHome, "tierflow", "exports"),
            consumer,
            destination,
            outputFile == null ? null : outputFile.toFile().getCanonicalFile().toPath(),
            connection.addresses)
        .selectFile(fetchMetadata(client));
  }

  /** Unlike the other commands, an export retries after every failure that a stream survives. */
  private static Metadata fetchMetadata(AdminClient client) throws IOException {
    IOException failure = new IOException("No node has joined a cluster yet");
    for (ManagedChannel channel : client.openChannels()) {
      try {
        Metadata metadata =
            ClientCalls.blockingV2UnaryCall(
                    channel,
                    AdminService.GET_CLUSTER_VIEW,
                    CallOptions.DEFAULT.withDeadlineAfter(IDLE_TIMEOUT),
                    ClusterViewRequest.getDefaultInstance())
                .getMetadata();
        if (metadata.getClusterId() != 0) {
          return metadata;
        }
      } catch (StatusException e) {
        failure = GrpcEventSource.requireTransientFailure(e);
      }
      // Behind a load balancer, only a new connection can reach another node.
      channel.enterIdle();
    }
    throw failure;
  }

  private EventSink.Factory createDatabaseSinks() {
    PostgresDatabase database = new PostgresDatabase(destination);
    RetentionLimits limits = new RetentionLimits(retention, maxBytes);
    return FullIndexSink.createFactory(database, limits);
  }

  private EventSink.Factory createStreamSinks() throws IOException {
    if (destination.isEmpty()) {
      return JsonLinesSink::openStandardOutput;
    }
    Matcher url = KAFKA_URL.matcher(destination);
    if (!url.matches()) {
      // The URL can contain a password, so the message omits it.
      throw new CommandException(
          "--to must be kafka://HOST:PORT/TOPIC or postgresql://HOST:PORT/DATABASE?user=NAME");
    }
    Properties properties = new Properties();
    if (kafkaConfig != null) {
      properties.load(
          new StringReader(Files.readString(kafkaConfig, UTF_8).replaceFirst("^\uFEFF", "")));
    }
    Map<String, String> settings = new HashMap<>();
    properties
        .stringPropertyNames()
        .forEach(name -> settings.put(name, properties.getProperty(name)));
    settings.put("bootstrap.servers", url.group(1));
    return KafkaSink.createFactory(url.group(2), settings);
  }
}
