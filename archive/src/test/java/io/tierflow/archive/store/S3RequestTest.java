package io.tierflow.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.utils.Md5Utils;

/** What some servers require, and SeaweedFS does not. */
class S3RequestTest {
  private static final String LISTING =
      "<ListBucketResult><Contents><Key>data/a</Key></Contents></ListBucketResult>";

  @Test
  void deletionOfSeveralObjectsHasContentMd5() throws IOException {
    List<Boolean> digestMatches = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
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
        });
    server.start();
    String location =
        "s3://bucket?region=test&endpoint=http://127.0.0.1:" + server.getAddress().getPort();
    try (ObjectStore store =
        StoreLocations.openStore(
            location, Map.of("AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret"))) {
      store.deleteDirectory("data");
    } finally {
      server.stop(0);
    }

    assertThat(digestMatches).containsExactly(true);
  }
}
