package io.tierflow.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.BackupRepository;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.utils.Md5Utils;

/** What some servers require, and SeaweedFS does not. */
class S3RequestTest {
  private static final String LISTING =
      "<ListBucketResult><Contents><Key>data/a</Key></Contents></ListBucketResult>";
  private static final String NO_SUCH_KEY = "<Error><Code>NoSuchKey</Code></Error>";

  @Test
  void deletionOfSeveralObjectsHasContentMd5() throws IOException {
    List<Boolean> digestMatches = new CopyOnWriteArrayList<>();
    runWithServer(
        exchange -> {
          boolean isDeletion = exchange.getRequestMethod().equals("POST");
          if (isDeletion) {
            String digest = Md5Utils.md5AsBase64(exchange.getRequestBody().readAllBytes());
            digestMatches.add(digest.equals(exchange.getRequestHeaders().getFirst("Content-MD5")));
          }
          byte[] body = (isDeletion ? "<DeleteResult/>" : LISTING).getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        },
        store -> store.deleteDirectory("data"));

    assertThat(digestMatches).containsExactly(true);
  }

  /** The server answers no read before it has received both. */
  @Test
  void leaseRenewalTakesOneRoundTrip() throws IOException {
    Phaser reads = new Phaser(2);
    runWithServer(
        exchange -> {
          try (exchange) {
            reads.awaitAdvanceInterruptibly(reads.arrive(), 10, TimeUnit.SECONDS);
            boolean isMarker = exchange.getRequestURI().getPath().endsWith("/marker");
            byte[] body = (isMarker ? "0000000000000001" : NO_SUCH_KEY).getBytes(UTF_8);
            exchange.sendResponseHeaders(isMarker ? 200 : 404, body.length);
            exchange.getResponseBody().write(body);
          } catch (InterruptedException | TimeoutException failure) {
            reads.forceTermination();
          }
        },
        store -> {
          ArchiveFiles files = new BackupRepository(store).getArchive(1);
          assertThat(files.readSuccessorId(0)).isZero();
          assertThat(reads.getPhase()).isEqualTo(1);
          assertThatThrownBy(() -> files.readSuccessorId(7)).hasMessageContaining("another store");
        });
  }

  private interface StoreAction {
    void run(ObjectStore store) throws IOException;
  }

  private static void runWithServer(HttpHandler handler, StoreAction action) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", handler);
    server.start();
    String location =
        "s3://bucket?region=test&endpoint=http://127.0.0.1:" + server.getAddress().getPort();
    try (ObjectStore store =
        StoreLocations.openStore(
            location, Map.of("AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret"))) {
      action.run(store);
    } finally {
      server.stop(0);
    }
  }
}
