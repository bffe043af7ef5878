package io.tierflow.bpmn.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class MeteredRegexTest {
  private static final List<String> FRAGMENTS =
      List.of(
          "a b . ( ( ) ) (?: (?i) (?= (?<! (?<n> | ? * + {2} {0,2} [ [^ ] ] - ^ $ \\| \\) \\[ \\1 \\b \\p{L} \\Q(|[\\E"
              .split(" "));

  @Test
  void probesDoNotChangeMatches() {
    Random random = new Random(1);
    int validCount = 0;
    while (validCount < 20_000) {
      String regex =
          random
              .ints(random.nextInt(1, 10), 0, FRAGMENTS.size())
              .mapToObj(FRAGMENTS::get)
              .collect(Collectors.joining());
      String input = "aab|A)?[b=](|[";
      Pattern pattern;
      try {
        pattern = Pattern.compile(regex);
      } catch (PatternSyntaxException e) {
        continue;
      }
      validCount++;
      assertThat(
              collectMatches(
                  MeteredRegex.createMatcher(
                      regex, "", input, new CostMeter(VariableLookup.EMPTY))))
          .as(regex)
          .isEqualTo(collectMatches(pattern.matcher(input)));
    }
  }

  private static List<String> collectMatches(Matcher matcher) {
    return matcher
        .results()
        .map(match -> match.start() + "-" + match.end() + "/" + match.groupCount())
        .toList();
  }
}
