package io.tierflow.history.store;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A fragment of SQL with the values of its placeholders, each a Long or a String. The text is made
 * only of constants of the code: whatever a user wrote is a parameter.
 */
public record Sql(String text, List<Object> parameters) {
  public static final Sql TRUE = createSql("TRUE");

  public static Sql createSql(String text, Object... parameters) {
    return new Sql(text, List.of(parameters));
  }

  /** Returns "(?, ?, ...)" for at least one value. */
  public static Sql createList(List<?> values) {
    return new Sql("(" + repeatText("?", values.size()) + ")", List.copyOf(values));
  }

  /** Replaces each %s of {@code template} with a part: a fragment, table, column or constant. */
  public static Sql formatSql(String template, Object... parts) {
    List<Object> parameters = new ArrayList<>();
    Object[] texts = parts.clone();
    for (int index = 0; index < parts.length; index++) {
      if (parts[index] instanceof Sql fragment) {
        parameters.addAll(fragment.parameters);
        texts[index] = fragment.text;
      }
    }
    return new Sql(template.formatted(texts), parameters);
  }

  public static Sql joinWithAnd(List<Sql> conditions) {
    return conditions.isEmpty() ? TRUE : joinConditions(" AND ", conditions);
  }

  public static Sql joinWithOr(List<Sql> conditions) {
    return conditions.isEmpty() ? createSql("FALSE") : joinConditions(" OR ", conditions);
  }

  private static Sql joinConditions(String operator, List<Sql> conditions) {
    return new Sql(
        conditions.stream().map(Sql::text).collect(joining(operator, "(", ")")),
        conditions.stream().flatMap(condition -> condition.parameters.stream()).toList());
  }

  static String repeatText(String text, int count) {
    return String.join(", ", Collections.nCopies(count, text));
  }
}
