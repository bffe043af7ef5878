package io.tierflow.archive.store;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A SeaweedFS process on loopback ports. The variable WEED names its program, or else the PATH has
 * it.
 */
final class SeaweedServer implements AutoCloseable {
  static final String BUCKET = "backups";
  static final String SECRET_KEY = "test-secret";

  private static final String ACCESS_KEY = "test";
  private static final String REGION = "us-east-1";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final Process process;
  private final List<Integer> ports;
  private final URI endpoint;

  SeaweedServer(Path directory) throws IOException, InterruptedException {
    Path configFile =
        Files.writeString(
            directory.resolve("s3.json"),
            """
            {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
              "actions": ["Admin", "Read", "Write", "List"]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    List<String> command =
        new ArrayList<>(
            List.of(
                findProgram().orElseThrow().toString(),
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.minFreeSpace=100MiB",
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.config=" + configFile));
    List<String> services = List.of("s3", "master", "volume", "filer");
    ports = findFreePorts(2 * services.size());
    for (int index = 0; index < services.size(); index++) {
      command.add("-%s.port=%d".formatted(services.get(index), ports.get(2 * index)));
      command.add("-%s.port.grpc=%d".formatted(services.get(index), ports.get(2 * index + 1)));
    }
    endpoint = URI.create("http://127.0.0.1:" + ports.getFirst());
    Path logFile = directory.resolve("weed.log");
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    awaitFirstWrite(logFile);
  }

  static Optional<Path> findProgram() {
    return Stream.concat(
            Stream.ofNullable(System.getenv("WEED")).map(Path::of),
            Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(path -> Path.of(path, "weed")))
        .filter(Files::isExecutable)
        .findFirst();
  }

  S3Store openStore(String bucket, String prefix, String secretKey) {
    return new S3Store(
        new S3Store.Settings(endpoint, REGION, bucket, prefix, createCredentials(secretKey)));
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    // The server creates its sockets there, whatever TMPDIR says.
    for (int port : ports) {
      try (DirectoryStream<Path> sockets =
          Files.newDirectoryStream(Path.of("/tmp"), "seaweedfs-*-" + port + ".sock")) {
        for (Path socket : sockets) {
          Files.delete(socket);
        }
      }
    }
  }

  /** The port opens long before the server has a volume. */
  private void awaitFirstWrite(Path logFile) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try (S3Client client =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .defaultsMode(DefaultsMode.LEGACY)
            .endpointOverride(endpoint)
            .forcePathStyle(true)
            .region(Region.of(REGION))
            .credentialsProvider(createCredentials(SECRET_KEY))
            .build()) {
      while (true) {
        try {
          if (client.listBuckets().buckets().isEmpty()) {
            client.createBucket(request -> request.bucket(BUCKET));
          }
          client.putObject(
              request -> request.bucket(BUCKET).key("ready"),
              RequestBody.fromBytes(new byte[1 << 16]));
          return;
        } catch (SdkException failure) {
          if (!process.isAlive() || System.nanoTime() - deadlineNanos > 0) {
            close();
            throw new IOException("SeaweedFS did not start: " + Files.readString(logFile), failure);
          }
          Thread.sleep(250);
        }
      }
    }
  }

  private static AwsCredentialsProvider createCredentials(String secretKey) {
    return StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, secretKey));
  }

  private static List<Integer> findFreePorts(int count) throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < count) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      }
      return sockets.stream().map(ServerSocket::getLocalPort).toList();
    } finally {
      for (ServerSocket socket : sockets) {
        socket.close();
      }
    }
  }
}
