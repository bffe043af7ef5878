package io.tierflow.bpmn.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The evaluated properties of a user task. An unset string is empty, and an unset date is null.
 *
 * @param priority from 0 to 100
 */
public record UserTaskAttributes(
    String assignee,
    List<String> candidateGroups,
    List<String> candidateUsers,
    @Nullable Long dueMillis,
    @Nullable Long followUpMillis,
    int priority,
    String externalFormReference) {}
