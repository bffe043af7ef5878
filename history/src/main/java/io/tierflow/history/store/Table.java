package io.tierflow.history.store;

import static io.tierflow.history.store.Column.ACTIVATED_ELEMENT_IDS;
import static io.tierflow.history.store.Column.ACTIVATION_TIME;
import static io.tierflow.history.store.Column.ACTIVE_COUNT;
import static io.tierflow.history.store.Column.ANCESTOR_CLUSTER_ID;
import static io.tierflow.history.store.Column.ASSIGNEE;
import static io.tierflow.history.store.Column.BATCH_KEY;
import static io.tierflow.history.store.Column.BUSINESS_ID;
import static io.tierflow.history.store.Column.CANDIDATE_GROUPS;
import static io.tierflow.history.store.Column.CANDIDATE_USERS;
import static io.tierflow.history.store.Column.CHECKPOINT;
import static io.tierflow.history.store.Column.CLUSTER_ID;
import static io.tierflow.history.store.Column.COMPLETED_COUNT;
import static io.tierflow.history.store.Column.CORRELATION_KEY;
import static io.tierflow.history.store.Column.CUSTOM_HEADERS;
import static io.tierflow.history.store.Column.DEADLINE;
import static io.tierflow.history.store.Column.DEFINITION_KEY;
import static io.tierflow.history.store.Column.DENIAL_REASON;
import static io.tierflow.history.store.Column.DUE_TIME;
import static io.tierflow.history.store.Column.ELEMENT_HASH;
import static io.tierflow.history.store.Column.ELEMENT_ID;
import static io.tierflow.history.store.Column.ELEMENT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.END_TIME;
import static io.tierflow.history.store.Column.ERROR_CODE;
import static io.tierflow.history.store.Column.ERROR_MESSAGE;
import static io.tierflow.history.store.Column.EVENT_IDS;
import static io.tierflow.history.store.Column.EXTERNAL_FORM_REFERENCE;
import static io.tierflow.history.store.Column.FAILED_JOB_KEY;
import static io.tierflow.history.store.Column.FOLLOW_UP_TIME;
import static io.tierflow.history.store.Column.FORMAT_VERSION;
import static io.tierflow.history.store.Column.FORM_KEY;
import static io.tierflow.history.store.Column.GAP_CHECKPOINT;
import static io.tierflow.history.store.Column.GAP_END_TIME;
import static io.tierflow.history.store.Column.GAP_START_TIME;
import static io.tierflow.history.store.Column.GROUP_HASH;
import static io.tierflow.history.store.Column.INCIDENT_COUNT;
import static io.tierflow.history.store.Column.INCIDENT_KEY;
import static io.tierflow.history.store.Column.INSTANCE_COUNT;
import static io.tierflow.history.store.Column.INSTANCE_KEY;
import static io.tierflow.history.store.Column.IS_DENIED;
import static io.tierflow.history.store.Column.IS_FULL;
import static io.tierflow.history.store.Column.IS_HISTORY_CUT;
import static io.tierflow.history.store.Column.IS_RESYNCHRONIZING;
import static io.tierflow.history.store.Column.IS_TRUNCATED;
import static io.tierflow.history.store.Column.JOB_KEY;
import static io.tierflow.history.store.Column.JSON_VALUE;
import static io.tierflow.history.store.Column.LEVEL;
import static io.tierflow.history.store.Column.LISTENER_EVENT;
import static io.tierflow.history.store.Column.NAME;
import static io.tierflow.history.store.Column.OPERATION_KEY;
import static io.tierflow.history.store.Column.PARENT_ELEMENT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.PARENT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.PRIORITY;
import static io.tierflow.history.store.Column.PROCESS_ID;
import static io.tierflow.history.store.Column.RENAMED_ELEMENT_IDS;
import static io.tierflow.history.store.Column.RESOLVED_TIME;
import static io.tierflow.history.store.Column.RETRIES;
import static io.tierflow.history.store.Column.ROOT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.SCOPE_KEY;
import static io.tierflow.history.store.Column.SEQUENCE_NUMBER;
import static io.tierflow.history.store.Column.START_TIME;
import static io.tierflow.history.store.Column.STATE;
import static io.tierflow.history.store.Column.TAGS;
import static io.tierflow.history.store.Column.TARGET_DEFINITION_KEY;
import static io.tierflow.history.store.Column.TERMINATED_COUNT;
import static io.tierflow.history.store.Column.TERMINATED_ELEMENT_IDS;
import static io.tierflow.history.store.Column.TIMELINE_ID;
import static io.tierflow.history.store.Column.TIME_AFTER_STEP;
import static io.tierflow.history.store.Column.TIME_BEFORE_STEP;
import static io.tierflow.history.store.Column.TOKEN_SET_HASH;
import static io.tierflow.history.store.Column.TRUNCATION_TIME;
import static io.tierflow.history.store.Column.TYPE;
import static io.tierflow.history.store.Column.UPDATE_TIME;
import static io.tierflow.history.store.Column.USED_BYTES;
import static io.tierflow.history.store.Column.USER_TASK_KEY;
import static io.tierflow.history.store.Column.VARIABLE_KEY;
import static io.tierflow.history.store.Column.VERSION;
import static io.tierflow.history.store.Column.VERSION_TAG;
import static io.tierflow.history.store.Column.WORKER;
import static io.tierflow.history.store.Column.WRITER_EPOCH;
import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The tables. Every primary key is one or two numbers, and begins with the row's owner, so the rows
 * of an instance are adjacent. A table precedes those that count its rows.
 */
@SuppressWarnings("ImmutableEnumChecker") // The collections are never modified.
public enum Table {
  ELEMENT(
      List.of(INSTANCE_KEY, ELEMENT_INSTANCE_KEY),
      listEntityColumns(STATE, ACTIVATION_TIME, END_TIME, SCOPE_KEY, ELEMENT_ID, NAME, TYPE)),
  JOB(
      List.of(INSTANCE_KEY, JOB_KEY),
      listEntityColumns(
          STATE,
          ACTIVATION_TIME,
          UPDATE_TIME,
          END_TIME,
          ELEMENT_INSTANCE_KEY,
          ELEMENT_ID,
          TYPE,
          RETRIES,
          WORKER,
          DEADLINE,
          ERROR_CODE,
          ERROR_MESSAGE,
          CUSTOM_HEADERS,
          LISTENER_EVENT,
          IS_DENIED,
          DENIAL_REASON)),
  INCIDENT(
      List.of(INSTANCE_KEY, INCIDENT_KEY),
      listEntityColumns(
          STATE,
          START_TIME,
          END_TIME,
          ELEMENT_INSTANCE_KEY,
          ELEMENT_ID,
          FAILED_JOB_KEY,
          TYPE,
          ERROR_MESSAGE)),
  USER_TASK(
      List.of(INSTANCE_KEY, USER_TASK_KEY),
      listEntityColumns(
          STATE,
          START_TIME,
          END_TIME,
          ELEMENT_INSTANCE_KEY,
          ELEMENT_ID,
          NAME,
          ASSIGNEE,
          CANDIDATE_GROUPS,
          CANDIDATE_USERS,
          DUE_TIME,
          FOLLOW_UP_TIME,
          PRIORITY,
          FORM_KEY,
          EXTERNAL_FORM_REFERENCE,
          CUSTOM_HEADERS,
          TAGS)),
  /** The last value. It stays after the end of its scope. */
  VARIABLE(
      List.of(INSTANCE_KEY, VARIABLE_KEY),
      listEntityColumns(SCOPE_KEY, NAME, IS_TRUNCATED, JSON_VALUE)),
  OPERATION(
      List.of(INSTANCE_KEY, OPERATION_KEY),
      listEntityColumns(
          END_TIME,
          TYPE,
          BATCH_KEY,
          ACTIVATED_ELEMENT_IDS,
          TERMINATED_ELEMENT_IDS,
          TARGET_DEFINITION_KEY,
          RENAMED_ELEMENT_IDS)),
  INSTANCE(
      List.of(INSTANCE_KEY),
      listEntityColumns(
          STATE,
          START_TIME,
          END_TIME,
          LEVEL,
          INCIDENT_COUNT,
          TOKEN_SET_HASH,
          IS_HISTORY_CUT,
          CORRELATION_KEY,
          BUSINESS_ID,
          TAGS,
          PARENT_INSTANCE_KEY,
          PARENT_ELEMENT_INSTANCE_KEY)),
  /**
   * Each distinct combination of a definition and the numbers of its active element instances, for
   * as long as INSTANCE_COUNT instances have it. ACTIVE_COUNT is that of one instance.
   */
  TOKEN_SET(
      List.of(TOKEN_SET_HASH, ELEMENT_HASH),
      List.of(DEFINITION_KEY, ELEMENT_ID, ACTIVE_COUNT, INSTANCE_COUNT)),
  /** Groups of instances. INCIDENT_COUNT is 0, or 1 for any greater number. */
  INSTANCE_TOTAL(
      List.of(DEFINITION_KEY, GROUP_HASH), List.of(STATE, LEVEL, INCIDENT_COUNT, INSTANCE_COUNT)),
  /** Summarizes TOKEN_SET. */
  ELEMENT_TOTAL(
      List.of(DEFINITION_KEY, ELEMENT_HASH), List.of(ELEMENT_ID, INSTANCE_COUNT, ACTIVE_COUNT)),
  /**
   * Groups of the ended rows of ELEMENT. STATE is that of their instances. They include the bodies
   * of loops, which 0.4.0 subtracts again after a rollback. The group of the negated DEFINITION_KEY
   * has those with negative counts.
   */
  ENDED_ELEMENT_TOTAL(
      List.of(DEFINITION_KEY, GROUP_HASH),
      List.of(ELEMENT_ID, STATE, COMPLETED_COUNT, TERMINATED_COUNT)),
  DEFINITION(List.of(DEFINITION_KEY), List.of(PROCESS_ID, VERSION, VERSION_TAG, NAME)),
  /** A log of the last applied event of each slot. */
  POSITION(List.of(SEQUENCE_NUMBER), List.of(EVENT_IDS)),
  /** The ancestors in the cursors of the cluster CLUSTER_ID. */
  ANCESTOR(List.of(CLUSTER_ID, SEQUENCE_NUMBER), List.of(ANCESTOR_CLUSTER_ID, CHECKPOINT)),
  /** The forward steps of the stream's time within the retention, which do not count toward it. */
  TIME_STEP(List.of(SEQUENCE_NUMBER), List.of(TIME_BEFORE_STEP, TIME_AFTER_STEP)),
  /** Each gap. One that has lost nothing, or that a merge has filled, ends at 0. */
  GAP(List.of(GAP_CHECKPOINT), List.of(GAP_START_TIME, GAP_END_TIME)),
  /** One row. CLUSTER_ID, TIMELINE_ID and CHECKPOINT are the cursor. */
  STATUS(
      List.of(FORMAT_VERSION),
      List.of(
          WRITER_EPOCH,
          CLUSTER_ID,
          TIMELINE_ID,
          CHECKPOINT,
          RESOLVED_TIME,
          GAP_CHECKPOINT,
          IS_RESYNCHRONIZING,
          TRUNCATION_TIME,
          USED_BYTES,
          IS_FULL));

  /** A view with one row for each active element of each instance. */
  public static final String TOKEN_VIEW = "history_token";

  /** The statistics omit such an ended element, because its inner instances have the same id. */
  public static final String LOOP_BODY_TYPE = "MULTI_INSTANCE_BODY";

  private final String sqlName = "history_" + name().toLowerCase(Locale.ROOT);
  private final List<Column> keyColumns;
  private final List<Column> columns;
  private final Map<Column, Integer> indexByColumn = new EnumMap<>(Column.class);

  Table(List<Column> keyColumns, List<Column> valueColumns) {
    this.keyColumns = keyColumns;
    this.columns = Stream.concat(keyColumns.stream(), valueColumns.stream()).toList();
    columns.forEach(column -> indexByColumn.put(column, indexByColumn.size()));
  }

  private static List<Column> listEntityColumns(Column... columns) {
    return Stream.concat(
            Stream.of(ROOT_INSTANCE_KEY, DEFINITION_KEY, CHECKPOINT), Stream.of(columns))
        .toList();
  }

  /** Returns the tables that have {@code column}, in their order. */
  public static List<Table> findTablesWith(Column column) {
    return Stream.of(values()).filter(table -> table.columns.contains(column)).toList();
  }

  /** Returns whether its rows count toward the size limit. */
  public boolean countsBytes() {
    return getOwnerColumn() == INSTANCE_KEY || this == TOKEN_SET;
  }

  int getColumnIndex(Column column) {
    return requireNonNull(indexByColumn.get(column));
  }

  public Column getOwnerColumn() {
    return keyColumns.getFirst();
  }

  public List<Column> getKeyColumns() {
    return keyColumns;
  }

  /** The key columns come first. */
  public List<Column> getColumns() {
    return columns;
  }

  /** Returns the name in SQL. */
  @Override
  public String toString() {
    return sqlName;
  }
}
