package io.tierflow.bpmn.xml;

import org.jspecify.annotations.Nullable;

/** A problem in a model, before the resource name is added. */
public final class ModelException extends Exception {
  /** Null for a problem of the whole document. */
  final @Nullable String owner;

  /** Whether the owner lacks a part, which an earlier check has usually reported or explained. */
  final boolean isOmission;

  public ModelException(String message) {
    this(null, message, false);
  }

  ModelException(@Nullable String owner, String problem, boolean isOmission) {
    super(owner == null ? problem : owner + ": " + problem, null, false, false);
    this.owner = owner;
    this.isOmission = isOmission;
  }
}
