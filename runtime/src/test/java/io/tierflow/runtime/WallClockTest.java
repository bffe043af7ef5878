package io.tierflow.runtime;

import static io.tierflow.runtime.WallClock.STEP_DELAY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.ClockTrust;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WallClockTest implements WallClock.Source {
  private static final long HOUR_MILLIS = 3_600_000;

  private long trueMillis = 1_900_000_000_000L;
  private long errorMillis;
  private long suspendedMillis;
  private boolean isSynchronized;
  private final WallClock clock = new WallClock(this);

  @ParameterizedTest
  @ValueSource(longs = {3_000, -3_000, HOUR_MILLIS, -HOUR_MILLIS})
  void followsAStepOnlyOnceItHasLasted(long stepMillis) {
    advanceTime(HOUR_MILLIS);
    errorMillis = stepMillis;
    advanceTime(STEP_DELAY_MILLIS - 1);
    assertThat(clock.getMillis()).isEqualTo(trueMillis);
    assertThat(clock.getIgnoredStepMillis()).isEqualTo(stepMillis);

    advanceTime(1);
    assertThat(clock.getMillis()).isEqualTo(trueMillis + stepMillis);
    assertThat(clock.getIgnoredStepMillis()).isZero();
  }

  @Test
  void briefStepsDoNotAddUp() {
    for (int stepCount = 0; stepCount < 5; stepCount++) {
      errorMillis = HOUR_MILLIS;
      advanceTime(STEP_DELAY_MILLIS / 2);
      assertThat(clock.getMillis()).isEqualTo(trueMillis);
      errorMillis = 0;
      advanceTime(10);
    }
    assertThat(clock.getIgnoredStepMillis()).isZero();
  }

  @Test
  void followsAStepBackOnceItHasOutlastedTheSettingAtTheStart() {
    advanceTime(60_000);
    errorMillis = -HOUR_MILLIS;
    advanceTime(59_000);
    assertThat(clock.getMillis()).isEqualTo(trueMillis);
    advanceTime(1_000);
    assertThat(clock.getMillis()).isEqualTo(trueMillis - HOUR_MILLIS);
  }

  @Test
  void ignoresABriefStepBackDirectlyAfterTheStart() {
    advanceTime(100);
    errorMillis = -HOUR_MILLIS;
    advanceTime(29_000);
    assertThat(clock.getMillis()).isEqualTo(trueMillis);
    advanceTime(1_000);
    assertThat(clock.getMillis()).isEqualTo(trueMillis - HOUR_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR_MILLIS, -HOUR_MILLIS})
  void followsTheCorrectionOfALastingErrorAtOnce(long stepMillis) {
    advanceTime(HOUR_MILLIS);
    errorMillis = stepMillis;
    advanceTime(HOUR_MILLIS);
    assertThat(clock.getMillis()).isEqualTo(trueMillis + stepMillis);
    errorMillis = 0;
    assertThat(clock.getMillis()).isEqualTo(trueMillis);
  }

  @Test
  void followsSmallAdjustmentsAndSuspensionsAtOnce() {
    errorMillis = 900;
    assertThat(clock.getMillis()).isEqualTo(trueMillis + 900);

    long uptimeMillis = clock.getUptimeMillis();
    trueMillis += HOUR_MILLIS;
    suspendedMillis += HOUR_MILLIS;
    assertThat(clock.getMillis()).isEqualTo(trueMillis + 900);
    assertThat(clock.getUptimeMillis()).isEqualTo(uptimeMillis + HOUR_MILLIS);
  }

  @Test
  void kernelVerifiesOnlyTheSettingThatIsFollowed() {
    assertThat(clock.updateTrust()).isEqualTo(ClockTrust.CLOCK_UNVERIFIED);
    isSynchronized = true;
    assertThat(clock.updateTrust()).isEqualTo(ClockTrust.CLOCK_VERIFIED);
    errorMillis = HOUR_MILLIS;
    assertThat(clock.updateTrust()).isEqualTo(ClockTrust.CLOCK_UNVERIFIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsTheFirstStepOfATimeServiceUnlessItsOwnSettingHasLasted(boolean hasLasted) {
    advanceTime(hasLasted ? STEP_DELAY_MILLIS : 60_000);
    errorMillis = HOUR_MILLIS;
    isSynchronized = true;

    assertThat(clock.updateTrust())
        .isEqualTo(hasLasted ? ClockTrust.CLOCK_UNVERIFIED : ClockTrust.CLOCK_VERIFIED);
    assertThat(clock.getMillis()).isEqualTo(trueMillis + (hasLasted ? 0 : HOUR_MILLIS));
  }

  @Test
  void settingDoesNotLastWhileTheSystemClockContradictsIt() {
    advanceTime(STEP_DELAY_MILLIS);
    assertThat(clock.updateTrust()).isEqualTo(ClockTrust.CLOCK_LASTING);
    errorMillis = -HOUR_MILLIS;
    assertThat(clock.updateTrust()).isEqualTo(ClockTrust.CLOCK_UNVERIFIED);
  }

  @Test
  void confirmationFollowsAStepAndEndsWithItsSetting() {
    errorMillis = HOUR_MILLIS;
    assertThat(clock.confirmSystemClock()).isEqualTo(trueMillis + HOUR_MILLIS);
    assertThat(clock.getMillis()).isEqualTo(trueMillis + HOUR_MILLIS);
    assertThat(clock.updateTrust()).isEqualTo(ClockTrust.CLOCK_VERIFIED);

    errorMillis = 2 * HOUR_MILLIS;
    advanceTime(STEP_DELAY_MILLIS);
    assertThat(clock.updateTrust()).isEqualTo(ClockTrust.CLOCK_LASTING);
  }

  @Override
  public long getBootId() {
    return 1;
  }

  @Override
  public boolean isSynchronized() {
    return isSynchronized;
  }

  @Override
  public long getSystemMillis() {
    return trueMillis + errorMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return (trueMillis - suspendedMillis) * 1_000_000;
  }

  @Override
  public long getSuspendedMillis() {
    return suspendedMillis;
  }

  /** Reads the clock first, as a node's heartbeats do all the time. */
  private void advanceTime(long millis) {
    clock.getMillis();
    trueMillis += millis;
  }
}
