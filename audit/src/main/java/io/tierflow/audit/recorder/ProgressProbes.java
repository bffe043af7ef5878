package io.tierflow.audit.recorder;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Publishes to fixed keys, which hash to all partitions, through one gateway after another. */
final class ProgressProbes {
  /** With 64 partitions, a given one has none of the keys in 2% of the recordings. */
  private static final int KEY_COUNT = 256;

  private static final long PERIOD_MILLIS = 3000;
  private static final long RETRY_DELAY_MILLIS = 250;
  private static final long TIMEOUT_MILLIS = 3000;

  private final Session session;
  private final Caller caller;

  /** By key: when its latest acknowledged probe was sent. */
  private final AtomicLongArray successMicros = new AtomicLongArray(KEY_COUNT);

  ProgressProbes(Session session, Caller caller) {
    this.session = session;
    this.caller = caller;
  }

  void startProbes(int firstCaseId) {
    IntStream.range(0, KEY_COUNT)
        .forEach(keyIndex -> session.startTask(() -> probeKey(keyIndex, firstCaseId + keyIndex)));
  }

  private void probeKey(int keyIndex, int caseId) {
    var request =
        PublishMessageRequest.newBuilder()
            .setName("probe")
            .setCorrelationKey(session.runId + "-" + caseId)
            .build();
    Operation probe =
        caller.createOperation(
            Event.newBuilder().setKind(Kind.PROBE).setCaseId(caseId),
            (stub, attempt) -> attempt.setKey(stub.publishMessage(request).getKey()));
    Session.sleepMillis(PERIOD_MILLIS * keyIndex / KEY_COUNT);
    for (int count = keyIndex; !session.isStopped; count++) {
      Event attempt =
          caller.sendAttempt(probe, count % session.settings.addresses().size(), TIMEOUT_MILLIS);
      boolean isAcknowledged = attempt.getOutcome() == Outcome.OK;
      if (isAcknowledged) {
        successMicros.set(keyIndex, attempt.getStartMicros());
      }
      Session.sleepMillis(isAcknowledged ? PERIOD_MILLIS : RETRY_DELAY_MILLIS);
    }
  }

  boolean awaitProgress(Duration timeout) {
    return session.awaitSuccess(
        () -> IntStream.range(0, KEY_COUNT).mapToLong(successMicros::get).min().orElseThrow(),
        timeout);
  }
}
