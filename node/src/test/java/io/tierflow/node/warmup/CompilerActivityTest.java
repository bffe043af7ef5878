package io.tierflow.node.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CompilerActivityTest {
  private final AtomicLong compilationMillis = new AtomicLong(5_000);
  private final CompilerActivity activity = new CompilerActivity(compilationMillis::get, 0);

  @Test
  void compilersAreIdleOnlyAfterACompleteWindowWithLittleCompilation() {
    assertThat(activity.isIdle(MILLISECONDS.toNanos(900))).isFalse();
    compilationMillis.addAndGet(2_000);
    assertThat(activity.isIdle(MILLISECONDS.toNanos(1_000))).isFalse();
    compilationMillis.addAndGet(300);
    assertThat(activity.isIdle(MILLISECONDS.toNanos(1_500))).isFalse();
    assertThat(activity.isIdle(MILLISECONDS.toNanos(2_000))).isTrue();
    compilationMillis.addAndGet(900);
    assertThat(activity.isIdle(MILLISECONDS.toNanos(3_000))).isFalse();
  }
}
