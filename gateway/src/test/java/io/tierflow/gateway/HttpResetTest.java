package io.tierflow.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class HttpResetTest {
  private static final int REQUEST_COUNT = 200;

  private final CountDownLatch unservedCalls = new CountDownLatch(REQUEST_COUNT);
  private final CompletableFuture<Socket> client = new CompletableFuture<>();

  @Test
  void servesThePipelinedRequestsThatAreUnreadWhenAWriteFails() throws Exception {
    HttpRoute route = new HttpRoute("POST", "/reset", this::resetClientAndRespond);
    String request = "POST /reset HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
    try (ServerFixture fixture = new ServerFixture(route);
        Socket socket = new Socket("127.0.0.1", fixture.server.getHttpPort())) {
      socket.setSoLinger(true, 0);
      socket.getOutputStream().write(request.repeat(REQUEST_COUNT).getBytes(US_ASCII));
      client.complete(socket);

      assertThat(unservedCalls.await(30, SECONDS)).isTrue();
    }
  }

  /** Runs on the connection's loop, whose write thus fails before it has noticed the reset. */
  private void resetClientAndRespond(HttpCall call) {
    try {
      client.join().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    unservedCalls.countDown();
    call.respond(HttpReply.NO_CONTENT);
  }
}
