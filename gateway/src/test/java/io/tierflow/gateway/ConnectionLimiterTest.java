package io.tierflow.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ConnectionLimiter;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.http.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(40)
class ConnectionLimiterTest {
  private static final InetAddress OTHER_ADDRESS = InetAddress.ofLiteral("127.0.0.2");

  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final BlockingQueue<HttpCall> calls = new LinkedBlockingQueue<>();
  private final ConnectionLimiter limiter = new ConnectionLimiter(2, 2);
  private final HttpServer server =
      new HttpServer(
          threads,
          null,
          List.of(new HttpRoute("GET", "/", calls::add)),
          _ -> null,
          new BufferBudget(System::nanoTime));

  @AfterEach
  void stopThreads() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void newConnectionReplacesAnIdleOneButNoBusyOne() throws Exception {
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), limiter);
    try (Socket oldest = openSocket();
        Socket idle = openSocket()) {
      HttpCall oldestCall = sendRequest(oldest);
      sendRequest(idle).respondWithProblem(404, "NOT_FOUND", "");
      assertThat(idle.getInputStream().read()).isEqualTo('H');

      try (Socket newest = openSocket()) {
        sendRequest(newest);
        assertThat(new String(idle.getInputStream().readAllBytes(), US_ASCII)).contains("404");
        try (Socket refused = openSocket()) {
          assertThat(refused.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(limiter.getCount()).isEqualTo(2);
      }
      oldestCall.respondWithProblem(404, "NOT_FOUND", "");
      assertThat(oldest.getInputStream().read()).isEqualTo('H');
    }
    while (limiter.getCount() > 0) {
      Thread.sleep(10);
    }
  }

  @Test
  void busyConnectionsOfOneAddressLockNoOtherAddressOut() throws Exception {
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), limiter);
    try (Socket oldest = openSocket();
        Socket remaining = openSocket()) {
      sendRequest(oldest);
      HttpCall remainingCall = sendRequest(remaining);

      try (Socket other = openSocket(OTHER_ADDRESS)) {
        assertThat(oldest.getInputStream().read()).isEqualTo(-1);
        HttpCall otherCall = sendRequest(other);
        for (InetAddress address : List.of(InetAddress.getLoopbackAddress(), OTHER_ADDRESS)) {
          try (Socket refused = openSocket(address)) {
            assertThat(refused.getInputStream().read()).isEqualTo(-1);
          }
        }
        otherCall.respondWithProblem(404, "NOT_FOUND", "");
        assertThat(other.getInputStream().read()).isEqualTo('H');
      }
      remainingCall.respondWithProblem(404, "NOT_FOUND", "");
      assertThat(remaining.getInputStream().read()).isEqualTo('H');
    }
  }

  @Test
  void anonymousConnectionsOfOneAddressReplaceOnlyEachOther() throws Exception {
    server.bind(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), new ConnectionLimiter(10, 3));
    try (Socket other = openSocket(OTHER_ADDRESS);
        Socket first = openSocket();
        Socket second = openSocket()) {
      try (Socket _ = openSocket()) {
        assertThat(first.getInputStream().read()).isEqualTo(-1);
      }
      for (Socket survivor : List.of(other, second)) {
        sendRequest(survivor).respondWithProblem(404, "NOT_FOUND", "");
        assertThat(survivor.getInputStream().read()).isEqualTo('H');
      }
    }
  }

  private Socket openSocket() throws IOException {
    return openSocket(InetAddress.getLoopbackAddress());
  }

  private Socket openSocket(InetAddress localAddress) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort(), localAddress, 0);
    socket.setSoTimeout(20_000);
    return socket;
  }

  private HttpCall sendRequest(Socket socket) throws Exception {
    socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
    return calls.take();
  }
}
