package io.tierflow.engine.definition;

/** Identifies a message start event across the versions of a process. */
public record MessageStart(String processId, String messageName) {}
