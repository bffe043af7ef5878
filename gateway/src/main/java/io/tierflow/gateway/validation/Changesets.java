package io.tierflow.gateway.validation;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.JobResultCorrections;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.model.UserTask;
import io.tierflow.bpmn.timer.TimerSchedule;
import io.tierflow.protocol.schema.UpdateUserTask;
import java.util.List;

/** Validates new properties of a user task: those of an update, or a listener's corrections. */
public final class Changesets {
  private Changesets() {}

  /** {@code name} is the request's field that has {@code fields}. */
  public static UpdateUserTask.Changeset createChangeset(String name, JobResultCorrections fields) {
    UpdateUserTask.Changeset.Builder changes = UpdateUserTask.Changeset.newBuilder();
    if (fields.hasAssignee()) {
      changes.setAssignee(Checks.checkLength(name + ".assignee", fields.getAssignee()));
    }
    if (fields.hasCandidateGroups()) {
      changes.setCandidateGroups(
          checkNames(name + ".candidateGroups", fields.getCandidateGroups().getValuesList()));
    }
    if (fields.hasCandidateUsers()) {
      changes.setCandidateUsers(
          checkNames(name + ".candidateUsers", fields.getCandidateUsers().getValuesList()));
    }
    if (fields.hasDueDate()) {
      changes.setDueDate(parseDate(name + ".dueDate", fields.getDueDate()));
    }
    if (fields.hasFollowUpDate()) {
      changes.setFollowUpDate(parseDate(name + ".followUpDate", fields.getFollowUpDate()));
    }
    if (fields.hasPriority()) {
      Checks.requireCondition(
          fields.getPriority() >= 0 && fields.getPriority() <= UserTask.MAX_PRIORITY,
          name + ".priority must be from 0 to " + UserTask.MAX_PRIORITY);
      changes.setPriority(fields.getPriority());
    }
    return changes.build();
  }

  private static UpdateUserTask.Names checkNames(String field, List<String> names) {
    byte[] json = JsonDocuments.joinArray(names.stream().map(JsonDocuments::encodeString).toList());
    Checks.requireCondition(
        json.length <= UserTask.MAX_LISTED_BYTES,
        "%s is longer than %d bytes".formatted(field, UserTask.MAX_LISTED_BYTES));
    return UpdateUserTask.Names.newBuilder().addAllNames(names).build();
  }

  /** The empty string clears a date. */
  private static UpdateUserTask.Date.Builder parseDate(String field, String text) {
    UpdateUserTask.Date.Builder date = UpdateUserTask.Date.newBuilder();
    Long millis = TimerSchedule.tryParseDate(Checks.checkLength(field, text));
    Checks.requireCondition(
        millis != null || text.isEmpty(),
        field + " must be empty, or a date and time such as 2030-01-31T12:00:00Z");
    return millis == null ? date : date.setMillis(millis);
  }
}
