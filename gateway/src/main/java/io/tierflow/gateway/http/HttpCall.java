package io.tierflow.gateway.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request and the means to answer it. */
public final class HttpCall {
  private final HttpConnection connection;
  private final String method;
  private final String path;
  private final HttpHeaders headers;
  private byte[] body;
  private final AtomicBoolean isAnswered = new AtomicBoolean();
  boolean isKeepAlive;
  List<String> pathParameters = List.of();
  Runnable disconnectListener = () -> {};
  Consumer<Boolean> writeListener = _ -> {};

  /** Throws IllegalArgumentException if the URI is malformed. */
  HttpCall(HttpConnection connection, FullHttpRequest request) {
    this.connection = connection;
    QueryStringDecoder uri = new QueryStringDecoder(request.uri());
    method = request.method().name();
    path = uri.path();
    headers = request.headers();
    body = ByteBufUtil.getBytes(request.content());
    isKeepAlive = HttpUtil.isKeepAlive(request);
  }

  public String getMethod() {
    return method;
  }

  /** Returns the decoded path, without the query. */
  public String getPath() {
    return path;
  }

  /** Returns what the route's wildcard number {@code index}, from 0, matched. */
  public String getPathParameter(int index) {
    return pathParameters.get(index);
  }

  public @Nullable String getHeader(String name) {
    return headers.get(name);
  }

  /**
   * Returns the body, which the caller must not modify. Call before the route's handler returns.
   */
  public byte[] getBody() {
    return body;
  }

  /** A call can wait for its response for hours. */
  void releaseBody() {
    body = new byte[0];
  }

  /** Returns false once a response can no longer be written. */
  public boolean isConnected() {
    return connection.isOpen();
  }

  /** Call on the I/O thread. The listener runs there if the client leaves before the response. */
  public void setDisconnectListener(Runnable listener) {
    disconnectListener = listener;
  }

  /** Call on the I/O thread. The listener learns there whether the whole response was sent. */
  public void setWriteListener(Consumer<Boolean> listener) {
    writeListener = listener;
  }

  /** Call on the I/O thread. The connection is closed after the response. */
  public void disableKeepAlive() {
    isKeepAlive = false;
  }

  /** Closes the connection without sending what is buffered. */
  public void resetConnection() {
    connection.resetChannel();
  }

  /** Thread-safe. Only the first call has an effect. */
  public void respond(HttpReply reply) {
    if (isAnswered.compareAndSet(false, true)) {
      connection.sendReply(reply);
    }
  }

  /** Responds with {@link HttpReply#createProblem}. */
  public void respondWithProblem(int status, String title, String detail) {
    respond(HttpReply.createProblem(status, title, detail, path));
  }
}
