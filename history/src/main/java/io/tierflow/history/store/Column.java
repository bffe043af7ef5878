package io.tierflow.history.store;

import java.util.Locale;

/** The columns of all tables. A number is a BIGINT, and a time is in milliseconds since 1970. */
public enum Column {
  INSTANCE_KEY(Type.NUMBER),
  ROOT_INSTANCE_KEY(Type.NUMBER),
  DEFINITION_KEY(Type.NUMBER),
  /** That of the last event that wrote the row. */
  CHECKPOINT(Type.NUMBER),
  STATE(Type.TEXT),
  START_TIME(Type.NUMBER),
  /** Null if the index lacks the event that began the entity. */
  ACTIVATION_TIME(Type.NULLABLE_NUMBER),
  UPDATE_TIME(Type.NUMBER),
  /** Null exactly while the entity is open. */
  END_TIME(Type.NULLABLE_NUMBER),

  PROCESS_ID(Type.TEXT),
  VERSION(Type.NUMBER),
  VERSION_TAG(Type.NULLABLE_TEXT),
  NAME(Type.NULLABLE_TEXT),

  /** The number of a {@code Level}. */
  LEVEL(Type.NUMBER),
  CORRELATION_KEY(Type.NULLABLE_TEXT),
  BUSINESS_ID(Type.NULLABLE_TEXT),
  TAGS(Type.NULLABLE_TEXT),
  PARENT_INSTANCE_KEY(Type.NULLABLE_NUMBER),
  PARENT_ELEMENT_INSTANCE_KEY(Type.NULLABLE_NUMBER),
  /** Names the instance's rows of {@link Table#TOKEN_SET}. Null if no element is active. */
  TOKEN_SET_HASH(Type.NULLABLE_NUMBER),
  /** The number of active incidents. */
  INCIDENT_COUNT(Type.NUMBER),
  /** 1 if a gap or retention has removed some of the instance's history, or else 0. */
  IS_HISTORY_CUT(Type.NUMBER),

  ELEMENT_INSTANCE_KEY(Type.NUMBER),
  ELEMENT_ID(Type.TEXT),
  /** Stands for the element id in keys, because an id can exceed the size of an index entry. */
  ELEMENT_HASH(Type.NUMBER),
  SCOPE_KEY(Type.NUMBER),
  TYPE(Type.TEXT),

  JOB_KEY(Type.NUMBER),
  RETRIES(Type.NUMBER),
  WORKER(Type.TEXT),
  DEADLINE(Type.NULLABLE_NUMBER),
  ERROR_CODE(Type.NULLABLE_TEXT),
  ERROR_MESSAGE(Type.NULLABLE_TEXT),
  CUSTOM_HEADERS(Type.NULLABLE_TEXT),
  /** Null unless the job belongs to a listener. */
  LISTENER_EVENT(Type.NULLABLE_TEXT),
  /** 1 if the job has denied the change of a user task, or else 0. */
  IS_DENIED(Type.NUMBER),
  DENIAL_REASON(Type.NULLABLE_TEXT),

  INCIDENT_KEY(Type.NUMBER),
  FAILED_JOB_KEY(Type.NULLABLE_NUMBER),

  USER_TASK_KEY(Type.NUMBER),
  ASSIGNEE(Type.NULLABLE_TEXT),
  CANDIDATE_GROUPS(Type.NULLABLE_TEXT),
  CANDIDATE_USERS(Type.NULLABLE_TEXT),
  DUE_TIME(Type.NULLABLE_NUMBER),
  FOLLOW_UP_TIME(Type.NULLABLE_NUMBER),
  PRIORITY(Type.NUMBER),
  FORM_KEY(Type.NULLABLE_NUMBER),
  EXTERNAL_FORM_REFERENCE(Type.NULLABLE_TEXT),

  /** A hash of the scope's key and the name. */
  VARIABLE_KEY(Type.NUMBER),
  JSON_VALUE(Type.TEXT),
  IS_TRUNCATED(Type.NUMBER),

  OPERATION_KEY(Type.NUMBER),
  BATCH_KEY(Type.NULLABLE_NUMBER),
  ACTIVATED_ELEMENT_IDS(Type.NULLABLE_TEXT),
  TERMINATED_ELEMENT_IDS(Type.NULLABLE_TEXT),
  TARGET_DEFINITION_KEY(Type.NULLABLE_NUMBER),
  RENAMED_ELEMENT_IDS(Type.NULLABLE_TEXT),

  GROUP_HASH(Type.NUMBER),
  INSTANCE_COUNT(Type.NUMBER),
  ACTIVE_COUNT(Type.NUMBER),
  COMPLETED_COUNT(Type.NUMBER),
  TERMINATED_COUNT(Type.NUMBER),

  SEQUENCE_NUMBER(Type.NUMBER),
  /** Pairs of a slot and an event id, all separated by spaces. */
  EVENT_IDS(Type.TEXT),

  FORMAT_VERSION(Type.NUMBER),
  /** Each writer increments it when it connects, which ends the previous one. */
  WRITER_EPOCH(Type.NUMBER),
  CLUSTER_ID(Type.NUMBER),
  TIMELINE_ID(Type.NUMBER),
  ANCESTOR_CLUSTER_ID(Type.NUMBER),
  /** The stream's time before and after a step forward. */
  TIME_BEFORE_STEP(Type.NUMBER),
  TIME_AFTER_STEP(Type.NUMBER),
  /** What ended between these times can be missing. The end is null until the stream has a time. */
  GAP_START_TIME(Type.NUMBER),
  GAP_END_TIME(Type.NULLABLE_NUMBER),
  /** The index has every event that was committed before this time. */
  RESOLVED_TIME(Type.NULLABLE_NUMBER),
  /** The checkpoint of the last gap. */
  GAP_CHECKPOINT(Type.NUMBER),
  /** 1 until snapshots have repaired the last gap, and then 0. */
  IS_RESYNCHRONIZING(Type.NUMBER),
  /** Entities that ended at or before this time may be missing. */
  TRUNCATION_TIME(Type.NULLABLE_NUMBER),
  /** The sum of {@link Row#estimateBytes} over the tables that {@link Table#countsBytes}. */
  USED_BYTES(Type.NUMBER),
  /** 1 while the running instances alone exceed the size limit, or else 0. */
  IS_FULL(Type.NUMBER);

  private enum Type {
    NUMBER,
    NULLABLE_NUMBER,
    TEXT,
    NULLABLE_TEXT
  }

  private final Type type;
  private final String sqlName = name().toLowerCase(Locale.ROOT);

  Column(Type type) {
    this.type = type;
  }

  public boolean isText() {
    return type == Type.TEXT || type == Type.NULLABLE_TEXT;
  }

  public boolean isNullable() {
    return type == Type.NULLABLE_NUMBER || type == Type.NULLABLE_TEXT;
  }

  /** Returns the name in SQL. */
  @Override
  public String toString() {
    return sqlName;
  }
}
