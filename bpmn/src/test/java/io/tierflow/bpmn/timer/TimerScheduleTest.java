package io.tierflow.bpmn.timer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import java.time.Instant;
import java.time.OffsetDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimerScheduleTest {
  private static final long NOW = toMillis("2030-01-31T10:00:00.250Z");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DURATION | PT15M                                    | 2030-01-31T10:15:00.250Z
          DURATION | P1M1DT1H                                 | 2030-03-01T11:00:00.250Z
          DURATION | =duration("PT0.5S") * 3                  | 2030-01-31T10:00:01.750Z
          DURATION | =duration("P1Y")                         | 2031-01-31T10:00:00.250Z
          DATE     | 2030-07-01T12:00:00+02:00[Europe/Berlin] | 2030-07-01T10:00:00Z
          DATE     | 2030-07-01T12:00:00@Europe/Paris         | 2030-07-01T10:00:00Z
          DATE     | =now() + duration("P1D")                 | 2030-02-01T10:00:00.250Z
          CYCLE    | R3/PT10S                                 | 2030-01-31T10:00:10.250Z
          CYCLE    | =cycle(3, duration("PT10S"))             | 2030-01-31T10:00:10.250Z
          CYCLE    | R/2030-02-02T00:00:00Z/P1D               | 2030-02-02T00:00:00Z
          CYCLE    | R/2020-02-02T00:00:00Z/P1D               | 2030-01-31T10:00:00.250Z
          CYCLE    | * * * * * *                              | 2030-01-31T10:00:01Z
          CYCLE    | 0 0 9 * * MON-FRI                        | 2030-02-01T09:00:00Z
          CYCLE    | @hourly                                  | 2030-01-31T11:00:00Z
          """)
  void computesTheFirstDueTime(TimerDefinition.Kind kind, String text, String expected)
      throws Exception {
    assertThat(evaluateTimer(kind, text).getFirstDueMillis(NOW)).isEqualTo(toMillis(expected));
  }

  @Test
  void repeatsWithoutDriftAndSkipsMissedDueTimes() throws Exception {
    TimerSchedule schedule =
        TimerSchedule.parseCycle(
            evaluateTimer(TimerDefinition.Kind.CYCLE, "R3/PT10S").getCycleText(NOW));

    assertThat(schedule.getNextDueMillis(NOW, 1, NOW + 7)).isEqualTo(NOW + 10_000);
    assertThat(schedule.getNextDueMillis(NOW, 2, NOW + 30_000)).isEqualTo(NOW + 40_000);
    assertThat(schedule.getNextDueMillis(NOW, 3, NOW)).isEqualTo(TimerSchedule.NEVER);
  }

  @Test
  void keepsTheLocalTimeAcrossADaylightSavingChange() throws Exception {
    long previous = toMillis("2030-03-30T08:00:00Z");

    assertThat(
            TimerSchedule.parseCycle("R/2030-03-30T09:00:00+01:00[Europe/Berlin]/P1D")
                .getNextDueMillis(previous, 1, previous))
        .isEqualTo(toMillis("2030-03-31T07:00:00Z"));
  }

  /** Each row lists the first due times of a timer that is created at {@link #NOW}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          0 0 9 30W * *        ; 2030-03-29T09:00Z 2030-04-30T09:00Z 2030-05-30T09:00Z 2030-06-28T09:00Z
          0 0 9 31W 2-5 ?      ; 2030-03-29T09:00Z 2030-05-31T09:00Z 2031-03-31T09:00Z
          0 0 9 28W 2 *        ; 2030-02-28T09:00Z 2031-02-28T09:00Z 2032-02-27T09:00Z
          0 0 9 15,L * *       ; 2030-02-15T09:00Z 2030-02-28T09:00Z 2030-03-15T09:00Z 2030-03-31T09:00Z
          0 0 9 1W,LW 6 *      ; 2030-06-03T09:00Z 2030-06-28T09:00Z 2031-06-02T09:00Z
          0 0 9 L-2 * *        ; 2030-02-26T09:00Z 2030-03-29T09:00Z
          0 0 9 1 nov-feb *    ; 2030-02-01T09:00Z 2030-11-01T09:00Z 2030-12-01T09:00Z 2031-01-01T09:00Z
          0 0 9 ? * SAT-MON    ; 2030-02-02T09:00Z 2030-02-03T09:00Z 2030-02-04T09:00Z 2030-02-09T09:00Z
          0 0 9 * * 6-7        ; 2030-02-02T09:00Z 2030-02-03T09:00Z 2030-02-09T09:00Z
          0 0 9 * * 7-7        ; 2030-02-03T09:00Z 2030-02-10T09:00Z
          0 0 9 * * 0-7        ; 2030-02-01T09:00Z 2030-02-02T09:00Z 2030-02-03T09:00Z
          0 0 9 * * MON#2,FRIL ; 2030-02-11T09:00Z 2030-02-22T09:00Z 2030-03-11T09:00Z
          0 0 9 13 * FRI       ; 2030-09-13T09:00Z 2030-12-13T09:00Z
          0 0 0 29 2 MON       ; 2044-02-29T00:00Z 2072-02-29T00:00Z 2112-02-29T00:00Z
          0 50/5 22-2/3 * * *  ; 2030-01-31T22:50Z 2030-01-31T22:55Z 2030-02-01T01:50Z
          0 0|30 9|17 * * *    ; 2030-01-31T17:30Z 2030-02-01T09:00Z
          @daily || 0 0 12 * * * ; 2030-01-31T12:00Z 2030-02-01T00:00Z
          R/P1M                ; 2030-02-28T10:00:00.250Z 2030-03-31T10:00:00.250Z
          R/2020-01-01T09:00:00Z/P1D  ; 2030-01-31T10:00:00.250Z 2030-02-01T09:00Z 2030-02-02T09:00Z
          R/2020-01-01T09:05:00Z/PT1H ; 2030-01-31T10:00:00.250Z 2030-01-31T10:05Z 2030-01-31T11:05Z
          R/2030-01-31T12:00:00Z/P1M  ; 2030-01-31T12:00Z 2030-02-28T12:00Z 2030-03-31T12:00Z
          R/2030-03-30T02:30:00+01:00[Europe/Berlin]/P1D ; 2030-03-30T01:30Z 2030-03-31T01:30Z 2030-04-01T00:30Z
          R/2030-03-30T09:00:00@Europe/Paris/P1D         ; 2030-03-30T08:00Z 2030-03-31T07:00Z
          ="R/" + string(date and time(now() + duration("PT1H"), "Asia/Tokyo")) + "/PT1H" ; 2030-01-31T11:00:00.250Z
          ="R/" + string(now() + duration("PT1H")) + "/" + string(duration("P1D"))        ; 2030-01-31T11:00:00.250Z
          """)
  void firesAtEachOccurrence(String text, String expectedTimes) throws Exception {
    TimerSchedule schedule = evaluateTimer(TimerDefinition.Kind.CYCLE, text);
    TimerSchedule stored = TimerSchedule.parseCycle(schedule.getCycleText(NOW));
    long dueMillis = schedule.getFirstDueMillis(NOW);
    int firedCount = 0;
    for (String expected : expectedTimes.split(" ", -1)) {
      assertThat(Instant.ofEpochMilli(dueMillis))
          .isEqualTo(OffsetDateTime.parse(expected).toInstant());
      dueMillis = stored.getNextDueMillis(dueMillis, ++firedCount, dueMillis + 5);
    }
  }

  @Test
  void driftedTimerOfTheFirstReleaseFiresOncePerInterval() throws Exception {
    long driftedMillis = toMillis("2030-03-28T12:00:00Z");
    assertThat(
            TimerSchedule.parseCycle("R/2030-01-31T12:00:00Z/P1M")
                .getNextDueMillis(driftedMillis, 3, driftedMillis))
        .isEqualTo(toMillis("2030-04-30T12:00:00Z"));
    assertThat(TimerSchedule.parseCycle("R/P1M").getNextDueMillis(driftedMillis, 3, driftedMillis))
        .isEqualTo(toMillis("2030-04-28T12:00:00Z"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"R0/PT1S", "0 0 0 30 2 *"})
  void neverFiresAnEmptyCycle(String text) throws Exception {
    assertThat(TimerSchedule.parseCycle(text).getFirstDueMillis(NOW))
        .isEqualTo(TimerSchedule.NEVER);
  }

  @ParameterizedTest
  @CsvSource({
    "DURATION,15",
    "DURATION,P999999999Y",
    "DURATION,=5",
    "DATE,2030-01-01T00:00:00",
    "CYCLE,R/PT0S",
    "CYCLE,R/-PT1S",
    "CYCLE,R-2/PT1S",
    "CYCLE,PT1S",
    "CYCLE,* * *",
    "CYCLE,0 0 9 32W * *",
    "CYCLE,0 0 9 * * MON#6",
    "CYCLE,0 */0 * * * *",
    "CYCLE,0 0 24 * * *",
    "CYCLE,R/2030-01-01T00:00:00@Nowhere/P1D"
  })
  void refusesMalformedTimers(TimerDefinition.Kind kind, String text) {
    assertThatThrownBy(() -> evaluateTimer(kind, text))
        .isInstanceOf(EvaluationException.class)
        .hasMessageContaining("'" + text + "' must be");
  }

  private static TimerSchedule evaluateTimer(TimerDefinition.Kind kind, String text)
      throws Exception {
    return new TimerDefinition(kind, Expression.parse(text))
        .evaluateSchedule(VariableLookup.EMPTY, NOW);
  }

  private static long toMillis(String instant) {
    return Instant.parse(instant).toEpochMilli();
  }
}
