package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private static final int CLIENT_COUNT = 32;
  private static final int MAX_BATCH_SIZE = 8;
  private static final long MAX_SLOWDOWN_MILLIS = 3_000;

  @Test
  void clientsThatWaitForTheAnswersOfAColdLeaderAreNoSurge() {
    assertThat(LongStream.range(0, 2_000).filter(OverloadDetectorTest::detectsOverload)).isEmpty();
  }

  /** The leader answers about 45 calls a second, and each answer is followed by a new call. */
  private static boolean detectsOverload(long seed) {
    Random random = new Random(seed);
    OverloadDetector detector = new OverloadDetector(MAX_SLOWDOWN_MILLIS, 0);
    detector.recordArrivals(CLIENT_COUNT);
    for (long millis = 100; millis < 10 * MAX_SLOWDOWN_MILLIS; millis += 100) {
      long nowNanos = MILLISECONDS.toNanos(millis);
      int answerCount = random.nextInt(1, MAX_BATCH_SIZE + 1);
      detector.recordAnswers(answerCount, CLIENT_COUNT - MAX_BATCH_SIZE, false, nowNanos);
      if (detector.isOverloaded(nowNanos)) {
        return true;
      }
      detector.recordArrivals(answerCount);
    }
    return false;
  }
}
