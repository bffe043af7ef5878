package io.tierflow.gateway.grpc.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Status;
import io.netty.util.concurrent.EventExecutor;
import io.tierflow.gateway.connections.ExpiringToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Repeats the check of the tokens of one connection's open calls. A call cannot send a second
 * token, so the token of a later call of the same caller replaces it. Confined to the I/O thread.
 */
final class TokenChecker {
  /** {@code callNumber} counts the connection's calls up to the one that carried the token. */
  private record CarriedToken(long callNumber, ExpiringToken token) {}

  private final Map<GrpcCall<?, ?>, CarriedToken> tokensByCall = new LinkedHashMap<>();

  /** The tokens of each caller, oldest first, without those that a later one covers. */
  private final Map<String, List<CarriedToken>> renewalsBySubject = new HashMap<>();

  private long callCount;
  private boolean isScheduled;

  void addCall(GrpcCall<?, ?> call, ExpiringToken token) {
    CarriedToken carried = new CarriedToken(++callCount, token);
    tokensByCall.put(call, carried);
    List<CarriedToken> renewals =
        renewalsBySubject.computeIfAbsent(token.subject(), _ -> new ArrayList<>(1));
    renewals.removeIf(older -> token.coversToken(older.token()));
    renewals.add(carried);
    scheduleCheck(call.getExecutor());
  }

  void removeCall(GrpcCall<?, ?> call) {
    if (callCount != 0) {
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
            removeUnusedRenewals();
            List.copyOf(tokensByCall.keySet()).forEach(this::checkCall);
          },
          ExpiringToken.CHECK_INTERVAL_MILLIS,
          MILLISECONDS);
    }
  }

  private void removeUnusedRenewals() {
    Set<String> subjects =
        tokensByCall.values().stream()
            .map(carried -> carried.token().subject())
            .collect(Collectors.toSet());
    renewalsBySubject.keySet().retainAll(subjects);
  }

  private void checkCall(GrpcCall<?, ?> call) {
    CarriedToken carried = tokensByCall.get(call);
    if (carried == null) {
      return;
    }
    ExpiringToken token = carried.token();
    Status status = token.checkValidity();
    if (!status.isOk()) {
      for (CarriedToken renewal : renewalsBySubject.getOrDefault(token.subject(), List.of())) {
        if (renewal.callNumber() > carried.callNumber()) {
          token = token.renewWith(renewal.token());
        }
      }
      tokensByCall.put(call, new CarriedToken(carried.callNumber(), token));
      status = token.checkValidity();
    }
    call.applyTokenStatus(status);
  }
}
