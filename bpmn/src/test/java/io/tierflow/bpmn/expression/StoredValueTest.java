package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A conversion function restores each temporal value from its stored text. */
class StoredValueTest {
  private static final List<String> ZONE_IDS =
      ZoneId.getAvailableZoneIds().stream().sorted().toList();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          time          | time("17:00:00@Europe/Berlin")                           | 17:00:00@Europe/Berlin
          time          | time(date and time("2030-07-01T17:00:00@Europe/Berlin")) | 17:00:00+02:00@Europe/Berlin
          time          | time("17:00:00.5+02:00")                                 | 17:00:00.5+02:00
          time          | time(now())                                              | 00:00:00Z
          time          | time(1, 2, 3.25)                                         | 01:02:03.25
          time          | time(1, 2, 3, duration("PT1H30M15S"))                    | 01:02:03+01:30:15
          date          | date(-5, 1, 1)                                           | -0005-01-01
          date          | date(12345, 1, 1)                                        | +12345-01-01
          date and time | date and time("2030-01-01T00:00:00.000001")              | 2030-01-01T00:00:00.000001
          date and time | date and time("1800-01-01T00:00:00@Europe/Berlin")       | 1800-01-01T00:00:00+00:53:28[Europe/Berlin]
          date and time | date and time(date(12345, 1, 1), time("01:00:00Z"))      | +12345-01-01T01:00:00Z
          date and time | date and time("2030-10-27T02:30:00@Europe/Berlin") + duration("PT1H") | 2030-10-27T02:30:00+01:00[Europe/Berlin]
          duration      | duration("-P1DT2H3M4.5S")                                | PT-26H-3M-4.5S
          duration      | duration("-P1Y2M")                                       | P-1Y-2M
          duration      | duration("P1M") - duration("P1M")                        | P0M
          """)
  void restoresTheValue(String function, String source, String expectedText) throws Exception {
    assertThat(assertRoundTrip(function, source)).isEqualTo('"' + expectedText + '"');
  }

  @Test
  void restoresTimesOfEveryZone() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    for (String zoneId : ZONE_IDS) {
      Instant instant =
          Instant.ofEpochMilli(random.nextLong(-4_000_000_000_000L, 4_000_000_000_000L));
      String source = "date and time(date and time(\"%s\"), \"%s\")".formatted(instant, zoneId);
      assertRoundTrip("date and time", source);
      assertRoundTrip("time", "time(" + source + ")");
      assertRoundTrip("time", "time(\"17:00:00@%s\")".formatted(zoneId));
    }
  }

  @Test
  void storedTimeFollowsDaylightSavingTime() throws Exception {
    String stored = evaluateJson("time(\"17:00:00@Europe/Berlin\")", "null");

    assertThat(evaluateJson("date and time(date(2030, 7, 15), time(stored))", stored))
        .isEqualTo("\"2030-07-15T17:00:00+02:00[Europe/Berlin]\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "date(\"2030-02-30\")",
        "time(\"17:00:00+02:00@Europe/Nowhere\")",
        "date and time(\"2030-07-01T17:00:00+01:00:01[Europe/Berlin]\")"
      })
  void otherTextsStayInvalid(String source) throws Exception {
    assertThat(evaluateJson(source, "null")).isEqualTo("null");
  }

  /** Returns the stored JSON. */
  private static String assertRoundTrip(String function, String source) throws Exception {
    String stored = evaluateJson(source, "null");
    assertThat(stored).as(source).startsWith("\"");
    assertThat(evaluateJson(function + "(stored) = " + source, stored))
        .as(stored)
        .isEqualTo("true");
    assertThat(evaluateJson(function + "(stored)", stored)).isEqualTo(stored);
    return stored;
  }

  private static String evaluateJson(String source, String stored) throws Exception {
    return new String(
        Expression.parse("=" + source).evaluateJson(_ -> stored.getBytes(UTF_8), 0), UTF_8);
  }
}
