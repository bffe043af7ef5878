package io.tierflow.history.search;

import io.tierflow.history.store.Column;
import io.tierflow.history.store.Sql;
import io.tierflow.protocol.event.Level;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on the row {@code item}, which must all hold.
 *
 * @param level the lowest level at which an instance records all that the conditions read
 */
record Filter(List<Condition> conditions, Level level) {
  /**
   * One condition in two equivalent forms.
   *
   * @param test the form that checks a given item
   * @param lookup the form that finds the items
   * @param candidates "TABLE WHERE ...": the rows that the lookup reads, or null if no index helps
   * @param columns all columns that it reads, or null if it reads other rows
   * @param isEquality whether it allows only one value of its column
   * @param activeElementId set if the whole condition is that this element of the item is active
   */
  record Condition(
      Sql test,
      Sql lookup,
      @Nullable Sql candidates,
      @Nullable Set<Column> columns,
      boolean isEquality,
      @Nullable String activeElementId) {

    boolean readsOnly(Set<Column> allowedColumns) {
      return columns != null && allowedColumns.containsAll(columns);
    }

    Condition addAlternative(Condition other) {
      Sql either = Sql.joinWithOr(List.of(test, other.test));
      return new Condition(either, either, null, null, false, null);
    }

    Condition negateCondition() {
      return new Condition(
          Sql.formatSql("NOT (%s)", test),
          Sql.formatSql("NOT (%s)", lookup),
          null,
          columns,
          false,
          null);
    }
  }

  Sql toSql() {
    return selectConditions(_ -> true);
  }

  Sql selectConditions(Predicate<Condition> predicate) {
    return Sql.joinWithAnd(conditions.stream().filter(predicate).map(Condition::test).toList());
  }

  boolean readsOnly(Set<Column> allowedColumns) {
    return conditions.stream().allMatch(condition -> condition.readsOnly(allowedColumns));
  }
}
