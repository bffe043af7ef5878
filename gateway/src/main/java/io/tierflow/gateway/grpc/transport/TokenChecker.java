package io.tierflow.gateway.grpc.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Status;
import io.netty.util.concurrent.EventExecutor;
import io.tierflow.gateway.connections.ExpiringToken;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the check of the tokens of one connection's open calls. A call cannot send a second
 * token, so the token of a later call of the same caller replaces it. Confined to the I/O thread.
 */
final class TokenChecker {
  private final Map<GrpcCall<?, ?>, ExpiringToken> tokensByCall = new LinkedHashMap<>();
  private @Nullable ExpiringToken latestToken;
  private boolean isScheduled;

  void addCall(GrpcCall<?, ?> call, ExpiringToken token) {
    tokensByCall.put(call, token);
    latestToken = token;
    scheduleCheck(call.getExecutor());
  }

  void removeCall(GrpcCall<?, ?> call) {
    if (latestToken != null) {
      tokensByCall.remove(call);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The check stops once no call is open.
  private void scheduleCheck(EventExecutor executor) {
    if (!isScheduled && !tokensByCall.isEmpty()) {
      isScheduled = true;
      executor.schedule(
          () -> {
            isScheduled = false;
            scheduleCheck(executor);
            List.copyOf(tokensByCall.keySet()).forEach(this::checkCall);
          },
          ExpiringToken.CHECK_INTERVAL_MILLIS,
          MILLISECONDS);
    }
  }

  private void checkCall(GrpcCall<?, ?> call) {
    ExpiringToken token = tokensByCall.get(call);
    if (token == null) {
      return;
    }
    Status status = token.checkValidity();
    if (!status.isOk() && latestToken != null) {
      ExpiringToken renewedToken = token.renewWith(latestToken);
      tokensByCall.put(call, renewedToken);
      status = renewedToken.checkValidity();
    }
    call.applyTokenStatus(status);
  }
}
