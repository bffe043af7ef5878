package io.tierflow.history.search;

import static io.tierflow.history.store.Sql.createSql;
import static io.tierflow.history.store.Sql.formatSql;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.history.search.Filter.Condition;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Index;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates the filter of one search. It refuses every property that it does not apply. */
final class FilterParser {
  private static final Sql IS_ACTIVE = createSql("state = 'ACTIVE'");
  private static final Sql HAS_BATCH = createSql("batch_key IS NOT NULL");

  /** A running instance has only the variables of its active scopes, and an ended one all. */
  private static final Sql IS_CURRENT =
      formatSql(
          """
          (related.scope_key = related.instance_key
            OR EXISTS (SELECT 1 FROM %s AS scope WHERE scope.instance_key = related.instance_key
              AND scope.element_instance_key = related.scope_key AND scope.end_time IS NULL)
            OR EXISTS (SELECT 1 FROM %s AS owner WHERE owner.instance_key = related.instance_key
              AND owner.state <> 'ACTIVE'))\
          """,
          Table.ELEMENT, Table.INSTANCE);

  private final Entity entity;
  private final Database database;
  private final Comparisons comparisons;
  private Level level;

  private FilterParser(Entity entity, Database database) {
    this.entity = entity;
    this.database = database;
    this.comparisons = new Comparisons(database);
    this.level = entity.getLevel();
  }

  static Filter parseFilter(Entity entity, Database database, RequestObject filter) {
    FilterParser parser = new FilterParser(entity, database);
    List<Sql> tests = new ArrayList<>();
    List<Sql> lookups = new ArrayList<>();
    for (RequestObject alternative : filter.takeObjects("$or")) {
      parser.comparisons.countOperator();
      List<Condition> conditions = parser.parseConditions(alternative);
      tests.add(Sql.joinWithAnd(conditions.stream().map(Condition::test).toList()));
      lookups.add(Sql.joinWithAnd(conditions.stream().map(Condition::lookup).toList()));
    }
    List<Condition> conditions = parser.parseConditions(filter);
    if (!tests.isEmpty()) {
      conditions.add(
          new Condition(Sql.joinWithOr(tests), Sql.joinWithOr(lookups), null, null, false, null));
    }
    return new Filter(conditions, parser.level);
  }

  private List<Condition> parseConditions(RequestObject filter) {
    List<Condition> conditions = new ArrayList<>();
    if (entity == Entity.PROCESS_INSTANCE) {
      addInstanceRelations(filter, conditions);
    } else if (entity == Entity.USER_TASK) {
      for (RequestObject variable : filter.takeObjects("processInstanceVariables")) {
        conditions.add(requireVariable(variable, Column.SCOPE_KEY, Column.INSTANCE_KEY));
      }
      for (RequestObject variable : filter.takeObjects("localVariables")) {
        conditions.add(requireVariable(variable, Column.SCOPE_KEY, Column.ELEMENT_INSTANCE_KEY));
      }
    }
    for (String name : filter.getUnreadNames()) {
      Field field = entity.findField(name);
      if (field != null) {
        // The item must have all of the tags.
        List<JsonNode> values =
            name.equals("tags") ? filter.takeArray(name) : List.of(filter.takeRequiredValue(name));
        for (JsonNode value : values) {
          conditions.add(createCondition(field, filter.getPath(name), value));
        }
      }
    }
    filter.rejectUnreadValues();
    return conditions;
  }

  private Condition createCondition(Field field, String path, JsonNode value) {
    Sql test = comparisons.compareField(field, path, value);
    Table table = entity.getTable();
    Column column = field.column();
    if (column == null) {
      return new Condition(
          test, test, null, field.source() == Field.Source.CONSTANT ? Set.of() : null, false, null);
    }
    boolean isIndexed =
        column == table.getOwnerColumn()
            || Index.getIndexes(table).stream()
                .anyMatch(index -> index.columns().getFirst() == column);
    Sql candidates = isIndexed ? formatSql("%s AS item WHERE %s", table, test) : null;
    boolean isEquality =
        field.source() == Field.Source.ROW && isEquality(Comparisons.parseOperators(path, value));
    return new Condition(test, test, candidates, Set.of(column), isEquality, null);
  }

  private void addInstanceRelations(RequestObject filter, List<Condition> conditions) {
    boolean acceptsNoIncident = acceptsAbsence(filter, "errorMessage");
    Sql message = takeComparison(filter, "errorMessage", Entity.INCIDENT, "errorMessage");
    addElement(filter, acceptsNoIncident ? null : message, conditions);
    if (message != null && acceptsNoIncident) {
      conditions.add(
          allowAbsence(
              requireRow(Entity.INCIDENT, List.of(IS_ACTIVE, message)),
              requireRow(Entity.INCIDENT, List.of(IS_ACTIVE))));
    }
    for (RequestObject variable : filter.takeObjects("variables")) {
      conditions.add(requireVariable(variable, Column.INSTANCE_KEY, Column.INSTANCE_KEY));
    }
    for (String name : List.of("batchOperationKey", "batchOperationId")) {
      boolean acceptsNoBatch = acceptsAbsence(filter, name);
      Sql batch = takeComparison(filter, name, Entity.OPERATION, "batchOperationKey");
      if (batch != null) {
        Condition exists = requireRow(Entity.OPERATION, List.of(HAS_BATCH, batch));
        conditions.add(
            acceptsNoBatch
                ? allowAbsence(exists, requireRow(Entity.OPERATION, List.of(HAS_BATCH)))
                : exists);
      }
    }
    Boolean hasRetriesLeft = filter.takeBoolean("hasRetriesLeft");
    if (hasRetriesLeft != null) {
      Condition exists =
          requireRow(
              Entity.JOB, List.of(getField(Entity.JOB, "hasFailedWithRetriesLeft").testFlag(true)));
      conditions.add(hasRetriesLeft ? exists : exists.negateCondition());
    }
  }

  private static boolean acceptsAbsence(RequestObject filter, String name) {
    JsonNode condition = filter.peekValue(name);
    return condition != null && Comparisons.acceptsAbsence(filter.getPath(name), condition);
  }

  /** The value of an item without any related row is absent. */
  private static Condition allowAbsence(Condition hasMatchingRow, Condition hasAnyRow) {
    return hasAnyRow.negateCondition().addAlternative(hasMatchingRow);
  }

  /**
   * One element instance must satisfy all three properties, and its incident {@code message}.
   * Tokens and incidents answer the common cases, which therefore work at every level.
   */
  private void addElement(RequestObject filter, @Nullable Sql message, List<Condition> conditions) {
    String onlyId = findOnlyValue(filter, "elementId");
    boolean isActive = "ACTIVE".equals(findOnlyValue(filter, "elementInstanceState"));
    Sql id = takeComparison(filter, "elementId", Entity.ELEMENT_INSTANCE, "elementId");
    Sql state = takeComparison(filter, "elementInstanceState", Entity.ELEMENT_INSTANCE, "state");
    Boolean hasIncident = filter.takeBoolean("hasElementInstanceIncident");
    Sql idTest = id == null ? Sql.TRUE : id;
    if (message != null || Boolean.TRUE.equals(hasIncident)) {
      // An open incident has the state of its element, in a column of the same name.
      Sql excluded = Boolean.FALSE.equals(hasIncident) ? createSql("FALSE") : null;
      conditions.add(
          requireRow(
              Entity.INCIDENT,
              Stream.of(id, IS_ACTIVE, state, message, excluded)
                  .filter(Objects::nonNull)
                  .toList()));
    } else if (isActive && hasIncident == null) {
      Sql test =
          formatSql(
              "element_hash IN (SELECT element_hash FROM %s WHERE %s)",
              Table.ELEMENT_TOTAL, idTest);
      conditions.add(
          createRelation(Table.TOKEN_VIEW, Column.INSTANCE_KEY, Column.INSTANCE_KEY, test, onlyId));
    } else if (id != null || state != null || hasIncident != null) {
      Sql incidentTest =
          hasIncident == null
              ? Sql.TRUE
              : getField(Entity.ELEMENT_INSTANCE, "hasIncident").testFlag(hasIncident);
      conditions.add(
          requireRow(
              Entity.ELEMENT_INSTANCE,
              List.of(idTest, state == null ? Sql.TRUE : state, incidentTest)));
    }
  }

  /** Returns the string that the property must equal, if that is its whole condition. */
  private static @Nullable String findOnlyValue(RequestObject filter, String name) {
    JsonNode condition = filter.peekValue(name);
    if (condition == null) {
      return null;
    }
    RequestObject operators = Comparisons.parseOperators(filter.getPath(name), condition);
    return isEquality(operators) ? operators.takeString("$eq") : null;
  }

  private static boolean isEquality(RequestObject operators) {
    return operators.getUnreadNames().equals(List.of("$eq"));
  }

  /** The variable's {@code column} must equal the item's {@code itemColumn}. */
  private Condition requireVariable(RequestObject variable, Column column, Column itemColumn) {
    Sql nameTest =
        comparisons.compareField(
            getField(Entity.VARIABLE, "name"),
            variable.getPath("name"),
            variable.takeRequiredValue("name"));
    String path = variable.getPath("value");
    JsonNode value = variable.takeRequiredValue("value");
    variable.rejectUnreadValues();
    Sql valueTest = comparisons.compareField(getField(Entity.VARIABLE, "value"), path, value);
    raiseLevel(Entity.VARIABLE);
    Sql isVisible =
        column == Column.SCOPE_KEY ? nameTest : Sql.joinWithAnd(List.of(nameTest, IS_CURRENT));
    String table = Table.VARIABLE.toString();
    Condition exists =
        createRelation(
            table, column, itemColumn, Sql.joinWithAnd(List.of(valueTest, isVisible)), null);
    return Comparisons.acceptsAbsence(path, value)
        ? allowAbsence(exists, createRelation(table, column, itemColumn, isVisible, null))
        : exists;
  }

  private @Nullable Sql takeComparison(
      RequestObject filter, String name, Entity related, String fieldName) {
    JsonNode value = filter.takeValue(name);
    return value == null
        ? null
        : comparisons.compareField(getField(related, fieldName), filter.getPath(name), value);
  }

  private static Field getField(Entity related, String name) {
    return requireNonNull(related.findField(name));
  }

  private Condition requireRow(Entity related, List<Sql> tests) {
    raiseLevel(related);
    return createRelation(
        related.getTable().toString(),
        Column.INSTANCE_KEY,
        Column.INSTANCE_KEY,
        Sql.joinWithAnd(tests),
        null);
  }

  private void raiseLevel(Entity related) {
    if (related.getLevel().getNumber() > level.getNumber()) {
      level = related.getLevel();
    }
  }

  /** Returns the condition that a row of {@code table} belongs to the item and passes the test. */
  private Condition createRelation(
      String table, Column column, Column itemColumn, Sql test, @Nullable String activeElementId) {
    Sql candidates = formatSql("%s AS related WHERE %s", table, test);
    return new Condition(
        formatSql(
            "EXISTS (SELECT 1 FROM %s AS related WHERE related.%s = item.%s AND %s)",
            table, column, itemColumn, database.disableIndexes(test)),
        formatSql("%s IN (SELECT %s FROM %s)", itemColumn, column, candidates),
        candidates,
        null,
        false,
        activeElementId);
  }
}
