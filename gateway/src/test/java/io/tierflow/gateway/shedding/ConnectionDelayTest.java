package io.tierflow.gateway.shedding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One connection in steps of 1 ms. The server reads 20 calls a step, or refuses ten times as many.
 */
class ConnectionDelayTest {
  private static final int CALL_COST = 10;
  private static final int BUDGET_PER_MILLISECOND = 20 * CALL_COST;

  private record Frame(boolean isPingAck, long nanos) {}

  private final ConnectionDelay delay = new ConnectionDelay(0);
  private final Queue<Frame> socket = new ArrayDeque<>();
  private final List<Long> servedDelayMillis = new ArrayList<>();
  private int refusalCount;
  private int millis;

  @Test
  void aBurstWithinHalfOfItsTimeoutIsServed() {
    runConnection(3_000, now -> now == 500 ? 18_000 : 5);

    assertThat(refusalCount).isZero();
    assertThat(servedDelayMillis).hasSize(18_000 + 5 * 2_999);
  }

  @Test
  void callsThatHaveUsedHalfOfTheirTimeoutAreRefused() {
    runConnection(3_000, now -> now == 500 ? 100_000 : 5);

    assertThat(refusalCount).isBetween(70_000, 90_000);
  }

  @Test
  void aLastingExcessIsRefusedSoThatTheOtherCallsAreFresh() {
    runConnection(1_000, _ -> 40);
    assertThat(refusalCount).isPositive();
    servedDelayMillis.clear();
    runConnection(5_000, _ -> 40);

    assertThat(servedDelayMillis)
        .hasSizeGreaterThan(5_000 * 20 * 85 / 100)
        .allMatch(each -> each < 200);

    runConnection(2_000, _ -> 10);
    refusalCount = 0;
    runConnection(2_000, now -> now % 1_000 == 0 ? 5_000 : 10);
    assertThat(refusalCount).isZero();
  }

  /** The node reads each call at once, and the PINGs reach the client 2.5 s late. */
  @ParameterizedTest
  @CsvSource({"3, 1, 150", "1, 20, 150", "1000, 200, 150", "25, 1, 100000"})
  void slowResponsesRefuseNoCall(int intervalMillis, int callCount, int callBytes) {
    Queue<Long> pingNanos = new ArrayDeque<>();
    for (; millis < 30_000; millis++) {
      long nowNanos = MILLISECONDS.toNanos(millis);
      long responseNanos = MILLISECONDS.toNanos(millis < 10_000 ? 0 : 2_500);
      while (!pingNanos.isEmpty() && pingNanos.peek() + responseNanos <= nowNanos) {
        delay.acknowledgePing(pingNanos.remove(), nowNanos);
      }
      if (millis % intervalMillis == 0) {
        for (int count = 0; count < callCount; count++) {
          assertThat(
                  delay.isTooLate(
                      delay.getDelayNanos(nowNanos), MILLISECONDS.toNanos(10_000), nowNanos))
              .isFalse();
          if (delay.countCall(nowNanos)) {
            pingNanos.add(nowNanos);
          }
        }
        delay.recordRead((long) callCount * callBytes, nowNanos);
      }
      if (millis % 10 == 0) {
        delay.probeSocket(nowNanos);
      }
    }
  }

  private void runConnection(int durationMillis, IntUnaryOperator getCallCount) {
    for (int endMillis = millis + durationMillis; millis < endMillis; millis++) {
      long nowNanos = MILLISECONDS.toNanos(millis);
      for (int count = getCallCount.applyAsInt(millis); count > 0; count--) {
        socket.add(new Frame(false, nowNanos));
      }
      for (int budget = BUDGET_PER_MILLISECOND; budget > 0 && !socket.isEmpty(); ) {
        budget -= readFrame(socket.remove(), nowNanos);
      }
      delay.recordRead(socket.isEmpty() ? 1_000 : 128 << 10, nowNanos);
      delay.probeSocket(nowNanos);
    }
  }

  private int readFrame(Frame frame, long nowNanos) {
    if (frame.isPingAck) {
      assertThat(delay.acknowledgePing(frame.nanos, nowNanos)).isTrue();
      return 0;
    }
    long delayNanos = delay.getDelayNanos(nowNanos);
    assertThat(delayNanos).as("a lower bound").isLessThanOrEqualTo(nowNanos - frame.nanos);
    if (delay.countCall(nowNanos)) {
      socket.add(new Frame(true, nowNanos));
    }
    if (delay.isTooLate(delayNanos, MILLISECONDS.toNanos(2_000), nowNanos)) {
      refusalCount++;
      return 1;
    }
    servedDelayMillis.add((nowNanos - frame.nanos) / 1_000_000);
    return CALL_COST;
  }
}
