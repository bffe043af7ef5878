package io.tierflow.history.search;

import static io.tierflow.history.search.SearchException.requireCondition;
import static io.tierflow.history.store.Sql.createSql;
import static io.tierflow.history.store.Sql.formatSql;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.history.search.Filter.Condition;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Level;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Translates the filter of one search. It refuses every property that it does not apply. */
final class FilterParser {
  private static final Sql IS_ACTIVE = createSql("state = 'ACTIVE'");

  private final Entity entity;
  private final Session session;
  private final Comparisons comparisons;
  private final int fewRowCount;
  private Level level;

  FilterParser(Entity entity, Database database, Session session, int fewRowCount) {
    this.entity = entity;
    this.session = session;
    this.comparisons = new Comparisons(database);
    this.fewRowCount = fewRowCount;
    this.level = entity.getLevel();
  }

  Filter parseFilter(RequestObject filter) throws SQLException {
    List<Sql> alternatives = new ArrayList<>();
    for (RequestObject alternative : filter.takeObjects("$or")) {
      comparisons.countOperator();
      alternatives.add(new Filter(parseConditions(alternative), level).toSql());
    }
    List<Condition> conditions = parseConditions(filter);
    if (!alternatives.isEmpty()) {
      conditions.add(new Condition(Sql.joinWithOr(alternatives), null, null));
    }
    return new Filter(conditions, level);
  }

  private List<Condition> parseConditions(RequestObject filter) throws SQLException {
    List<Condition> conditions = new ArrayList<>();
    if (entity == Entity.PROCESS_INSTANCE) {
      addInstanceRelations(filter, conditions);
    } else if (entity == Entity.USER_TASK) {
      addVariables(
          filter, "processInstanceVariables", Column.SCOPE_KEY, Column.INSTANCE_KEY, conditions);
      addVariables(
          filter, "localVariables", Column.SCOPE_KEY, Column.ELEMENT_INSTANCE_KEY, conditions);
    }
    for (String name : filter.getUnreadNames()) {
      // A filter names a list of candidates in the singular.
      Field field =
          entity.findField(name.startsWith("candidate") && !name.endsWith("s") ? name + "s" : name);
      if (field != null) {
        // The item must have all of the tags.
        List<JsonNode> values =
            name.equals("tags") ? filter.takeArray(name) : List.of(filter.takeRequiredValue(name));
        for (JsonNode value : values) {
          Sql sql = comparisons.compareField(field, filter.getPath(name), value);
          conditions.add(new Condition(sql, getColumns(field), null));
        }
      }
    }
    filter.rejectUnreadValues();
    return conditions;
  }

  private static @Nullable Set<Column> getColumns(Field field) {
    if (field.source() == Field.Source.CONSTANT) {
      return Set.of();
    }
    return field.column() == null ? null : Set.of(field.column());
  }

  private void addInstanceRelations(RequestObject filter, List<Condition> conditions)
      throws SQLException {
    addElement(filter, conditions);
    addVariables(filter, "variables", Column.INSTANCE_KEY, Column.INSTANCE_KEY, conditions);
    Sql message = takeComparison(filter, "errorMessage", Entity.INCIDENT, "errorMessage");
    if (message != null) {
      conditions.add(requireRow(Entity.INCIDENT, Sql.joinWithAnd(List.of(IS_ACTIVE, message))));
    }
    for (String name : List.of("batchOperationKey", "batchOperationId")) {
      Sql batch = takeComparison(filter, name, Entity.OPERATION, "batchOperationKey");
      if (batch != null) {
        conditions.add(requireRow(Entity.OPERATION, batch));
      }
    }
    Boolean hasRetriesLeft = filter.takeBoolean("hasRetriesLeft");
    if (hasRetriesLeft != null) {
      Condition exists =
          requireRow(Entity.JOB, createFlagTest(Entity.JOB, "hasFailedWithRetriesLeft"));
      conditions.add(
          hasRetriesLeft ? exists : new Condition(formatSql("NOT (%s)", exists.sql()), null, null));
    }
  }

  /**
   * One element instance must satisfy all three properties. Tokens and incidents answer the two
   * common cases, which therefore work at every level.
   */
  private void addElement(RequestObject filter, List<Condition> conditions) throws SQLException {
    String onlyId = findOnlyValue(filter, "elementId");
    boolean isActive = "ACTIVE".equals(findOnlyValue(filter, "elementInstanceState"));
    Sql id = takeComparison(filter, "elementId", Entity.ELEMENT_INSTANCE, "elementId");
    Sql state = takeComparison(filter, "elementInstanceState", Entity.ELEMENT_INSTANCE, "state");
    Boolean hasIncident = filter.takeBoolean("hasElementInstanceIncident");
    List<Sql> tests = new ArrayList<>(List.of(id == null ? Sql.TRUE : id));
    if (Boolean.TRUE.equals(hasIncident) && (isActive || state == null)) {
      tests.add(IS_ACTIVE);
      conditions.add(requireRow(Entity.INCIDENT, Sql.joinWithAnd(tests)));
    } else if (isActive && hasIncident == null) {
      Sql test =
          formatSql(
              "element_hash IN (SELECT element_hash FROM %s WHERE %s)",
              Table.ELEMENT_TOTAL, tests.getFirst());
      Sql exists = testRelation(Table.TOKEN, Column.INSTANCE_KEY, Column.INSTANCE_KEY, test);
      conditions.add(new Condition(exists, null, onlyId));
    } else if (id != null || state != null || hasIncident != null) {
      tests.add(state == null ? Sql.TRUE : state);
      if (hasIncident != null) {
        tests.add(
            formatSql(
                hasIncident ? "%s" : "NOT (%s)",
                createFlagTest(Entity.ELEMENT_INSTANCE, "hasIncident")));
      }
      conditions.add(requireRow(Entity.ELEMENT_INSTANCE, Sql.joinWithAnd(tests)));
    }
  }

  /** Returns the string that the property must equal, if that is its whole condition. */
  private static @Nullable String findOnlyValue(RequestObject filter, String name) {
    JsonNode condition = filter.peekValue(name);
    if (condition == null) {
      return null;
    }
    RequestObject operators = Comparisons.parseOperators(filter.getPath(name), condition);
    return operators.getUnreadNames().equals(List.of("$eq")) ? operators.takeString("$eq") : null;
  }

  private void addVariables(
      RequestObject filter,
      String name,
      Column column,
      Column itemColumn,
      List<Condition> conditions)
      throws SQLException {
    for (RequestObject variable : filter.takeObjects(name)) {
      Sql nameTest = takeComparison(variable, "name", Entity.VARIABLE, "name");
      requireCondition(nameTest != null, variable.getPath("name") + " is missing");
      String path = variable.getPath("value");
      JsonNode value = variable.takeRequiredValue("value");
      variable.rejectUnreadValues();
      Sql valueTest = comparisons.compareField(getField(Entity.VARIABLE, "value"), path, value);
      RequestObject operators = Comparisons.parseOperators(path, value);
      // No row has a null value, so this asks for the absence of the variable.
      boolean isAbsent =
          operators.getUnreadNames().size() == 1
              && Boolean.FALSE.equals(operators.takeBoolean("$exists"));
      Sql test =
          Sql.joinWithAnd(List.of(requireNonNull(nameTest), isAbsent ? Sql.TRUE : valueTest));
      raiseLevel(Entity.VARIABLE);
      Sql exists = testRelation(Table.VARIABLE, column, itemColumn, test);
      conditions.add(new Condition(isAbsent ? formatSql("NOT (%s)", exists) : exists, null, null));
    }
  }

  private @Nullable Sql takeComparison(
      RequestObject filter, String name, Entity related, String fieldName) {
    JsonNode value = filter.takeValue(name);
    return value == null
        ? null
        : comparisons.compareField(getField(related, fieldName), filter.getPath(name), value);
  }

  private static Sql createFlagTest(Entity related, String fieldName) {
    return createSql(getField(related, fieldName).expression());
  }

  private static Field getField(Entity related, String name) {
    return requireNonNull(related.findField(name));
  }

  private Condition requireRow(Entity related, Sql test) throws SQLException {
    raiseLevel(related);
    Sql exists = testRelation(related.getTable(), Column.INSTANCE_KEY, Column.INSTANCE_KEY, test);
    return new Condition(exists, null, null);
  }

  private void raiseLevel(Entity related) {
    if (related.getLevel().getNumber() > level.getNumber()) {
      level = related.getLevel();
    }
  }

  /**
   * Returns the condition that a row of {@code table} belongs to the item and passes {@code test}.
   * SQLite does not choose between the two forms: the first reads all such rows, the second looks
   * up each item. A bounded count decides.
   */
  private Sql testRelation(Table table, Column column, Column itemColumn, Sql test)
      throws SQLException {
    Sql probe =
        formatSql(
            "SELECT count(*) FROM (SELECT 1 FROM %s WHERE %s LIMIT %s) AS probe",
            table, test, fewRowCount + 1);
    return session.queryNumber(probe, 0) <= fewRowCount
        ? formatSql("%s IN (SELECT %s FROM %s WHERE %s)", itemColumn, column, table, test)
        : formatSql(
            "EXISTS (SELECT 1 FROM %s AS related WHERE related.%s = item.%s AND %s)",
            table, column, itemColumn, test);
  }
}
