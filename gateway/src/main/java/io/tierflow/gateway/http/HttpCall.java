package io.tierflow.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Status;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tierflow.gateway.connections.CallAccess;
import io.tierflow.gateway.connections.CallRecorder;
import io.tierflow.gateway.connections.ExpiringToken;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request and the means to answer it. */
public final class HttpCall {
  private static final int CALL_OVERHEAD_BYTES = 512;
  private static final int HEADER_OVERHEAD_BYTES = 128;

  private final HttpConnection connection;
  private final String method;
  private final String path;
  private HttpHeaders headers;
  private byte[] body = new byte[0];
  private final AtomicBoolean isAnswered = new AtomicBoolean();
  boolean isKeepAlive;
  boolean isAuthenticated;
  boolean isStarted;

  /** If set, this answers the call when it is its turn. */
  @Nullable HttpReply refusal;

  @Nullable CallRecorder recorder;
  @Nullable ExpiringToken token;
  List<String> pathParameters = List.of();
  @Nullable Runnable disconnectListener;
  Consumer<Boolean> writeListener = _ -> {};

  /** Throws IllegalArgumentException if the URI is malformed. */
  HttpCall(HttpConnection connection, HttpRequest request) {
    this.connection = connection;
    QueryStringDecoder uri = new QueryStringDecoder(request.uri());
    method = request.method().name();
    path = uri.path();
    headers = request.headers();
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

  /** Call before the route's handler returns. */
  public @Nullable String getHeader(String name) {
    return headers.get(name);
  }

  /**
   * Returns the body, which the caller must not modify. Call before the route's handler returns.
   */
  public byte[] getBody() {
    return body;
  }

  /** For an {@link HttpFilter}, if the call has no valid token. Its body is then discarded. */
  public void markAnonymous() {
    isAuthenticated = false;
  }

  /** For an {@link HttpFilter}. */
  public void setAccess(CallAccess access) {
    recorder = access.recorder();
    token = access.token();
  }

  void setBody(byte[] newBody) {
    body = newBody;
  }

  /** A call can wait for its response for hours. */
  void releaseRequest() {
    headers = EmptyHttpHeaders.INSTANCE;
    body = new byte[0];
  }

  long estimateHeapBytes() {
    long sizeBytes = CALL_OVERHEAD_BYTES + body.length + 2L * path.length();
    for (Map.Entry<String, String> header : headers) {
      sizeBytes += HEADER_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return sizeBytes + (refusal == null ? 0 : refusal.body().length);
  }

  void setRefusal(int status, String title, String detail) {
    refusal = HttpReply.createProblem(status, title, detail, path);
  }

  /** Returns false once a response can no longer be written. */
  public boolean isConnected() {
    return connection.isOpen() && !isAnswered.get();
  }

  /**
   * Call on the I/O thread. The listener runs there if the client leaves or its token becomes
   * invalid before the response, which is then not needed.
   */
  public void setDisconnectListener(Runnable listener) {
    disconnectListener = listener;
    scheduleTokenCheck();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The check stops once the call has ended.
  private void scheduleTokenCheck() {
    if (token != null) {
      getExecutor()
          .schedule(this::repeatTokenCheck, ExpiringToken.CHECK_INTERVAL_MILLIS, MILLISECONDS);
    }
  }

  private void repeatTokenCheck() {
    Runnable listener = disconnectListener;
    if (listener == null || !isConnected()) {
      return;
    }
    Status status = checkToken();
    if (status.isOk()) {
      scheduleTokenCheck();
    } else {
      disconnectListener = null;
      respond(HttpReply.createAccessRefusal(status, path));
      listener.run();
    }
  }

  Status checkToken() {
    return token == null ? Status.OK : token.checkValidity();
  }

  ScheduledExecutorService getExecutor() {
    return connection.getExecutor();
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
      if (recorder != null) {
        recorder.recordOutcome(Integer.toString(reply.status()), reply);
      }
      connection.sendReply(this, reply);
    }
  }

  /** Responds with {@link HttpReply#createProblem}. */
  public void respondWithProblem(int status, String title, String detail) {
    respond(HttpReply.createProblem(status, title, detail, path));
  }
}
