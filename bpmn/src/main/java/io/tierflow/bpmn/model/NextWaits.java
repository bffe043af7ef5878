package io.tierflow.bpmn.model;

import java.util.List;
import java.util.Set;

/**
 * What the model tells about the message waits that the step of a catch event may begin.
 *
 * @param messages those of its own process
 * @param newMessages the same, without those whose expressions its element already waits for
 * @param variableNames the variables that the names and keys of {@code messages} read
 * @param isComputed the step may assign one of those variables, call a process, or compensate
 * @param mayEndProcess the step may continue in a calling process
 */
public record NextWaits(
    List<EventDefinition.Message> messages,
    List<EventDefinition.Message> newMessages,
    Set<String> variableNames,
    boolean isComputed,
    boolean mayEndProcess) {}
