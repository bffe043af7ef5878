package io.tierflow.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ConnectionLimiter;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.http.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** HTTP clients that use an open path without a token. */
@Timeout(60)
class AnonymousClientTest {
  private static final String REQUEST = "GET / HTTP/1.1\r\n\r\n";

  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final BlockingQueue<HttpCall> calls = new LinkedBlockingQueue<>();
  private final BlockingQueue<Integer> bodySizes = new LinkedBlockingQueue<>();
  private final BufferBudget responseBudget = new BufferBudget(System::nanoTime);
  private final HttpServer server =
      new HttpServer(
          threads,
          null,
          List.of(new HttpRoute("GET", "/", this::recordCall)),
          call -> {
            if (call.getHeader("authorization") == null) {
              call.markAnonymous();
            }
            return null;
          },
          responseBudget);

  @BeforeEach
  void startServer() throws IOException {
    server.bind(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), new ConnectionLimiter(100, 2));
  }

  @AfterEach
  void stopThreads() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void aNewConnectionReplacesTheOldestOneWithoutAToken() throws Exception {
    try (Socket authenticated = writeRequests("GET / HTTP/1.1\r\nAuthorization: a\r\n\r\n")) {
      HttpCall authenticatedCall = calls.take();
      try (Socket oldest = sendRequest();
          Socket _ = sendRequest();
          Socket _ = sendRequest()) {
        assertThat(oldest.getInputStream().read()).isEqualTo(-1);
      }
      authenticatedCall.respond(HttpReply.NO_CONTENT);
      assertThat(authenticated.getInputStream().read()).isEqualTo('H');
    }
  }

  @Test
  void discardsTheBody() throws Exception {
    try (Socket _ = writeRequests("GET / HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc")) {
      assertThat(bodySizes.take()).isZero();
    }
  }

  @Test
  void closesAConnectionThatPipelinesManyRequests() throws Exception {
    try (Socket socket = writeRequests(REQUEST.repeat(5))) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void sendsALargeFileWithoutUsingTheResponseBudget() throws Exception {
    String file = "0123456789".repeat(2_000_000);
    try (Socket socket = writeRequests("GET / HTTP/1.1\r\nConnection: close\r\n\r\n")) {
      calls.take().respond(new HttpReply(200, "text/plain", file.getBytes(US_ASCII), Map.of()));
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      assertThat(responseBudget.getTotalBytes()).isZero();

      String response = new String(socket.getInputStream().readAllBytes(), US_ASCII);
      assertThat(response.endsWith("\r\n\r\n" + file)).isTrue();
    }
  }

  private void recordCall(HttpCall call) {
    bodySizes.add(call.getBody().length);
    calls.add(call);
  }

  private Socket sendRequest() throws Exception {
    Socket socket = writeRequests(REQUEST);
    calls.take();
    return socket;
  }

  private Socket writeRequests(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }
}
